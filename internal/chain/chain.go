// Package chain runs one rollup. A chain receives legs from the sequencers, seals a block in every slot, and posts its
// blocks to settlement. An Engine executes the blocks: the simulated one has only nonces and balances, and the other is
// go-ethereum. docs/concepts.md defines the terms.
//
// # Invariants
//
//   - Each position is filled once, and only in the order of the sequencers' stream of legs. A leg that cannot execute
//     leaves its position void and changes no account. A leg for a sealed block is dropped.
//   - A block is sealed on time whether or not its legs have arrived. The exceptions are a wait for legs after a
//     start or a pause, and a short one for legs that the chain is still working through. A node that has a
//     twin waits longer; see twin.go. A block is posted to
//     settlement only once it is durable, here and at a majority of the members, which keep copies of this disk.
//   - A block is shown to clients only once settlement has accepted it. Until then a chain that lost its disk
//     could seal another.
//   - A final block never changes. The chain does not use the state on its disk until it has found settlement's final
//     block there. If the disk lacks or contradicts that block, the state is rebuilt.
//   - A rebuild erases nothing, and keeps the highest sequence number. It needs only the copies, and no sequencer.
//   - Settlement never goes back. A chain that finds it without a final block stops.
//
// # Files
//
// Chain and State are deterministic, so the simulator can run them: time is an argument, and the disk and bulk
// transfers are behind the Store interface.
//
//   - chain.go has the event handlers, the phases, and the decision when to seal. failover.go adds one wait to it.
//   - complete.go tells of which blocks the chain is sure to hold every leg.
//   - sources.go chooses the sequencer from which legs are pulled, and answers Pings.
//   - verify.go and state.go check legs, charge their senders and seal blocks. engine.go has them executed.
//   - finality.go posts blocks to settlement, and checks the chain's blocks against the final ones.
//   - announcements.go holds back the blocks for which the record may have news.
//   - keepers.go tells which blocks have been copied, and serves the keepers of the copies.
//   - twin.go, trailing.go and currency.go are for a chain with a standby, and leaving.go announces a stop.
//   - checkpoint.go has the format of checkpoints, and restore.go replays the log on top of one.
//
// Run adds the I/O of a real node.
//
//   - run.go connects the parts. Before legs reach the event loop, inbox.go acknowledges and prepare.go verifies them.
//   - store.go and rebuild.go implement Store on a real disk, and migrate.go opens one of version 1.
//   - history.go and index.go find old blocks and transactions in the log, and age.go tells which may be pruned.
//   - repair.go fills the holes of the history, and prunedindex.go and latest.go remember pruned transactions.
//   - firstkept.go tells lost blocks from pruned ones after a restart.
//   - rpc.go, blocktag.go, render.go, fees.go, calls.go and filters.go serve Ethereum's JSON-RPC.
//   - usage.go describes blocks for /status, and accounts.go sends the accounts to a sequencer after an override.
package chain

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// pauseThreshold is the gap between ticks above which the chain assumes that its process was paused, and that legs
	// may be waiting in its sockets. If a seal is due by pauseThreshold after the gap, the chain catches up first.
	pauseThreshold = 100 * time.Millisecond
	// catchUpLimit is the longest that overdue seals wait if no sequencer is known to have legs for them.
	catchUpLimit = time.Second
	// refetchLimit is the longest that overdue seals wait after a pause, while a sequencer has legs for them. The
	// limit keeps a slow or lying source from halting the chain. See journal/retries-and-lost-legs.md.
	refetchLimit = 5 * time.Second
	// stalledStreamLimit is how long the chain may be behind, with no leg arriving or being verified, before a seal
	// stops waiting. It is the usual time from a block's cut-off to its seal.
	stalledStreamLimit = 500 * time.Millisecond
)

// A Store is a chain's disk. Its callbacks run on the chain's event loop, and never inside the call that took them.
type Store interface {
	// Append writes a log record and returns its number. The numbers increase. Append must not retain the slice.
	Append(record []byte) uint64
	// Sync calls done once every log record appended so far would survive a power cut. A later Sync may replace a
	// waiting one, whose done is then never called.
	Sync(done func())
	// Rebuild brings the disk to a final block, and calls done with the new state. If the rebuild fails, it calls done
	// with nil, and the chain tries again later. The chain appends nothing until done is called.
	Rebuild(target RebuildTarget, done func(*State))
	// Fail stops the node.
	Fail(error)
}

// A phase says how far a chain is from sealing on time. The order matters: in trailing and later phases the state is
// checked, which means that it does not contradict settlement's final block.
type phase uint8

const (
	unchecked  phase = iota // waiting for a settlement status that agrees with the state
	discarded               // the state is wrong; waiting for a settlement status to rebuild from
	rebuilding              // waiting for the Store to finish a rebuild
	forked                  // settlement lacks a final block; the node is stopping
	trailing                // accepting legs, but lacking blocks of the twin that settlement has accepted
	catchingUp              // accepting legs, but holding back seals
	sealing                 // accepting legs and sealing on time
)

// String returns the name that logs and the status page show. They call the phase unchecked "suspect", although it has
// nothing to do with a suspect Raft replica.
func (p phase) String() string {
	return [...]string{"suspect", "discarded", "rebuilding", "forked", "trailing", "catching up", "sealing"}[p]
}

// Counts holds a chain's totals since its process started.
type Counts struct {
	Executed uint64 // legs that were executed
	Void     uint64 // legs that could not execute, and left their position void
	Repeated uint64 // legs that the chain already held
	Late     uint64 // legs for a block that was already sealed
	Rejected uint64 // legs that did not continue the stream, contradicted it, or were too far ahead

	Pulls    uint64 // times that the chain chose a source and asked it for legs
	Rebuilds uint64 // rebuilds of the disk that succeeded
}

// A Chain is the state machine of one rollup. Its methods must be called from one goroutine, the event loop.
type Chain struct {
	Counts Counts

	net          protocol.Sender
	store        Store
	engine       Engine
	state        *State
	phase        phase
	catchUpStart time.Time // when the chain last entered the phase catchingUp
	// caughtUp is set once the chain has been in the phase sealing since its state was checked. Before that, the state
	// may lack legs that the chain had acknowledged, and the chain answers no read.
	caughtUp bool
	// dueAtStart is the last block that was due when the process started, and so the last that an earlier one has
	// shown.
	dueAtStart promise.BlockNumber

	tickedAt  time.Time // when Tick last ran
	resumedAt time.Time // when the process last resumed after a pause

	sources  legSources
	finality finality
	keepers  keepers
	skipped  promise.Sequence // the highest Ping.Skipped since the start

	twin      twin
	trail     trail
	proofs    []*currencyProof // oldest first
	departure departure

	// suggestedTip is what wallets should add to the base fee. Any goroutine may read it.
	suggestedTip atomic.Uint64
	// proofWanted is set by a read that waits for finality.provenAt, and cleared by the next question to settlement.
	proofWanted atomic.Bool
	// verifying counts the Legs messages that are being verified off the event loop, or wait for it as VerifiedLegs.
	// It also counts the batches of the inboxes.
	verifying    atomic.Int32
	acknowledged lastAcknowledged
}

// New returns a chain that continues from state. The chain does not use the state until settlement agrees with it.
func New(topology *config.Topology, state *State, net protocol.Sender, store Store) *Chain {
	c := &Chain{net: net, store: store, state: state, finality: finality{members: topology.Names(config.Settlement)}}
	c.engine = simulated{}
	c.keepers = newKeepers(keepersOf(topology))
	c.dueAtStart = math.MaxUint64 // The first Tick lowers it.
	if state.needsRebuild {
		c.phase = discarded
	}
	for _, name := range topology.Names(config.Sequencer) {
		c.sources.replicas = append(c.sources.replicas, &replica{name: name})
	}
	return c
}

// State returns the chain's blocks and accounts, or nil until they have been checked against settlement.
func (c *Chain) State() *State {
	if !c.checked() {
		return nil
	}
	return c.state
}

// Ready reports whether the chain has been checked against settlement and is sealing on time.
func (c *Chain) Ready() bool { return c.phase == sealing }

// answersReads reports whether no answer can be older than one from before the start. A settlement status alone does
// not prove that, since it may come from a leader that has been replaced and does not know it yet.
func (c *Chain) answersReads() bool { return c.caughtUp && c.state.final >= c.dueAtStart }

// checked reports whether the state agrees with the last settlement status.
func (c *Chain) checked() bool { return c.phase >= trailing }

// Receive handles a message from another node. Legs may arrive as *protocol.Legs, which Receive then verifies, or as
// *VerifiedLegs.
func (c *Chain) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.SettlementStatus:
		c.finality.noteLeader(now, from, m)
		c.onSettlementStatus(now, from, m)
		return
	case *protocol.RelayedSettlementStatus:
		c.finality.noteRelay(now, from, m.Status)
		c.onSettlementStatus(now, from, m.Status)
		return
	case *protocol.WantHeads:
		c.sendHeads(from, m)
		return
	case *protocol.Heads:
		c.onHeads(from, m)
		return
	case *protocol.Copied:
		c.keepers.note(from, m)
		if c.checked() {
			c.postBlocks(now)
		}
		return
	}
	sender := c.sources.replicaNamed(from)
	if sender == nil {
		return
	}
	switch m := message.(type) {
	case *protocol.Ping:
		c.skipped = max(c.skipped, m.Skipped)
		c.onPing(now, sender, m)
	case *protocol.WantHighestSequence:
		c.net.Send(from, c.testify())
	case *protocol.WantAccounts:
		c.sendAccounts(from, m)
	case *protocol.Legs:
		c.onLegs(now, sender, &VerifiedLegs{Legs: m})
	case *VerifiedLegs:
		c.onLegs(now, sender, m)
		m.release()
		c.verifying.Add(-1)
	case *protocol.Disconnected:
		c.onDisconnect(now, sender)
	}
}

// highestSequence returns the highest sequence number that the chain knows to be used or skipped.
func (c *Chain) highestSequence() promise.Sequence { return max(c.state.sequence, c.skipped) }

// Tick seals the blocks that are due, and sends the messages that are due or may have been lost.
func (c *Chain) Tick(now time.Time) {
	// Seals follow the wall clock. To them, a jump of that clock or a suspension of the machine is a pause too,
	// although the monotonic clock shows neither.
	if now.Round(0).Sub(c.tickedAt) > pauseThreshold {
		c.resumedAt = now
	}
	c.tickedAt = now
	c.dueAtStart = min(c.dueAtStart, c.state.genesis.BlockAt(c.state.chain, now.UnixMilli()))
	c.requestSettlementStatus(now)
	if c.checked() {
		c.sealDue(now)
		c.sealClosed()
		c.chooseSource(now)
		c.postBlocks(now)
	}
}

// Flush acknowledges new legs, and answers the Pings whose commit cursor the chain has reached. The event loop calls it
// after a burst of events.
func (c *Chain) Flush(now time.Time) {
	if c.checked() {
		c.acknowledgeLegs()
		for _, r := range c.sources.replicas {
			c.sendPong(now, r)
		}
	}
}

// sealDue seals every block whose time has come, unless the chain must catch up first. Sealing right after a pause
// would drop the legs that arrived during the pause, and so break their promises. So would sealing while a chain that
// is short of processor time still works through the legs in its sockets.
func (c *Chain) sealDue(now time.Time) {
	justResumed := now.Sub(c.resumedAt) < pauseThreshold
	mayHaveUnreadLegs := c.overdue(now) >= 0 && justResumed
	switch {
	case c.hasTwin():
		c.sealBesideTwin(now)
		return
	case c.phase == trailing: // The standby has been removed, and the next status decides.
		return
	case c.phase == sealing && mayHaveUnreadLegs:
		c.phase = catchingUp
		c.catchUpStart = now
		return
	case c.phase == sealing && (c.awaitsIncomingLegs(now) || c.awaitsFailover(now)):
		return
	case !c.caughtUp && !c.sources.hearsCurrent(now):
		c.sealAlone(now)
		return
	case c.phase == catchingUp && c.awaitsLegs(now):
		return
	}
	c.phase = sealing
	c.caughtUp = true
	c.sealThrough(c.lastToSeal(now))
}

// awaitsIncomingLegs reports whether a seal waits for legs that are being verified, or that a Ping has announced while
// legs come in. The former need no Ping, since each sequencer's Pings may wait behind its legs. The seal waits only
// until the next is due. A chain whose links lag gets the Pings as late as the legs, and so seals on time.
func (c *Chain) awaitsIncomingLegs(now time.Time) bool {
	stalledFor := min(now.Sub(c.sources.flowedAt), now.Sub(c.resumedAt))
	legsComeIn := c.verifying.Load() > 0 || (c.isBehind() && stalledFor < stalledStreamLimit)
	return legsComeIn && c.isCursorOverdue(now) && c.overdue(now).Milliseconds() < c.state.genesis.SlotMs
}

// sealAlone seals for a chain that has started, and has no sequencer to give it the legs that it may have lost. Sealing
// an empty block would drop such legs, and waiting breaks nothing else. So the chain seals only as far as it holds
// legs, and only once those can wait no longer. Even then, healthy sequencers get catchUpLimit for their first Pings.
func (c *Chain) sealAlone(now time.Time) {
	s := c.state
	switch {
	case len(s.unsealed) == 0:
		c.catchUpStart = now // The time for fetching legs has yet to begin.
	case now.Sub(c.catchUpStart) >= catchUpLimit && !c.hasTimeToWait(now):
		c.sealThrough(min(s.Cursor().Block, s.genesis.BlockAt(s.chain, now.UnixMilli())))
	}
}

// sealThrough closes the blocks up to last to further legs. Each is sealed as soon as the engine has executed it.
func (c *Chain) sealThrough(last promise.BlockNumber) {
	s := c.state
	closesBlocks := last > s.closed
	s.closed = max(s.closed, last)
	c.sealClosed()
	if closesBlocks && s.head().Header.Number < s.closed && !c.knowsNextPayments() {
		c.sync() // The seal may wait for long, and a recovery must find the legs.
	}
}

// awaitsLegs reports whether a chain that is catching up must still hold back its seals. A chain acknowledges legs
// before they are durable, because the sequencers hold them durably. After a start it may therefore lack some, and only
// a majority of sequencers that are current can tell.
func (c *Chain) awaitsLegs(now time.Time) bool {
	waited := now.Sub(c.catchUpStart)
	mayHaveLostLegs := !c.caughtUp && (!c.sources.isMajority((*replica).isCurrent) || c.mayLackOverdueLegs(now))
	if mayHaveLostLegs && c.hasTimeToWait(now) {
		return true
	}
	if c.mayLackOverdueLegs(now) {
		return waited < refetchLimit
	}
	s := c.state
	return waited < catchUpLimit && c.lastComplete() < s.genesis.BlockAt(s.chain, now.UnixMilli())
}

// hasTimeToWait reports whether a chain that has started can go on waiting, without making the legs that it does hold
// miss their deadlines. No clock can tell how near those are, because settlement may have been down too. But it may
// have made blocks since the last question that it answered.
func (c *Chain) hasTimeToWait(now time.Time) bool {
	g, height := c.state.genesis, c.finality.height
	grace := time.Duration(g.GraceBlocks) * time.Duration(g.SettlementBlockMs) * time.Millisecond
	highest := height + uint64(max(0, now.Sub(c.finality.heightAt).Milliseconds())/g.SettlementBlockMs)
	deadlineIsNear := func(b *block) bool { return height < b.lastDeadline && b.deadline <= highest+g.GraceBlocks/3 }
	return now.Sub(c.catchUpStart) < grace/2 && !slices.ContainsFunc(c.state.unsealed, deadlineIsNear)
}

// overdue returns how long ago the next seal was due. It is negative if that seal is still to come.
func (c *Chain) overdue(now time.Time) time.Duration {
	s := c.state
	return now.Sub(time.UnixMilli(s.genesis.SealMs(s.chain, s.closed+1)))
}

// mayLackOverdueLegs reports whether the chain's cursor is in an overdue block, and a live sequencer has legs beyond
// the cursor.
func (c *Chain) mayLackOverdueLegs(now time.Time) bool {
	return c.isCursorOverdue(now) && c.isBehind()
}

// isCursorOverdue reports whether the seal of the block that holds the chain's cursor is due.
func (c *Chain) isCursorOverdue(now time.Time) bool {
	s := c.state
	return s.Cursor().Block <= s.genesis.BlockAt(s.chain, now.UnixMilli())
}
