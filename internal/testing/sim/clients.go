package sim

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	recentRequests = 16 // that may be sent again, or asked after
	maxAttempts    = 4
	rushGap        = 3 // milliseconds between requests, at which an entry is nearly always on its way
)

// clients are the users' wallets. Like real ones, they guess nonces, retry, and learn only from their answers.
type clients struct {
	*world
	active   bool
	meanGap  int    // in milliseconds
	rushEnd  millis // until then, the mean gap is rushGap
	nonces   [maxChains][users + 1]uint64
	requests []*request
	txs      map[common.Hash]*ethtx.Tx // all that were sent
	probe    *request
}

type request struct {
	protocol.Request
	keys               []txKey
	began              millis
	attempts, refusals int
	refused            refusal.Reason   // the latest
	receipt            *promise.Receipt // the latest
}

// An attempt is one call to a gateway.
type attempt struct {
	*request
	ask  protocol.RequestKind
	sent millis
	held *promise.Receipt // when it was sent
}

func newClients(w *world) *clients {
	return &clients{world: w, meanGap: 25 + w.plot.IntN(50), txs: map[common.Hash]*ethtx.Tx{}}
}

// rush makes the clients send many requests for a time.
func (c *clients) rush(lasts millis) { c.rushEnd = max(c.rushEnd, c.now+lasts) }

func (c *clients) step() {
	gap := c.meanGap
	if c.now < c.rushEnd {
		gap = rushGap
	}
	if !c.active || c.random.IntN(gap) > 0 {
		return
	}
	g := oneOf(c.random, c.gateways)
	if recent := c.requests[max(0, len(c.requests)-recentRequests):]; len(recent) > 0 && chance(c.random, 12) {
		c.send(g, oneOf(c.random, recent), pick(c.random, 60, protocol.KindPromise, protocol.KindReceipt))
		return
	}
	for range pick(c.random, 90, 1, 6) {
		c.send(g, c.compose(c.drawLegs()), protocol.KindPromise)
	}
}

func (c *clients) drawLegs() (keys []txKey) {
	user := c.random.IntN(users)
	for range pick(c.random, 70, 1, 2+c.random.IntN(2)) {
		keys = append(keys, txKey{chain: c.random.IntN(len(c.chains)), user: user, kind: pick(c.random, 65, small, pick(c.random, 40, hot, lavish))})
		user = pick(c.random, 70, user, c.random.IntN(users))
	}
	return keys
}

// compose gives the legs their nonces, and the request a salt of its own.
func (c *clients) compose(keys []txKey) *request {
	r := &request{keys: keys, began: c.now}
	r.MaxBlocksAhead = oneOf(c.random, []uint64{1, 2, 3, 3, genesis.MaxBlocksAhead})
	binary.BigEndian.PutUint64(r.Salt[:], uint64(len(c.requests)))
	var hashes []common.Hash
	for i := range keys {
		next := &c.nonces[keys[i].chain][keys[i].user]
		keys[i].nonce = *next
		*next++
		tx := txOf(keys[i])
		r.Txs, hashes, c.txs[tx.Hash] = append(r.Txs, *tx), append(hashes, tx.Hash), tx
	}
	r.ID = promise.RequestID(hashes, r.Salt)
	c.requests = append(c.requests, r)
	return r
}

func (c *clients) send(g *gatewayNode, r *request, ask protocol.RequestKind) {
	if g.actor == nil {
		return
	}
	a, call := attempt{r, ask, c.now, r.receipt}, r.Request
	if call.Kind = ask; ask == protocol.KindPromise {
		r.attempts++
	}
	g.after(1, func() { g.Submit(g.clock(), protocol.AppendRequest(nil, &call), a) })
}

func (c *clients) answered(a attempt, o *protocol.Outcome, receipt *promise.Receipt) {
	c.judge.answered(a, o.Refusal, receipt)
	switch {
	case receipt != nil:
		a.receipt = receipt
		if chance(c.random, 1) { // perhaps ahead of its statement
			c.claim(receipt)
		}
	case a.ask != protocol.KindPromise:
	case o.Refusal == refusal.OutcomeUnknown:
		if a.attempts < maxAttempts {
			c.send(oneOf(c.random, c.gateways), a.request, a.ask)
		}
	default:
		c.counts["refused: "+o.Refusal.String()]++
		a.refusals, a.refused = a.refusals+1, o.Refusal
		c.rewind(a.request, o)
	}
}

// rewind takes back the nonces of a refused request. A refusal does not say whose nonce was wrong, so a wallet
// blames the first leg on that chain.
func (c *clients) rewind(r *request, o *protocol.Outcome) {
	told := o.Refusal == refusal.NonceTooLow || o.Refusal == refusal.NonceTooHigh
	for i := len(r.keys) - 1; i >= 0; i-- {
		k := r.keys[i]
		next := &c.nonces[k.chain][k.user]
		if *next = min(*next, k.nonce); told && k.chain == int(o.Chain) && k.user == r.keys[0].user {
			*next = o.NextNonce()
		}
	}
}

// unserved asks for a bundle on every chain, one at a time, until one is honored.
func (c *clients) unserved() string {
	lacking := "no bundle for every chain has been honored"
	switch r := c.probe; {
	case r == nil:
	case r.refusals == r.attempts:
		lacking = "a bundle for every chain is refused with " + r.refused.String()
	case r.receipt == nil || c.judge.promises[r.receipt.Promise.Hash()].verdicts == 0:
		return "a bundle for every chain has no answer, or no verdict"
	case c.judge.promises[r.receipt.Promise.Hash()].missed == 0:
		return ""
	}
	var keys []txKey
	for chain := range c.chains {
		keys = append(keys, txKey{chain: chain, user: prober, kind: probe})
	}
	c.probe = c.compose(keys)
	c.send(oneOf(c.random, c.gateways), c.probe, protocol.KindPromise)
	return lacking
}
