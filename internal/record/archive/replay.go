package archive

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// Replay judges the record afresh, and changes nothing in it. archiveDir is an archive to start from, or empty. Replay
// returns the state at the end, and the block that it started from. That block is 0, unless the record is pruned and
// there is no archive.
func (s Source) Replay(ctx context.Context, archiveDir string) (state *rules.State, from uint64, err error) {
	d, err := s.open()
	if err != nil {
		return nil, 0, err
	}
	defer d.close()
	if archiveDir != "" {
		state, err = s.replayArchive(ctx, archiveDir, d)
	} else {
		state, from, err = s.replayDisks(ctx, d)
	}
	if err != nil {
		return nil, 0, err
	}
	return state, from, s.checkReached(state.Height)
}

// replayDisks replays the copies, from the earliest state from which they lead to the end.
func (s Source) replayDisks(ctx context.Context, d *disks) (state *rules.State, from uint64, err error) {
	if len(d.copies) == 0 {
		return nil, 0, verdictstore.ErrNoRecord
	}
	last := d.lastRun().Last
	gap := d.checkHas(1, last)
	if gap == nil {
		state = rules.NewState(s.Genesis)
	}
	for _, c := range d.copies {
		leadsToEnd := c.Saved != nil && c.Saved.Height <= last && d.checkHas(c.Saved.OldestNeeded(), last) == nil
		if leadsToEnd && (state == nil || c.Saved.Height < state.Height) {
			state = c.Saved
		}
	}
	if state == nil {
		return nil, 0, fmt.Errorf("%w, and no checkpoint leads to block %d; replay from an archive", gap, last)
	}
	from, oldestNeeded := state.Height, state.OldestNeeded()
	for state.Height < last {
		c := d.copyWith(state.Height + 1)
		if c == nil || ctx.Err() != nil {
			break
		}
		if err := verdictstore.Rejudge(state, c.Store, append(history{c}, d.copies...)); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", c.Dir, err)
		}
	}
	return state, from, errors.Join(ctx.Err(), d.checkHas(oldestNeeded, last)) // A read may have found new damage.
}

// A history is the rules.History of copies that together have the whole look-back. What none of them has is older.
type history []*verdictstore.Copy

func isAbsence(err error) bool {
	_, isHole := errors.AsType[*recordstore.HoleError](err)
	return isHole || errors.Is(err, refusal.Pruned)
}

func (h history) Statement(sequence promise.Sequence) (*promise.Promise, uint64, error) {
	for _, c := range h {
		if p, recordedAt, err := c.Statement(sequence); p != nil || (err != nil && !isAbsence(err)) {
			return p, recordedAt, err
		}
	}
	return nil, 0, refusal.Pruned
}

func (h history) Position(chainID uint64, block promise.BlockNumber, at promise.Position) (common.Hash, uint64, error) {
	for _, c := range h {
		if hash, finalAt, err := c.Position(chainID, block, at); err == nil || !isAbsence(err) {
			return hash, finalAt, err
		}
	}
	return common.Hash{}, 0, refusal.Pruned
}

func (h history) Block(number uint64) (*record.Block, error) {
	for _, c := range h {
		if b, err := c.Block(number); !isAbsence(err) && !errors.Is(err, refusal.Unavailable) {
			return b, err
		}
	}
	return nil, refusal.Pruned
}

func (h history) Forgotten(promiseHash common.Hash) (verdict record.Verdict, found bool) {
	for i := 0; i < len(h) && !found; i++ {
		verdict, found = h[i].Forgotten(promiseHash)
	}
	return verdict, found
}

var errReachedTarget = errors.New("the last block has been reached")

// replayArchive applies the archive's blocks, and then the disks' later blocks, if there are any. The rules need the
// blocks of the look-back, which replayArchive keeps in a temporary store.
func (s Source) replayArchive(ctx context.Context, archiveDir string, d *disks) (*rules.State, error) {
	files, err := List(archiveDir)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no archive files; name the directory that keelhaul archive wrote", archiveDir)
	}
	dir, err := os.MkdirTemp("", "keelhaul-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	recent, err := recordstore.Open(dir, disk.Options{})
	if err != nil {
		return nil, err
	}
	defer recent.Close()

	state := rules.NewState(s.Genesis)
	isAtTarget := func() bool { return s.To != nil && state.Height == *s.To }
	apply := func(b *record.Block) error {
		if isAtTarget() {
			return errReachedTarget
		}
		if s.End != nil && b.Number == s.End.Height && b.Hash != s.End.Hash {
			return fmt.Errorf("the network has another block %d: %w", b.Number, verdictstore.ErrFork)
		}
		verdicts, err := state.ApplyBlock(b, recent)
		if err != nil {
			return err
		}
		return errors.Join(d.checkAgree(b.Number, b.Hash, archiveDir),
			recent.Append(b, verdicts), recent.Prune(state.OldestNeeded(), 0, 0), ctx.Err())
	}
	for i := 0; err == nil && i < len(files) && !isAtTarget(); i++ {
		if files[i].First != state.Height+1 {
			return nil, fmt.Errorf("%s starts with block %d, but block %d is next; restore the missing file",
				files[i].Path, files[i].First, state.Height+1)
		}
		err = files[i].Read(apply)
	}
	for last := d.lastRun().Last; err == nil && state.Height < last; {
		b, readErr := d.block(state.Height + 1)
		if readErr != nil {
			return nil, fmt.Errorf("go on from the archive: %w", readErr)
		}
		err = apply(b)
	}
	if errors.Is(err, errReachedTarget) {
		err = nil
	}
	return state, err
}
