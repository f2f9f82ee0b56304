package transport

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Fault is a network failure for tests to inject. The zero value means no failure.
type Fault struct {
	// Block lists the roles to and from which all traffic is dropped silently.
	Block []config.Role `json:"block"`
	// Delay is the role whose messages arrive Ms milliseconds late.
	Delay config.Role `json:"delay"`
	Ms    int         `json:"ms"`
	// Paths describes the way from each of some peers to this node, by the peer's name.
	Paths map[string]Path `json:"paths,omitempty"`
}

// A Path is a long or lossy way from a peer.
type Path struct {
	// RoundTripMs is twice the time for which each message is on its way.
	RoundTripMs int `json:"roundTripMs,omitzero"`
	// LossPercent is the share of packets that are lost, and that hold up all later ones until TCP has repeated them.
	LossPercent float64 `json:"lossPercent,omitzero"`
}

const (
	// packetBytes is the payload of a packet on an ordinary network.
	packetBytes = 1448
	// retransmitTimeout is the least time after which Linux repeats a lost packet that no other has followed.
	retransmitTimeout = 200 * time.Millisecond
	// faultPoll is how often a held message looks whether the fault has changed.
	faultPoll = 2 * time.Millisecond
)

// Inject replaces the current fault.
func (t *Transport) Inject(f Fault) { t.faults.Store(&f) }

// faults holds the current Fault, which is nil until the first Inject.
type faults struct{ atomic.Pointer[Fault] }

func (f *faults) blocks(role config.Role) bool {
	fault := f.Load()
	return fault != nil && slices.Contains(fault.Block, role)
}

// awaitDelay returns once the fault's delay of a role has passed, or ctx has ended.
func (f *faults) awaitDelay(ctx context.Context, role config.Role) {
	if fault := f.Load(); fault != nil && fault.Delay == role {
		select {
		case <-time.After(time.Duration(fault.Ms) * time.Millisecond):
		case <-ctx.Done():
		}
	}
}

// path returns the way from a peer, with a delay of its role counted as distance.
func (f *faults) path(peer config.Node) (p Path) {
	if fault := f.Load(); fault != nil {
		if p = fault.Paths[peer.Name]; fault.Delay == peer.Role {
			p.RoundTripMs += 2 * fault.Ms
		}
	}
	return p
}

// A faultFilter applies the current fault to the messages of one inbound connection. Once it has delayed a message, all
// later messages pass through its queue too, so that they keep their order.
type faultFilter struct {
	faults  *faults
	peer    config.Node
	deliver func([]any)
	// queue is nil until the first message is delayed.
	queue chan delayed
}

// delayed holds messages that arrived together.
type delayed struct {
	arrived  time.Time
	messages []any
	bytes    int
}

// forward drops, delivers or delays messages of that many bytes in all, as the current fault requires.
func (d *faultFilter) forward(messages []any, bytes int) {
	switch {
	case d.faults.blocks(d.peer.Role):
		return
	case d.queue == nil && d.faults.path(d.peer) == Path{}:
		d.deliver(messages)
		return
	case d.queue == nil:
		d.queue = make(chan delayed, 16*queueLength)
		go d.drain()
	}
	d.queue <- delayed{time.Now(), slices.Clone(messages), bytes}
}

// drain delivers the queued messages when their delay is over.
func (d *faultFilter) drain() {
	for next := range d.queue {
		since, trips := next.arrived, 0.5
		packets, spared := float64(1+next.bytes/packetBytes), 1-d.faults.path(d.peer).LossPercent/100
		if rand.Float64() >= math.Pow(spared, packets) {
			// TCP learns of a loss from the acknowledgement of a later packet, or else from its timeout.
			for isLast := rand.Float64()*packets < 1; isLast && len(d.queue) == 0 && time.Since(next.arrived) < retransmitTimeout; {
				time.Sleep(faultPoll / 4)
				since = time.Now()
			}
			trips++
		}
		d.await(since, trips)
		d.deliver(next.messages)
	}
}

// await returns that many round trips after a time. It polls, because the fault may change meanwhile.
func (d *faultFilter) await(since time.Time, trips float64) {
	for {
		delay := time.Duration(trips * float64(d.faults.path(d.peer).RoundTripMs) * float64(time.Millisecond))
		left := delay - time.Since(since)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, faultPoll))
	}
}

func (d *faultFilter) close() {
	if d.queue != nil {
		close(d.queue)
	}
}
