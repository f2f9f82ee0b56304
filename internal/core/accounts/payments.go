package accounts

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
)

// A Payment is the arguments of one Transfer. Its amounts have 128 bits, with the low word first.
type Payment struct {
	From, To     *common.Address
	Debit, Value [2]uint64
}

// TransferAll makes each transfer in turn. For some dozens it is several times as fast as Transfer, because their cache
// misses overlap.
func (t *Table) TransferAll(payments []Payment) {
	var ahead Prefetcher
	for i := range payments {
		p := &payments[i]
		if ahead.Add(t, p.From); p.Value != [2]uint64{} {
			ahead.Add(t, p.To)
		}
	}
	ahead.Finish()
	t.lock()
	defer t.unlock()
	for i := range payments {
		t.pay(&payments[i])
	}
}

func (t *Table) pay(p *Payment) {
	var carry uint64
	row, sender := t.open(p.From)
	sender.nonce++
	sender.gainLow, carry = bits.Sub64(sender.gainLow, p.Debit[0], 0)
	sender.gainHigh -= p.Debit[1] + carry
	t.change(row, sender)
	if p.Value == [2]uint64{} {
		return
	}
	row, recipient := t.open(p.To)
	recipient.gainLow, carry = bits.Add64(recipient.gainLow, p.Value[0], 0)
	recipient.gainHigh += p.Value[1] + carry
	t.change(row, recipient)
}

// A Prefetcher loads a group of accounts into the processor's cache. An account is found through a slot of the index,
// a row and perhaps a line. Each of those steps is taken for the whole group, so that the group waits for memory only
// three times. Only the tables' writer may use a Prefetcher.
type Prefetcher struct {
	count  int
	wanted [64]struct {
		table *Table
		hash  addressHash
		row   uint32
	}
}

// Add adds an account to the group.
func (p *Prefetcher) Add(t *Table, address *common.Address) {
	if p.count == len(p.wanted) {
		p.Finish()
	}
	w := &p.wanted[p.count]
	w.table, w.hash = t, hashOf(address)
	t.directory.index.prefetch(w.hash)
	p.count++
}

// Finish takes the remaining steps, and empties the group.
func (p *Prefetcher) Finish() {
	known := p.wanted[:0]
	for _, w := range p.wanted[:p.count] {
		d, found := w.table.directory, false
		if w.row, found = d.index.find(w.hash, func(uint32) bool { return true }); found {
			d.pages.prefetch(w.row)
			known = append(known, w)
		}
	}
	for _, w := range known {
		w.table.directory.prefetchLine(w.row, w.table.owner)
	}
	p.count = 0
}
