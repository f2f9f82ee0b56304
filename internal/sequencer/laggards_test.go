package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const mib = 1 << 20

// A surge is a cluster whose leader is offered full entries, and some of whose followers take their messages slowly.
type surge struct {
	*cluster
	slow []*slowFollower
}

type slowFollower struct {
	*replica
	mibPerSecond int
	waiting      []envelope
	busyUntil    time.Time
	// It takes nothing for the time stall in each stallEvery, from stallsFrom on.
	stall, stallEvery time.Duration
	stallsFrom        time.Time
}

// newSurge returns a cluster with a slow follower for each pace, in MiB a second.
func newSurge(t *testing.T, names []string, paces ...int) *surge {
	s := &surge{cluster: newClusterWith(t, func(g *genesis.Genesis) {
		for i := range g.Chains {
			g.Chains[i].GasLimit *= 2
		}
	}, names...)}
	s.padding = load.FullEntryBytes
	for _, r := range s.replicas {
		r.Replica.MemoryBytes = 64 * mib
		if r != s.leader() && len(s.slow) < len(paces) {
			s.slow = append(s.slow, &slowFollower{replica: r, mibPerSecond: paces[len(s.slow)]})
		}
	}
	s.loses = func(sent envelope) bool {
		if finishRead, isRead := sent.message.(func()); isRead {
			finishRead()
			return true
		}
		for _, f := range s.slow {
			if sent.to == f.name && isA[*protocol.Raft](sent) {
				f.waiting = append(f.waiting, sent)
				return true
			}
		}
		return false
	}
	return s
}

// ReadEntries leaves its result for the next step of a surge.
func (r *replica) ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry)) {
	end := first - 1
	for ; end < last && maxBytes > 0; end++ {
		maxBytes -= len(r.log[end].Data)
	}
	entries := slices.Clone(r.log[first-1 : end])
	r.Send("", func() { done(entries) })
}

func (s *surge) step() {
	s.cluster.step()
	for _, f := range s.slow {
		if f.busyUntil.Before(s.now) {
			f.busyUntil = s.now
		}
		isStalled := f.stall > 0 && s.now.Sub(f.stallsFrom)%f.stallEvery < f.stall
		for !isStalled && len(f.waiting) > 0 && f.busyUntil.Sub(s.now) < 2*clusterStep {
			sent := f.waiting[0]
			f.waiting = f.waiting[1:]
			f.Receive(s.now, sent.from, sent.message)
			f.Flush(s.now)
			for _, entry := range sent.message.(*protocol.Raft).Entries {
				f.busyUntil = f.busyUntil.Add(time.Duration(len(entry.Data)) * time.Second / time.Duration(f.mibPerSecond*mib))
			}
		}
	}
}

// offer gives the leader frames at a rate, but none while one is queued. It returns the share that the leader has taken.
func (s *surge) offer(mibPerSecond int, d time.Duration) float64 {
	interval := time.Second * load.FullEntryBytes / time.Duration(mibPerSecond*mib)
	var offered, taken float64
	for next, end := s.now, s.now.Add(d); s.now.Before(end); s.step() {
		if s.now.Before(next) {
			continue
		}
		next, offered = next.Add(interval), offered+1
		if s.leader().service.queue.IsEmpty() {
			s.submitOn(0, s.frames)
			taken++
		}
	}
	return taken / offered
}

// failOver kills the leader, and returns when the next one serves.
func (s *surge) failOver() time.Duration {
	began := s.now
	s.kill(s.leader())
	for s.now.Sub(began) < time.Minute && !slices.ContainsFunc(s.replicas, func(r *replica) bool { return !r.dead && r.Serving() }) {
		s.step()
	}
	return s.now.Sub(began)
}

// Guarantees: G17.
func TestAFailoverInASurgeDoesNotWaitLongForASlowFollower(t *testing.T) {
	// The leader first makes up for the lag of the surge's beginning, when it knew no pace.
	for _, leastPaces := range [][]float64{{32}, {32, 38}} {
		s := newSurge(t, []string{"a", "b", "c"}, 40)
		s.offer(100, 3*time.Second)
		for _, least := range leastPaces {
			if got := 100 * s.offer(100, 2*time.Second); got < least {
				t.Errorf("the leader took %.0f MiB/s, and not %.0f, beside a follower that takes 40", got, least)
			}
		}
		gap := s.failOver()
		t.Log("the failover took", gap)
		if gap > 2*time.Second {
			t.Errorf("the failover took %v", gap)
		}
	}
}

// Its entries leave the leader's memory while a second's worth of them is under way.
func TestAFollowerOnASlowLinkIsSentNoEntryTwice(t *testing.T) {
	s := newSurge(t, []string{"a", "b", "c"}, 25)
	s.offer(70, 5*time.Second)
	held := 0
	for _, entry := range s.slow[0].log {
		held += len(entry.Data)
	}
	if held < 120*mib {
		t.Errorf("in 5 s at 25 MiB/s the follower got %d MiB", held/mib)
	}
}

// Guarantees: G58.
func TestNoRequestWaitsForAFollowerInVain(t *testing.T) {
	three, five := []string{"a", "b", "c"}, []string{"a", "b", "c", "d", "e"}
	for name, c := range map[string]struct {
		names         []string
		offered, pace int
		pause         time.Duration
	}{
		"the load is no surge":           {names: three, offered: 30, pace: 15},
		"it could not keep up anyway":    {names: three, offered: 50, pace: 10},
		"a successor could do without":   {names: five, offered: 70, pace: 36},
		"it is catching up from a pause": {names: three, offered: 50, pace: 70, pause: 1700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSurge(t, c.names, c.pace)
			s.slow[0].busyUntil = s.now.Add(c.pause)
			if got := s.offer(c.offered, 4*time.Second); got < 1 {
				t.Errorf("the leader took %.0f%% of the load", 100*got)
			}
		})
	}
}

// On real links acknowledgements come in bursts, and a host holds its follower up now and then.
//
// Guarantees: G17.
func TestAFailoverIsQuickIfASlowFollowersPaceIsUneven(t *testing.T) {
	for _, c := range []struct {
		pace         int // its mean, in MiB a second
		stall, every time.Duration
	}{
		{31, 100 * time.Millisecond, 900 * time.Millisecond},
		{35, 300 * time.Millisecond, 800 * time.Millisecond},
		{40, 700 * time.Millisecond, 2300 * time.Millisecond},
		{48, 600 * time.Millisecond, 1100 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newSurge(t, []string{"a", "b", "c"}, int(time.Duration(c.pace)*c.every/(c.every-c.stall)))
			s.slow[0].stall, s.slow[0].stallEvery, s.slow[0].stallsFrom = c.stall, c.every, s.now
			if got := s.offer(28, 2*time.Second); got < 1 {
				t.Errorf("the leader took %.0f%% of the full load", 100*got)
			}
			got := 100 * s.offer(100, 8*time.Second)
			gap := s.failOver()
			if gap > 3*time.Second || got < 0.9*float64(c.pace) {
				t.Errorf("the leader took %.0f MiB/s, and the failover %v", got, gap)
			}
		})
	}
}

// Guarantees: G58.
func TestASurgeDoesNotWaitForAFollowerThatHasStopped(t *testing.T) {
	for name, stop := range map[string]func(*surge){
		"killed": func(s *surge) { s.kill(s.slow[0].replica); s.slow[0].busyUntil = s.now.Add(time.Hour) },
		"hung":   func(s *surge) { s.slow[0].busyUntil = s.now.Add(time.Hour) },
	} {
		for _, after := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond} {
			s := newSurge(t, []string{"a", "b", "c"}, 200)
			s.offer(70, after)
			stop(s)
			if got := s.offer(70, 2*time.Second); got < 1 {
				t.Errorf("%s after %v: the leader took %.0f%% of the load", name, after, 100*got)
			}
		}
	}
}

// A full link breaks its connections now and then.
func TestASlowFollowerIsHeldThroughAShortSilenceOnly(t *testing.T) {
	s := newSurge(t, []string{"a", "b", "c"}, 35)
	slow := s.slow[0]
	s.offer(100, 3*time.Second)
	s.kill(slow.replica)
	slow.busyUntil = s.now.Add(time.Hour)
	if got := 100 * s.offer(100, time.Second); got > 45 {
		t.Errorf("the leader took %.0f MiB/s in the first second of the silence", got)
	}
	s.offer(100, 1100*time.Millisecond)
	if got := s.offer(70, time.Second); got < 1 {
		t.Errorf("the leader took %.0f%% of the load after 2 s", 100*got)
	}
}

func TestAFailoverInASurgeIsQuickBesideAFollowerThatIsTooSlowForTheFullLoad(t *testing.T) {
	s := newSurge(t, []string{"a", "b", "c"}, 20)
	s.offer(100, 4*time.Second)
	knownbug.Expect(t, 3340, func() error {
		if gap := s.failOver(); gap > 3*time.Second {
			return fmt.Errorf("the failover takes %v (G17)", gap)
		}
		return nil
	})
}
