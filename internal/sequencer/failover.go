package sequencer

import "time"

// longestFailover is the time that G17 allows for a failover.
const longestFailover = 3 * time.Second

// A failoverWatch tells a chain of release 4 when to hold back its seals for a failover. A later chain waits for the
// decided log in any case, so this goes when protocol.OldestVersion passes 12.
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
