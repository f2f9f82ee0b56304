package verdictstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// Damage before the checkpoint of a pruned record leaves a Store without a state, so it cannot judge the blocks that it
// has salvaged. It normally gets another member's state. If no member has one, it fetches only the damaged blocks, with
// their verdicts, and so joins its record up with its own checkpoint again.
//
// If no member has a damaged block any more, the record starts anew with the salvaged blocks beyond it.

// ErrShorterRecord is Pull's error for a Store that has blocks without a state, if the source's record ends before them.
// To take that record would give up the blocks, which may be needed to mend this Store or another.
var ErrShorterRecord = errors.New("its record ends before the blocks on this disk")

// A Span names the blocks from First to Last.
type Span struct{ First, Last uint64 }

// A SpanSource opens what another Store's WriteSpan writes, and passes it to read.
type SpanSource func(ctx context.Context, span Span, read func(*bufio.Reader) error) error

// WriteSpan writes stored blocks, each followed by its verdicts. It needs no state.
func (store *Store) WriteSpan(w io.Writer, span Span) (err error) {
	for number := span.First; err == nil && number <= span.Last; number++ {
		err = store.writeBlock(w, number, true)
	}
	return err
}

// Mend fills the gaps before the salvaged blocks of a Store that has no state, and starts from its own checkpoint if
// that then fits. Its timeout and its errors are those of Pull.
func (store *Store) Mend(ctx context.Context, source SpanSource, timeout time.Duration) error {
	if _, last := store.blocks.Range(); last == store.state.Height || !store.hasSalvage() {
		return nil
	}
	err := store.readSalvage(func(b *record.Block, verdicts *record.BlockVerdicts) error {
		_, last := store.blocks.Range()
		if b.Number <= last || ctx.Err() != nil {
			return ctx.Err()
		}
		gap, err := fetchSpan(ctx, source, Span{last + 1, b.Number - 1}, timeout)
		if err != nil {
			return err
		}
		return store.appendJudged(append(gap, judgedBlock{b, verdicts}))
	})
	if errors.Is(err, ErrDisk) {
		return err
	}
	return errors.Join(err, store.recoverIfCheckpointFits(ctx))
}

// fetchSpan returns the blocks of a span, which may be empty.
func fetchSpan(ctx context.Context, source SpanSource, span Span, timeout time.Duration) (blocks []judgedBlock, err error) {
	if span.First > span.Last {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	err = source(ctx, span, func(r *bufio.Reader) error {
		for number := span.First; number <= span.Last; number++ {
			b, err := streamReader{r, timer, timeout}.judgedBlock(number)
			if err != nil {
				return err
			}
			blocks = append(blocks, b)
		}
		return nil
	})
	return blocks, err
}

// appendJudged stores the next blocks, unless one of them does not follow its parent.
func (store *Store) appendJudged(blocks []judgedBlock) error {
	parent, hasParent := store.HashOf(blocks[0].Number - 1)
	for _, b := range blocks {
		if hasParent && b.ParentHash != parent {
			return fmt.Errorf("%w: block %d does not follow its parent", record.ErrDamaged, b.Number)
		}
		parent, hasParent = b.Hash, true
	}
	for _, b := range blocks {
		store.remember(b.Block)
		if err := store.blocks.Append(b.Block, b.verdicts); err != nil {
			return asDiskError(err)
		}
	}
	return nil
}

// SkipDamage is the last resort of a Store whose damaged block no member can supply. If the salvaged blocks are
// all that its checkpoint needs, it sets aside those before the damage, and starts from that checkpoint.
func (store *Store) SkipDamage(ctx context.Context) error {
	saved, err := readCheckpoint(store.genesis, filepath.Join(store.dir, salvageDir))
	if saved == nil {
		return asDiskError(err)
	}
	run, _ := store.salvagedAround(saved.Height)
	_, last := store.blocks.Range()
	fits := store.salvaged[saved.Height] == saved.Hash && run.First <= saved.OldestNeeded()
	if !fits || run.First <= last+1 {
		return nil
	}
	return store.startWith(ctx, run, false)
}

// salvageThatPrecedes returns a run of salvaged blocks that starts before the oldest block of a source, and ends with
// one that the source has too.
func (store *Store) salvageThatPrecedes(
	ctx context.Context, source Source, oldest uint64, timeout time.Duration,
) (run Span, found bool) {
	run, found = store.salvagedAround(oldest)
	_, last := store.blocks.Range()
	hasGap := run.First > last+1
	brokeOff := last != store.state.Height && last+1 < oldest // A crash may have cut startWith short.
	if !found || run.First == oldest || (!hasGap && !brokeOff) {
		return run, false
	}
	var header StreamHeader
	err := openStream(ctx, source, run.Last, timeout, &header, func(in streamReader) error {
		b, err := in.block()
		found = err == nil && b.Hash == store.salvaged[run.Last]
		return err
	})
	return run, err == nil && found
}

// startWith replaces the record with a run of salvaged blocks, unless the run continues it. The Store is then without a
// state, unless a checkpoint of its own fits. isConfirmed is that of reset.
func (store *Store) startWith(ctx context.Context, run Span, isConfirmed bool) error {
	store.log.Warn("no member has the damaged block; the record now starts beyond it", "block", run.First)
	store.setState(nil)
	if _, last := store.blocks.Range(); run.First > last+1 {
		if err := store.reset(run.First, isConfirmed); err != nil {
			return asDiskError(err)
		}
	}
	err := store.readSalvage(func(b *record.Block, verdicts *record.BlockVerdicts) error {
		if _, last := store.blocks.Range(); b.Number != last+1 || b.Hash != store.salvaged[b.Number] || ctx.Err() != nil {
			return ctx.Err()
		}
		return store.appendJudged([]judgedBlock{{b, verdicts}})
	})
	if errors.Is(err, ErrDisk) {
		return err
	}
	maps.DeleteFunc(store.salvaged, func(number uint64, _ common.Hash) bool { return number <= run.Last })
	store.setState(rules.NewState(store.genesis))
	store.publishHead()
	return errors.Join(err, store.recoverIfCheckpointFits(ctx))
}

// recoverIfCheckpointFits gives the Store a state, if its blocks fit its checkpoint or the one that was salvaged.
func (store *Store) recoverIfCheckpointFits(ctx context.Context) error {
	for _, dir := range []string{store.dir, filepath.Join(store.dir, salvageDir)} {
		saved, err := readCheckpoint(store.genesis, dir)
		if err != nil {
			return asDiskError(err)
		}
		if saved == nil {
			continue
		}
		first, _ := store.blocks.Range()
		if hash, _ := store.HashOf(saved.Height); hash == saved.Hash && first <= saved.OldestNeeded() {
			return asDiskError(store.recoverFrom(ctx, saved))
		}
	}
	return nil
}

// recoverFrom is recover for a Store that is running. It makes saved the Store's checkpoint.
func (store *Store) recoverFrom(ctx context.Context, saved *rules.State) error {
	checkpoint := saved.Snapshot()
	store.mu.Lock()
	err := store.recover(ctx, saved)
	if err != nil {
		store.state = nil
	}
	store.mu.Unlock()
	if err != nil {
		return err
	}
	store.publishHead()
	return store.save(checkpoint())
}
