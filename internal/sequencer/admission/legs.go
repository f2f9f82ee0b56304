package admission

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// A leg is a promised transaction whose block is not yet closed. It never changes, so a checkpoint can share it.
type leg struct {
	raw      []byte
	ref      txRef
	batch    *Batch // may be nil once the promise's penalty has been released
	sequence promise.Sequence
	offset   uint64 // the bytes of the block's earlier legs
	from     common.Address

	// From raw, which by the time that the leg is closed has long left the processor's caches. Both amounts were
	// covered by a balance, so they fit in 128 bits.
	to           common.Address
	debit, value [2]uint64
}

// A txRef says where in the log a transaction lies: in which entry, and how many transactions come before it there.
type txRef struct {
	entry  uint64
	number uint32
}

// promiseOf returns the index of a leg's promise in its batch, and the count of that promise's open legs. The count is nil
// if the penalty is no longer reserved.
func (b *Book) promiseOf(l *leg) (i int, openLegs *byte) {
	if l.batch == nil {
		return 0, nil
	}
	i = int(l.sequence - l.batch.First)
	return i, b.openLegs.of(l.batch, i)
}

const legsPerPage = 128

// A legList is a block's legs. It grows in pages, because one array for 30,000 legs would hold up the event loop.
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
