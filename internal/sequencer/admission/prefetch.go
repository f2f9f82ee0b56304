package admission

import (
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// The book's tables are far larger than the processor's caches, and a decision is a series of lookups that each wait
// for memory. Prefetching lets those cache misses overlap. Nothing in this file affects anything but the caches.

// prefetchGroup is how many requests, or legs, are prefetched together.
const prefetchGroup = 32

// prefetchRequests prefetches what deciding the requests will read.
func (b *Book) prefetchRequests(requests []protocol.Request) {
	prefetchAll(requests) // Another core has written them.
	for i := range requests {
		prefetchAll(requests[i].Txs)
	}
	var ahead accounts.Prefetcher
	for i := range requests {
		for j := range requests[i].Txs {
			tx := &requests[i].Txs[j]
			if j == 0 && b.collateral.beneficiaries != nil {
				b.collateral.beneficiaries.Prefetch(&tx.From)
			}
			if index := b.indexOf(tx.ChainID); index >= 0 {
				c := b.chains[index]
				ahead.Add(c.accounts, &tx.From)
				c.senders.Prefetch(&tx.From)
			}
		}
	}
	ahead.Finish()
}

func prefetchAll[T any](items []T) {
	const step = 2 * flatmap.LineBytes
	for offset := uintptr(0); offset < uintptr(len(items))*unsafe.Sizeof(items[0]); offset += step {
		flatmap.Prefetch(unsafe.Add(unsafe.Pointer(unsafe.SliceData(items)), offset), flatmap.LineBytes+1)
	}
}

// prefetchPromises prefetches what releasing the penalties of the legs' promises will read.
func (b *Book) prefetchPromises(legs []leg) {
	for i := range legs {
		flatmap.Prefetch(unsafe.Pointer(legs[i].batch), unsafe.Sizeof(Batch{}))
	}
	for i := 0; i < len(legs) && b.collateral.beneficiaries != nil; i++ {
		b.collateral.beneficiaries.Prefetch(&legs[i].from) // Most legs are sent by their promise's beneficiary.
	}
	for i := range legs {
		if l := &legs[i]; l.batch != nil {
			flatmap.Prefetch(unsafe.Pointer(&l.batch.starts[l.sequence-l.batch.First]), 1)
		}
	}
	for i := range legs {
		if l := &legs[i]; l.batch != nil {
			const reservationBytes = 32 // the beneficiary and a typical penalty
			start := l.batch.starts[l.sequence-l.batch.First]
			flatmap.Prefetch(unsafe.Pointer(&l.batch.statements[start+common.HashLength]), reservationBytes)
		}
	}
}

// prefetchSums prefetches what updateSums will read.
func (r *closingRun) prefetchSums() {
	for i := range r.legs {
		r.chain.senders.Prefetch(&r.legs[i].from)
	}
	if r.first < r.block.summed {
		r.chain.prefetchCredits(r.legs)
	}
}

func (c *chain) prefetchCredits(legs []leg) {
	for i := range legs {
		if legs[i].value != (amount{}) {
			c.credits.Prefetch(&legs[i].to)
		}
	}
}
