package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A StreamHeader starts a record stream, in which one Store passes the record to another. The blocks up to Height
// follow it. "Following the record" in internal/record/README.md specifies the stream.
type StreamHeader struct {
	Height uint64
	Ready  bool // the sender has caught up with settlement
	// Rebuild is 0 unless the block that was asked for is pruned or a hole. A checkpoint at Height or later
	// then comes first. The blocks run from Rebuild, from which on the sender has all, to that checkpoint, and each is
	// followed by its verdicts.
	Rebuild uint64
}

// A Source opens a record stream that starts at block from, and passes it to read.
type Source func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error

// withCheckpoint, in the place of a block's number, asks for a stream that starts with a checkpoint.
const withCheckpoint = math.MaxUint64

const (
	// encodingTimeout is how long a source may take to encode its checkpoint, which grows with the ledger.
	encodingTimeout = 30 * time.Second
	// checkpointPieceBytes is how much of a checkpoint must arrive in the time that a block may take.
	checkpointPieceBytes = 256 << 10
)

// WriteStream writes the record from block from on. Even a node that is not ready may do so, because its blocks are
// final. isReady goes into the header.
func (s *Store) WriteStream(w io.Writer, from uint64, isReady bool) error {
	header := StreamHeader{Ready: isReady}
	from = max(from, 1)
	err := s.WithState(func(state *rules.State) error {
		header.Height = min(state.Height, s.Head().Height) // The state's last block may not be on the disk yet.
		first, _ := s.blocks.Range()
		holes := s.blocks.HolesWithin(from, header.Height)
		switch lacksIt := from < first || (len(holes) > 0 && holes[0].First == from); {
		case lacksIt || (from == withCheckpoint && state.Height > 0):
			for _, hole := range s.blocks.HolesWithin(first, state.OldestNeeded()-1) {
				first = hole.Last + 1
			}
			from, header.Height, header.Rebuild = first, state.Height, first
		case len(holes) > 0:
			header.Height, header.Ready = holes[0].First-1, false
		}
		return nil
	})
	if err == nil {
		err = record.WriteChunk(w, record.Encode(&header))
	}
	last, hasCheckpoint := header.Height, header.Rebuild > 0
	if err == nil && hasCheckpoint {
		last, err = s.writeCheckpoint(w)
	}
	for number := from; err == nil && number <= last; number++ {
		err = s.writeBlock(w, number, hasCheckpoint)
	}
	return err
}

// writeCheckpoint writes the state, and returns its height. It first sends what w holds, so that the reader knows why it waits.
func (s *Store) writeCheckpoint(w io.Writer) (height uint64, err error) {
	if buffered, isBuffered := w.(interface{ Flush() error }); isBuffered {
		if err := buffered.Flush(); err != nil {
			return 0, err
		}
	}
	var checkpoint [][]byte
	encoded := make(chan error)
	go func() {
		var encode func() [][]byte
		err := s.WithState(func(state *rules.State) error {
			height, encode = state.Height, state.Snapshot()
			return nil
		})
		if err == nil {
			checkpoint = encode()
		}
		encoded <- err
	}()
	for {
		select {
		case <-time.After(time.Second):
			_, _ = w.Write(nil) // This keeps a transfer between members open. The next write meets any error again.
		case err := <-encoded:
			if err != nil {
				return 0, err
			}
			return height, record.WriteChunk(w, checkpoint...)
		}
	}
}

func (s *Store) writeBlock(w io.Writer, number uint64, withVerdicts bool) error {
	encoded, err := s.blocks.Encoded(number)
	if err == nil {
		err = record.WriteChunk(w, encoded)
	}
	if err != nil || !withVerdicts {
		return err
	}
	verdicts, _, err := s.blocks.BlockVerdicts(number)
	if err != nil {
		return err
	}
	return record.WriteChunk(w, record.Encode(verdicts))
}

// Pull adds the blocks that a source has beyond the Store's Head. It gives up when a block, or a piece of a checkpoint,
// takes longer than timeout to arrive. After an error other than ErrFatal, another source may be tried.
//
// If the Store is Repairing, or the source lacks the next block, Pull takes the source's checkpoint. It first asks the
// others, and fails if one of them has older blocks.
func (s *Store) Pull(
	ctx context.Context, source Source, timeout time.Duration, others ...Source,
) (header StreamHeader, err error) {
	from := uint64(withCheckpoint)
	if s.state != nil {
		from = s.state.Height + 1
	}
	err = openStream(ctx, source, from, timeout, &header, func(in streamReader) error {
		if isFarBehind := header.Rebuild > 0 || header.Height > s.Head().Height+MaxLag; isFarBehind && s.OnFarBehind != nil {
			s.OnFarBehind()
		}
		if header.Rebuild > 0 {
			for _, other := range others {
				if offer := headerOf(ctx, other, from, timeout); offer.Rebuild < header.Rebuild && offer.Height >= header.Rebuild {
					return fmt.Errorf("its record starts at block %d, and another's earlier", header.Rebuild)
				}
			}
			return s.rebuild(ctx, in, header)
		}
		for s.Head().Height < header.Height {
			b, err := in.block()
			if err == nil {
				err = s.jury.confirm(ctx, b.Number, fingerprint{Block: b.Hash})
			}
			if err == nil {
				err = s.checkSource(header, b)
			}
			if err == nil {
				err = s.Add(b)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	s.isStuck.Store(s.state == nil)
	return header, err
}

// checkSource fails if a source's block contradicts the Store. That is a fork only if the source is ready. Otherwise the
// source has yet to be compared with settlement, and may be the one that must stop.
func (s *Store) checkSource(header StreamHeader, b *record.Block) error {
	err := s.blocks.CheckFits(b)
	if header.Ready {
		return s.fatal(err)
	}
	return err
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

// rebuild stores the blocks behind a source's checkpoint, and then takes that checkpoint. The Store keeps its own
// blocks, with a hole between them and the new ones. After a failure it keeps its state, and the blocks that arrived.
func (s *Store) rebuild(ctx context.Context, in streamReader, header StreamHeader) error {
	checkpoint, err := in.checkpoint()
	if err != nil {
		return err
	}
	state, err := rules.Restore(s.genesis, checkpoint)
	if err != nil {
		return err
	}
	// A log cannot grow at its start. It starts anew if it is empty, or if the stream has its blocks and older ones.
	first, last := s.blocks.Range()
	startsAnew := last < first || first > state.OldestNeeded()
	if state.Height < s.Head().Height || state.OldestNeeded() < header.Rebuild || (startsAnew && state.Height < last) {
		return fmt.Errorf("a checkpoint at block %d is of no use at block %d", state.Height, last)
	}
	if err := s.checkpoints.awaitSave(); err != nil {
		return s.fatal(err)
	}
	err = in.blocksUpTo(state, header.Rebuild, func(b judgedBlock) error {
		if err := s.jury.confirm(ctx, b.Number, fingerprintOf(b.Hash, b.verdicts)); err != nil {
			return err
		}
		if err := s.checkSource(header, b.Block); err != nil {
			return err
		}
		if startsAnew && b.Number == header.Rebuild {
			s.mu.Lock()
			s.setState(nil)
			s.mu.Unlock()
			if err := s.blocks.Reset(b.Number); err != nil {
				return s.fatal(err)
			}
		}
		return s.fatal(s.blocks.Append(b.Block, b.verdicts))
	})
	if err == nil {
		err = checkLeadsTo(s.blocks, state)
	}
	if err != nil {
		return err
	}
	if err := s.checkpoints.replace(state.Height, checkpoint); err != nil {
		return s.fatal(err)
	}
	return s.fatal(s.install(state))
}

// blocksUpTo reads the blocks and verdicts from start up to a state. It passes on a block only once the next block, or
// the state, has confirmed its hash.
func (in streamReader) blocksUpTo(state *rules.State, start uint64, keep func(judgedBlock) error) error {
	b, err := in.judgedBlock(start)
	for err == nil && b.Number < state.Height {
		parent := b
		if b, err = in.judgedBlock(parent.Number + 1); err != nil {
			return err
		}
		if b.ParentHash != parent.Hash {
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
	return keep(b)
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

// checkpoint is chunk for a checkpoint, which may be too large for any one timeout.
func (in streamReader) checkpoint() ([]byte, error) {
	in.timer.Reset(max(in.timeout, encodingTimeout))
	defer in.timer.Stop()
	return record.ReadChunk(&pieceTimer{streamReader: in})
}

// A pieceTimer restarts a streamReader's timer after each checkpointPieceBytes.
type pieceTimer struct {
	streamReader
	left int // how many bytes the current piece lacks
}

func (r *pieceTimer) ReadByte() (byte, error) { return r.reader.ReadByte() }

func (r *pieceTimer) Read(p []byte) (int, error) {
	if r.left <= 0 {
		r.timer.Reset(r.timeout)
		r.left = checkpointPieceBytes
	}
	n, err := r.reader.Read(p)
	r.left -= n
	return n, err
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
	return record.ReadBlock(in.reader)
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
