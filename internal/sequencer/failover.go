package sequencer

import "time"

// longestFailover is the time that G17 allows for a failover.
const longestFailover = 3 * time.Second

// A failoverWatch tells whether the chains should hold back their seals for a failover.
//
// A successor must keep the blocks of the last entries that its predecessor may have decided, and can deliver their legs
// only after a commit of its own. A block's cut-off leaves time for that if the other replicas are near and up to date.
// If one of them must first catch up, or is slow or distant, the chains wait. So the rare slow failover delays a seal,
// and no block has to close early in case one comes. See journal/absent-follower.md.
type failoverWatch struct {
	since      time.Time // when the replica began to hold entries of a lost leader, or zero if it holds none
	isUnderWay bool      // the value of protocol.Ping.FailingOver
}

// update runs once in each heartbeat interval.
func (f *failoverWatch) update(k *bookkeeper) {
	leaderIsLost := k.Replica.Leader() == "" || k.decided.Term < k.Replica.Term()
	if !leaderIsLost || k.undecided() == 0 {
		*f = failoverWatch{}
		return
	}
	if f.since.IsZero() {
		f.since = k.now
	}
	f.isUnderWay = k.now.Sub(f.since) < longestFailover
}
