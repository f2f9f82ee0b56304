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

// A statement starts with its request id.
func (b *Batch) key(i int) *requestKey { return (*requestKey)(b.statements[b.starts[i]:]) }

func (b *Batch) requestID(i int) common.Hash { return common.Hash(b.statements[b.starts[i]:]) }

func (b *Batch) next() uint64 { return b.First + uint64(b.Count()) }

func (b *Batch) add(p *promise.Promise) {
	b.starts, b.open = append(b.starts, uint32(len(b.statements))), append(b.open, byte(len(p.Legs)))
	b.statements = wire.AppendStatement(b.statements, p)
}

// after returns the index of the first batch that has this sequence number or a later one.
func (b *Book) after(sequence uint64) int {
	return sort.Search(len(b.batches), func(i int) bool { return b.batches[i].next() > sequence })
}

func (b *Book) batchOf(sequence uint64) *Batch {
	if i := b.after(sequence); i < len(b.batches) && b.batches[i].First <= sequence {
		return b.batches[i]
	}
	return nil
}
