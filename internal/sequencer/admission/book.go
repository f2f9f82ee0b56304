package admission

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// A Book holds the open promises and the final accounts of every chain, and decides requests against them. A final
// account is a nonce and a balance that reflect only legs in final blocks. The effects of open legs are kept apart, in
// chain.senders. A Book belongs to one goroutine.
type Book struct {
	genesis *genesis.Genesis
	// Rules is the version in force.
	Rules Rules
	totals
	accounts       *accounts.Set
	chains         []*chain
	bytesPerSecond uint64
	indexes        chainIndexes
	// closing has the chains with open legs in a final block, and draining those whose Budget.RecentLarge is not zero.
	closing, draining ChainSet
	// withNewLegs is the next result of TakeChainsWithNewLegs. No decision depends on it.
	withNewLegs ChainSet
	// unsummed has the chains that have got legs since takeUnsummed, and unsummedRuns is that method's buffer.
	unsummed     ChainSet
	unsummedRuns []legRun
	collateral   collateral
	// limits are derived from the genesis and Escrow.
	limits budgetLimits

	// batches are in sequence order, from the oldest one that may hold a reserved penalty.
	batches  []*Batch
	openLegs legCounts
	// joinedBundles are the bundles without a verdict that have a leg on a chain with its own ether. No decision reads them.
	joinedBundles []promise.Promise
	broken        brokenRequests
	early         earlyPromises
	origins       origins
	admitted      admittedOrigins
	waiting       waitingRoom
	// archive keeps the promises of the last retryWindowMs, open or not, so that a repeated request gets the same
	// promise.
	archive *Archive

	// cleanupBudget is how many cleanup steps the last entry has left for FinishEntry.
	cleanupBudget int
	// runs are the legs that the last entry closes. shared is nil unless other goroutines apply them to the tables.
	runs   []legRun
	shared *sharedClosing
	// accountCount is the number of final accounts when no update was last under way.
	accountCount int64

	// Stopwatch is optional, and only measures work.
	Stopwatch Stopwatch
	work      Work
	// passTook and cleanupTook are how long the last Decide and FinishEntry took.
	passTook, cleanupTook time.Duration
	parseBuffers          sync.Pool // of *parsedEntry

	// plan and nextTx are scratch space for the entry that is being decided. nextTx locates the first
	// transaction of the current request in the log.
	plan   plan
	nextTx txRef
	// timeMs is that entry's time of day, which lies between earliestMs and latestMs; see boundTime.
	timeMs, earliestMs, latestMs uint64
}

// totals are the book's scalar values, which a checkpoint stores as they are.
type totals struct {
	// ClockMs is the sum of all entries' ElapsedMs. It never runs faster than real time, whatever the leaders' wall
	// clocks show.
	ClockMs uint64
	// NextSequence is the sequence number that the next promise will get.
	NextSequence promise.Sequence
	// Height, Recorded and Escrow come from the latest settlement status. Recorded is the sequence number of the last
	// promise in the record.
	Height   uint64
	Recorded promise.Sequence
	Escrow   uint256.Int
	// OverriddenIn is the epoch of the last override, or 0.
	OverriddenIn promise.Epoch
	// Fence is the first sequence number after the last override. Earlier promises are never signed again.
	Fence promise.Sequence
	// ExpiredMs is the latest expiry time for which a request has been refused.
	ExpiredMs uint64 `rlp:"optional"`
	// HeightClockMs is ClockMs when Height last rose.
	HeightClockMs uint64 `rlp:"optional"`
	// Deposits comes from the latest settlement status.
	Deposits string `rlp:"optional"`
	// OverriddenAtMs is the time of day of the last override, or 0. It is not set before Rules10.
	OverriddenAtMs uint64 `rlp:"optional"`
	// UnbrokenSinceMs is a time of day after that at which each broken promise was made. It is 0 if promises were made
	// before Rules10, since the book does not know which of those have broken.
	UnbrokenSinceMs uint64 `rlp:"optional"`
}

// New returns the book of a network that has made no promises. The book's archive has no access to a disk, so it cannot
// return a promise that a checkpoint has moved out of memory. A book that saves checkpoints must come from Restore
// instead, which accepts an empty checkpoint.
func New(g *genesis.Genesis) *Book {
	b := &Book{Rules: Rules5, totals: totals{NextSequence: 1}, archive: new(Archive)}
	b.waiting = newWaitingRoom()
	b.accounts = accounts.NewSet()
	b.adopt(g)
	b.limits = newBudgetLimits(g, &b.Escrow)
	return b
}

// Apply calls Decide, and then finishes all of the entry's cleanup.
func (b *Book) Apply(at checkpoint.EntryID, e *Entry, decided func(*Decisions)) {
	b.Decide(at, e, decided)
	b.settle()
}

// Decide applies the committed entry e, which has the ID at. It calls decided once for each frame, in order, and
// once more if waits have ended.
func (b *Book) Decide(at checkpoint.EntryID, e *Entry, decided func(*Decisions)) {
	b.settle()
	began := b.Stopwatch.read()
	epoch := promise.Epoch(at.Term)
	b.nextTx = txRef{entry: at.Index}
	b.applyFacts(epoch, e)
	if e.ReviewsWaiting {
		b.review(e)
	}
	parsed := b.parsed(e)
	legs, lookups := len(parsed.txs), b.newLookups(parsed.txs)
	b.accounts.Sweep(rowsSweptPerEntry)
	b.shareAccounts(lookups, cleanupSteps(e, legs))
	ahead := b.newRequestPrefetcher(parsed)
	for _, frame := range parsed.frames {
		decided(b.decideFrame(epoch, e, frame, lookups, &ahead))
	}
	b.freeParsed(e)
	if e.DecidesRequests() {
		if decisions := b.resume(epoch, e); decisions != nil {
			legs += len(decisions.List)
			decided(decisions)
		}
	}
	b.startCleanup(cleanupSteps(e, legs))
	b.passTook = b.Stopwatch.read() - began
}

// applyFacts applies all of an entry but its requests. It visits only the chains that the entry concerns.
func (b *Book) applyFacts(epoch promise.Epoch, e *Entry) {
	b.raiseRules(e.Rules)
	if b.Rules >= Rules10 && b.NextSequence == 1 {
		b.UnbrokenSinceMs = 1
	}
	b.ClockMs += e.ElapsedMs
	if e.Registry != nil {
		b.adopt(b.genesis.With(e.Registry))
	}
	for i, window := range e.Windows.All {
		b.chains[i].window = window.terms()
	}
	for _, p := range e.Pauses {
		b.chains[p.Chain].Paused = p.Paused
	}
	if e.AccountsChunk != nil {
		b.importAccounts(e.AccountsChunk)
	}
	if e.Settlement != nil {
		b.applySettlementStatus(e.Settlement)
	}
	// An override drops the open legs, so the final ones go first. A chain that has lost its disk needs their effects.
	if e.Override != nil {
		b.override(epoch, e.Override)
	}
	for i, window := range e.Windows.All {
		b.chains[i].applyWindow(window)
	}
	for i := range b.draining.All {
		budget := &b.chains[i].Budget
		budget.passTime(&b.limits, e.ElapsedMs)
		if budget.RecentLarge.IsZero() {
			b.draining.Remove(i)
		}
	}
	if len(e.Windows) > 0 || e.Settlement != nil || e.Registry != nil {
		b.boundTime()
	}
	b.timeMs = min(max(e.TimeMs, b.earliestMs), b.latestMs)
	if b.Rules >= Rules10 && b.OverriddenIn != 0 && b.OverriddenAtMs == 0 && e.TimeMs != 0 {
		b.OverriddenAtMs = b.timeMs
	}
}

// applySettlementStatus takes the escrow and the chains' final blocks from a status, unless the book has a newer one.
func (b *Book) applySettlementStatus(status *SettlementStatus) {
	if status.Height < b.Height {
		return
	}
	newHeight := status.Height > b.Height
	if newHeight && b.Rules >= Rules6 {
		b.HeightClockMs = b.ClockMs
	}
	b.Height = status.Height
	b.Recorded = status.Recorded
	b.Escrow = *status.Escrow
	b.Deposits = status.Deposits
	b.limits = newBudgetLimits(b.genesis, &b.Escrow)
	b.collateral.forgetBeneficiaries(&b.limits, b.ClockMs)
	b.joinedBundles = slices.DeleteFunc(b.joinedBundles, func(p promise.Promise) bool { return b.isJudgedIn(status, &p) })
	for i, c := range b.chains[:min(len(b.chains), len(status.Chains))] {
		if c.Dropped {
			continue
		}
		c.applyFinality(&status.Chains[i], status.Height)
		b.releaseIfLeft(i)
		if c.closing() {
			b.closing.Add(i)
		}
		c.Budget.Surety.clearJudged(status)
		if newHeight && c.window.Healthy {
			c.Budget.refill(&b.limits)
		}
		if newHeight && (c.window.Healthy || b.Rules >= Rules10) {
			c.Budget.Surety.passBlock()
		}
	}
}

// decideFrame decides a frame's requests, whose promises form one batch.
func (b *Book) decideFrame(
	epoch promise.Epoch, e *Entry, frame parsedFrame, lookups *senderLookups, ahead *requestPrefetcher,
) *Decisions {
	decisions := &Decisions{List: make([]Decision, len(frame.requests))}
	batch := b.openBatch(epoch)
	for i := range frame.requests {
		r := &frame.requests[i]
		ahead.advance(len(r.Txs))
		b.plan.senders = lookups.await(int(b.nextTx.number), len(r.Txs))
		if decisions.List[i] = b.decide(e, r, batch); decisions.List[i].WaitMs > 0 {
			decisions.Waiting = append(decisions.Waiting, r.Origin)
		}
		b.nextTx.number += uint32(len(r.Txs))
	}
	b.plan.senders = nil
	if frame.isMalformed {
		decisions.List = append(decisions.List, Decision{Refusal: refusal.Malformed})
	}
	return b.closeBatch(batch, decisions)
}

// openBatch returns an empty batch, which grows in the plan's buffers.
func (b *Book) openBatch(epoch promise.Epoch) *Batch {
	return &Batch{
		Epoch: epoch, First: b.NextSequence, clockMs: b.ClockMs, hasSenders: true,
		statements: b.plan.statements[:0], starts: b.plan.starts[:0], firstCount: b.openLegs.next(),
	}
}

// closeBatch archives a batch, and completes the decisions that have filled it.
func (b *Book) closeBatch(batch *Batch, decisions *Decisions) *Decisions {
	if batch.Count() > 0 {
		// The batch is kept for seconds, so it gets copies of the exact size, and the plan keeps the large buffers.
		b.plan.statements = batch.statements
		batch.statements = slices.Clone(batch.statements)
		b.plan.starts = batch.starts
		batch.starts = slices.Clone(batch.starts)
		b.archive.add(batch)
	}
	decisions.Archive, decisions.first, decisions.next = b.archive, b.Fence, b.NextSequence
	return decisions
}

// decide answers a query, or decides a request for a promise.
func (b *Book) decide(e *Entry, r *protocol.Request, batch *Batch) Decision {
	switch r.Kind {
	case protocol.KindPromise:
		return b.orEarlierPromise(r, b.decideNew(e, r, batch))
	case protocol.KindReceipt:
		return b.withDoubts(r, b.answerReceiptQuery(r))
	case protocol.KindQuote:
		return b.answerQuote(e, r)
	}
	return b.answerAccountQuery(r)
}

// judge returns the refusal that a request would get now, if any. If there is none, b.plan describes the promise, which
// is to have the request ID id. New and waiting requests both pass through here.
func (b *Book) judge(e *Entry, r *protocol.Request) (id *common.Hash, decision Decision) {
	id = &r.ID
	if r.Renews {
		id = b.broken.renewedID(r, b.ClockMs)
	}
	switch {
	case r.Objection != refusal.None && b.Rules >= Rules8:
		return id, b.object(r)
	case e.Stale || b.isTooFarAhead() || b.broken.has(id, b.ClockMs):
		// With a stale settlement status, no deadline can be set. A request whose promise has broken must not get a
		// second promise; FindEarlier will find the first one.
		return id, Decision{Refusal: refusal.Unavailable}
	case b.hasExpired(r):
		return id, b.unlessForgotten(r.Txs, b.refuseExpired(r))
	case b.mayHaveExpired(e, r):
		return id, Decision{Refusal: refusal.Unavailable}
	}
	if decision = b.check(e, r); decision.Refusal != refusal.None {
		decision = b.unlessForgotten(r.Txs, b.preferSpentNonce(r.Txs, decision))
	} else if r.Trial != nil {
		decision = b.checkTrial(r)
	}
	return id, decision
}

// orEarlierPromise lets an earlier promise of the request replace a decision that is no promise. Every refusal of a
// request passes through here.
func (b *Book) orEarlierPromise(r *protocol.Request, decision Decision) Decision {
	if decision.Batch != nil {
		return decision
	}
	if r.Kind == protocol.KindPromise && decision.Refusal != refusal.None {
		nonces := b.noncesOf(r)
		if decision.Refusal == refusal.ChainLagging && nonces == protocol.NoncesTaken && b.Rules >= Rules12 {
			if taken := b.checkNoncesAreFree(r); taken.Refusal == refusal.NonceTooLow { // The chain's return would not help.
				decision = taken
			}
		}
		decision.Nonces = nonces
	}
	if decision.Refusal == refusal.NonceTooLow && decision.Nonces == protocol.NoncesUnsettled {
		tx, c := &r.Txs[decision.Leg], b.chainOf(r, int(decision.Leg))
		decision.IsSpent = c.hasTrueAccounts() && tx.Nonce < c.accounts.Get(tx.From).Nonce
	}
	if decision.Refusal == refusal.Expired {
		decision = b.withDoubts(r, decision)
		decision.NeverPromised = !decision.MayHaveBroken && !b.mayHaveLost(r) && b.noneBrokeSince(r.NearItsEndMs(b.genesis))
	}
	id := &r.ID
	if r.Renews {
		if decision.WaitMs > 0 {
			return decision
		}
		// A promise that has broken, or may have, is no answer to a request that would renew it. But a call that won that
		// promise itself must not be told that it was refused.
		if b.checkNoncesAreFree(r).Refusal == refusal.None {
			if b.admitted.has(r.Origin) {
				decision.Earlier, decision.AnySalt, decision.IsCopy = new(r.ID), true, true
				decision.Client = r.Client
			}
			return decision
		}
		id = b.broken.renewedID(r, b.ClockMs)
	}
	if decision.WaitMs > 0 {
		decision.earlierSinceMs = b.rememberedThroughAWait()
	}
	decision.Earlier, decision.Client = new(*id), r.Client
	decision.AnySalt = r.AnySalt && *id == r.ID
	decision.IsCopy = r.Kind == protocol.KindPromise && b.admitted.has(r.Origin)
	return decision
}

// rememberedThroughAWait returns the time of the oldest promise that keeps a waiting request from getting a second one. An
// older promise is no answer to that request, which may yet be admitted.
func (b *Book) rememberedThroughAWait() uint64 {
	return max(b.ClockMs+protocol.MaxWaitMs(b.genesis), retryWindowMs) - retryWindowMs
}

// admit gives the promise that check has planned, and adds it to batch. It cannot fail, except by an assertion.
// The promise gets the request ID id, and first locates the request in the log.
func (b *Book) admit(r *protocol.Request, id *common.Hash, first txRef, batch *Batch) Decision {
	p := &b.plan.promise
	p.Sequence = b.NextSequence
	p.RequestID = *id
	p.Legs = p.Legs[:0]
	b.NextSequence++
	b.origins.noteAdmitted(r.Origin)
	b.admitted.add(r.Origin, b.ClockMs)
	var last *block // the promise's block that seals last
	var lastSealMs int64
	var exposed ChainSet // the chains that have counted the penalty
	for i := range r.Txs {
		tx, planned := &r.Txs[i], &b.plan.legs[i]
		c := b.chains[planned.chain]
		s := c.senders.Open(&tx.From)
		c.assertLeg(tx, planned, s)
		block := c.openBlock(planned.block)
		p.Legs = append(
			p.Legs,
			promise.Leg{ChainID: c.ChainID, BlockNumber: block.Number, Position: block.legs.count, TxHash: tx.Hash},
		)
		ref := txRef{first.entry, first.number + uint32(i)}
		c.place(block, s, leg{ref: ref, sequence: p.Sequence, batch: batch}, tx, &planned.debit)
		b.waiting.noteAdmitted(tx)
		b.wakeRivals(tx)
		if b.isWithdrawal(c, tx) {
			block.Withdrawals++
		}
		if planned.isResold {
			block.ResoldGas += tx.Gas
			block.ResoldBytes += uint64(len(tx.Raw))
		}
		if !exposed.Has(planned.chain) {
			exposed.Add(planned.chain)
			b.withNewLegs.Add(planned.chain)
			b.unsummed.Add(planned.chain)
			c.expose(block, &b.plan.exposure, p.Deadline)
		}
		if !b.plan.exposure.Large.IsZero() {
			b.draining.Add(planned.chain)
		}
		if sealMs := b.genesis.SealMs(planned.chain, block.Number); sealMs > lastSealMs {
			last, lastSealMs = block, sealMs
		}
	}
	// Book.Outstanding counts the promise until the last of its blocks has sealed.
	last.Completes++
	if batch.Count() == 0 {
		b.batches = append(b.batches, batch)
	}
	batch.noteSenders(r.Txs, &p.Beneficiary)
	if len(r.Txs) > 1 || r.Salt == (common.Hash{}) && *id == r.ID {
		batch.noteUnsalted()
	}
	batch.add(p)
	b.noteJoinedBundle(p)
	if b.Rules >= Rules10 && b.timeMs < r.NearItsEndMs(b.genesis) {
		b.early.add(p.Sequence, b.batches[0].First)
	}
	b.openLegs.counts = append(b.openLegs.counts, byte(len(p.Legs)))
	b.collateral.reserve(&p.Beneficiary, &p.Penalty)
	b.assertPromise(batch)
	return Decision{Number: uint64(p.Sequence), Batch: batch}
}

// TakeChainsWithNewLegs returns the chains that have got legs since the last call.
func (b *Book) TakeChainsWithNewLegs() (chains ChainSet) {
	chains, b.withNewLegs = b.withNewLegs, ChainSet{}
	return chains
}

// override skips the sequence numbers and blocks that lost promises may have used. The book then imports each chain's
// accounts to learn which legs were included. It sets Fence so that no earlier promise is signed again.
func (b *Book) override(epoch promise.Epoch, o *Override) {
	b.startCleanup(math.MaxInt)
	b.settle()
	b.NextSequence = max(b.NextSequence, o.NextSequence)
	b.OverriddenIn, b.OverriddenAtMs, b.Fence = epoch, 0, b.NextSequence
	known := b.chains[:min(len(b.chains), len(o.Closed))] // No earlier log has known a later chain.
	for i, c := range known {
		c.skipThrough(o.Closed[i], b.Rules)
	}
	b.dropOpenLegs(known)
}
