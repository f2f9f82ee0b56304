package whole

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// payOutOfOrder is a wallet behind a load balancer, whose transactions reach any gateways, and the first nonce last.
// The others wait in the book, and then get their promises in one batch.
func (u *users) payOutOfOrder(sender *user, legs nodes) {
	sends := make([]wait, 3)
	nonces := maps.Clone(sender.nonces)
	for i := range sends {
		r := u.compose(sender, legs[:1], anyAmount())
		r.isFromWallet, r.hadNoAnswer = true, true
		sender.pass(r)
		sends[i] = wait{request: r, from: u.now()}
	}
	sender.nonces = nonces
	var calls sync.WaitGroup
	for i := range slices.Backward(sends) {
		sent, url := &sends[i], u.walletURL(legs[0].chainID())
		calls.Go(func() {
			sent.obstacle = call(url, nil, "eth_sendRawTransaction", sent.request.parameter().Txs[0])
			// Before release 4, a leader that has restarted cannot tell the gateway's second copy from another call.
			if sent.obstacle != nil && refusalIn(sent.obstacle).Reason != "already_known" {
				u.noteFailure(sent.request, sent.obstacle)
			}
			sent.until = u.now()
		})
		time.Sleep(rand.N(10 * time.Millisecond))
	}
	if calls.Wait(); sends[0].obstacle != nil {
		return
	}
	for i := 0; i < len(sends) && sends[i].obstacle == nil; i++ {
		sender.pass(sends[i].request)
	}
	u.gapWaits = append(u.gapWaits, sends[1:]...)
}

// judgeGaps requires that a transaction is accepted once the gap before it is filled, unless a fault is in the way.
func (w *world) judgeGaps() {
	for _, waited := range w.users.gapWaits {
		if waited.obstacle != nil && !w.isLeaving(waited.request) && w.wasCalm(period{waited.from, waited.until}) &&
			!w.users.wasCutWhileIdle(waited.obstacle) {
			w.judge.violate(service, "at %v, a wallet filled its gap, and still got: %v", waited.from, waited.obstacle)
		}
	}
}
