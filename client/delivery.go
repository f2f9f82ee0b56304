package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// A JSON-RPC batch is answered as a whole, and a Pipeline's later requests wait for it. So a request that waits for its delivery would
// let one chain hold up the receipts of others. A Pipeline therefore gets every receipt at the commit, and then repeats such requests.

// awaitDeliveries ends the requests that have their promise, once their legs are delivered. Those with the same chains share a batch.
func (p *Pipeline) awaitDeliveries(requests []*Future) {
	byChains := map[string][]*Future{}
	for _, f := range requests {
		chains := fmt.Sprint(slices.Sorted(slices.Values(f.addChainsTo(nil))))
		byChains[chains] = append(byChains[chains], f)
	}
	c := p.client
	for _, requests := range byChains {
		go func() {
			repeats := make([]*Future, len(requests))
			for i, f := range requests {
				c.unresolved.add(f.request.id(), f.copies) // No refusal of the repeat undoes the promise.
				repeats[i] = &Future{request: Request{Txs: f.request.Txs, Options: f.copies.sent.clone()}, sender: f.sender}
			}
			c.promiseAll(p.ctx, repeats)
			for i, f := range requests {
				if repeats[i].err != nil {
					f.undelivered = f.receipt
				}
				f.receipt, f.results, f.err = repeats[i].receipt, repeats[i].results, repeats[i].err
				if !errors.Is(f.err, ErrOutcomeUnknown) {
					c.unresolved.remove(f.request.id())
				}
				close(f.done)
			}
		}()
	}
}

// Undelivered waits as Wait does. If the request was promised, and then failed while it waited for its delivery, it returns the receipt,
// and otherwise nil. Give that to WaitVerdict, since a promise that an override has lost is paid only on a claim.
func (f *Future) Undelivered() *promise.Receipt {
	<-f.done
	return f.undelivered
}
