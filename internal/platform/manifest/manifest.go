// Package manifest says whose a data directory is: which network's, which node's, and for a replica, which group's. A
// node opens a directory only if the manifest equals what its configuration gives, so no edited file and no mixed-up
// disk can change a quorum or join two histories.
//
// The manifest is one file, whose name holds the digest of its content. Only the name decides, because damage to a disk
// changes contents and a rename is atomic. The content explains a mismatch.
package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Format is the version of a data directory's layout. A release raises it if the release before could misread the
// directory. Each store in the directory also has a version of its own.
const Format = 1

// StagedFile may be left behind by a Write that has failed.
const StagedFile = "manifest.new"

const (
	filePrefix, fileSuffix = "manifest-", ".owner"
	maxFileBytes           = 1 << 16
)

// A Manifest describes the owner of a data directory. The digest covers its JSON, so a new field must be omitted when
// it is empty.
type Manifest struct {
	Format int `json:"format"`
	// Network is the genesis hash.
	Network common.Hash `json:"network"`
	Role    config.Role `json:"role"`
	Node    string      `json:"node"`
	// Members names the founders of a sequencer's or a settlement member's log. The log itself names its later replicas.
	Members []string `json:"members,omitempty"`
	// Group tells apart the successive Raft groups of settlement.
	Group uint64 `json:"group,omitempty"`
}

// Of returns the manifest that a node of the network needs.
func Of(network *config.Network, node config.Node) Manifest {
	m := Manifest{Format: Format, Network: network.Genesis.Hash(), Role: node.Role, Node: node.Name}
	if node.Role == config.Sequencer || node.Role == config.Settlement {
		m.Members = network.FoundersOf(node.Role)
	}
	if node.Role == config.Settlement {
		m.Group = network.SettlementGroup
	}
	return m
}

// A State is what Check has found in a directory that the node may open.
type State int

const (
	// Unclaimed means that no node has run on the directory.
	Unclaimed State = iota
	// Marked means that the directory has the marks that preceded manifests. Write replaces them.
	Marked
	// Claimed means that the directory has this manifest.
	Claimed
)

// ErrForeign is wrapped by the error for a directory that belongs to another network, node or group.
var ErrForeign = errors.New("not this node's data directory")

// Check fails with ErrForeign unless the owner of m may open dir. It writes nothing.
func (m Manifest) Check(fsys disk.FS, dir string) (State, error) {
	path, err := find(fsys, dir)
	switch {
	case err != nil || path == "":
		return Unclaimed, err
	case isMark(path):
		return Marked, m.checkMarks(fsys, path)
	case filepath.Base(path) == fileName(m.encode()):
		return Claimed, nil
	}
	found, err := read(fsys, path)
	if err != nil {
		return Claimed, foreign(dir, fmt.Sprintf("its manifest differs from the configuration, and cannot be read (%v); "+
			"restore %s and %s, or use an empty directory", err, config.GenesisFile, config.TopologyFile))
	}
	return Claimed, foreign(dir, m.explain(found))
}

func foreign(dir, reason string) error { return fmt.Errorf("%s is %w: %s", dir, ErrForeign, reason) }

const otherNetwork = "it holds the data of another role or another genesis; restore genesis.json, or use an empty directory"

func (m Manifest) otherNode(name string) string {
	return fmt.Sprintf("it holds the data of %s; give %s its own directory", name, m.Node)
}

// explain says how a directory's manifest differs from m, and what to do about it.
func (m Manifest) explain(found Manifest) string {
	switch {
	case found.Network != m.Network || found.Role != m.Role:
		return otherNetwork
	case found.Node != m.Node:
		return m.otherNode(found.Node)
	case found.Group != m.Group:
		return fmt.Sprintf("it belongs to settlement's group %d, and %s names group %d; use the file and the directory "+
			"that keelhaul recover wrote last, or an empty directory", found.Group, config.TopologyFile, m.Group)
	case !slices.Equal(found.Members, m.Members):
		return fmt.Sprintf("its log belongs to the members %v, and %s lists %v; list the same members in the same "+
			"order, and change them only with keelhaul admin; or, if the other members' disks have the file's list, use an "+
			"empty directory",
			found.Members, config.TopologyFile, m.Members)
	}
	return fmt.Sprintf("a later release wrote it, in format %d; run that release", found.Format)
}

// Write durably gives dir the manifest m, in place of whatever it had. After a crash the directory has its old owner
// or its new one. Call Check first, unless the directory is meant to change its owner.
func (m Manifest) Write(fsys disk.FS, dir string) error {
	content := m.encode()
	path := filepath.Join(dir, fileName(content))
	old, err := find(fsys, dir)
	if err == nil && old != "" && old != path {
		err = cmp.Or(fsys.Rename(old, path), fsys.SyncDir(dir))
	}
	if err != nil {
		return err
	}
	if _, err := read(fsys, path); err != nil {
		if err := replaceContent(fsys, path, content); err != nil {
			return err
		}
	}
	if err := fsys.SyncDir(dir); err != nil {
		return err
	}
	return removeNameMarks(fsys, dir)
}

// replaceContent gives path a new file, so that a copy of the directory that was made with hard links keeps its own.
func replaceContent(fsys disk.FS, path string, content []byte) error {
	f, err := fsys.OpenFile(filepath.Join(filepath.Dir(path), StagedFile), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(content, 0)
	if err = errors.Join(err, f.Truncate(int64(len(content))), f.Sync(), f.Close()); err != nil {
		return err
	}
	return fsys.Rename(f.Name(), path)
}

// Read returns the manifest of dir. The error wraps fs.ErrNotExist if the directory is unclaimed or only marked, and
// disk.ErrCorrupt if the content is damaged. Check works in both cases.
func Read(fsys disk.FS, dir string) (Manifest, error) {
	path, err := find(fsys, dir)
	if err != nil {
		return Manifest{}, err
	}
	if path == "" || isMark(path) {
		return Manifest{}, fmt.Errorf("%s has no manifest: %w", dir, fs.ErrNotExist)
	}
	return read(fsys, path)
}

// IsOfNetwork reports whether dir is known to belong to some network, and whether that one has the given genesis hash.
func IsOfNetwork(fsys disk.FS, dir string, network common.Hash) (known, matches bool) {
	if path, err := find(fsys, dir); err == nil && path != "" && isMark(path) {
		return true, strings.HasSuffix(path, markSuffix(network))
	}
	m, err := Read(fsys, dir)
	return err == nil, err == nil && m.Network == network
}

// find returns the path of the directory's manifest or mark, or "" if it has neither.
func find(fsys disk.FS, dir string) (string, error) {
	paths, err := disk.ListOn(fsys, dir, fileSuffix)
	if err != nil || len(paths) == 0 {
		return "", err
	}
	if len(paths) > 1 {
		return "", foreign(dir, "one directory has been copied over another; use one whole copy, or an empty directory")
	}
	return paths[0], nil
}

func read(fsys disk.FS, path string) (m Manifest, err error) {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return m, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.NewSectionReader(f, 0, maxFileBytes))
	if err != nil {
		return m, err
	}
	if fileName(content) != filepath.Base(path) {
		return m, fmt.Errorf("%s: %w", path, disk.ErrCorrupt)
	}
	return m, json.Unmarshal(content, &m)
}

func (m Manifest) encode() []byte {
	content, _ := json.Marshal(m) // No field can fail to encode.
	return append(content, '\n')
}

func fileName(content []byte) string {
	digest := sha256.Sum256(content)
	return fmt.Sprintf("%s%x%s", filePrefix, digest[:16], fileSuffix)
}
