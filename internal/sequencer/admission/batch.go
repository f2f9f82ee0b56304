package admission

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Batch holds the promises given to one frame of a committed entry. Only a Book makes a Batch, so the holder of one
// may sign it. Its exported fields and methods are safe on any goroutine.
type Batch struct {
	Epoch promise.Epoch
	First promise.Sequence

	clockMs    uint64   // the book's clock when the promises were given
	statements []byte   // one wire.AppendStatement for each promise
	starts     []uint32 // the offset of each promise in statements
	// senders and senderFilter are for open.go. hasSenders is false for a batch that was read from a disk.
	senders      []notedSender
	senderFilter senderFilter
	hasSenders   bool
	// unsalted has a bit for each promise for which the book knows that unsaltedID gives no other ID. A batch that was read
	// from a disk has none.
	unsalted [protocol.MaxFrameRequests / 64]uint64

	// Only the book's goroutine uses firstCount and sweptCount.
	firstCount uint64 // the number of the first promise's count in Book.openLegs
	sweptCount int    // how many of the promises Book.sweep has passed
}

// Count returns the number of promises.
func (b *Batch) Count() int { return len(b.starts) }

// Bytes returns about how much memory the promises take.
func (b *Batch) Bytes() int { return cap(b.statements) + 4*cap(b.starts) }

// Statement returns promise i in the form of wire.AppendStatement.
func (b *Batch) Statement(i int) []byte {
	if i+1 < len(b.starts) {
		return b.statements[b.starts[i]:b.starts[i+1]]
	}
	return b.statements[b.starts[i]:]
}

// Promise reads promise i into p, reusing p.Legs.
func (b *Batch) Promise(i int, p *promise.Promise) {
	in := wire.Reader{Rest: b.Statement(i)}
	in.Statement(p, b.First+promise.Sequence(i))
}

// reservation returns the beneficiary and the penalty of promise i, without reading its legs.
func (b *Batch) reservation(i int) (beneficiary common.Address, penalty uint256.Int) {
	in := wire.Reader{Rest: b.statements[b.starts[i]+common.HashLength:]}
	return in.Address(), in.Amount()
}

// RequestID returns the request ID of promise i, which is the first field of its statement.
func (b *Batch) RequestID(i int) common.Hash { return common.Hash(b.statements[b.starts[i]:]) }

// unsaltedID returns the ID that the request of promise i would have with the zero salt, if the request has one
// transaction and another salt. It reads the promise into scratch.
func (b *Batch) unsaltedID(i int, scratch *promise.Promise) (id common.Hash, isSalted bool) {
	b.Promise(i, scratch)
	if len(scratch.Legs) != 1 {
		return id, false
	}
	id = promise.RequestID([]common.Hash{scratch.Legs[0].TxHash}, common.Hash{})
	return id, id != scratch.RequestID
}

// noteUnsalted says that the next promise has several legs, or the ID of the zero salt.
func (b *Batch) noteUnsalted() {
	if i := b.Count(); i/64 < len(b.unsalted) {
		b.unsalted[i/64] |= 1 << (i % 64)
	}
}

func (b *Batch) mayBeSalted(i int) bool {
	return i/64 >= len(b.unsalted) || b.unsalted[i/64]>>(i%64)&1 == 0
}

// Holds reports whether the batch has the promise with that sequence number.
func (b *Batch) Holds(sequence promise.Sequence) bool {
	return b.First <= sequence && sequence < b.next()
}

// next returns the sequence number after the batch's last promise.
func (b *Batch) next() promise.Sequence { return b.First + promise.Sequence(b.Count()) }

func (b *Batch) add(p *promise.Promise) {
	b.starts = append(b.starts, uint32(len(b.statements)))
	b.statements = wire.AppendStatement(b.statements, p)
}

// legCounts hold a byte for each promise of Book.batches: the number of its legs that are not closed, or the value
// released. The bytes are contiguous, so that a checkpoint copies them without visiting thousands of batches.
type legCounts struct {
	counts  []byte
	dropped uint64 // how many counts have been dropped before counts[0]
}

// released marks a promise whose penalty is no longer reserved.
const released = 0xff

// next returns the number that the next count will have.
func (c *legCounts) next() uint64 { return c.dropped + uint64(len(c.counts)) }

// of returns the count of promise i of a batch, or nil if its penalty is no longer reserved.
func (c *legCounts) of(batch *Batch, i int) *byte {
	if batch.firstCount < c.dropped {
		return nil
	}
	count := &c.counts[c.index(batch, i)]
	if *count == released {
		return nil
	}
	return count
}

// index returns the place in counts of promise i of a batch that has not been dropped.
func (c *legCounts) index(batch *Batch, i int) uint64 {
	return batch.firstCount - c.dropped + uint64(i)
}

// drop forgets the counts of the oldest batch, all of whose penalties have been released.
func (c *legCounts) drop(oldest *Batch) {
	c.counts = c.counts[oldest.Count():]
	c.dropped += uint64(oldest.Count())
}

// batchesFrom returns the batches that have this sequence number or a later one.
func batchesFrom(batches []*Batch, sequence promise.Sequence) []*Batch {
	return batches[sort.Search(len(batches), func(i int) bool { return batches[i].next() > sequence }):]
}

// batchOf returns the batch that has a sequence number, or nil.
func batchOf(batches []*Batch, sequence promise.Sequence) *Batch {
	if later := batchesFrom(batches, sequence); len(later) > 0 && later[0].Holds(sequence) {
		return later[0]
	}
	return nil
}
