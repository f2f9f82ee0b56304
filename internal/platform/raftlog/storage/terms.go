package storage

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A witness may return long after the entries that it knows of have been pruned. A replica can still tell that those were of another
// history, if it knows that a later term had begun by their index. So it keeps the first entry that it has had of each term.

const (
	termsFile = "terms"
	// maxTermStarts bounds that file to 64 KiB.
	maxTermStarts = 4096
)

// loadTermStarts reads the list of a state directory, as far as its checkpoint vouches for it. A damaged list is empty.
func (f *Files) loadTermStarts(state *stateDir) error {
	err := disk.ReadFileOn(f.fs, f.statePath(state.number, termsFile), func(in *bufio.Reader) error {
		for {
			var start EntryID
			if err := binary.Read(in, binary.BigEndian, &start); err != nil {
				return err
			}
			if start.Index <= state.Reader().At.Index {
				state.termStarts = append(state.termStarts, start)
			}
		}
	})
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil
	}
	return err
}

// saveTermStarts adds the terms up to a committed entry. If the log has yet to get that entry, the next checkpoint adds them.
func (f *Files) saveTermStarts(state *stateDir, upTo EntryID) error {
	var last EntryID
	if n := len(state.termStarts); n > 0 {
		last = state.termStarts[n-1]
	}
	termAt := func(index uint64) uint64 {
		term, _, _ := f.entry(index) // With a 0 for an entry that cannot be read, the search finds a later one.
		return term
	}
	if last.Term >= upTo.Term || termAt(upTo.Index) != upTo.Term {
		return nil
	}
	starts := slices.Clone(state.termStarts)
	for last.Term < upTo.Term && last.Index < upTo.Index {
		from := max(last.Index+1, f.log.First())
		index := from + uint64(sort.Search(int(upTo.Index-from), func(i int) bool { return termAt(from+uint64(i)) > last.Term }))
		last = EntryID{Index: index, Term: max(termAt(index), last.Term)}
		starts = append(starts, last)
	}
	starts = starts[max(0, len(starts)-maxTermStarts):]
	err := disk.WriteFileOn(f.fs, f.statePath(state.number, termsFile), func(w io.Writer) error {
		return binary.Write(w, binary.BigEndian, starts)
	})
	if errors.Is(err, syscall.ENOSPC) { // The checkpoint may need no new space, and frees some. The next one tries again.
		return nil
	}
	state.termStarts = starts
	return err
}
