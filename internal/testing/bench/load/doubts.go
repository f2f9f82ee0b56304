package load

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// A refusal speaks only of its own attempt. So if a request was sent twice, or got no answer, its sender does not know its next
// nonce. As the Go client does, it asks before its next request. That is drafted early enough for the answer, and never waits for it.

// maxNonceQuestions bounds the questions that are under way, so that they add little to a flood.
const maxNonceQuestions = 32

// doubt notes that a request may or may not have used its nonces.
func (w *wallet) doubt(r *request, now history.Time) {
	if r.Kind != workload.Valid {
		return
	}
	if w.doubts == nil {
		w.doubts = map[*uint32]history.Time{}
	}
	for _, leg := range r.Legs {
		w.doubts[w.nonces.of(r.Sender, leg.Chain)] = now
	}
}

// promised notes that a request has a receipt, which shows that its nonces were right.
func (w *wallet) promised(r *request) {
	if len(w.doubts) == 0 || r.Kind != workload.Valid {
		return
	}
	for _, leg := range r.Legs {
		if next := w.nonces.of(r.Sender, leg.Chain); *next == leg.Nonce+1 {
			delete(w.doubts, next)
		}
	}
}

// mustAsk reports whether a sender's nonce is in doubt, and no pending request will tell it.
func (w *wallet) mustAsk(sender uint32, chain uint8) bool {
	if _, isInDoubt := w.doubts[w.nonces.of(sender, chain)]; !isInDoubt {
		return false
	}
	return !slices.ContainsFunc(w.pending, func(r *request) bool {
		return r != nil && r.Sender == sender && slices.ContainsFunc(r.Legs, func(l history.Leg) bool { return l.Chain == chain })
	})
}

// askForDoubtfulNonces asks, in the background, for those that a draft needs. The caller holds c.mu.
func (c *client) askForDoubtfulNonces(r *request) {
	for _, leg := range r.Legs {
		if !c.wallet.mustAsk(r.Sender, leg.Chain) {
			continue
		}
		sender, gateway, next := r.Sender, c.gateway, c.wallet.nonces.of(r.Sender, leg.Chain)
		assumed, askedAt := *next, c.now()
		c.nonceQuestions.TryGo(func() error {
			nonce, err := c.pendingNonce(gateway, sender, leg.Chain)
			c.mu.Lock()
			defer c.mu.Unlock()
			if err == nil && *next == assumed && c.wallet.mustAsk(sender, leg.Chain) {
				*next = nonce
				if askedAt.Since(c.wallet.doubts[next]) >= timeout { // No gateway holds a copy any more.
					delete(c.wallet.doubts, next)
				}
			}
			return nil
		})
	}
}

func (g *Generator) pendingNonce(gateway int, sender uint32, chain uint8) (uint32, error) {
	ctx, cancel := context.WithTimeout(context.Background(), history.Timeout)
	defer cancel()
	var block any = "pending"
	if g.run.Genesis.Chains[chain].IsEVM() {
		block = map[string]any{"blockNumber": "pending", "isSender": true}
	}
	var nonce hexutil.Uint64
	url := rpcclient.Join(g.gateways[gateway], "chain/"+g.run.Genesis.Chains[chain].Name)
	err := rpcclient.Direct.Call(ctx, url, &nonce, "eth_getTransactionCount", g.keys.addresses[sender], block)
	return uint32(nonce), err
}
