// Package chain runs one rollup. A chain receives legs from the sequencers, seals a block in every slot, and posts its
// blocks to settlement. An Engine executes the blocks: the simulated one has only nonces and balances, and the other is
// go-ethereum. docs/concepts.md defines the terms.
//
// # Invariants
//
//   - Each position is filled once, and only in the order of the sequencers' stream of legs. A leg that cannot execute
//     leaves its position void and changes no account. A leg for a sealed block is dropped.
//   - A block is sealed only with all its legs, unless the deadlines allow no longer wait. A block is posted to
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
//   - chain.go has the event handlers and the phases. seal.go has the rule for sealing.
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
//   - run.go connects the parts. Before legs reach the event loop, received.go fsyncs them, inbox.go acknowledges
//     them and prepare.go verifies them.
//   - store.go and rebuild.go implement Store on a real disk, and migrate.go opens one of version 1.
//   - history.go and index.go find old blocks and transactions in the log, and age.go tells which may be pruned.
//   - repair.go fills the holes of the history, and prunedindex.go and latest.go remember pruned transactions.
//   - rpc.go, blocktag.go, render.go, fees.go, calls.go and filters.go serve Ethereum's JSON-RPC.
//   - usage.go describes blocks for /status, and accounts.go sends the accounts to a sequencer after an override.
package chain

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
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

// A phase says how far a chain is from being ready. The order matters: in trailing and later phases the state is
// checked, which means that it does not contradict settlement's final block.
type phase uint8

const (
	unchecked  phase = iota // waiting for a settlement status that agrees with the state
	discarded               // the state is wrong; waiting for a settlement status to rebuild from
	rebuilding              // waiting for the Store to finish a rebuild
	forked                  // settlement lacks a final block; the node is stopping
	trailing                // accepting legs, but lacking blocks of the twin that settlement has accepted
	catchingUp              // accepting legs, but perhaps lacking some that it had before its start
	sealing                 // accepting legs, and lacking none that it had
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

	// closedByLog is the last block that the sequencers' decided log has closed with no leg that the state lacks.
	closedByLog promise.BlockNumber

	tickedAt time.Time // when Tick last ran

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
	proofWanted  atomic.Bool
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

// Ready reports whether the chain has been checked against settlement and has caught up with the sequencers.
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
	case *protocol.Disconnected:
		c.onDisconnect(now, sender)
	}
}

// highestSequence returns the highest sequence number that the chain knows to be used or skipped.
func (c *Chain) highestSequence() promise.Sequence { return max(c.state.sequence, c.skipped) }

// Tick seals the blocks that are due, and sends the messages that are due or may have been lost.
func (c *Chain) Tick(now time.Time) {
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
