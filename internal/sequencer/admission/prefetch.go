package admission

import (
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// The book's tables are far larger than the processor's caches, and a decision is a series of lookups that each wait
// for memory. Prefetching lets those cache misses overlap. Nothing in this file affects anything but the caches.

// prefetchGroup is how many requests are read and prefetched together.
const prefetchGroup = 32

// prefetchRequests prefetches what deciding the requests will read: first the index slots, and then the accounts that
// those slots point to.
func (b *Book) prefetchRequests(requests []protocol.Request) {
	eachLeg := func(do func(*chain, *ethtx.Tx)) {
		for i := range requests {
			for j := range requests[i].Txs {
				if chain := b.indexOf(requests[i].Txs[j].ChainID); chain >= 0 {
					do(b.chains[chain], &requests[i].Txs[j])
				}
			}
		}
	}
	eachLeg(func(c *chain, tx *ethtx.Tx) {
		c.accounts.PrefetchSlot(&tx.From)
		c.senders.Prefetch(&tx.From)
		c.recipientGas.Prefetch(&tx.To)
	})
	for i := range requests {
		if r := &requests[i]; len(r.Txs) > 0 {
			b.collateral.beneficiaries.Prefetch(&r.Txs[0].From)
		}
	}
	eachLeg(func(c *chain, tx *ethtx.Tx) { c.accounts.PrefetchRow(&tx.From) })
	eachLeg(func(c *chain, tx *ethtx.Tx) { c.accounts.PrefetchAccount(&tx.From) })
}

// prefetchLegs is called before each leg of a block is closed, and prefetches for later legs. It works in stages: data
// that holds the address of other data is fetched further ahead.
func (b *Book) prefetchLegs(c *chain, block *block) {
	const near, far = 4, 8 // distances in legs
	if block.Closed+2*far >= block.legs.count {
		return
	}
	furthest := block.legs.at(block.Closed + 2*far)
	flatmap.Prefetch(unsafe.Pointer(&furthest.batch), unsafe.Sizeof(leg{})-unsafe.Offsetof(leg{}.batch))
	flatmap.Prefetch(unsafe.Pointer(&furthest.from), common.AddressLength)
	flatmap.Prefetch(unsafe.Pointer(block.legs.at(block.Closed+far+near).batch), unsafe.Sizeof(Batch{}))
	l := block.legs.at(block.Closed + far)
	if l.batch != nil {
		flatmap.Prefetch(unsafe.Pointer(&l.batch.starts[l.sequence-l.batch.First]), 1)
	}
	c.accounts.PrefetchSlot(&l.from)
	c.accounts.PrefetchSlot(&l.to)
	c.senders.Prefetch(&l.from)
	b.collateral.beneficiaries.Prefetch(&l.from) // Most legs are sent by their promise's beneficiary.
	l = block.legs.at(block.Closed + near)
	c.accounts.PrefetchRow(&l.from)
	c.accounts.PrefetchRow(&l.to)
	if l.batch != nil {
		start := l.batch.starts[l.sequence-l.batch.First]
		const reservationBytes = 32 // the beneficiary and a typical penalty
		flatmap.Prefetch(unsafe.Pointer(&l.batch.statements[start+common.HashLength]), reservationBytes)
	}
	l = block.legs.at(block.Closed + near/2)
	c.accounts.PrefetchAccount(&l.from)
	c.accounts.PrefetchAccount(&l.to)
}
