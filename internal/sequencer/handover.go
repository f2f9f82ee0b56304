package sequencer

import "time"

// A leader hands over if its key is inactive (signerkey.go), or to a peer that has been better off for a while: in the
// gateways that it reaches (reach.go), or in its processor time (starvation.go). All name a peer by its index in
// Sequencer.peers.

// handOverInterval keeps replicas that cannot serve from holding one election after another.
const handOverInterval = time.Second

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
func (s *Sequencer) handOverToOneOf(peers []int, reason string, args ...any) bool {
	if !s.Replica.Leading() || s.now.Sub(s.lastHandOver) < handOverInterval {
		return false
	}
	for i := range peers {
		peer := peers[(s.handOvers+i)%len(peers)]
		if s.Replica.HandOver(s.peers[peer]) == nil {
			s.lastHandOver = s.now
			s.handOvers += i + 1
			s.logger.Warn("handing over: "+reason, append(args, "to", s.peers[peer])...)
			return true
		}
	}
	return false
}
