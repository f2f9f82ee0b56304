// Package archive has the offline commands of "Pruning and archives" in docs/record.md. disks.go joins the copies of the
// record on several disks, archive.go adds their blocks to an archive, and replay.go judges them afresh.
//
// A disk cannot show that the record ends where the disk does. So neither command succeeds unless its caller names the
// last block that it wants, or has an End from outside the disks.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// ErrEndNotProven is wrapped by the error of a command that has neither Source.End nor Source.To.
var ErrEndNotProven = errors.New("the record's end is not proven")

// An End is the block that was the record's last when a command began.
type End struct {
	Height uint64
	Hash   common.Hash
}

// A Source says where the record is, and how far a command must get in it.
type Source struct {
	Genesis *genesis.Genesis
	// DataDirs are data directories of members or oracles, which may be running. One without a record is skipped.
	DataDirs []string
	// To, if not nil, is the block to stop at. Otherwise the command takes every block, and must reach End.
	To  *uint64
	End *End
}

// checkReached fails unless a command that got as far as block last has done all that was asked.
func (s Source) checkReached(last uint64) error {
	switch {
	case s.To != nil && last < *s.To:
		return fmt.Errorf("block %d is pruned, damaged or not made yet; the blocks at hand before it end with block %d", *s.To, last)
	case s.To != nil:
		return nil
	case s.End == nil:
		return fmt.Errorf("%w: the blocks at hand end with block %d, and no member says whether there are more; "+
			"start the network, or accept that end with --to %[2]d", ErrEndNotProven, last)
	case last < s.End.Height:
		return fmt.Errorf("the blocks at hand end with block %d, but the network has reached block %d; add the data "+
			"directory of a member that is up to date, or accept a part with --to %[1]d", last, s.End.Height)
	}
	return nil
}

// disks are the copies of the record in some data directories. Each may start and end at another block, and have holes.
type disks struct {
	copies []*verdictstore.Copy
	limit  uint64 // limit is the last block that counts.
}

// open opens the copies. It gives a running member that is a few blocks behind the End some time to reach it.
func (s Source) open() (*disks, error) {
	for attempt := 1; ; attempt++ {
		d, err := s.openOnce()
		if err != nil {
			return nil, err
		}
		last := d.lastRun().Last
		if s.End == nil || last >= s.End.Height || last+verdictstore.MaxLag < s.End.Height || attempt == 3 {
			return d, nil
		}
		d.close()
		time.Sleep(500 * time.Millisecond)
	}
}

func (s Source) openOnce() (*disks, error) {
	d := &disks{limit: math.MaxUint64}
	if s.To != nil {
		d.limit = *s.To
	}
	for _, dir := range s.DataDirs {
		c, err := verdictstore.OpenCopy(disk.OS, s.Genesis, dir)
		switch {
		case errors.Is(err, record.ErrForeign):
			d.close()
			return nil, err
		case errors.Is(err, verdictstore.ErrNoRecord):
		case err != nil:
			slog.Warn("a disk cannot be read", "error", err)
		default:
			d.copies = append(d.copies, c)
		}
	}
	if err := d.checkOneHistory(s.End); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disks) close() {
	for _, c := range d.copies {
		c.Close()
	}
}

// runsOf returns the runs of blocks that lie between a copy's holes.
func runsOf(c *verdictstore.Copy) (runs []store.Span) {
	first, last := c.Range()
	for _, hole := range append(c.Holes(), store.Span{First: last + 1}) {
		if first < hole.First {
			runs = append(runs, store.Span{First: first, Last: hole.First - 1})
		}
		first = hole.Last + 1
	}
	return runs
}

// runs returns, in order, the longest runs of blocks that the copies have together, up to the limit.
func (d *disks) runs() (joined []store.Span) {
	var runs []store.Span
	for _, c := range d.copies {
		runs = append(runs, runsOf(c)...)
	}
	slices.SortFunc(runs, func(a, b store.Span) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		if run.Last = min(run.Last, d.limit); run.First > run.Last {
			break
		}
		if n := len(joined); n > 0 && run.First <= joined[n-1].Last+1 {
			joined[n-1].Last = max(joined[n-1].Last, run.Last)
		} else {
			joined = append(joined, run)
		}
	}
	return joined
}

// lastRun returns the last of runs, or the empty run after the genesis.
func (d *disks) lastRun() store.Span {
	if runs := d.runs(); len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return store.Span{First: 1}
}

// checkHas fails unless the copies together have the blocks from first to last.
func (d *disks) checkHas(first, last uint64) error {
	for _, run := range d.runs() {
		if run.First > first {
			last = min(last, run.First-1)
			break
		}
		first = max(first, run.Last+1)
	}
	if first > last {
		return nil
	}
	return fmt.Errorf("blocks %d to %d are pruned or damaged on all these disks", first, last)
}

// copyWith returns a copy that has a block, or nil.
func (d *disks) copyWith(number uint64) *verdictstore.Copy {
	for _, c := range d.copies {
		if first, last := c.Range(); first <= number && number <= last && len(c.HolesWithin(number, number)) == 0 {
			return c
		}
	}
	return nil
}

// block returns a block from any copy that has it.
func (d *disks) block(number uint64) (*record.Block, error) {
	c := d.copyWith(number)
	if c == nil {
		return nil, d.checkHas(number, number)
	}
	return c.Block(number)
}

// checkOneHistory fails if two copies, or a copy and the end, are of different histories. The last block of a run covers
// all its earlier ones.
func (d *disks) checkOneHistory(end *End) (err error) {
	for _, c := range d.copies {
		for _, run := range runsOf(c) {
			hash, _ := c.HashOf(run.Last)
			err = cmp.Or(err, d.checkAgree(run.Last, hash, c.Dir))
		}
	}
	if end != nil && end.Height > 0 {
		err = cmp.Or(err, d.checkAgree(end.Height, end.Hash, "the network"))
	}
	return err
}

// checkAgree fails if a copy has another block than the one that other has.
func (d *disks) checkAgree(number uint64, hash common.Hash, other string) error {
	for _, c := range d.copies {
		if own, isKnown := c.HashOf(number); isKnown && own != hash {
			return fmt.Errorf("%s has another block %d than %s: %w", c.Dir, number, other, verdictstore.ErrFork)
		}
	}
	return nil
}
