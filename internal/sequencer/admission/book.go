// Package admission is the book of open promises: the pure state machine that decides, for each request, between
// a promise and a refusal. It runs on committed entries only, so every sequencer holds the same book, a refusal is
// as durable as a receipt, and a leader that is deposed has nothing to undo.
//
// Invariants:
//   - A request is admitted whole, or leaves no trace.
//   - On each chain, (block, position) rises with the sequence number, and no block exceeds its gas or bytes.
//   - Every open leg would execute if the ones before it land: its nonce is the next, and its debit is covered
//     by final funds.
//   - Every promise that may still be judged has its penalty reserved.
//   - No chain sells penalties beyond its budget (budget.go), or space below its price (price.go).
//
// Work that comes in lumps, such as a block of 30,000 legs becoming final, is spread over the entries that follow.
// It is paced by their content and never by a clock, so that replicas stay identical.
package admission

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// A Book holds the promises that are open. Its Archive has those of the last rememberMs.
type Book struct {
	genesis *genesis.Genesis
	totals
	accounts   *accounts.Set
	chains     []*chain
	collateral collateral
	limits     budgetLimits // derived from Escrow

	batches  []*Batch // by sequence number, from the oldest that may hold a reserved penalty
	openLegs legCounts
	broken   brokenRequests
	archive  *Archive

	cleanupBudget int // the steps that the last entry still owes

	group  [warmGroup]protocol.Request // this and the next two are scratch
	plan   plan
	nextTx txRef
}

type totals struct {
	ClockMs      uint64 // never faster than real time, whatever the leaders' clocks say
	NextSequence promise.Sequence
	Height       uint64 // of the last settlement view
	Recorded     promise.Sequence
	Escrow       uint256.Int
	OverriddenIn promise.Epoch    // the epoch of the last override
	Fence        promise.Sequence // the first sequence number after it; earlier promises are never handed out again
}

// A Decision is the outcome of one request: a refusal, a promise, or the answer to a query.
type Decision struct {
	Refusal refusal.Reason
	Chain   uint8
	Number  uint64 // the promise's sequence number, the next nonce, or the minimum gas price
	Batch   *Batch // that holds the promise

	// Earlier is set if the request may have got a promise before. If Decisions.FindEarlier finds one, that is the answer.
	Earlier *common.Hash
}

// Sequence returns the promise's sequence number. It is valid only for a decision with a Batch.
func (d *Decision) Sequence() promise.Sequence { return promise.Sequence(d.Number) }

// Decisions are those of one frame. They may be read on any goroutine.
//
// The book does not look for a request among the promises that it has made. A request that comes again is refused anyway,
// because its nonces are spent, and a refusal changes nothing. So the search is left to whoever answers.
type Decisions struct {
	List    []Decision
	Archive *Archive
	// first and next bound the sequence numbers that the frame's requests may get.
	first, next promise.Sequence
}

// FindEarlier returns the sequence number of the newest promise that is likely to be a request's. It reads no disk.
func (d *Decisions) FindEarlier(id *common.Hash) (sequence promise.Sequence, found bool) {
	return d.Archive.find(id, d.first, d.next)
}

// New returns the book of a network that has made no promises. Its archive cannot read back what checkpoints save: for
// that, Restore it from an empty checkpoint.
func New(g *genesis.Genesis) *Book {
	b := &Book{genesis: g, totals: totals{NextSequence: 1}, archive: new(Archive)}
	for i := range g.Chains {
		b.chains = append(b.chains, &chain{Chain: &g.Chains[i], marked: map[common.Address]struct{}{}})
	}
	b.useAccounts(accounts.NewSet(g.InitialBalance, len(g.Chains)))
	b.limits = newBudgetLimits(g, &b.Escrow)
	return b
}

func (b *Book) useAccounts(set *accounts.Set) {
	b.accounts = set
	for i, c := range b.chains {
		c.accounts = set.Tables[i]
	}
}

// Apply is Decide and then FinishEntry.
func (b *Book) Apply(at checkpoint.EntryID, e *Entry, decided func(*Decisions)) {
	b.Decide(at, e, decided)
	b.FinishEntry()
}

// Decide decides the entry at that place of the log, and calls decided once for each frame, in order.
func (b *Book) Decide(at checkpoint.EntryID, e *Entry, decided func(*Decisions)) {
	b.FinishEntry()
	epoch := promise.Epoch(at.Term)
	b.nextTx = txRef{entry: at.Index}
	b.ClockMs += e.ElapsedMs
	if e.Override != nil {
		b.override(epoch, e.Override)
	}
	for _, p := range e.Pauses {
		b.chains[p.Chain].Paused = p.Paused
	}
	if e.AccountsChunk != nil {
		b.chains[e.AccountsChunk.Chain].adopt(e.AccountsChunk)
	}
	if e.Settlement != nil {
		b.settle(e.Settlement, e.Windows)
	}
	for i := range e.Windows {
		b.chains[i].pass(&e.Windows[i])
		b.chains[i].Budget.passTime(&b.limits, e.ElapsedMs)
	}
	var legs int
	for _, frame := range e.Frames {
		decisions, asked := b.decideFrame(epoch, e, frame)
		legs += asked
		decided(&Decisions{List: decisions, Archive: b.archive, first: b.Fence, next: b.NextSequence})
	}
	if len(e.Frames) == 0 {
		b.cleanupBudget = choresWhenIdle
	} else {
		b.cleanupBudget = choresPerEntry + legs*3/2
	}
}

func (b *Book) settle(view *protocol.SettlementStatus, gates []BlockWindow) {
	if view.Height < b.Height {
		return
	}
	newHeight := view.Height > b.Height
	b.Height, b.Recorded, b.Escrow = view.Height, view.Recorded, *view.Escrow
	b.limits = newBudgetLimits(b.genesis, &b.Escrow)
	for i, c := range b.chains {
		c.settle(&view.Chains[i], view.Height)
		if newHeight && gates[i].Healthy {
			c.Budget.refill(&b.limits)
		}
	}
}

func (b *Book) decideFrame(epoch promise.Epoch, e *Entry, frame []byte) (decisions []Decision, legs int) {
	decisions = make([]Decision, 0, len(frame)/400+1)
	batch := &Batch{
		Epoch: epoch, First: b.NextSequence, clockMs: b.ClockMs,
		statements: b.plan.statements[:0], starts: b.plan.starts[:0], firstCount: b.openLegs.next(),
	}
	for in := (wire.Reader{Rest: frame}); in.More(); {
		group := protocol.ReadRequests(&in, b.group[:])
		b.warmRequests(group)
		for i := range group {
			decisions = append(decisions, b.decide(e, &group[i], batch))
			legs += len(group[i].Txs)
			b.nextTx.number += uint32(len(group[i].Txs))
		}
		if in.Err != nil {
			decisions = append(decisions, Decision{Refusal: refusal.Malformed})
		}
	}
	if batch.Count() > 0 { // It will be kept for seconds, so it gets buffers of just its size.
		b.plan.statements, batch.statements = batch.statements, slices.Clone(batch.statements)
		b.plan.starts, batch.starts = batch.starts, slices.Clone(batch.starts)
		b.archive.add(batch)
	}
	return decisions, legs
}

func (b *Book) decide(e *Entry, r *protocol.Request, batch *Batch) Decision {
	if r.Kind == protocol.KindNonce {
		if int(r.Chain) >= len(b.chains) {
			return Decision{Refusal: refusal.UnknownChain}
		}
		if b.chains[r.Chain].Adopting {
			return Decision{Refusal: refusal.Unavailable}
		}
		return Decision{Chain: r.Chain, Number: b.chains[r.Chain].nextNonce(r.Sender)}
	}
	var refused Decision
	switch {
	case r.Kind == protocol.KindReceipt:
	case e.Stale || b.broken.has(&r.ID, b.ClockMs):
		refused.Refusal = refusal.Unavailable
	default:
		refused = b.check(e, r)
		if refused.Refusal == refusal.None {
			return b.enter(r, batch)
		}
	}
	refused.Earlier = new(r.ID)
	return refused
}

// enter makes the promise that check has planned. It cannot fail.
func (b *Book) enter(r *protocol.Request, batch *Batch) Decision {
	p := &b.plan.promise
	p.Sequence, p.RequestID, p.Legs = b.NextSequence, r.ID, p.Legs[:0]
	b.NextSequence++
	var last *block
	var lastSealMs int64
	var exposed uint16 // a bit for each chain that has counted the penalty
	for i := range r.Txs {
		tx, planned := &r.Txs[i], &b.plan.legs[i]
		c := b.chains[planned.chain]
		block := c.open(planned.block)
		p.Legs = append(p.Legs, promise.Leg{ChainID: c.ChainID, BlockNumber: block.Number, Position: block.legs.count, TxHash: tx.Hash})
		ref := txRef{b.nextTx.entry, b.nextTx.number + uint32(i)}
		c.place(block, leg{ref: ref, sequence: p.Sequence, batch: batch}, tx, &planned.debit)
		if exposed&(1<<planned.chain) == 0 {
			exposed |= 1 << planned.chain
			c.expose(block, &b.plan.exposure, p.Deadline)
		}
		if sealMs := b.genesis.SealMs(planned.chain, block.Number); sealMs > lastSealMs {
			last, lastSealMs = block, sealMs
		}
	}
	last.Completes++
	if batch.Count() == 0 {
		b.batches = append(b.batches, batch)
	}
	batch.add(p)
	b.openLegs.counts = append(b.openLegs.counts, byte(len(p.Legs)))
	b.collateral.reserve(&p.Beneficiary, &p.Penalty)
	return Decision{Number: uint64(p.Sequence), Batch: batch}
}

// override also disowns the end of the surviving log. That may be a deposed leader's, with the numbers and positions
// that the lost log gave to others. So nothing from before is signed again, and the chains say what has landed.
func (b *Book) override(epoch promise.Epoch, o *Override) {
	b.cleanUp(math.MaxInt)
	b.NextSequence = max(b.NextSequence, o.NextSequence)
	b.OverriddenIn, b.Fence = epoch, b.NextSequence
	for i, c := range b.chains {
		c.Closed, c.blocks, c.Adopting = max(c.Closed, o.Closed[i]), nil, true
		clear(c.marked)
		c.senders.Clear()
		c.Budget.Open = exposure{}
	}
	b.broken = brokenRequests{}
}
