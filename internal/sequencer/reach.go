package sequencer

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Gateways can send requests only to the leader itself. So every replica counts the gateways that answer its
// heartbeats, and a leader hands over to a follower that reaches more of them. Time is counted in heartbeat intervals
// that the replica has run, because a pause of its own event loop is no evidence against a link.

const (
	// heartbeatsUntilUnreached is how long a gateway or a peer's report counts after it was last heard: 200 ms. It is
	// twice the interval of a follower's heartbeats.
	heartbeatsUntilUnreached = 8
	// heartbeatsUntilHandOver is how long a follower must have reached more gateways than the leader: 150 ms. A gateway
	// that starts or dies makes the counts differ for less than that. The sum of both waits is well within G18.
	heartbeatsUntilHandOver = 6
	// heartbeatsUntilLagging is the round trip above which a link to a gateway is not quick: 1 s.
	heartbeatsUntilLagging = 40
	// heartbeatsUntilUseless is the round trip above which no request is answered: 2 s. By then a gateway has started a
	// new session, and discards the answers of the old one.
	heartbeatsUntilUseless = 80
	// heartbeatsOfOverload is how long overload may keep a link useless: 5 s. Gateways send less when answers are slow,
	// so a leader that is merely overloaded has caught up by then.
	heartbeatsOfOverload = 200
)

// A linkSpeed is what the acknowledgements of a gateway say about its link.
type linkSpeed uint8

const (
	quick   linkSpeed = iota
	delayed           // slow, but perhaps only because this replica leads, and reads the gateway's frames first
	lagging
)

// A gatewayLink is what a replica knows of a gateway that it hears.
type gatewayLink struct {
	speed    linkSpeed
	heardAt  uint64 // the heartbeat of the gateway's last message
	usefulAt uint64 // the last heartbeat at which the link was not known to be useless
}

// gatewayReach is what a replica knows of the gateways that it and its peers reach.
type gatewayReach struct {
	heartbeat uint64 // counts the heartbeat intervals
	links     map[string]*gatewayLink
	ofPeers   []reachReport // in the order of environment.peers
	behindFor streak        // the consecutive heartbeats at which a peer reached more gateways
}

// A reachReport names the gateways to which a peer has quick links, and the heartbeat at which the peer said so.
type reachReport struct {
	gateways  []string
	hasUseful bool // the peer has a link that is not useless
	at        uint64
}

func (r *gatewayReach) hear(gateway string) *gatewayLink {
	if r.links[gateway] == nil {
		r.links[gateway] = &gatewayLink{usefulAt: r.heartbeat}
	}
	link := r.links[gateway]
	link.heardAt = r.heartbeat
	return link
}

// hearAck also judges the link by the round trip. An overloaded leader gets its acknowledgements late too, behind the
// frames, and must keep the lead (G16). So a leader's heartbeats show a lag only if it is too great for overload.
func (r *gatewayReach) hearAck(gateway string, ack *protocol.HeartbeatAck) {
	link := r.hear(gateway)
	roundTrip := r.heartbeat - ack.Interval
	if roundTrip <= heartbeatsUntilUseless {
		link.usefulAt = r.heartbeat
	}
	switch {
	case roundTrip <= heartbeatsUntilLagging:
		link.speed = quick
	case !ack.Leading || r.heartbeat-link.usefulAt > heartbeatsOfOverload:
		link.speed = lagging
	default:
		link.speed = max(link.speed, delayed)
	}
}

func (r *gatewayReach) keepReport(peer int, report *protocol.ChainStatusReport) {
	r.ofPeers[peer] = reachReport{report.Gateways, report.HasUsefulGateway, r.heartbeat}
}

// hasUsefulLink reports whether a link has been of use within that many heartbeats.
func (r *gatewayReach) hasUsefulLink(within uint64) bool {
	for _, link := range r.links {
		if r.heartbeat-link.usefulAt <= within {
			return true
		}
	}
	return false
}

// quickGateways returns the gateways to which this replica has quick links, sorted by name.
func (r *gatewayReach) quickGateways() (gateways []string) {
	for gateway, link := range r.links {
		if link.speed == quick {
			gateways = append(gateways, gateway)
		}
	}
	slices.Sort(gateways)
	return gateways
}

// advantageOf returns how many more gateways a peer reaches than this replica. A delayed link counts only if the
// peer's is quick, because otherwise it is the gateway that is slow, and it is of no use to either. But even a slow
// link is better than none.
func (r *gatewayReach) advantageOf(peer int) int {
	ofPeer := r.ofPeers[peer].gateways
	if r.ofPeers[peer].hasUseful && !r.hasUsefulLink(heartbeatsOfOverload) {
		return max(len(ofPeer), 1)
	}
	advantage := len(ofPeer)
	for gateway, link := range r.links {
		if link.speed == quick || (link.speed == delayed && slices.Contains(ofPeer, gateway)) {
			advantage--
		}
	}
	return advantage
}

// advance begins the next heartbeat interval, and returns the peers that have long reached more gateways.
func (r *gatewayReach) advance() (better []int) {
	r.heartbeat++
	isOld := func(at uint64) bool { return r.heartbeat-at > heartbeatsUntilUnreached }
	maps.DeleteFunc(r.links, func(_ string, link *gatewayLink) bool { return isOld(link.heardAt) })
	for peer, report := range r.ofPeers {
		if !isOld(report.at) && r.advantageOf(peer) > 0 {
			better = append(better, peer)
		}
	}
	return r.behindFor.extend(better, heartbeatsUntilHandOver)
}

// handOverIfCutFromGateways runs once in each heartbeat interval. It makes a leader hand over to a follower that
// reaches more gateways.
func (j *leaderJudge) handOverIfCutFromGateways() {
	better := j.reach.advance()
	j.handOverToOneOf(better, "a follower reaches more gateways; check this host's network")
}
