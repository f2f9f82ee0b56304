package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A request that cannot be admitted yet may wait in the book, so that no gateway has to ask twice, and nothing can slip
// in between. These are the rules:
//
//  1. A request whose nonce is spent, and so a repeat, is answered at once.
//  2. A request that lacks only its first acceptable block, or the finality of a credit or of its own missed leg, waits
//     for that. So does a wallet's call for the next block's unpaid gas.
//     Later requests of its connection that share a sender and a chain with it wait behind it.
//  3. A request whose nonce leaves a gap holds up nobody, since a later one may fill the gap. From the moment at which
//     the gap is filled, it holds up later requests as in rule 2.
//  4. A request that waits goes on waiting while one of its chains restarts.
//  5. A request that outbids a waiting one for its nonce goes ahead of it, as rivals.go describes.
//  6. Every wait ends within protocol.MaxWaitMs of the request's arrival, which is that at its gateway if the request says when that was.
//  7. No trial outlasts a wait. Such a request is refused as contended in place of its promise, and its gateway tries it again.
//     It keeps its place meanwhile, which the next attempt takes; see trial.go.
//
// So a request waits only for time or for earlier requests, except under rules 3 and 5. A waiting request
// reserves nothing. It is decided under the block windows of the entry in which its wait ends.

// maxResumedLegs bounds the work that one entry does for waiting requests.
const maxResumedLegs = 1024

// Waiting returns how many requests wait, and whether any of them needs nothing but another entry.
func (b *Book) Waiting() (count int, anyIsReady bool) {
	return b.waiting.total.requests, len(b.waiting.ready) > 0
}

// decideNew gives a request that has just arrived a promise, a refusal or a place in the waiting room.
func (b *Book) decideNew(e *Entry, r *protocol.Request, batch *Batch) Decision {
	if w := b.waiting.find(r); w != nil && w.Cause.State != forTrial { // The gateway has sent it again, as after a failover.
		return b.stillWaits(w)
	}
	if w := b.placeKeptFor(r); w != nil {
		return b.decideInPlaceOf(e, w, r, batch)
	}
	id, decision := b.judge(e, r)
	turn := b.turnOf(r, b.nextTx)
	if decision.Refusal == refusal.None && turn != behind {
		// This rule comes last, so that a copy of a refused request gets the reason again while the reason holds.
		if b.origins.hasOvertaken(r.Origin) {
			return Decision{Refusal: refusal.Unavailable}
		}
		return b.admit(r, id, b.nextTx, batch)
	}
	cause := b.causeToWait(r, decision, turn, b.timeMs)
	switch {
	case cause.State == ended:
		return b.preferTooFarOff(r, decision)
	case !r.MayWait:
		return cause.refusal(decision, refusal.Unavailable)
	case b.Rules >= Rules11 && b.hasLostANonce(r): // It has been judged by another leg.
		return b.checkNoncesAreFree(r)
	case b.origins.hasReached(r.Origin): // It has been refused before, and must not get behind later requests now.
		return cause.refusal(decision, refusal.Unavailable)
	case !b.waiting.hasRoomFor(r):
		return cause.refusal(decision, refusal.Overloaded)
	}
	w := b.newWaiter(e, r)
	b.origins.noteAdmitted(r.Origin)
	b.waiting.add(w)
	b.wait(w, cause)
	return b.stillWaits(w)
}

func (b *Book) newWaiter(e *Entry, r *protocol.Request) *waiter {
	saved := savedWaiter{Entry: b.nextTx.entry, FirstTx: b.nextTx.number, ClockMs: b.ClockMs, TimeMs: b.timeMs}
	if r.ArrivedMs != 0 && r.ArrivedMs < e.TimeMs { // Both are on the leader's clock.
		ageMs := min(e.TimeMs-r.ArrivedMs, protocol.MaxWaitMs(b.genesis))
		saved.ClockMs -= min(ageMs, saved.ClockMs)
		saved.TimeMs -= min(ageMs, saved.TimeMs)
	}
	for i := 0; i < len(r.Txs) && (b.Rules >= Rules10 || !r.NamesFirstBlock()); i++ {
		saved.LastBlocks = append(saved.LastBlocks, b.lastBlockFor(r, b.indexOf(r.Txs[i].ChainID)))
	}
	return newWaiter(saved, r)
}

// preferTooFarOff replaces InsufficientFunds if a request may not wait for its credits only because its first block is too far
// ahead. It changes only the reason, and so no promise depends on it.
func (b *Book) preferTooFarOff(r *protocol.Request, refused Decision) Decision {
	if refused.Refusal != refusal.InsufficientFunds {
		return refused
	}
	if chain := b.chainTooFarOff(r); chain >= 0 {
		return Decision{Refusal: refusal.TooEarly, Chain: uint8(chain)}
	}
	return refused
}

// chainOf returns the chain of leg i of a request whose chains are all known.
func (b *Book) chainOf(r *protocol.Request, i int) *chain {
	return b.chains[b.indexOf(r.Txs[i].ChainID)]
}

func (b *Book) wait(w *waiter, cause cause) {
	if cause.State == forGap && w.GapEndMs == 0 {
		w.GapEndMs = b.ClockMs + protocol.GapWaitMs
	}
	b.waiting.set(w, cause)
}

// stillWaits returns the decision that tells a gateway to expect a request's outcome later.
func (b *Book) stillWaits(w *waiter) Decision {
	endMs := max(w.ClockMs+protocol.MaxWaitMs(b.genesis), b.ClockMs+1)
	return Decision{Number: w.request.Origin.Number, WaitMs: uint32(endMs - b.ClockMs)}
}

// causeToWait returns what a request may wait for, given what judge has just said of it. The state is ended if no wait
// would help.
func (b *Book) causeToWait(r *protocol.Request, judged Decision, turn turn, arrivalMs uint64) cause {
	switch judged.Refusal {
	case refusal.NonceTooLow, refusal.Expired, refusal.UnknownChain, refusal.ChainLagging, refusal.Unavailable,
		refusal.BundleRequired, refusal.UnauthorizedBeneficiary, refusal.Pruned, refusal.Unsupported:
		return cause{}
	}
	if !r.MayWait && r.Trial == nil || b.isTooFarOff(r) { // With a trial, the cause still gives the reason.
		return cause{}
	}
	if turn == behind {
		return cause{State: inLine}
	}
	leg := int(judged.Leg)
	tx, c := &r.Txs[leg], b.chainOf(r, leg)
	switch reason := judged.Refusal; {
	case reason == refusal.TooEarly:
		return cause{forBlock, judged.Leg, r.BlocksOn(tx.ChainID).Min}
	case reason == refusal.NonceTooHigh && (r.MayWaitForGap || turn == ahead) && isFirstOfSender(r, leg):
		return cause{State: forGap, Leg: judged.Leg}
	case reason == refusal.InsufficientFunds && b.awaitsPayout(c, &tx.From, &b.plan.shortfall):
		return cause{forFinality, judged.Leg, c.Final + 1}
	case len(c.blocks) == 0: // Nothing is left to become final.
	case reason == refusal.SenderRecovering && tx.Nonce < judged.Number && b.settlementKeepsPace(),
		reason == refusal.InsufficientFunds && c.awaitsCredits(&tx.From, &b.plan.shortfall):
		return cause{forFinality, judged.Leg, c.blocks[0].Number}
	}
	return b.causeToWaitOnEVM(r, judged, arrivalMs)
}

// causeToWaitOnEVM is the part of causeToWait that lets a wallet spend the balance, and pay the price, that it was told.
func (b *Book) causeToWaitOnEVM(r *protocol.Request, judged Decision, arrivalMs uint64) cause {
	isFromWallet := r.MayWaitForGap
	switch {
	case b.Rules < Rules10:
	case judged.Refusal == refusal.InsufficientFunds:
		return b.causeToAwaitContracts(r, judged.Leg, arrivalMs)
	case judged.Refusal == refusal.Underpriced && isFromWallet && b.chains[judged.Chain].hasShareInNextBlock(r.Txs):
		leg := slices.IndexFunc(b.plan.legs[:], func(l plannedLeg) bool { return l.chain == int(judged.Chain) })
		if next := b.plan.legs[leg].block + 1; !isAfterLastBlock(r, r.Txs[leg].ChainID, next) {
			return cause{forBlock, uint8(leg), next}
		}
	}
	return cause{}
}

// settlementKeepsPace reports whether the next settlement block is not overdue. If it is, a sender that is recovering
// is better served by hearing so at once.
func (b *Book) settlementKeepsPace() bool {
	return b.ClockMs-b.HeightClockMs <= uint64(b.genesis.SettlementBlockMs*3/2)
}

// refusal returns the refusal of a request that has this cause to wait, and may not. That is the judged one if it is
// the whole truth, and otherwise the given reason.
func (c cause) refusal(judged Decision, otherwise refusal.Reason) Decision {
	if c.State == inLine || c.State == forRival || judged.Refusal == refusal.InsufficientFunds {
		return Decision{Refusal: otherwise}
	}
	return judged
}

// review makes the waiting requests ready whose cause to wait may have passed, or whose time is up.
func (b *Book) review(e *Entry) {
	b.dropKeptPlaces()
	var due []*waiter
	for _, w := range b.waiting.all {
		if w.Cause.State == forTrial {
			continue
		}
		if b.isOutOfTime(w) || b.isOutOfBlocks(w) || b.hasExpired(&w.request) || b.causeHasPassed(e, w) {
			due = append(due, w)
		}
	}
	for _, w := range due {
		b.waiting.set(w, cause{State: ready})
	}
}

func (b *Book) causeHasPassed(e *Entry, w *waiter) bool {
	tx := &w.request.Txs[w.Cause.Leg]
	c := b.chains[b.indexOf(tx.ChainID)]
	switch w.Cause.State {
	case forGap:
		// A request of the sender that waits for something else may yet fill the gap, whichever its connection is.
		return b.ClockMs >= w.GapEndMs && !b.waiting.hasLine(accountOf(tx))
	case forFinality, forCredits:
		isFinal := w.Cause.Block <= c.Final && c.block(w.Cause.Block) == nil
		return isFinal || !c.accepts() || w.Cause.State == forCredits && b.knowsCreditsOf(w)
	case forBlock:
		tail, _ := c.tail()
		return tail >= w.Cause.Block
	case forChain:
		return !b.namesRestartingChain(e, &w.request)
	case forRival:
		return !b.isOutbid(w)
	}
	return false
}

func (b *Book) namesRestartingChain(e *Entry, r *protocol.Request) bool {
	for i := 0; i < len(r.Txs) && len(e.Restarting) > 0; i++ {
		if slices.Contains(e.Restarting, uint8(b.indexOf(r.Txs[i].ChainID))) {
			return true
		}
	}
	return false
}

// isOutOfTime reports whether a request has waited as long as any may. The book's clock stands still while there is no
// leader, so the time of day counts too.
func (b *Book) isOutOfTime(w *waiter) bool {
	limit := protocol.MaxWaitMs(b.genesis)
	return b.ClockMs >= w.ClockMs+limit || b.timeMs >= w.TimeMs+limit
}

// isOutOfBlocks reports whether the acceptable blocks of a leg have all closed during the wait.
func (b *Book) isOutOfBlocks(w *waiter) bool {
	for i, last := range w.LastBlocks {
		if b.chainOf(&w.request, i).First > last {
			return true
		}
	}
	return false
}

// resume decides the ready requests again, oldest first. Their promises form one batch. It returns nil if no wait has
// ended.
func (b *Book) resume(epoch promise.Epoch, e *Entry) *Decisions {
	if len(b.waiting.ready) == 0 {
		return nil
	}
	decisions, batch := new(Decisions), b.openBatch(epoch)
	for legs := 0; len(b.waiting.ready) > 0 && legs < maxResumedLegs && len(decisions.List) < protocol.MaxFrameRequests; {
		w := b.waiting.ready[0]
		legs += len(w.request.Txs)
		decision, cause := b.decideAgain(e, w, batch)
		b.wait(w, cause)
		if cause.State == ended || cause.State == forTrial {
			decisions.List = append(decisions.List, b.orEarlierPromise(&w.request, decision))
			decisions.Waited = append(decisions.Waited, w.request.Origin)
		}
	}
	if len(decisions.List) == 0 {
		return nil
	}
	return b.closeBatch(batch, decisions)
}

// decideAgain gives a waiting request its outcome, or returns its cause to wait on.
func (b *Book) decideAgain(e *Entry, w *waiter, batch *Batch) (Decision, cause) {
	r := &w.request
	id, decision := b.judge(e, r)
	if decision.Refusal == refusal.WouldRevert || decision.Refusal == refusal.Contended {
		decision = Decision{} // Only its trial stands in its way, and that is outdated in any case.
	}
	next := b.causeToWait(r, decision, b.turnOf(r, w.ref()), w.TimeMs)
	if (decision.Refusal == refusal.ChainLagging || decision.Refusal == refusal.ExposureLimit) && b.namesRestartingChain(e, r) {
		next = cause{State: forChain}
	}
	if decision.Refusal == refusal.None && next.State == ended && b.isOutbid(w) {
		next = cause{State: forRival}
	}
	gapIsOver := next.State == forGap && w.GapEndMs != 0 && b.ClockMs >= w.GapEndMs
	switch {
	case next.State != ended && b.Rules >= Rules11 && b.hasLostANonce(r):
		return b.checkNoncesAreFree(r), cause{}
	case next.State != ended && (gapIsOver || b.isOutOfTime(w) || b.isOutOfBlocks(w)):
		return next.refusal(decision, refusal.Unavailable), cause{}
	case next.State != ended || decision.Refusal != refusal.None:
		return decision, next
	case b.isOutOfTime(w), b.isOutOfBlocks(w):
		return Decision{Refusal: refusal.Unavailable}, cause{}
	}
	for i, last := range w.LastBlocks {
		if planned := &b.plan.legs[i]; planned.block > last {
			return Decision{Refusal: refusal.BlockFull, Chain: uint8(planned.chain)}, cause{}
		}
	}
	if r.Trial != nil {
		return b.outdate(r), b.keepPlace(w)
	}
	return b.admit(r, id, w.ref(), batch), cause{}
}
