package sequencer

import (
	"maps"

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
	// heartbeatsUntilLagging is the round trip above which a gateway does not count as reached: 1 s.
	heartbeatsUntilLagging = 40
)

// gatewayReach is what a replica knows of the gateways that it and its peers reach.
type gatewayReach struct {
	heartbeat uint64            // counts the heartbeat intervals
	heardAt   map[string]uint64 // for each gateway that is heard, the heartbeat of its last message
	lagging   map[string]bool   // those in heardAt whose link is too slow
	ofPeers   []reachReport     // in the order of Sequencer.peers
	behindFor int               // the consecutive heartbeats at which a peer reached more gateways
}

// A reachReport is the number of gateways that a peer reaches, and the heartbeat at which the peer said so.
type reachReport struct{ gateways, at uint64 }

func (r *gatewayReach) hear(gateway string) { r.heardAt[gateway] = r.heartbeat }

// hearAck also judges the link by the round trip. An overloaded leader gets its acknowledgements late too, behind the
// frames, and must keep the lead (G16). So only a follower's heartbeat can show that a link lags.
func (r *gatewayReach) hearAck(gateway string, ack *protocol.HeartbeatAck) {
	r.hear(gateway)
	if r.heartbeat-ack.Interval <= heartbeatsUntilLagging {
		delete(r.lagging, gateway)
	} else if !ack.Leading {
		r.lagging[gateway] = true
	}
}

func (r *gatewayReach) keepReport(peer int, gateways uint64) {
	r.ofPeers[peer] = reachReport{gateways, r.heartbeat}
}

// count returns the number of gateways that this replica reaches.
func (r *gatewayReach) count() uint64 { return uint64(len(r.heardAt) - len(r.lagging)) }

// advance begins the next heartbeat interval, and returns the peers that have long reached more gateways.
func (r *gatewayReach) advance() (better []int) {
	r.heartbeat++
	isOld := func(at uint64) bool { return r.heartbeat-at > heartbeatsUntilUnreached }
	maps.DeleteFunc(r.lagging, func(gateway string, _ bool) bool { return isOld(r.heardAt[gateway]) })
	maps.DeleteFunc(r.heardAt, func(_ string, at uint64) bool { return isOld(at) })
	for peer, report := range r.ofPeers {
		if !isOld(report.at) && report.gateways > r.count() {
			better = append(better, peer)
		}
	}
	r.behindFor++
	if len(better) == 0 {
		r.behindFor = 0
	}
	if r.behindFor < heartbeatsUntilHandOver {
		return nil
	}
	return better
}

// handOverIfCutFromGateways runs once in each heartbeat interval. It makes a leader hand over to a follower that
// reaches more gateways.
func (s *Sequencer) handOverIfCutFromGateways() {
	better := s.reach.advance()
	if !s.Replica.Leading() || s.now.Sub(s.lastHandOver) < handOverInterval {
		return
	}
	for _, peer := range better {
		if err := s.Replica.HandOver(s.peers[peer]); err == nil {
			s.lastHandOver = s.now
			s.logger.Warn("handing over: a follower reaches more gateways; check this host's network",
				"to", s.peers[peer])
			return
		}
	}
}
