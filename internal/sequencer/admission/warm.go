package admission

import (
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// The book's tables are far larger than the processor's caches, and a decision is a chain of lookups that each wait
// for memory. Asked for beforehand, the misses overlap. Nothing in this file has any effect but on the caches.

// warmGroup requests are warmed at a time.
const warmGroup = 32

func (b *Book) warmRequests(requests []protocol.Request) {
	eachLeg := func(do func(*chain, *ethtx.Tx)) {
		for i := range requests {
			for j := range requests[i].Txs {
				if chain := b.genesis.ChainByID(requests[i].Txs[j].ChainID); chain >= 0 {
					do(b.chains[chain], &requests[i].Txs[j])
				}
			}
		}
	}
	eachLeg(func(c *chain, tx *ethtx.Tx) {
		c.accounts.PrefetchSlot(&tx.From)
		c.senders.Prefetch(&tx.From)
		c.busy.Prefetch(&tx.To)
	})
	for i := range requests {
		if r := &requests[i]; len(r.Txs) > 0 {
			b.collateral.beneficiaries.Prefetch(&r.Txs[0].From)
		}
	}
	eachLeg(func(c *chain, tx *ethtx.Tx) { c.accounts.PrefetchRow(&tx.From) })
}

// warmLegs is called before each leg of a block is closed. It looks further ahead for what has to be read before the
// next address is known.
func (b *Book) warmLegs(c *chain, block *block) {
	const near, far = 4, 8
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
	b.collateral.beneficiaries.Prefetch(&l.from) // The first leg's sender, which most legs share.
	l = block.legs.at(block.Closed + near)
	c.accounts.PrefetchRow(&l.from)
	c.accounts.PrefetchRow(&l.to)
	if l.batch != nil {
		start := l.batch.starts[l.sequence-l.batch.First]
		flatmap.Prefetch(unsafe.Pointer(&l.batch.statements[start+common.HashLength]), 32) // the beneficiary and the penalty
	}
}
