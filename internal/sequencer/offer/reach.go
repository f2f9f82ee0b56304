package offer

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// Gateways can send requests only to the leader itself. So every replica notes which gateways answer its heartbeats, and
// how soon. Time is counted in heartbeat intervals that the replica has run, because a pause of its own event loop is no
// evidence against a link.

const (
	// heartbeatsUntilUnreached is how long a gateway counts after it was last heard: 200 ms. It is twice the interval of
	// a follower's heartbeats.
	heartbeatsUntilUnreached = 8
	// heartbeatsUntilUseless is the round trip above which no request is answered: 2 s. By then a gateway has started a
	// new session, and discards the answers of the old one.
	heartbeatsUntilUseless = 80
	// heartbeatsOfOverload is how long overload may keep a link useless: 5 s. Gateways send less when answers are slow,
	// so a leader that is merely overloaded has caught up by then.
	heartbeatsOfOverload = 200
)

// A gatewayLink is what a replica knows of a gateway that it hears.
type gatewayLink struct {
	roundTrip uint64 // without the wait behind the gateway's own frames
	heardAt   uint64 // the heartbeat of the gateway's last message
	usefulAt  uint64 // the last heartbeat at which the link was not known to be useless
}

// gatewayReach is what a replica knows of the gateways that it reaches.
type gatewayReach struct {
	heartbeat uint64 // counts the heartbeat intervals
	links     map[string]*gatewayLink
}

func (r *gatewayReach) hear(gateway string) *gatewayLink {
	if r.links[gateway] == nil {
		r.links[gateway] = &gatewayLink{roundTrip: heartbeatsUntilUseless + 1}
	}
	link := r.links[gateway]
	link.heardAt = r.heartbeat
	return link
}

// hearAck also measures the link. An overloaded leader gets its acknowledgements late, behind the frames. So a leader's
// heartbeats show a longer round trip only if it lasts too long for overload.
func (r *gatewayReach) hearAck(gateway string, ack *protocol.HeartbeatAck) {
	link := r.hear(gateway)
	roundTrip := r.heartbeat - min(ack.Interval, r.heartbeat)
	if roundTrip <= heartbeatsUntilUseless {
		link.usefulAt = r.heartbeat
	}
	if !ack.Leading || roundTrip < link.roundTrip || r.heartbeat-link.usefulAt > heartbeatsOfOverload {
		link.roundTrip = roundTrip
	}
}

// advance begins the next heartbeat interval, and forgets the gateways that are silent for longer than jitter explains.
func (r *gatewayReach) advance(jitter time.Duration) {
	r.heartbeat++
	limit := heartbeatsUntilUnreached + uint64(jitter/2/timing.HeartbeatInterval) // A hand-over must still fit into G18.
	maps.DeleteFunc(r.links, func(_ string, link *gatewayLink) bool { return r.heartbeat-link.heardAt > limit })
}

// useful returns the gateways whose requests this replica could answer, sorted by name, and their mean round trip.
func (r *gatewayReach) useful() (gateways []string, roundTrip time.Duration) {
	for gateway, link := range r.links {
		if link.roundTrip <= heartbeatsUntilUseless {
			gateways = append(gateways, gateway)
			roundTrip += time.Duration(link.roundTrip) * timing.HeartbeatInterval
		}
	}
	slices.Sort(gateways)
	return gateways, roundTrip / time.Duration(max(len(gateways), 1))
}
