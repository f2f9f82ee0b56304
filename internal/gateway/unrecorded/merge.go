package unrecorded

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// Merge gives the new data directory of a successor's gateway the receipts that it must claim: those that needsClaim selects, which is
// told whether the gateway knew them to be recorded. Any directory in from may be an old copy, and a repeated claim is harmless. A
// successor begins with an override, which starts the claims.
func Merge(fsys disk.FS, from []string, to string, needsClaim func(p *promise.Promise, wasRecorded bool) bool) error {
	m := merger{fsys: fsys, dir: filepath.Join(to, DirName)}
	for _, dataDir := range from {
		dir := filepath.Join(dataDir, DirName)
		known, _ := readMarks(fsys, dir) // Without marks, no receipt counts as recorded.
		var p promise.Promise
		isSettled := func(a Answer) bool {
			wasRecorded := a.Sequence <= known.Recorded && spanOf(known.Lost, a.Sequence) < 0
			in := wire.Reader{Rest: a.Statement}
			in.Statement(&p, a.Sequence)
			return in.Err == nil && !needsClaim(&p, wasRecorded)
		}
		var writeErr error
		err := readBackward(fsys, dir, slog.Default(), func(answers []Answer) bool {
			writeErr = m.add(slices.DeleteFunc(answers, isSettled))
			return writeErr == nil
		})
		if err != nil {
			err = fmt.Errorf("%w; move that away to go on, and the holders of its receipts must claim them", err)
		}
		if err = errors.Join(err, writeErr, m.endVolume()); err != nil {
			return err
		}
	}
	if m.volumes == 0 {
		return nil
	}
	return writeMarks(fsys, m.dir, &marks{Pinned: m.volumes})
}

// A merger writes the volumes of a new directory.
type merger struct {
	fsys    disk.FS
	dir     string
	volumes uint64
	open    *disk.Log
	encoder encoder
}

func (m *merger) add(answers []Answer) (err error) {
	if len(answers) == 0 {
		return nil
	}
	if m.open == nil {
		m.volumes++
		if m.open, err = openVolume(disk.Hurried(m.fsys), m.dir, m.volumes, false); err != nil {
			return err
		}
	}
	if err := m.open.Append(m.encoder.encode(answers)); err != nil || m.open.Size() < volumeBytes {
		return err
	}
	return m.endVolume()
}

func (m *merger) endVolume() error {
	last := m.open
	if m.open = nil; last == nil {
		return nil
	}
	return errors.Join(last.Sync(), last.Close())
}
