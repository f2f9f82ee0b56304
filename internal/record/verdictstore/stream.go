package verdictstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A StreamHeader starts a record stream, in which one Store passes the record to another. The blocks up to Height
// follow it. "Reading the record" in docs/record.md specifies the stream.
type StreamHeader struct {
	Height uint64
	Ready  bool // the sender has caught up with settlement
	// Rebuild is 0 unless the block that was asked for is pruned. In that case a checkpoint at Height comes first, the
	// blocks start at Rebuild, which is the sender's oldest, and each block is followed by its verdicts.
	Rebuild uint64
	// Parent comes only with Rebuild. It is what the sender recalls as the fingerprint of the block before the one that
	// was asked for.
	Parent uint64 `rlp:"optional"`
	// RetainMiB and RetainMs come only with Rebuild too. They are the limits by which the sender last pruned.
	RetainMiB, RetainMs uint64 `rlp:"optional"`
	// Stored is 0 unless the sender has blocks without a state, and so sends none. It is then the last of those.
	Stored uint64 `rlp:"optional"`
}

// A Source opens a record stream that starts at block from, and passes it to read.
type Source func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error

// WriteStream writes the record from block from on. Even a Store that is not ready may do so, because its blocks are
// final.
func (store *Store) WriteStream(w io.Writer, from uint64) error {
	header := StreamHeader{Ready: store.Ready() && !store.Stale()}
	var checkpoint func() []byte
	from = max(from, 1)
	parent := from - 1
	err := store.withState(func(s *rules.State) error {
		header.Height = min(s.Height, store.Head().Height) // The state's last block may not be on the disk yet.
		first, last := store.blocks.Range()
		if s.Height == 0 {
			header.Stored = last
		}
		if damaged := store.unreadable.Load(); damaged < s.OldestNeeded() {
			first = max(first, damaged+1)
		}
		if from < first && first <= s.Height {
			from = first
			header.Height, header.Rebuild = s.Height, first
			checkpoint = s.Snapshot()
		}
		return nil
	})
	if header.Rebuild > 0 {
		header.Parent = store.recordRing().read(parent)
		header.RetainMiB, header.RetainMs = store.prunedBy()
	}
	if err == nil {
		err = record.WriteChunk(w, record.Encode(&header))
	}
	if err == nil && checkpoint != nil {
		err = record.WriteChunk(w, checkpoint())
	}
	for number := from; err == nil && number <= header.Height; number++ {
		err = store.writeBlock(w, number, checkpoint != nil)
		if errors.Is(err, record.ErrDamaged) {
			store.unreadable.Store(max(number, store.unreadable.Load()))
		}
	}
	return err
}

func (store *Store) writeBlock(w io.Writer, number uint64, withVerdicts bool) error {
	encoded, err := store.blocks.Encoded(number)
	if err == nil {
		err = record.WriteChunk(w, encoded)
	}
	if err != nil || !withVerdicts {
		return err
	}
	verdicts, _, err := store.blocks.BlockVerdicts(number)
	if err != nil {
		return err
	}
	return record.WriteChunk(w, record.Encode(verdicts))
}

// Pull adds the blocks that a source has beyond the Store's head. It gives up when one chunk takes longer than timeout
// to arrive. A Store that turns out to be more than MaxLag behind stops being ready. An error that does not wrap
// ErrDisk is the source's fault, and another source may be tried.
//
// If the source has pruned the next block, Pull first asks the others, and fails if one of them has older blocks. If
// the Store has salvaged older ones itself, it takes only those, and the next Pull brings the rest.
func (store *Store) Pull(
	ctx context.Context, source Source, timeout time.Duration, others ...Source,
) (header StreamHeader, err error) {
	err = openStream(ctx, source, store.state.Height+1, timeout, &header, func(in streamReader) error {
		store.offered.Store(header.Height)
		if header.Rebuild > 0 || header.Height > store.state.Height+MaxLag {
			store.SetReady(false)
		}
		if header.Rebuild > 0 {
			if store.contradicted.Load() == store.Head() {
				return ErrOtherRecord
			}
			headers := []StreamHeader{header}
			for _, other := range others {
				offer := headerOf(ctx, other, store.state.Height+1, timeout)
				if offer.Rebuild < header.Rebuild && offer.Height >= header.Rebuild {
					return fmt.Errorf("its record starts at block %d, and another's earlier", header.Rebuild)
				}
				headers = append(headers, offer)
			}
			// Blocks without a checkpoint, as of a rebuild that broke off, end elsewhere than the state does.
			if _, last := store.blocks.Range(); last != store.state.Height && last+1 < header.Rebuild {
				for i, member := range append([]Source{source}, others...) {
					headers[i] = headerOf(ctx, member, last+1, timeout)
				}
			}
			if run, found := store.salvageThatPrecedes(ctx, source, header.Rebuild, timeout); found {
				return store.startWith(ctx, run, store.isConfirmed(headers))
			}
			return store.rebuild(in, header, store.isConfirmed(headers))
		}
		if _, last := store.blocks.Range(); last != store.state.Height && header.Height < last {
			return ErrShorterRecord
		}
		for store.state.Height < header.Height {
			b, err := in.block()
			if err == nil {
				err = store.addPulled(b)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !store.Ready() { // The salvage may be deleted once the Store is ready.
		err = store.addSalvaged()
	}
	return header, err
}

// addPulled is Add for a block from a source, which may be of another history.
func (store *Store) addPulled(b *record.Block) error {
	head := store.Head()
	if head.Height > 0 && b.Number == head.Height+1 && b.ParentHash != head.Hash {
		store.MarkContradicted(head)
		return fmt.Errorf("%w: %w", record.ErrDamaged, ErrOtherRecord)
	}
	return store.Add(b)
}

// openStream asks a source for the blocks from block from on, decodes the header, and passes the rest to read.
func openStream(
	ctx context.Context, source Source, from uint64, timeout time.Duration, header *StreamHeader,
	read func(streamReader) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	return source(ctx, from, func(r *bufio.Reader) error {
		in := streamReader{r, timer, timeout}
		if err := in.decode(header); err != nil {
			return err
		}
		return read(in)
	})
}

// headerOf returns the header that a source sends for the blocks from block from on, or a zero one if it fails.
func headerOf(ctx context.Context, source Source, from uint64, timeout time.Duration) (header StreamHeader) {
	if openStream(ctx, source, from, timeout, &header, func(streamReader) error { return nil }) != nil {
		return StreamHeader{}
	}
	return header
}

// rebuild replaces the Store's state with a checkpoint, and stores the blocks behind it. After a failure the Store
// keeps the blocks that have arrived, and is at the genesis unless there were none.
func (store *Store) rebuild(in streamReader, header StreamHeader, isConfirmed bool) error {
	checkpoint, err := in.chunk()
	if err != nil {
		return err
	}
	state, err := rules.Restore(store.genesis, checkpoint)
	if err != nil {
		return err
	}
	previous := store.state
	_, last := store.blocks.Range()
	if state.Height <= previous.Height || state.Height < last || state.OldestNeeded() < header.Rebuild {
		return fmt.Errorf("%w: a checkpoint at block %d is of no use at block %d",
			record.ErrDamaged, state.Height, last)
	}
	store.setState(nil)
	if err = store.refill(in, header.Rebuild, state, checkpoint, isConfirmed); err != nil {
		state = rules.NewState(store.genesis)
		if _, lastNow := store.blocks.Range(); lastNow == last {
			state = previous
		}
	}
	store.setState(state)
	store.publishHead()
	return err
}

// refill stores the blocks and verdicts from start up to a received checkpoint, and then the checkpoint. It stores a
// block only once the next block, or the checkpoint, has confirmed its hash.
func (store *Store) refill(
	in streamReader, start uint64, state *rules.State, checkpoint []byte, isConfirmed bool,
) error {
	first, last := store.blocks.Range()
	continuesOwn := first <= min(last, state.OldestNeeded()) && start <= last+1
	var own *record.Block // the last of the Store's own blocks, if they are kept
	if continuesOwn {
		var err error
		if own, err = store.blocks.Block(last); err != nil {
			return asDiskError(err)
		}
	}
	keep := func(b judgedBlock) (err error) {
		switch {
		case own == nil && b.Number == start:
			err = store.reset(start, isConfirmed)
		case own != nil && contradicts(b.Block, own):
			return fmt.Errorf("%w: its block %d is not the one on this disk", record.ErrDamaged, last)
		case own != nil && b.Number <= last:
			return nil
		}
		if err == nil {
			store.remember(b.Block)
			err = store.blocks.Append(b.Block, b.verdicts)
		}
		return asDiskError(err)
	}
	b, err := in.judgedBlock(start)
	for err == nil && b.Number < state.Height {
		parent := b
		if b, err = in.judgedBlock(parent.Number + 1); err != nil {
			return err
		}
		if contradicts(b.Block, parent.Block) {
			return fmt.Errorf("%w: block %d does not follow its parent", record.ErrDamaged, b.Number)
		}
		err = keep(parent)
	}
	if err != nil {
		return err
	}
	if b.Hash != state.Hash || b.verdicts.Digest != state.Digest {
		return fmt.Errorf("%w: the blocks do not lead to the checkpoint", record.ErrDamaged)
	}
	if err := keep(b); err != nil {
		return err
	}
	store.savedAt = state.Height
	return asDiskError(store.save(checkpoint))
}

// contradicts reports whether b takes the place of known, or of its child, and is of another history.
func contradicts(b, known *record.Block) bool {
	if b.Number == known.Number {
		return b.Hash != known.Hash
	}
	return b.Number == known.Number+1 && b.ParentHash != known.Hash
}

func (store *Store) setState(state *rules.State) {
	store.mu.Lock()
	defer store.mu.Unlock()
	store.state = state
}

// A streamReader reads a record stream. Its timer runs only while it waits for the source, so that a slow disk on this
// node does not make the source time out.
type streamReader struct {
	reader  *bufio.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (in streamReader) chunk() ([]byte, error) {
	in.timer.Reset(in.timeout)
	defer in.timer.Stop()
	return record.ReadChunk(in.reader)
}

func (in streamReader) decode(into any) error {
	chunk, err := in.chunk()
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(chunk, into)
}

func (in streamReader) block() (*record.Block, error) {
	in.timer.Reset(in.timeout)
	defer in.timer.Stop()
	return readBlock(in.reader)
}

// A judgedBlock is a block with its verdicts.
type judgedBlock struct {
	*record.Block
	verdicts *record.BlockVerdicts
}

// judgedBlock reads the block with the given number, and its verdicts.
func (in streamReader) judgedBlock(number uint64) (b judgedBlock, err error) {
	if b.Block, err = in.block(); err != nil {
		return b, err
	}
	if b.Number != number {
		return b, fmt.Errorf("%w: block %d came in the place of %d", record.ErrDamaged, b.Number, number)
	}
	b.verdicts = new(record.BlockVerdicts)
	return b, in.decode(b.verdicts)
}
