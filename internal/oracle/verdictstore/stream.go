package verdictstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
)

// A StreamHeader starts a record stream, in which one Store passes the record to another. The blocks up to Height
// follow it. "Reading the record" in docs/record.md specifies the stream.
type StreamHeader struct {
	Height uint64
	Ready  bool // the sender has caught up with settlement
	// Rebuild is 0 unless the block that was asked for is pruned. In that case a checkpoint at Height comes first, the
	// blocks start at Rebuild, and each block is followed by its verdicts.
	Rebuild uint64
}

// A Source opens a record stream that starts at block from, and passes it to read.
type Source func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error

// WriteStream writes the record from block from on. Even a Store that is not ready may do so, because its blocks are
// final.
func (store *Store) WriteStream(w io.Writer, from uint64) error {
	header := StreamHeader{Ready: store.Ready()}
	var checkpoint []byte
	from = max(from, 1)
	err := store.withState(func(s *rules.State) error {
		header.Height = s.Height
		if first, _ := store.blocks.Range(); from < first {
			from = s.OldestNeeded()
			header.Rebuild = from
			checkpoint = s.Checkpoint()
		}
		return nil
	})
	if err == nil {
		err = record.WriteChunk(w, record.Encode(&header))
	}
	if err == nil && checkpoint != nil {
		err = record.WriteChunk(w, checkpoint)
	}
	for number := from; err == nil && number <= header.Height; number++ {
		err = store.writeBlock(w, number, checkpoint != nil)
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
func (store *Store) Pull(ctx context.Context, source Source, timeout time.Duration) (header StreamHeader, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	err = source(ctx, store.state.Height+1, func(r *bufio.Reader) error {
		in := streamReader{r, timer, timeout}
		if err := in.decode(&header); err != nil {
			return err
		}
		if header.Rebuild > 0 || header.Height > store.state.Height+MaxLag {
			store.SetReady(false)
		}
		if header.Rebuild > 0 {
			return store.rebuild(in, header)
		}
		for store.state.Height < header.Height {
			b, err := in.block()
			if err == nil {
				err = store.Add(b)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return header, err
}

// rebuild replaces the Store's content with a checkpoint and the blocks behind it. A checkpoint that is refused changes
// nothing, but a later failure leaves the Store at the genesis.
func (store *Store) rebuild(in streamReader, header StreamHeader) error {
	checkpoint, err := in.chunk()
	if err != nil {
		return err
	}
	state, err := rules.Restore(store.genesis, checkpoint)
	if err != nil {
		return err
	}
	if state.Height <= store.state.Height || state.OldestNeeded() != header.Rebuild {
		return fmt.Errorf("%w: a checkpoint at block %d is of no use at block %d",
			record.ErrDamaged, state.Height, store.state.Height)
	}
	store.setState(nil)
	if err = store.refill(in, state, checkpoint); err != nil {
		state = rules.NewState(store.genesis)
		err = errors.Join(err, asDiskError(store.reset(1)))
	}
	store.setState(state)
	store.publishHead()
	return err
}

// refill stores the blocks and verdicts behind a received checkpoint, checks that they lead to it, and saves it.
func (store *Store) refill(in streamReader, state *rules.State, checkpoint []byte) error {
	if err := store.reset(state.OldestNeeded()); err != nil {
		return asDiskError(err)
	}
	var last *record.Block
	var verdicts record.BlockVerdicts
	for number := state.OldestNeeded(); number <= state.Height; number++ {
		b, err := in.block()
		verdicts = record.BlockVerdicts{}
		if err == nil {
			err = in.decode(&verdicts)
		}
		if err != nil {
			return err
		}
		followsLast := last == nil || b.ParentHash == last.Hash
		if b.Number != number || !followsLast {
			return fmt.Errorf("%w: block %d does not follow its parent", record.ErrDamaged, number)
		}
		if err := store.blocks.Append(b, &verdicts); err != nil {
			return asDiskError(err)
		}
		last = b
	}
	if last.Hash != state.Hash || verdicts.Digest != state.Digest {
		return fmt.Errorf("%w: the blocks do not lead to the checkpoint", record.ErrDamaged)
	}
	store.savedAt = state.Height
	return asDiskError(store.save(checkpoint))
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
