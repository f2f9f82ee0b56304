package admission

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
)

// txsPerLookup is how many senders are looked up together.
const txsPerLookup = 64

// senderLookups finds the final accounts of an entry's senders, which none of the entry's decisions changes. That is
// mostly a wait for memory. So for a large entry another goroutine works ahead of the book's, and each group of
// transactions is looked up by whichever reaches it first.
type senderLookups struct {
	book   *Book
	txs    []ethtx.Tx
	found  []accounts.Account // one for each of txs
	groups []lookupGroup
	ready  int // how many of found the book's goroutine may read
}

type lookupGroup struct {
	isClaimed atomic.Bool
	once      sync.Once
}

func (b *Book) newLookups(txs []ethtx.Tx) *senderLookups {
	b.plan.found = slices.Grow(b.plan.found[:0], len(txs))[:len(txs)]
	groups := make([]lookupGroup, (len(txs)+txsPerLookup-1)/txsPerLookup)
	return &senderLookups{book: b, txs: txs, found: b.plan.found, groups: groups}
}

// await returns the accounts for count transactions from first on. The book must ask for all transactions, in order.
func (l *senderLookups) await(first, count int) []accounts.Account {
	for ; l.ready < first+count; l.ready += txsPerLookup {
		l.groups[l.ready/txsPerLookup].isClaimed.Store(true)
		l.finishGroup(l.ready / txsPerLookup)
	}
	return l.found[first : first+count]
}

// workAhead is the other goroutine's part. It returns once no lookup is left or under way.
func (l *senderLookups) workAhead() {
	next := 0
	for next < len(l.groups) && l.groups[next].isClaimed.Load() {
		next++
	}
	// The book is about to need the group next, and would fall asleep if that were under way. So it comes last.
	for group := next + 1; group < len(l.groups); group++ {
		if !l.groups[group].isClaimed.Swap(true) {
			l.finishGroup(group)
		}
	}
	for group := range l.groups {
		l.finishGroup(group)
	}
}

func (l *senderLookups) finishGroup(group int) {
	l.groups[group].once.Do(func() {
		first := group * txsPerLookup
		txs := l.txs[first:min(first+txsPerLookup, len(l.txs))]
		var tables [txsPerLookup]*accounts.Table
		var ahead accounts.Prefetcher
		for i := range txs {
			if index := l.book.indexOf(txs[i].ChainID); index >= 0 {
				tables[i] = l.book.chains[index].accounts
				ahead.Add(tables[i], &txs[i].From)
			}
		}
		ahead.Finish()
		for i := range txs {
			if tables[i] != nil {
				l.found[first+i] = tables[i].Peek(&txs[i].From)
			}
		}
	})
}
