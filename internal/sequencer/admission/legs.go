package admission

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// A leg is a promised transaction that has not been closed yet. A leg never changes, so a checkpoint can read it while
// the book goes on.
type leg struct {
	raw      []byte
	ref      txRef
	batch    *Batch // may be nil once the promise's penalty has been released
	sequence promise.Sequence
	offset   uint64 // the bytes of the block's earlier legs
	from     common.Address

	// to, debit and value are copied out of raw, which has long left the processor's caches when the leg is closed. A
	// balance covered both amounts, so they fit in 128 bits.
	to           common.Address
	debit, value [2]uint64
}

// A txRef locates a transaction in the log: the index of its entry, and how many transactions precede it in that entry.
type txRef struct {
	entry  uint64
	number uint32
}

// promiseOf returns the index of a leg's promise in its batch, and the count of that promise's open legs. The count is
// nil if the penalty is no longer reserved.
func (b *Book) promiseOf(l *leg) (i int, openLegs *byte) {
	if l.batch == nil {
		return 0, nil
	}
	i = int(l.sequence - l.batch.First)
	return i, b.openLegs.of(l.batch, i)
}

const legsPerPage = 128

// A legList holds a block's legs. It grows in pages, because copying an array of 30,000 legs would stall the event
// loop.
type legList struct {
	pages []*[legsPerPage]leg
	count promise.Position
}

func (list *legList) at(position promise.Position) *leg {
	return &list.pages[position/legsPerPage][position%legsPerPage]
}

func (list *legList) add(l leg) {
	if list.count%legsPerPage == 0 {
		list.pages = append(list.pages, new([legsPerPage]leg))
	}
	*list.at(list.count) = l
	list.count++
}

// run returns up to that many legs from a position on. It may return fewer than there are, but at least one.
func (list *legList) run(first promise.Position, most int) []leg {
	legs := list.pages[first/legsPerPage][first%legsPerPage:]
	return legs[:min(len(legs), most, int(list.count-first))]
}
