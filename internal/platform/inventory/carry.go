package inventory

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Carry copies the files that are Carried from one directory to another.
func (l List) Carry(fsys disk.FS, from, to string) error {
	names, err := l.Select(fsys, from, Carried)
	for i := 0; i < len(names) && err == nil; i++ {
		err = CopyTree(fsys, filepath.Join(from, names[i]), filepath.Join(to, names[i]))
	}
	return err
}

// CopyTree durably copies a file, or a directory with all that is in it.
func CopyTree(fsys disk.FS, from, to string) error {
	if _, err := fsys.ReadDir(from); err != nil {
		return CopyFile(fsys, from, to)
	}
	if err := disk.MakeDir(fsys, to); err != nil {
		return err
	}
	return Walk(fsys, from, func(name string, isDir bool) error {
		if isDir {
			return disk.MakeDir(fsys, filepath.Join(to, name))
		}
		return CopyFile(fsys, filepath.Join(from, name), filepath.Join(to, name))
	})
}

// CopyFile durably copies a file. The copy of one that only its owner may read is as secret.
func CopyFile(fsys disk.FS, from, to string) error {
	f, err := fsys.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	isSecret := false
	if file, hasModes := f.(interface{ Stat() (fs.FileInfo, error) }); hasModes {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		isSecret = info.Mode().Perm()&0o004 == 0
	}
	return FillFile(fsys, to, io.NewSectionReader(f, 0, math.MaxInt64), isSecret)
}

// FillFile durably writes a file without a checksum. Only its owner may read a secret one, or a key.
func FillFile(fsys disk.FS, path string, content io.Reader, isSecret bool) error {
	dir := filepath.Dir(path)
	if err := disk.MakeDir(fsys, dir); err != nil {
		return err
	}
	f, err := fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if file, hasModes := f.(interface{ Chmod(fs.FileMode) error }); hasModes && (isSecret || filepath.Base(dir) == "keys") {
		err = file.Chmod(0o600)
	}
	var size int64
	if err == nil {
		size, err = io.Copy(io.NewOffsetWriter(f, 0), content)
	}
	return errors.Join(err, f.Truncate(size), f.Sync(), f.Close(), fsys.SyncDir(dir))
}
