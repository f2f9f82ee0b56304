package admission

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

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

	// These are copied out of raw, which has long left the processor's caches when they are needed.
	to           common.Address
	gas          uint64
	debit, value amount
}

// An amount is wei that a balance has covered, so it fits in 128 bits. The low word comes first.
type amount [2]uint64

func (a amount) wide() *uint256.Int { return &uint256.Int{a[0], a[1]} }

func (a *amount) add(b amount) {
	low, carry := bits.Add64(a[0], b[0], 0)
	*a = amount{low, a[1] + b[1] + carry}
}

func (a *amount) subtract(b amount) {
	low, borrow := bits.Sub64(a[0], b[0], 0)
	*a = amount{low, a[1] - b[1] - borrow}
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
