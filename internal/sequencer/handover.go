package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A leader hands over if its key is inactive (signerkey.go), or to a peer that has been better off for a while: in the
// gateways that it reaches (reach.go), or in its processor time (starvation.go). All name a peer by its index in
// environment.peers.

// handOverInterval keeps replicas that cannot serve from holding one election after another.
const handOverInterval = time.Second

// A leaderJudge finds out whether another replica would lead better than this one, and then hands over.
type leaderJudge struct {
	*environment
	key *signerKey

	reach        gatewayReach
	starvation   starvation
	lastHandOver time.Time // when the replica last handed over because it could not serve
	handOvers    int       // how many peers those hand-overs have tried
}

func newLeaderJudge(env *environment, key *signerKey) *leaderJudge {
	return &leaderJudge{
		environment: env,
		key:         key,
		reach:       gatewayReach{links: map[string]*gatewayLink{}, ofPeers: make([]reachReport, len(env.peers))},
		starvation:  starvation{ofPeers: map[string]uint64{}},
	}
}

// newReport returns a report that says how well off this replica is.
func (j *leaderJudge) newReport() *protocol.ChainStatusReport {
	return &protocol.ChainStatusReport{
		Gateways:         j.reach.quickGateways(),
		HasUsefulGateway: j.reach.hasUsefulLink(heartbeatsUntilUnreached),
		StolenPercent:    j.starvation.stolenPercent,
	}
}

// handleReport notes how well off a peer is.
func (j *leaderJudge) handleReport(from string, m *protocol.ChainStatusReport) {
	j.reach.keepReport(slices.Index(j.peers, from), m)
	j.starvation.ofPeers[from] = m.StolenPercent
}

// A streak counts the comparisons in a row in which some peer was better off than this replica.
type streak int

// extend counts a comparison. It returns the peers that were better off, once the streak has the given length.
func (s *streak) extend(better []int, length streak) []int {
	*s++
	if len(better) == 0 {
		*s = 0
	}
	if *s < length {
		return nil
	}
	return better
}

// handOverToOneOf makes a leader hand over to one of the peers that is ready, and reports whether that has begun. A
// follower that is ready may yet be too slow to take over, so each attempt starts with another peer.
func (j *leaderJudge) handOverToOneOf(peers []int, reason string, args ...any) bool {
	if !j.Replica.Leading() || j.now.Sub(j.lastHandOver) < handOverInterval {
		return false
	}
	for i := range peers {
		peer := peers[(j.handOvers+i)%len(peers)]
		if j.Replica.HandOver(j.peers[peer]) == nil {
			j.lastHandOver = j.now
			j.handOvers += i + 1
			j.logger.Warn("handing over: "+reason, append(args, "to", j.peers[peer])...)
			return true
		}
	}
	return false
}
