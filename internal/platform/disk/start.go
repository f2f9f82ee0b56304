package disk

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A log with Options.MarkStart has an empty file, whose name gives the number of the first record that was not pruned.
// Moving that mark takes no space, so a full disk can still be pruned. Release 4 prunes without moving it, but takes it
// for the index of a lost segment, and removes it at its start.
const (
	startSuffix = ".start" + IndexSuffix
	startName   = "at-%020d" + startSuffix
)

func isStartMark(path string) bool { return strings.HasSuffix(path, startSuffix) }

// markStart durably moves the mark to first. It must come before any earlier segment is dropped.
func (l *Log) markStart(first uint64) error {
	if !l.options.MarkStart {
		return nil
	}
	marks, err := ListOn(l.fsys, l.dir, startSuffix)
	path := filepath.Join(l.dir, fmt.Sprintf(startName, first))
	switch {
	case err != nil || slices.Contains(marks, path):
		return err
	case len(marks) > 0:
		err = l.fsys.Rename(slices.Max(marks), path)
	default:
		var f File
		if f, err = l.fsys.OpenFile(path, os.O_WRONLY|os.O_CREATE); err == nil {
			err = f.Close()
		}
	}
	if err != nil {
		return err
	}
	return l.fsys.SyncDir(l.dir)
}

// unmarkStart durably removes the mark.
func (l *Log) unmarkStart() error {
	marks, err := ListOn(l.fsys, l.dir, startSuffix)
	if err != nil || len(marks) == 0 {
		return err
	}
	for _, path := range marks {
		if err := l.fsys.Remove(path); err != nil {
			return err
		}
	}
	return l.fsys.SyncDir(l.dir)
}

// restoreStart puts an empty segment at the mark if the log begins later, so that the lost records are a hole.
func (l *Log) restoreStart() error {
	marks, err := ListOn(l.fsys, l.dir, startSuffix)
	if err != nil || !l.options.MarkStart {
		return err
	}
	first := cmp.Or(l.options.KnownStart, l.First())
	if len(marks) > 0 { // A backup that is copied over the directory adds an older mark. A foreign name changes nothing.
		_, _ = fmt.Sscanf(filepath.Base(slices.Max(marks)), startName, &first)
	}
	if first < l.First() {
		s, err := l.createSegment(first)
		if err != nil {
			return err
		}
		l.segments = slices.Insert(l.segments, 0, s)
	}
	return l.markStart(l.First())
}
