// Package inventory lists the files that each store keeps, and says what a recovery does with each. stores.go has the lists.
// Whoever gives a store a new file adds it there: the tests of a network's life fail on any file that no list has.
package inventory

import (
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A Fate says what becomes of a file when its directory is replaced.
type Fate int

const (
	// Undeclared is the fate of a file that no list has.
	Undeclared Fate = iota
	// Remade is for a file that its owner fetches again, makes again, or can do without. No other may be dropped.
	Remade
	// Salvaged is for a file whose content keelhaul recover checks, merges with that of other disks, and writes anew.
	Salvaged
	// Carried is for a file that keelhaul recover copies as it is into its owner's new directory.
	Carried
)

// A File declares the files or directories that match a pattern, with all that is in them.
type File struct {
	// Pattern is as for path.Match, and relative to the owner's directory.
	Pattern string
	Fate    Fate
	// IsPublic says that keelhaul pack ships this file of a configuration to every host.
	IsPublic bool
}

// A List declares the files of one kind of directory. The first pattern that matches counts.
type List []File

// Find returns the declaration of a file. What disk.WriteFile and disk.RemoveTree leave behind needs none.
func (l List) Find(name string) File {
	if strings.HasSuffix(name, disk.RecycledSuffix) {
		return File{Fate: Remade}
	}
	for _, f := range l {
		if matches, _ := path.Match(f.Pattern, name); matches {
			return f
		}
	}
	return File{}
}

// Has reports whether a name is declared, or is that of a directory in which some are.
func (l List) Has(name string) bool { return l.Find(name).Fate != Undeclared || l.declaresWithin(name) }

// In returns the list of a directory that has this list's directory at a path, which may be a pattern.
func (l List) In(dir string) List {
	nested := slices.Clone(l)
	for i := range nested {
		nested[i].Pattern = path.Join(dir, nested[i].Pattern)
	}
	return nested
}

// declaresWithin reports whether a pattern names something inside a directory.
func (l List) declaresWithin(dir string) bool {
	return slices.ContainsFunc(l, func(f File) bool {
		for parent := path.Dir(f.Pattern); parent != "."; parent = path.Dir(parent) {
			if matches, _ := path.Match(parent, dir); matches {
				return true
			}
		}
		return false
	})
}

// Select returns the files and directories in dir that have a fate, by their relative paths.
func (l List) Select(fsys disk.FS, dir string, fate Fate) (names []string, err error) {
	err = Walk(fsys, dir, func(name string, isDir bool) error {
		if isDir && l.declaresWithin(name) {
			return nil
		}
		if l.Find(name).Fate == fate {
			names = append(names, name)
		}
		return fs.SkipDir
	})
	return names, err
}

// Walk visits what is in dir, by its relative path. It enters a directory unless visit returns fs.SkipDir. It follows symbolic
// links, but into no directory that it is in already.
func Walk(fsys disk.FS, dir string, visit func(name string, isDir bool) error) error {
	return walk(fsys, dir, "", nil, visit)
}

func walk(fsys disk.FS, root, sub string, parents []string, visit func(name string, isDir bool) error) error {
	dir := filepath.Join(root, sub)
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		if slices.Contains(parents, resolved) {
			return nil
		}
		parents = append(slices.Clip(parents), resolved)
	}
	entries, err := fsys.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, isDir := filepath.Join(sub, entry.Name()), entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			_, err := fsys.ReadDir(filepath.Join(root, name))
			isDir = err == nil
		}
		err := visit(name, isDir)
		if err == nil && isDir {
			err = walk(fsys, root, name, parents, visit)
		}
		if err != nil && err != fs.SkipDir {
			return err
		}
	}
	return nil
}
