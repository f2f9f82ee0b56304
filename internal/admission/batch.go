package admission

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Batch is the promises that one frame of a committed entry gave rise to. Only a Book makes one, so whoever
// holds a Batch may sign it. Its exported fields and methods are safe on any goroutine.
type Batch struct {
	Epoch, First uint64

	clockMs    uint64
	statements []byte
	starts     []uint32

	// Only the book uses these two.
	open       []byte // for each promise, its legs that are not final, or released
	sweptCount int
}

// released marks a promise whose penalty is no longer reserved.
const released = 0xff

// Count returns the number of promises.
func (b *Batch) Count() int { return len(b.starts) }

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
	in.Statement(p, b.First+uint64(i))
}

// RequestID returns the request of promise i, with which its statement starts.
func (b *Batch) RequestID(i int) common.Hash { return common.Hash(b.statements[b.starts[i]:]) }

// Holds reports whether the batch has the promise with that sequence number.
func (b *Batch) Holds(sequence uint64) bool { return b.First <= sequence && sequence < b.next() }

func (b *Batch) next() uint64 { return b.First + uint64(b.Count()) }

func (b *Batch) add(p *promise.Promise) {
	b.starts, b.open = append(b.starts, uint32(len(b.statements))), append(b.open, byte(len(p.Legs)))
	b.statements = wire.AppendStatement(b.statements, p)
}

// batchesFrom returns the batches that have this sequence number or a later one.
func batchesFrom(batches []*Batch, sequence uint64) []*Batch {
	return batches[sort.Search(len(batches), func(i int) bool { return batches[i].next() > sequence }):]
}

// batchOf returns the batch that has a sequence number, or nil.
func batchOf(batches []*Batch, sequence uint64) *Batch {
	if later := batchesFrom(batches, sequence); len(later) > 0 && later[0].Holds(sequence) {
		return later[0]
	}
	return nil
}
