package offer

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// Gateways can send requests only to the leader itself. So every replica notes which gateways answer its heartbeats, and
// how soon. The clock counts at most one heartbeat interval between two heartbeats, because a pause of the replica's own
// event loop is no evidence against a link.

const (
	// unreachedAfter is how long a gateway counts after it was last heard. It is twice the interval of a follower's heartbeats.
	unreachedAfter = 200 * time.Millisecond
	// uselessRoundTrip is the one above which no request is answered. By then a gateway has started a new session, and
	// discards the answers of the old one.
	uselessRoundTrip = 2 * time.Second
	// longestOverload is how long overload may keep a link useless. Gateways send less when answers are slow, so a leader
	// that is merely overloaded has caught up by then.
	longestOverload = 5 * time.Second
	// overloadMemory is for how long a leader counts as overloaded after a gateway has said that it is backed up.
	overloadMemory = 500 * time.Millisecond
	// A gateway's weight is its recent requests, each of which fades over trafficMemory, and idleWeight more.
	trafficMemory = time.Second
	idleWeight    = 10
	// tripsPerRound is how many heartbeats a leader sends in 300 ms.
	tripsPerRound = 12
)

// A gatewayLink is what a replica knows of a gateway that it hears. Its times are readings of gatewayReach.clock.
type gatewayLink struct {
	roundTrip time.Duration    // without the wait behind the gateway's own frames
	usualTrip leadership.Floor // of all round trips
	slowTrip  leadership.Floor // of the second slowest of each tripsPerRound, which shows a gateway's stalls too
	round     []time.Duration  // the round trips since the last sample of slowTrip
	heardAt   time.Duration    // when the gateway's last message came
	usefulAt  time.Duration    // when the link was last not known to be useless
	submitted uint64           // from the last acknowledgement
	requests  float64          // the recent ones
}

// gatewayReach is what a replica knows of the gateways that it reaches.
type gatewayReach struct {
	beatAt          time.Time     // when the last heartbeat interval began
	ran             time.Duration // the clock at that time
	overloadedUntil time.Duration
	links           map[string]*gatewayLink
}

func (r *gatewayReach) clock(now time.Time) time.Duration {
	return r.ran + min(max(now.Sub(r.beatAt), 0), timing.HeartbeatInterval)
}

func (r *gatewayReach) hear(gateway string) *gatewayLink {
	if r.links[gateway] == nil {
		r.links[gateway] = &gatewayLink{roundTrip: uselessRoundTrip + 1}
	}
	link := r.links[gateway]
	link.heardAt = r.ran
	return link
}

// hearAck also measures the link. An overloaded leader gets its acknowledgements late, behind the frames. So a leader's
// heartbeats show a longer round trip only if it lasts too long for overload.
func (r *gatewayReach) hearAck(now time.Time, gateway string, ack *protocol.HeartbeatAck) {
	link, at := r.hear(gateway), r.clock(now)
	roundTrip := at - time.Duration(min(ack.Interval, uint64(at)))
	link.usualTrip.Add(at, roundTrip)
	if link.round = append(link.round, roundTrip); len(link.round) == tripsPerRound {
		slices.Sort(link.round)
		link.slowTrip.Add(at, link.round[tripsPerRound-2])
		link.round = link.round[:0]
	}
	if roundTrip <= uselessRoundTrip {
		link.usefulAt = at
	}
	if !ack.Leading || roundTrip < link.roundTrip || at-link.usefulAt > longestOverload {
		link.roundTrip = roundTrip
	}
	if link.submitted > 0 && ack.Submitted > link.submitted {
		link.requests += float64(ack.Submitted - link.submitted)
	}
	if link.submitted = ack.Submitted; ack.IsBackedUp {
		r.overloadedUntil = at + overloadMemory
	}
}

// advance begins the next heartbeat interval, and forgets the gateways that are silent for longer than jitter explains.
func (r *gatewayReach) advance(now time.Time, jitter time.Duration) {
	r.beatAt, r.ran = now, r.ran+timing.HeartbeatInterval
	limit := unreachedAfter + jitter/2 // A hand-over must still fit into G18.
	maps.DeleteFunc(r.links, func(_ string, link *gatewayLink) bool { return r.ran-link.heardAt > limit })
	for _, link := range r.links {
		link.requests *= 1 - timing.HeartbeatInterval.Seconds()/trafficMemory.Seconds()
	}
}

// useful returns the gateways whose requests this replica could answer, sorted by name.
func (r *gatewayReach) useful() (gateways []string) {
	for gateway, link := range r.links {
		if link.roundTrip <= uselessRoundTrip {
			gateways = append(gateways, gateway)
		}
	}
	slices.Sort(gateways)
	return gateways
}

// usualRoundTrip returns the mean over the requests of the given gateways.
func (r *gatewayReach) usualRoundTrip(gateways []string) time.Duration {
	var sum, weights float64
	for _, gateway := range gateways {
		link := r.links[gateway]
		weight := link.requests + idleWeight
		sum, weights = sum+weight*float64(link.usualTrip.Value()), weights+weight
	}
	return time.Duration(sum / max(weights, 1))
}
