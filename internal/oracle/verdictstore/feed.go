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

// A StreamHeader opens a feed, in which one follower passes the record to another. Blocks follow, up to Height.
type StreamHeader struct {
	Height uint64
	Ready  bool // the sender has caught up with settlement
	// Rebuild is not 0 if the block that was asked for is pruned. Then a checkpoint at Height comes first, the
	// blocks start at Rebuild, and each is followed by its ruling.
	Rebuild uint64
}

// A Source opens a feed that starts at a block, and gives it to read.
type Source func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error

// WriteStream writes the record from a block on. Even a follower that is not ready may feed: its blocks are final.
func (f *Store) WriteStream(w io.Writer, from uint64) error {
	greeting, checkpoint := StreamHeader{Ready: f.Ready()}, []byte(nil)
	from = max(from, 1)
	err := f.inspect(func(s *rules.State) error {
		greeting.Height = s.Height
		if first, _ := f.store.Range(); from < first {
			from, greeting.Rebuild, checkpoint = s.OldestNeeded(), s.OldestNeeded(), s.Checkpoint()
		}
		return nil
	})
	if err == nil {
		err = record.WriteChunk(w, record.Encode(&greeting))
	}
	if err == nil && checkpoint != nil {
		err = record.WriteChunk(w, checkpoint)
	}
	for number := from; err == nil && number <= greeting.Height; number++ {
		err = f.feedBlock(w, number, checkpoint != nil)
	}
	return err
}

func (f *Store) feedBlock(w io.Writer, number uint64, withRuling bool) error {
	encoded, err := f.store.Encoded(number)
	if err == nil {
		err = record.WriteChunk(w, encoded)
	}
	if err != nil || !withRuling {
		return err
	}
	ruling, _, err := f.store.BlockVerdicts(number)
	if err != nil {
		return err
	}
	return record.WriteChunk(w, record.Encode(ruling))
}

// Pull takes what a source has beyond the follower's head, and gives up when the source is silent for patience.
// A follower that turns out to be more than MaxLag behind stops being ready. Unless the error wraps ErrDisk, it is
// the source's fault, and another may be tried.
func (f *Store) Pull(ctx context.Context, source Source, patience time.Duration) (greeting StreamHeader, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	err = source(ctx, f.state.Height+1, func(r *bufio.Reader) error {
		in := feed{r, silence, patience}
		if err := in.decode(&greeting); err != nil {
			return err
		}
		if greeting.Rebuild > 0 || greeting.Height > f.state.Height+MaxLag {
			f.SetReady(false)
		}
		if greeting.Rebuild > 0 {
			return f.rebuild(in, greeting)
		}
		for f.state.Height < greeting.Height {
			b, err := in.block()
			if err == nil {
				err = f.Add(b)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return greeting, err
}

// rebuild replaces everything with a checkpoint and the blocks behind it. After a failure the follower is empty.
func (f *Store) rebuild(in feed, greeting StreamHeader) error {
	checkpoint, err := in.frame()
	if err != nil {
		return err
	}
	state, err := rules.Restore(f.genesis, checkpoint)
	if err != nil {
		return err
	}
	if state.Height <= f.state.Height || state.OldestNeeded() != greeting.Rebuild {
		return fmt.Errorf("%w: a checkpoint at block %d is of no use at block %d", record.ErrDamaged, state.Height, f.state.Height)
	}
	f.replace(nil)
	if err = f.refill(in, state, checkpoint); err != nil {
		state, err = rules.NewState(f.genesis), errors.Join(err, onDisk(f.reset(1)))
	}
	f.replace(state)
	f.publish()
	return err
}

func (f *Store) refill(in feed, state *rules.State, checkpoint []byte) error {
	if err := f.reset(state.OldestNeeded()); err != nil {
		return onDisk(err)
	}
	var last *record.Block
	var ruling record.BlockVerdicts
	for number := state.OldestNeeded(); number <= state.Height; number++ {
		b, err := in.block()
		if ruling = (record.BlockVerdicts{}); err == nil {
			err = in.decode(&ruling)
		}
		if err != nil {
			return err
		}
		if b.Number != number || last != nil && b.ParentHash != last.Hash {
			return fmt.Errorf("%w: block %d does not follow its parent", record.ErrDamaged, number)
		}
		if err := f.store.Append(b, &ruling); err != nil {
			return onDisk(err)
		}
		last = b
	}
	if last.Hash != state.Hash || ruling.Digest != state.Digest {
		return fmt.Errorf("%w: the blocks do not lead to the checkpoint", record.ErrDamaged)
	}
	f.savedAt = state.Height
	return onDisk(f.save(checkpoint))
}

func (f *Store) replace(state *rules.State) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.state = state
}

// A feed is the reading end. Its timer runs only while it waits, so a slow disk here is not held against the source.
type feed struct {
	reader   *bufio.Reader
	silence  *time.Timer
	patience time.Duration
}

func (in feed) frame() ([]byte, error) {
	in.silence.Reset(in.patience)
	defer in.silence.Stop()
	return record.ReadChunk(in.reader)
}

func (in feed) decode(into any) error {
	frame, err := in.frame()
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(frame, into)
}

func (in feed) block() (*record.Block, error) {
	in.silence.Reset(in.patience)
	defer in.silence.Stop()
	return readBlock(in.reader)
}
