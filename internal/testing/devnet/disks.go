package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// All nodes share one disk, and a burst of writes or deletions on it delays the sequencers' fsync. So a node's data
// directory is never emptied or copied in bulk: it is moved aside and deleted slowly, and a copy shares most files with
// the original.
const (
	// trashBytesPerSecond is the rate at which discarded files are deleted.
	trashBytesPerSecond = 256 << 20
	// liveSegments is how many segments of a log a node may still change: the newest, and the one before it. A node
	// only deletes or replaces its other files whole, as long as they have a second hard link.
	liveSegments = 2
	// chunkBytes is how much of a file usedLength reads at a time.
	chunkBytes = 64 << 10
)

func (n *Network) keptDir(name string) string { return filepath.Join(n.dir, "kept", name) }
func (n *Network) trashDir() string           { return filepath.Join(n.dir, "trash") }

// checkScratch fails if the directories kept/ and trash/, which a network deletes, exist and belong to no network.
func (n *Network) checkScratch() error {
	if _, err := os.Stat(filepath.Join(ConfigDir(n.dir), config.GenesisFile)); err == nil {
		return nil
	}
	for _, dir := range []string{n.keptDir(""), n.trashDir()} {
		if _, err := os.Lstat(dir); err == nil {
			return fmt.Errorf("a network here would delete %s; move that, or choose another --dir", dir)
		}
	}
	return nil
}

// KeepDisks copies every node's data directory, for the fault rewind to restore. Up makes the first copies, before any
// node starts. The copy of a running node's directory is what a power cut could have left.
func (n *Network) KeepDisks() error {
	if err := n.discard(n.keptDir("")); err != nil {
		return err
	}
	var copies errgroup.Group
	for _, m := range n.members() {
		if m.Role != Engine { // geth changes its files in place, so a rewind empties its disk.
			copies.Go(func() error { return clone(m.DataDir, n.keptDir(m.Name)) })
		}
	}
	return copies.Wait()
}

// damageDisk applies f's effect on disks, if it has one, to the data directory of m. The node must be down.
func (n *Network) damageDisk(m *member, f Fault) error {
	switch f.Do {
	case wipe:
		return errors.Join(n.discard(m.DataDir), os.MkdirAll(m.DataDir, 0o700))
	case rewind:
		return errors.Join(n.discard(m.DataDir), clone(n.keptDir(m.Name), m.DataDir))
	case corrupt:
		return corruptNewest(m.DataDir)
	}
	return nil
}

// discard moves dir, if it exists, to where emptyTrash finds it.
func (n *Network) discard(dir string) error {
	if err := os.MkdirAll(n.trashDir(), 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%s-%d", filepath.Base(dir), time.Now().UnixNano())
	return ignoreMissing(os.Rename(dir, filepath.Join(n.trashDir(), name)))
}

// emptyTrash deletes discarded files, at a limited rate, until ctx ends.
func (n *Network) emptyTrash(ctx context.Context) {
	for sleep(ctx, time.Second) {
		for _, f := range filesUnder(n.trashDir()) {
			_ = os.Remove(f.path) // Stop removes, or reports, whatever is left
			if !sleep(ctx, time.Duration(f.Size())*time.Second/trashBytesPerSecond) {
				return
			}
		}
	}
}

type file struct {
	path string
	fs.FileInfo
}

// filesUnder lists the regular files below dir, the most recently changed first. It leaves out what a running
// node deletes meanwhile.
func filesUnder(dir string) (files []file) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			files = append(files, file{path, info})
		}
		return nil
	})
	slices.SortStableFunc(files, func(a, b file) int { return b.ModTime().Compare(a.ModTime()) })
	return files
}

func isRecycled(f file) bool { return filepath.Ext(f.path) == disk.RecycledSuffix }

// isIndex reports whether a file only describes a segment of a log.
func isIndex(f file) bool {
	return filepath.Ext(f.path) == disk.IndexSuffix || filepath.Ext(f.path) == disk.SumsSuffix
}

// clone copies the directory from to the directory to. Files that can no longer change are shared, as hard links.
func clone(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	copied := map[string]int{}
	for _, f := range slices.DeleteFunc(filesUnder(from), isRecycled) {
		target := filepath.Join(to, f.path[len(from):])
		dir := filepath.Dir(target)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		var err error
		if filepath.Ext(target) == ".log" && copied[dir] < liveSegments {
			copied[dir]++
			err = copySparse(f, target)
		} else if isIndex(f) {
			err = copySparse(f, target)
		} else {
			err = os.Link(f.path, target)
		}
		if err := ignoreMissing(err); err != nil {
			return err
		}
	}
	return nil
}

// copySparse copies a file and its modification time, but does not write the unused bytes at its end.
func copySparse(f file, target string) error {
	in, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer in.Close()
	used, err := usedLength(in, f.Size())
	if err != nil {
		return err
	}
	out, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, f.Mode())
	if err != nil {
		return err
	}
	_, err = io.Copy(disk.Paced(out), io.LimitReader(in, used))
	return errors.Join(err, out.Truncate(f.Size()), out.Close(), os.Chtimes(target, time.Time{}, f.ModTime()))
}

// usedLength returns the length of a file without what follows its data: old bytes in a reused log segment, or zeros.
func usedLength(f *os.File, size int64) (int64, error) {
	if used, err := disk.SegmentLength(f.Name()); err == nil {
		return used, nil
	}
	buffer := make([]byte, chunkBytes)
	zeros := make([]byte, chunkBytes)
	for end := size; end > 0; end -= chunkBytes {
		start := max(0, end-chunkBytes)
		read, err := f.ReadAt(buffer[:end-start], start)
		if err != nil && err != io.EOF {
			return 0, err
		}
		if !bytes.Equal(buffer[:read], zeros[:read]) {
			return start + int64(len(bytes.TrimRight(buffer[:read], "\x00"))), nil
		}
	}
	return 0, nil
}

// corruptNewest flips bytes in the middle of the most recently changed file that holds data. It does nothing if there
// is no such file. It passes over a log's index, whose loss would cost nothing.
func corruptNewest(dir string) error {
	for _, f := range slices.DeleteFunc(slices.DeleteFunc(filesUnder(dir), isRecycled), isIndex) {
		if flipped, err := flipMiddle(f); flipped || err != nil {
			return err
		}
	}
	return nil
}

// flipMiddle inverts 16 bytes near the middle of a file's data, and reports whether the file had enough data for that.
func flipMiddle(f file) (flipped bool, err error) {
	// A file that is shared with the kept copy is copied first, because the kept copy must stay intact.
	if f.Sys().(*syscall.Stat_t).Nlink > 1 {
		if err = copySparse(f, f.path+".own"); err == nil {
			err = os.Rename(f.path+".own", f.path)
		}
		if err != nil {
			return false, err
		}
	}
	var middle [16]byte
	handle, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer handle.Close()
	used, err := usedLength(handle, f.Size())
	if err != nil || used < 2*int64(len(middle)) {
		return false, err
	}
	// Zeros may be a gap between the records of a log, where damage would do no harm.
	at := used / 2
	for ; ; at++ {
		if _, err := handle.ReadAt(middle[:], at); err != nil {
			return false, err
		}
		if middle[0] != 0 || at+int64(len(middle)) >= used {
			break
		}
	}
	for i := range middle {
		middle[i] ^= 0xff
	}
	_, err = handle.WriteAt(middle[:], at)
	return true, err
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
