package sequencer

import "time"

// A leader hands over to a peer that has been better off for a while: in the gateways that it reaches (reach.go), or in
// its processor time (starvation.go). Both name a peer by its index in Sequencer.peers.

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

// handOverToOneOf makes a leader hand over to the first of the peers that is ready, and reports whether it did.
func (s *Sequencer) handOverToOneOf(peers []int, reason string, args ...any) bool {
	if !s.Replica.Leading() || s.now.Sub(s.lastHandOver) < handOverInterval {
		return false
	}
	for _, peer := range peers {
		if s.Replica.HandOver(s.peers[peer]) == nil {
			s.lastHandOver = s.now
			s.logger.Warn("handing over: "+reason, append(args, "to", s.peers[peer])...)
			return true
		}
	}
	return false
}
