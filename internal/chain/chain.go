// Package chain is one rollup: a deterministic block producer with nonces, balances and a gas limit, and no EVM.
//
//   - A position is taken once, and only in the order of the sequencers' stream. A leg that cannot execute leaves
//     its position void and changes nothing. A leg for a sealed block is dropped.
//   - Blocks seal on time whether or not their legs have arrived, and are shown and posted only once durable.
//   - What is final never changes. The disk is suspect until settlement's final block is found in it, and a history
//     that lacks or contradicts that block is thrown away and rebuilt.
//
// Chain and State are pure: time is an input, and the disk and bulk transfers lie behind Store. Run adds the I/O.
package chain

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	// A seal that is noticed later than this, or this soon after a pause as long, may have legs waiting in the sockets.
	lateSeal = 100 * time.Millisecond
	// catchUpLimit is how long overdue seals wait for those legs, if no sequencer is known to have any.
	catchUpLimit = time.Second
	// refetchLimit is how long overdue seals wait in all, while a sequencer has legs for them. It keeps a source that
	// trickles or lies from halting the chain. See journal/retries-and-lost-legs.md.
	refetchLimit = 5 * time.Second
)

// A Store is a chain's disk. Its callbacks run on the chain's event loop, and never inside the call that took them.
type Store interface {
	// Append writes a record, which it may not keep, and returns its number. Numbers rise.
	Append(record []byte) uint64
	// Sync calls done once every record so far would survive a power cut. A later Sync may take its place.
	Sync(done func())
	// Rebuild replaces all that the disk holds, and calls done with the new state, or with nil to be asked again.
	// The chain appends nothing in between.
	Rebuild(target Target, done func(*State))
}

type phase uint8

const (
	suspect    phase = iota // waiting for a View that the state agrees with
	discarded               // the state is wrong; waiting for a View to rebuild from
	rebuilding              // the Store is at work
	catchingUp              // taking legs, with seals held back
	sealing
)

func (p phase) String() string {
	return [...]string{"suspect", "discarded", "rebuilding", "catching up", "sealing"}[p]
}

// Counts are totals since the start: of legs by their fate, and of the chain's own remedies.
type Counts struct {
	Executed, Void, Repeated, Late, Rejected uint64
	Pulls, Rebuilds                          uint64
}

// A Chain is the actor of a rollup's process.
type Chain struct {
	Counts Counts

	net   protocol.Sender
	store Store
	state *State
	phase phase
	since time.Time // when catching up began

	ticked     time.Time
	stoodStill time.Time // when the process last went on after a pause

	feed     feed
	finality finality

	// suggestedTip is what wallets should add to the base fee. Any goroutine may read it.
	suggestedTip atomic.Uint64
}

// New returns the chain that goes on from state, which it distrusts until settlement agrees.
func New(topology *config.Topology, state *State, net protocol.Sender, store Store) *Chain {
	c := &Chain{net: net, store: store, state: state, finality: finality{members: topology.Names(config.Settlement)}}
	for _, name := range topology.Names(config.Sequencer) {
		c.feed.replicas = append(c.feed.replicas, &replica{name: name})
	}
	return c
}

// State returns the chain's blocks and accounts, or nil while they may be wrong.
func (c *Chain) State() *State {
	if !c.trusted() {
		return nil
	}
	return c.state
}

// Ready reports whether the chain is checked against settlement and sealing on time.
func (c *Chain) Ready() bool { return c.phase == sealing }

func (c *Chain) trusted() bool { return c.phase >= catchingUp }

// Receive handles a message. Legs may come as they are, or Verified.
func (c *Chain) Receive(now time.Time, from string, message any) {
	if view, ok := message.(*protocol.SettlementStatus); ok {
		c.onView(now, from, view)
		return
	}
	sender := c.feed.replica(from)
	if sender == nil {
		return
	}
	switch m := message.(type) {
	case *protocol.Ping:
		c.onPing(now, sender, m)
	case *protocol.Legs:
		c.onLegs(now, sender, &Verified{Legs: m})
	case *Verified:
		c.onLegs(now, sender, m)
		m.release()
	case *protocol.Disconnected:
		c.onHangup(now, sender)
	}
}

// Tick seals what is due, and repeats what may have been lost.
func (c *Chain) Tick(now time.Time) {
	if now.Sub(c.ticked) > lateSeal {
		c.stoodStill = now
	}
	c.ticked = now
	c.askView(now)
	if c.trusted() {
		c.sealDue(now)
		c.tendFeed(now)
		c.post(now)
	}
}

// Flush answers the Pings whose legs are here.
func (c *Chain) Flush(now time.Time) {
	if c.trusted() {
		for _, r := range c.feed.replicas {
			c.pong(now, r)
		}
	}
}

func (c *Chain) sealDue(now time.Time) {
	s := c.state
	overdue := now.Sub(time.UnixMilli(s.genesis.SealMs(s.chain, s.head().Header.Number+1)))
	switch {
	case c.phase == sealing && (overdue > lateSeal || overdue >= 0 && now.Sub(c.stoodStill) < lateSeal):
		c.phase, c.since = catchingUp, now
		return
	case c.phase == catchingUp && c.awaitsLegs(now):
		return
	}
	c.phase = sealing
	if overdue < 0 {
		return
	}
	due := s.genesis.BlockAt(s.chain, now.UnixMilli())
	for s.head().Header.Number < due {
		s.seal(c.store.Append)
	}
	c.store.Sync(func() { s.durable = max(s.durable, due) })
}

// awaitsLegs reports whether a chain that is catching up must still hold back its seals. A chain acknowledges legs
// before they are durable, so after a power cut it has to fetch seconds of them again, on a machine that is busy.
func (c *Chain) awaitsLegs(now time.Time) bool {
	waited := now.Sub(c.since)
	if c.mayLackOverdueLegs(now) {
		return waited < refetchLimit
	}
	return waited < catchUpLimit && !c.feed.caughtUp(c.since)
}

// mayLackOverdueLegs reports whether the chain's cursor is in an overdue block, and a live sequencer has legs beyond it.
func (c *Chain) mayLackOverdueLegs(now time.Time) bool {
	s := c.state
	return s.Cursor().Block <= s.genesis.BlockAt(s.chain, now.UnixMilli()) && c.isBehind()
}
