package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	receivedDir             = "received"
	maxReceivedSegmentBytes = 16 << 20
)

// receivedLegs is a write-ahead log of legs as they come from the sequencers. They are fsynced here before anything else
// sees them, so every acknowledgement outlasts a power cut. The log of blocks would not do: it takes legs only once they
// are verified and executed, and no receipt should wait for that. Any goroutine may use a receivedLegs.
type receivedLegs struct {
	log *disk.Log

	// saving is held during a save. After a failed one, no later legs may count as durable.
	saving  sync.Mutex
	failure error

	mu     sync.Mutex // guards appends, and the fields below
	buffer bytes.Buffer
	starts []blockStart // in ascending order
}

// A blockStart names the first log record with legs of a block or of a later one.
type blockStart struct {
	block  promise.BlockNumber
	record uint64
}

// storedLegs is what the log keeps of a protocol.Legs. The order of its fields is a disk format.
type storedLegs struct {
	AfterBlock, Block                    promise.BlockNumber
	AfterNext, First                     promise.Position
	Sequence                             promise.Sequence
	Basis                                protocol.Basis
	Deadline, LastDeadline, PeakGasLimit uint64
	Txs                                  [][]byte
}

// openReceivedLegs opens the log, and passes its legs to replay in the order in which they came. Damage shortens the
// log, and the sequencers then supply the rest.
func openReceivedLegs(dir string, options disk.Options, replay func(*protocol.Legs)) (*receivedLegs, error) {
	log, err := disk.Open(dir, disk.Options{
		FS: options.FS, SegmentBytes: min(options.SegmentBytes, maxReceivedSegmentBytes), Urgent: true, ReadOnly: options.ReadOnly,
	})
	if err != nil {
		return nil, err
	}
	r := &receivedLegs{log: log}
	err = r.each(func(record uint64, legs *protocol.Legs) {
		r.noteStart(legs.Block, record)
		replay(legs)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), log.Close())
	}
	return r, nil
}

// each passes the legs of each log record to visit, in the order in which they came.
func (r *receivedLegs) each(visit func(record uint64, legs *protocol.Legs)) error {
	for number, end := r.log.First(), r.log.Next(); number < end; number++ {
		var s storedLegs
		encoded, err := r.log.Read(number)
		if number < r.log.First() {
			continue // It was pruned meanwhile.
		}
		if err == nil {
			err = rlp.DecodeBytes(encoded, &s)
		}
		if err != nil {
			return fmt.Errorf("read log record %d: %w", number, err)
		}
		visit(number, &protocol.Legs{
			After: protocol.Cursor{Block: s.AfterBlock, Next: s.AfterNext}, Block: s.Block, First: s.First,
			Sequence: s.Sequence, Basis: s.Basis, Deadline: s.Deadline, LastDeadline: s.LastDeadline,
			PeakGasLimit: s.PeakGasLimit, Txs: s.Txs,
		})
	}
	return nil
}

// acceptReceived takes legs from the log of received ones, if they continue the state's.
func (s *State) acceptReceived(legs *protocol.Legs, store appender) {
	if at := s.Cursor(); at.Compare(legs.After) >= 0 && at.Compare(legs.End()) < 0 {
		s.acceptLegs(&VerifiedLegs{Legs: legs}, store, new(Counts))
	}
}

// An appender is the part of a Store that takes log records.
type appender interface{ Append(record []byte) uint64 }

func (r *receivedLegs) noteStart(block promise.BlockNumber, record uint64) {
	if n := len(r.starts); n == 0 || block > r.starts[n-1].block {
		r.starts = append(r.starts, blockStart{block, record})
	}
}

// save makes legs durable, with one fsync.
func (r *receivedLegs) save(list []*protocol.Legs) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	for i := 0; i < len(list) && r.failure == nil; i++ {
		r.failure = r.append(list[i])
	}
	if r.failure == nil {
		r.failure = r.log.Sync()
	}
	return r.failure
}

// close waits for a save that is under way, and fails all later ones.
func (r *receivedLegs) close() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.failure = fs.ErrClosed
	return r.log.Close()
}

func (r *receivedLegs) append(l *protocol.Legs) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.buffer.Reset()
	err := rlp.Encode(&r.buffer, &storedLegs{
		l.After.Block, l.Block, l.After.Next, l.First, l.Sequence, l.Basis, l.Deadline, l.LastDeadline, l.PeakGasLimit, l.Txs,
	})
	if err != nil {
		return err
	}
	r.noteStart(l.Block, r.log.Next())
	return r.log.Append(r.buffer.Bytes())
}

// prune may drop the legs of the blocks up to last.
func (r *receivedLegs) prune(last promise.BlockNumber) error {
	r.mu.Lock()
	for len(r.starts) > 0 && r.starts[0].block <= last {
		r.starts = r.starts[1:]
	}
	needed := r.log.Next()
	if len(r.starts) > 0 {
		needed = r.starts[0].record
	}
	r.mu.Unlock()
	return r.log.Prune(needed)
}

// saveNewLegs makes those legs among a peer's messages durable that the chain may accept. If that fails, the node is
// stopping, and must not act on the messages.
func (p *process) saveNewLegs(nowMs int64, messages []any) (ok bool) {
	chain := p.published.Load()
	var list []*protocol.Legs
	for _, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		if isLegs && chain.cursor.Compare(legs.End()) < 0 && !isTooFarAhead(legs, chain.genesis.BlockAt(chain.index, nowMs)) {
			list = append(list, legs)
		}
	}
	return len(list) == 0 || p.saveLegs(list)
}

// isTooFarAhead reports whether no honest promise is as far beyond the block that is due. Accepting such legs would close
// every earlier block to further ones. MaxInclusions, the most blocks that may have open promises, is a generous limit.
func isTooFarAhead(legs *protocol.Legs, due promise.BlockNumber) bool {
	return legs.Block > due+protocol.MaxInclusions
}

// lastKeptElsewhere returns the last block that is durable in the log of blocks, or final.
func (c *Chain) lastKeptElsewhere() promise.BlockNumber {
	last := c.state.durable
	for _, r := range c.sources.replicas {
		last = max(last, r.lastPing.Final)
	}
	return last
}
