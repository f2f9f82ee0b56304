package admission

import (
	"sort"

	"github.com/keelhaul/keelhaul/internal/protocol"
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

func (b *Book) settle(view *protocol.View) {
	if view.Height < b.Height {
		return
	}
	b.Height, b.Recorded, b.Escrow = view.Height, view.Recorded, *view.Escrow
	for i, c := range b.chains {
		c.settle(&view.Chains[i])
	}
}

// doChores does up to that many steps of each chore.
func (b *Book) doChores(steps int) {
	b.closeLegs(steps)
	b.sweep(steps)
	b.forget(steps)
}

func (b *Book) closeLegs(steps int) {
	for _, c := range b.chains {
		for ; steps > 0 && c.closing(); steps-- {
			b.warmLegs(c, c.blocks[0].legs[c.blocks[0].Closed:])
			l := c.closeLeg()
			if l.batch == nil {
				continue
			}
			if i := int(l.sequence - l.batch.First); l.batch.open[i] != released {
				if l.batch.open[i]--; l.batch.open[i] == 0 && l.sequence <= b.Recorded {
					b.release(l.batch, i)
				}
			}
		}
	}
}

func (b *Book) sweep(steps int) {
	for ; steps > 0 && b.sweepable(); steps-- {
		batch := b.batches[b.swept]
		if batch.open[batch.sweptCount] != released {
			b.release(batch, batch.sweptCount)
		}
		if batch.sweptCount++; batch.sweptCount == batch.Count() {
			b.swept++
		}
	}
}

func (b *Book) forget(steps int) {
	for steps > 0 && b.forgettable() {
		batch := b.batches[0]
		for i := range batch.Count() {
			b.requests.Prefetch(batch.key(i))
		}
		for i := 0; i < batch.Count() && batch.First >= b.Fence; i++ {
			b.requests.Delete(batch.key(i))
		}
		b.batches, b.swept, steps = b.batches[1:], b.swept-1, steps-batch.Count()
	}
}

// The oracle judges a recorded promise when its blocks are final or its deadline has come. Most are released as
// their last leg closes. The sweep follows in sequence order for the rest: those recorded late, or on a halted chain.
func (b *Book) sweepable() bool {
	if b.swept == len(b.batches) {
		return false
	}
	batch := b.batches[b.swept]
	i := batch.sweptCount
	if batch.First+uint64(i) > b.Recorded {
		return false
	}
	if batch.open[i] == 0 || batch.open[i] == released {
		return true
	}
	batch.Promise(i, &b.plan.promise)
	return b.plan.promise.Deadline <= b.Height
}

func (b *Book) forgettable() bool { return b.swept > 0 && b.batches[0].clockMs+rememberMs <= b.ClockMs }

func (b *Book) release(batch *Batch, i int) {
	batch.Promise(i, &b.plan.promise)
	b.collateral.release(b.genesis, &b.plan.promise)
	batch.open[i] = released
}
