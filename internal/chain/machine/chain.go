package machine

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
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
	engine       engine.Engine
	state        *State
	phase        phase
	catchUpStart time.Time // when the chain last entered the phase catchingUp
	// CaughtUp is set once the chain has been in the phase sealing since its state was checked. Before that, the state
	// may lack legs that the chain had acknowledged, and the chain answers no read.
	caughtUp bool
	// dueAtStart is the last block that was due when the process started, and so the last that an earlier one has
	// shown.
	dueAtStart promise.BlockNumber

	// closedByLog is the last block that the sequencers' decided log has closed with no leg that the state lacks.
	closedByLog promise.BlockNumber

	tickedAt time.Time // when Tick last ran
	clock    clock

	sources  legSources
	saving   saving
	finality finality
	keepers  keepers
	skipped  promise.Sequence // the highest Ping.Skipped since the start

	twin      twin
	trail     trail
	proofs    []*currencyProof // oldest first
	departure departure
	booking   booking

	// suggestedTip is what wallets should add to the base fee. Any goroutine may read it.
	suggestedTip atomic.Uint64
	// proofWanted is set by a read that waits for finality.ProvenAt, and cleared by the next question to settlement.
	proofWanted  atomic.Bool
	acknowledged lastAcknowledged
}

// New returns a chain that continues from state. The chain does not use the state until settlement agrees with it.
func New(topology *config.Topology, state *State, net protocol.Sender, store Store) *Chain {
	c := &Chain{net: net, store: store, state: state, finality: finality{members: topology.Names(config.Settlement)}}
	c.engine = engine.Simulated{}
	c.keepers = newKeepers(KeepersOf(topology))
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
	case *protocol.WantSeen:
		c.net.Send(from, &protocol.Seen{Ticket: m.Ticket, Height: c.finality.seen(), Attestation: c.finality.attestation})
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
		answer := c.Testify()
		answer.Ticket = m.Ticket
		c.net.Send(from, answer)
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
	c.readClock(now)
	c.dueAtStart = min(c.dueAtStart, c.state.genesis.BlockAt(c.state.chain, now.UnixMilli()))
	c.requestSettlementStatus(now)
	if c.checked() {
		c.sealDue(now)
		c.sealClosed()
		c.chooseSource(now)
		c.postBlocks(now)
	}
}

// Flush saves and acknowledges new legs, and answers the Pings whose commit cursor the chain has reached. The event loop calls it
// after a burst of events.
func (c *Chain) Flush(now time.Time) {
	if c.checked() {
		c.saveLegs(now)
		for _, r := range c.sources.replicas {
			c.sendPong(now, r)
		}
	}
}
