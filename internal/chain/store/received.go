package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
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

// ReadReceived returns the acknowledged legs in a data directory that no Store has open.
func ReadReceived(dataDir string, options disk.Options) (list []*protocol.Legs, err error) {
	log, err := openReceivedLegs(filepath.Join(dataDir, receivedDir), options, func(legs *protocol.Legs) { list = append(list, legs) })
	if errors.Is(err, disk.ErrNoRecord) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return list, log.close()
}

// WriteReceived durably adds acknowledged legs to a data directory that no Store has open.
func WriteReceived(dataDir string, options disk.Options, list []*protocol.Legs) error {
	log, err := openReceivedLegs(filepath.Join(dataDir, receivedDir), options, func(*protocol.Legs) {})
	if err != nil {
		return err
	}
	return errors.Join(log.save(list), log.close())
}
