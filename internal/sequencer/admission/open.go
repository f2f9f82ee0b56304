package admission

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/promise"
)

// A statement names no sender, but nearly always its beneficiary has signed all its legs. So a batch notes the senders only of its
// other promises. No checkpoint has those notes, and no decision may depend on them.

// A notedSender has signed a leg of the promise with that index in its batch.
type notedSender struct {
	index  uint32
	sender common.Address
}

// A senderFilter has one bit set for each sender of a batch, so that a search skips most batches unread.
type senderFilter [128]byte

func (f *senderFilter) add(sender *common.Address) { f[sender[0]%128] |= 1 << (sender[1] % 8) }

func (f *senderFilter) mayHave(sender *common.Address) bool {
	return f[sender[0]%128]&(1<<(sender[1]%8)) != 0
}

// noteSenders is called for the promise that the batch is about to get.
func (b *Batch) noteSenders(txs []ethtx.Tx, beneficiary *common.Address) {
	for i := range txs {
		b.senderFilter.add(&txs[i].From)
	}
	for i := range txs {
		if txs[i].From != *beneficiary {
			for j := range txs {
				b.senders = append(b.senders, notedSender{uint32(b.Count()), txs[j].From})
			}
			return
		}
	}
}

// OpenPromises has all the book's promises that had no verdict at one moment, and some others. Any goroutine may read it.
type OpenPromises struct {
	// Next is the first sequence number that it lacks. Height is the settlement block that it knows.
	Next   promise.Sequence
	Height uint64
	// LostUntilMs is a time after which no promise was made that an override or a recovery has lost, or 0.
	LostUntilMs uint64

	book            *Book
	batches         []*Batch
	fence, recorded promise.Sequence
	final           map[uint64]promise.BlockNumber // by chain ID
	// mayLackLegs says that a lost promise may still have a leg on its way.
	mayLackLegs bool
}

// OpenPromises copies one pointer for each batch of the last seconds. earlier is nil, or an earlier result that saves work.
func (b *Book) OpenPromises(earlier *OpenPromises) *OpenPromises {
	o := &OpenPromises{
		Next: b.NextSequence, Height: b.Height, book: b, batches: b.unjudgedBatches(earlier), fence: b.Fence, recorded: b.Recorded,
		final: map[uint64]promise.BlockNumber{},
	}
	for i, c := range b.chains {
		o.final[c.ChainID] = c.Final
		o.mayLackLegs = o.mayLackLegs || (!c.HasLeft() && c.Final < c.Skipped)
		if c.Skipped > 0 {
			o.LostUntilMs = max(o.LostUntilMs, uint64(b.genesis.SealMs(i, c.Skipped)))
		}
	}
	return o
}

// unjudgedBatches returns the batches that may have a promise without a verdict. One leg on a halted chain keeps all later batches in
// the book until its deadline, and a search must not read those again and again.
func (b *Book) unjudgedBatches(earlier *OpenPromises) []*Batch {
	if earlier == nil || earlier.book != b || earlier.Next > b.NextSequence || len(b.batches) == 0 {
		return slices.Clone(b.batches)
	}
	batches := slices.Concat(batchesFrom(earlier.batches, b.batches[0].First), batchesFrom(b.batches, earlier.Next))
	if earlier.Height != b.Height {
		batches = slices.DeleteFunc(batches, b.isJudged)
	}
	return batches
}

// isJudged reports whether all promises of a batch are recorded, and all their blocks final.
func (b *Book) isJudged(batch *Batch) bool {
	for i := range batch.Count() {
		if openLegs := b.openLegs.of(batch, i); batch.First+promise.Sequence(i) > b.Recorded || openLegs != nil && *openLegs > 0 {
			return false
		}
	}
	return true
}

// isOpen reports whether the record has yet to judge a promise.
func (o *OpenPromises) isOpen(p *promise.Promise) bool {
	isPending := func(leg promise.Leg) bool { return leg.BlockNumber > o.final[leg.ChainID] }
	return p.Sequence > o.recorded || (o.Height < p.Deadline && slices.ContainsFunc(p.Legs, isPending))
}

// A Selection is a page of one sender's open promises.
type Selection struct {
	Sequences []promise.Sequence
	// Batches has the first sequence number of each of their batches.
	Batches []promise.Sequence
	// Next is where the next page begins.
	Next promise.Sequence
}

// Of returns the open promises in a range of which a sender has signed a leg. It ends the page with the batch that reaches either
// limit. isComplete is false if this book cannot know them all.
func (o *OpenPromises) Of(sender common.Address, from, end promise.Sequence, maxPromises, maxBytes int) (s Selection, isComplete bool) {
	var p promise.Promise
	for _, batch := range batchesFrom(o.batches, from) {
		if batch.First >= end {
			break
		}
		if len(s.Sequences) >= maxPromises || maxBytes <= 0 {
			s.Next = batch.First
			return s, !o.mayLackLegs
		}
		if batch.hasSenders && !batch.senderFilter.mayHave(&sender) {
			continue
		}
		found, noted := len(s.Sequences), batch.senders
		for i := range batch.Count() {
			isOwn := !batch.hasSenders || common.Address(batch.statements[batch.starts[i]+common.HashLength:]) == sender
			for isFirst := true; len(noted) > 0 && int(noted[0].index) == i; noted, isFirst = noted[1:], false {
				isOwn = noted[0].sender == sender || (isOwn && !isFirst)
			}
			if !isOwn {
				continue
			}
			if batch.Promise(i, &p); p.Sequence < from || p.Sequence >= end || !o.isOpen(&p) {
				continue
			}
			if !batch.hasSenders || p.Sequence < o.fence { // No promise of an earlier log is signed again.
				return Selection{}, false
			}
			s.Sequences = append(s.Sequences, p.Sequence)
		}
		if len(s.Sequences) > found {
			s.Batches, maxBytes = append(s.Batches, batch.First), maxBytes-len(batch.statements)
		}
	}
	s.Next = end
	return s, !o.mayLackLegs
}
