package admission

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

// The book's tables are far larger than the processor's caches, and a decision is a chain of lookups that each wait
// for memory. Looked up beforehand, many at a time and in tight loops, the misses overlap. Nothing in this file has
// any effect but on the caches.

// warmGroup requests or legs are warmed at a time.
const warmGroup = 64

type warmer struct {
	from        [config.MaxChains][]common.Address
	all, payees []common.Address
	hits        int // so that the lookups are not optimised away
}

func (b *Book) warmRequests(requests []protocol.Request) {
	w := &b.warmer
	for i := range requests {
		if _, hit := b.requests[requestKey(requests[i].ID[:])]; hit {
			w.hits++
		}
	}
	for i := range requests {
		for j := range requests[i].Txs {
			tx := &requests[i].Txs[j]
			if chain := b.genesis.ChainByID(tx.ChainID); chain >= 0 {
				w.from[chain] = append(w.from[chain], tx.From)
			}
			if j == 0 {
				w.payees = append(w.payees, tx.From)
			}
		}
	}
	for i, c := range b.chains {
		b.warmChain(c, w.from[i], w.from[i])
		w.from[i] = w.from[i][:0]
	}
	b.warmPayees()
}

func (b *Book) warmLegs(c *chain, legs []leg) {
	w := &b.warmer
	from, all := w.from[0], w.all
	for i := range legs {
		from, all = append(from, legs[i].from), append(all, legs[i].from, legs[i].to)
	}
	for i := range legs {
		if batch := legs[i].batch; batch != nil {
			index := legs[i].sequence - batch.First
			w.hits += int(batch.open[index]) + int(batch.statements[batch.starts[index]+common.HashLength])
		}
	}
	b.warmChain(c, from, all)
	w.payees = append(w.payees, from...) // The first leg's sender, which most legs share.
	b.warmPayees()
	w.from[0], w.all = from[:0], all[:0]
}

func (b *Book) warmChain(c *chain, senders, accounts []common.Address) {
	c.accounts.Warm(accounts)
	for i := range senders {
		if _, hit := c.senders[senders[i]]; hit {
			b.warmer.hits++
		}
	}
}

func (b *Book) warmPayees() {
	w := &b.warmer
	for i := range w.payees {
		if _, hit := b.collateral.beneficiaries[w.payees[i]]; hit {
			w.hits++
		}
	}
	w.payees = w.payees[:0]
}
