package verdictstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// archiveFile marks the data directory of an archive. It is a file and not a setting, so that a start with
// a forgotten flag erases no history. Once a store has opened, it holds the number of the first block, so that
// the loss of the oldest files can never look like pruning.
const archiveFile = "record-archive"

// KeepForGood makes each later Open of a data directory keep all blocks, unless the tuning bounds archives.
func KeepForGood(fsys disk.FS, dir string) error {
	if isMarked, err := IsKeptForGood(fsys, dir); isMarked || err != nil {
		return err
	}
	return disk.WriteFileOn(fsys, filepath.Join(dir, archiveFile), func(io.Writer) error { return nil })
}

// archiveStart returns the first block of an archive, or 0 if that is unknown.
func archiveStart(dir string) (first uint64) {
	read := func(in *bufio.Reader) error { return binary.Read(in, binary.BigEndian, &first) }
	if disk.ReadFileOn(disk.OS, filepath.Join(dir, archiveFile), read) != nil {
		return 0
	}
	return first
}

// noteArchiveStart stores the first block, if dir is an archive. On a full disk it leaves that to a later start.
func noteArchiveStart(dir string, first uint64) error {
	if isArchive, err := IsKeptForGood(disk.OS, dir); !isArchive || archiveStart(dir) == first {
		return err
	}
	write := func(out io.Writer) error { return binary.Write(out, binary.BigEndian, first) }
	if err := disk.WriteFileOn(disk.OS, filepath.Join(dir, archiveFile), write); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

// IsKeptForGood reports whether KeepForGood has marked a data directory.
func IsKeptForGood(fsys disk.FS, dir string) (bool, error) {
	marks, err := disk.ListOn(fsys, dir, archiveFile)
	return len(marks) > 0, err
}

// retentionOf returns how many bytes a store keeps, and how many blocks before its newest.
func retentionOf(network *config.Network, isArchive bool) (maxBytes int64, maxAge uint64) {
	mib, duration := network.Tuning.RetainMiB, network.Tuning.RetainFor
	if isArchive {
		mib, duration = network.Tuning.ArchiveMiB, network.Tuning.ArchiveFor
	}
	maxAge = math.MaxUint64
	if duration > 0 {
		maxAge = uint64(duration.Milliseconds() / network.Genesis.SettlementBlockMs)
	}
	return cmp.Or(mib<<20, math.MaxInt64), maxAge
}

// Prunes reports whether the store has any bound.
func (s *Store) Prunes() bool {
	return s.checkpoints.maxAge != math.MaxUint64 || s.checkpoints.maxBytes != math.MaxInt64
}

// Retention describes the store's settings for pruning.
func (s *Store) Retention() string {
	bounds := fmt.Sprintf("%d blocks, %d bytes", s.checkpoints.maxAge, s.checkpoints.maxBytes)
	if spare := s.checkpoints.spare; spare != nil {
		return fmt.Sprintf("%s or %d%% of the disk", bounds, spare.percent)
	}
	return bounds
}
