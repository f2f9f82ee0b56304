// Package anchor keeps a node's anchor: a settlement member's last block or a sequencer's last promise, in a file
// outside its data directory. A data directory that was rolled back or emptied looks like one that was stopped earlier.
// Only the anchor tells the two apart, so it must never be backed up or restored. See docs/recovery.md.
//
// Invariants:
//   - An anchor names only a final block or a committed promise, and its height never falls.
//   - A data directory gets its mark only after the anchor is durable. So a marked directory without an anchor has been
//     parted from it, as when a backup is restored on a new machine.
package anchor

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// markFile is the empty file that says that a data directory has had an anchor. Damage cannot change a name.
const markFile = "anchored"

// A Point is a place in a node's history, which begins at the zero Point. For a member it is a block of the record. For
// a sequencer, Height is a sequence number, and Hash holds that promise's basis.
type Point struct {
	Height uint64
	Hash   common.Hash
}

// A File is the anchor of a running node. Only one goroutine may call Advance.
type File struct {
	// AtStart is what the anchor held when it was opened.
	AtStart Point
	// Lost is true if the anchor was damaged, or missing although the data directory has had one. The node then
	// cannot tell whether its disk has gone back, and a member must not vouch for the end of the record.
	Lost bool
	// Stamp is written with each point. A member sets it before it calls Advance.
	Stamp Stamp

	fsys          disk.FS
	path, dataDir string
	height        uint64
	isMarked      bool
	storedStamp   Stamp
}

// DefaultDir returns the directory for anchors among the user's state files, which no copy of a network's directories
// includes.
func DefaultDir() (string, error) {
	if state := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(state) {
		return filepath.Join(state, "keelhaul", "anchors"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("%w; name a directory for the anchors with --anchors", err)
	}
	return filepath.Join(home, ".local", "state", "keelhaul", "anchors"), nil
}

// Path returns the path of a node's anchor. Any number of nodes and networks can share a directory.
func Path(dir string, genesis common.Hash, node string) string {
	return filepath.Join(dir, fmt.Sprintf("%x-%s.anchor", genesis[:8], url.PathEscape(node)))
}

// Read returns what an anchor holds, and writes nothing. The error wraps fs.ErrNotExist or disk.ErrCorrupt if the file
// is missing or damaged.
func Read(fsys disk.FS, path string) (Point, error) {
	p, _, err := ReadStamped(fsys, path)
	return p, err
}

// ReadStamped is Read for a caller that also needs the Stamp.
func ReadStamped(fsys disk.FS, path string) (p Point, stamp Stamp, err error) {
	err = disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error {
		if binary.Read(in, binary.BigEndian, &p) != nil {
			return fmt.Errorf("%s: %w", path, disk.ErrCorrupt)
		}
		rest, err := io.ReadAll(in)
		copy(stamp[:], rest)
		return err
	})
	return p, stamp, err
}

// Open opens the anchor at path, which belongs to the member whose data is in dataDir.
func Open(fsys disk.FS, path, dataDir string) (*File, error) {
	if inside, err := filepath.Rel(dataDir, path); err == nil && filepath.IsLocal(inside) {
		return nil, fmt.Errorf("the anchor would go back with %s; set --anchors to a directory outside it", dataDir)
	}
	if err := disk.MakeDir(fsys, filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("%w; set --anchors to a writable directory that is never backed up", err)
	}
	marks, err := disk.ListOn(fsys, dataDir, markFile)
	if err != nil {
		return nil, err
	}
	f := &File{fsys: fsys, path: path, dataDir: dataDir, isMarked: len(marks) > 0}
	switch f.AtStart, f.storedStamp, err = ReadStamped(fsys, path); {
	case errors.Is(err, fs.ErrNotExist):
		f.Lost = f.isMarked
	case disk.IsDamage(err):
		f.Lost = true
	case err != nil:
		return nil, err
	}
	f.height = f.AtStart.Height
	return f, nil
}

// Advance durably moves the anchor to a point, unless it is there or beyond already. After a Lost anchor, a
// member must not call Advance until it has caught up with the others.
func (f *File) Advance(to Point) error {
	if to.Height <= f.height {
		return nil
	}
	content := append(binary.BigEndian.AppendUint64(nil, to.Height), to.Hash[:]...)
	if f.Stamp != NoStamp {
		content = append(content, f.Stamp[:]...)
	}
	if err := f.write(content); err != nil {
		return fmt.Errorf("write the anchor: %w", err)
	}
	f.height, f.storedStamp = to.Height, f.Stamp
	if f.isMarked {
		return nil
	}
	f.isMarked = true
	return createEmpty(f.fsys, filepath.Join(f.dataDir, markFile))
}

// write replaces the file if its size may change, and otherwise overwrites it.
func (f *File) write(content []byte) error {
	if f.storedStamp == f.Stamp {
		return disk.OverwriteFileOn(f.fsys, f.path, content)
	}
	return disk.WriteFileOn(f.fsys, f.path, func(out io.Writer) error {
		_, err := out.Write(content)
		return err
	})
}

func createEmpty(fsys disk.FS, path string) error {
	file, err := fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fsys.SyncDir(filepath.Dir(path)))
}

func endedName(genesis common.Hash) string { return fmt.Sprintf("%x.ended", genesis[:8]) }

// HasEnded reports whether a member of a network's successor has run with this directory of anchors.
func HasEnded(fsys disk.FS, dir string, genesis common.Hash) (bool, error) {
	marks, err := disk.ListOn(fsys, dir, endedName(genesis))
	return len(marks) > 0, err
}

// Claim marks a network's predecessors as ended, and fails if the network has ended itself. Their disks and anchors still
// fit each other, so nothing else would keep a rollback of the data and the configuration from forking the chains.
func Claim(fsys disk.FS, dir string, g *genesis.Genesis) error {
	if hasEnded, err := HasEnded(fsys, dir, g.Hash()); err != nil {
		return err
	} else if hasEnded {
		return errors.New("a successor has taken this network's place; use its configuration and data directories, " +
			"or if those are lost, run keelhaul recover plan")
	}
	if g.Succession == nil {
		return nil
	}
	err := disk.MakeDir(fsys, dir)
	for _, predecessor := range g.Succession.Predecessors {
		err = errors.Join(err, createEmpty(fsys, filepath.Join(dir, endedName(predecessor.Genesis))))
	}
	return err
}
