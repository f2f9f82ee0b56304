package admission

import (
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// The book's tables are far larger than the processor's caches, and a decision is a series of lookups that each wait
// for memory. Prefetching lets those cache misses overlap. Nothing in this file affects anything but the caches.

// prefetchGroup is how many requests, or legs, are prefetched together.
const prefetchGroup = 32

// A requestPrefetcher stays some requests ahead of the decisions, so that its cache misses overlap with their work. It
// loads the parsed requests, which another core has written, and then their senders' sums.
type requestPrefetcher struct {
	book        *Book
	parsed      *parsedEntry
	request, tx int // the next to load
}

const (
	// sumsTogether is how many senders' sums are prefetched at once. A prefetch holds up the processor while it walks the
	// page tables, and only the walks of neighboring prefetches overlap.
	sumsTogether = 16
	// sumsBehind is by how many transactions the last of those follows the prefetcher.
	sumsBehind = 4
	// requestsAhead is the prefetcher's lead.
	requestsAhead = sumsTogether + 2*sumsBehind
)

func (b *Book) newRequestPrefetcher(parsed *parsedEntry) requestPrefetcher {
	p := requestPrefetcher{book: b, parsed: parsed}
	for range requestsAhead {
		p.advance(1)
	}
	return p
}

// advance moves on by one request, which has that many transactions.
func (p *requestPrefetcher) advance(legs int) {
	b, requests, txs := p.book, p.parsed.requests, p.parsed.txs
	if p.request++; p.request <= len(requests) {
		prefetchAll(requests[p.request-1 : p.request])
	}
	for end := p.tx + legs; p.tx < end; p.tx++ {
		if p.tx < len(txs) {
			prefetchBytes(unsafe.Pointer(&txs[p.tx]), unsafe.Offsetof(txs[0].Hint)) // The book reads no later field.
		}
		if first := p.tx - sumsBehind - sumsTogether; first >= 0 && first < len(txs) && first%sumsTogether == 0 {
			b.prefetchSenders(txs[first:min(first+sumsTogether, len(txs))])
		}
	}
}

func (b *Book) prefetchSenders(txs []ethtx.Tx) {
	for i := range txs {
		if index := b.indexOf(txs[i].ChainID); index >= 0 {
			b.chains[index].senders.Prefetch(&txs[i].From)
		}
		if b.collateral.beneficiaries != nil {
			b.collateral.beneficiaries.Prefetch(&txs[i].From)
		}
	}
}

func prefetchAll[T any](items []T) {
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(items)), uintptr(len(items))*unsafe.Sizeof(items[0]))
}

func prefetchBytes(first unsafe.Pointer, size uintptr) {
	for offset := uintptr(0); offset < size; offset += 2 * flatmap.LineBytes {
		flatmap.Prefetch(unsafe.Add(first, offset), flatmap.LineBytes+1)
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
func (r *legRun) prefetchSums() {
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
