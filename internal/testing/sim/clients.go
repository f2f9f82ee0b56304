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
	// recentRequests is how many of the latest requests a client may repeat, or ask the receipt of.
	recentRequests = 16
	// maxAttempts limits how often a client sends a request whose outcome is unknown.
	maxAttempts = 4
	// burstGap is the mean time in milliseconds between requests in a burst. At that rate an entry is nearly always
	// being replicated.
	burstGap = 3
)

// clients simulates the users' wallets. Like real wallets, they guess nonces, retry, and learn only from their answers.
type clients struct {
	*world
	active     bool                         // active means that the clients send random requests.
	meanGap    int                          // meanGap is the mean time between requests, in milliseconds.
	burstEnd   millis                       // burstEnd is the time until which burstGap replaces meanGap.
	awaitEvery int                          // Every so many requests, one waits for the delivery of its legs.
	nonces     [maxChains][users + 1]uint64 // nonces has each wallet's guess of its next nonce on each chain.
	requests   []*request
	txs        map[common.Hash]*ethtx.Tx // txs has every transaction that was sent.
	probe      *request                  // probe is the latest request of unserved.
}

// A request is a request for a promise, with all that its client has learned about it.
type request struct {
	protocol.Request
	keys        []txKey          // keys identifies the transaction of each leg.
	began       millis           // began is when the client made the request.
	attempts    int              // attempts counts the calls that asked for a promise.
	refusals    int              // refusals counts the attempts that were refused for certain.
	refused     refusal.Reason   // refused is the reason of the latest refusal.
	receipt     *promise.Receipt // receipt is the latest receipt, or nil.
	deliveredAt millis           // deliveredAt is when an attempt that awaited the delivery first got a receipt, or 0.
}

// An attempt is one call to a gateway.
type attempt struct {
	*request
	ask  protocol.RequestKind // ask says whether the call wants a promise, or only an existing receipt.
	sent millis
	held *promise.Receipt // held is the receipt that the client already had when it made the call, or nil.
}

func (a attempt) awaitedChains() protocol.ChainFilter {
	if a.ask != protocol.KindPromise {
		return 0
	}
	return a.AwaitedChains()
}

func newClients(w *world) *clients {
	meanGap := 25 + w.planRand.IntN(50)
	return &clients{world: w, meanGap: meanGap, awaitEvery: []int{1, 3, 20}[meanGap%3], txs: map[common.Hash]*ethtx.Tx{}}
}

// burst makes the clients send many requests for a time.
func (c *clients) burst(lasts millis) { c.burstEnd = max(c.burstEnd, c.now+lasts) }

// step runs the clients for one millisecond. They may repeat a recent request, or send one or six new requests.
func (c *clients) step() {
	gap := c.meanGap
	if c.now < c.burstEnd {
		gap = burstGap
	}
	if !c.active || c.random.IntN(gap) > 0 {
		return
	}
	g := oneOf(c.random, c.gateways)
	recent := c.requests[max(0, len(c.requests)-recentRequests):]
	if len(recent) > 0 && chance(c.random, 12) {
		c.send(g, oneOf(c.random, recent), pick(c.random, 60, protocol.KindPromise, protocol.KindReceipt))
		return
	}
	for range pick(c.random, 90, 1, 6) {
		c.send(g, c.compose(c.drawLegs()), protocol.KindPromise)
	}
}

// drawLegs draws one to three legs, mostly of one user. It leaves their nonces to compose.
func (c *clients) drawLegs() (keys []txKey) {
	user := c.random.IntN(users)
	for range pick(c.random, 70, 1, 2+c.random.IntN(2)) {
		chain := c.random.IntN(len(c.chains))
		kind := pick(c.random, 65, small, pick(c.random, 40, toHotAccount, large))
		keys = append(keys, txKey{chain: chain, user: user, kind: kind})
		user = pick(c.random, 70, user, c.random.IntN(users))
	}
	return keys
}

// compose makes a request of the given legs. It gives each leg its sender's next nonce, and the request a unique salt.
func (c *clients) compose(keys []txKey) *request {
	r := &request{keys: keys, began: c.now}
	r.MaxBlocksAhead = oneOf(c.random, []uint64{1, 2, 3, 3, genesis.MaxBlocksAhead})
	r.AwaitsDelivery = len(c.requests)%c.awaitEvery == 0
	binary.BigEndian.PutUint64(r.Salt[:], uint64(len(c.requests)))
	var hashes []common.Hash
	for i := range keys {
		next := &c.nonces[keys[i].chain][keys[i].user]
		keys[i].nonce = *next
		*next++
		tx := txOf(keys[i])
		r.Txs = append(r.Txs, *tx)
		hashes = append(hashes, tx.Hash)
		c.txs[tx.Hash] = tx
	}
	r.ID = promise.RequestID(hashes, r.Salt)
	c.requests = append(c.requests, r)
	return r
}

// send makes one call to a gateway. A call to a dead gateway does not count as an attempt.
func (c *clients) send(g *gatewayNode, r *request, ask protocol.RequestKind) {
	if g.actor == nil {
		return
	}
	a := attempt{r, ask, c.now, r.receipt}
	call := r.Request
	call.Kind = ask
	if ask == protocol.KindPromise {
		r.attempts++
	}
	g.after(1, func() { g.Submit(g.clock(), protocol.AppendRequest(nil, &call), a) })
}

// answered shows a gateway's answer to the judge, and then reacts to the answer as a wallet would.
func (c *clients) answered(a attempt, o *protocol.Outcome, receipt *promise.Receipt) {
	c.judge.answered(a, o.Refusal, receipt)
	switch {
	case receipt != nil:
		a.receipt = receipt
		if a.deliveredAt == 0 && a.awaitedChains() != 0 {
			a.deliveredAt = c.now
		}
		// A few receipts are claimed at once, so that a claim may reach the record before its statement does.
		if chance(c.random, 1) {
			c.claim(receipt)
		}
	case a.ask != protocol.KindPromise:
	case o.Refusal == refusal.OutcomeUnknown:
		if a.attempts < maxAttempts || a.request == c.probe { // A receipt whose leg is lost comes only after its deadline.
			c.send(oneOf(c.random, c.gateways), a.request, a.ask)
		}
	default:
		c.counts["refused: "+o.Refusal.String()]++
		a.refusals++
		a.refused = o.Refusal
		c.rewind(a.request, o)
	}
}

// rewind takes back the nonces of a refused request. A refusal does not say whose nonce was wrong, so a wallet
// blames the first leg on that chain.
func (c *clients) rewind(r *request, o *protocol.Outcome) {
	hasExpectedNonce := o.Refusal == refusal.NonceTooLow || o.Refusal == refusal.NonceTooHigh
	for i := len(r.keys) - 1; i >= 0; i-- {
		k := r.keys[i]
		next := &c.nonces[k.chain][k.user]
		*next = min(*next, k.nonce)
		if hasExpectedNonce && k.chain == int(o.Chain) && k.user == r.keys[0].user {
			*next = o.NextNonce()
		}
	}
}

// unserved probes whether service has returned, and returns "" once it has. It asks for a bundle with a leg on every
// chain, one bundle at a time, until a bundle is honored.
func (c *clients) unserved() string {
	missing := "no bundle for every chain has been honored"
	switch r := c.probe; {
	case r == nil:
	case r.refusals == r.attempts:
		missing = "a bundle for every chain is refused with " + r.refused.String()
	case r.receipt == nil || c.judge.promises[r.receipt.Promise.Hash()].verdictCount == 0:
		return "a bundle for every chain has no answer, or no verdict"
	case c.judge.promises[r.receipt.Promise.Hash()].missed == 0:
		return ""
	}
	var keys []txKey
	for chain := range c.chains {
		keys = append(keys, txKey{chain: chain, user: probeUser, kind: probe})
	}
	c.probe = c.compose(keys)
	c.send(oneOf(c.random, c.gateways), c.probe, protocol.KindPromise)
	return missing
}
