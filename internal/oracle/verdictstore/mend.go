package verdictstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
)

// Damage before the checkpoint of a pruned record leaves a Store without a state, so it cannot judge the blocks that it
// has salvaged. It normally gets another member's state. If no member has one, it fetches only the damaged blocks, with
// their verdicts, and so joins its record up with its own checkpoint again.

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

// recoverIfCheckpointFits gives the Store the state that it would have after a restart, if that is not the genesis.
func (store *Store) recoverIfCheckpointFits(ctx context.Context) error {
	saved, err := readCheckpoint(store.genesis, store.dir)
	if err != nil {
		return asDiskError(err)
	}
	if _, err := startingState(store.genesis, saved, store.blocks); err != nil {
		return nil
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	if err := store.recover(ctx, saved); err != nil {
		store.state = nil
		return asDiskError(err)
	}
	store.publishHead()
	return nil
}
