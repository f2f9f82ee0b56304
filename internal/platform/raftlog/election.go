package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	beatsPerElection = 10
	beatsPerGreeting = 4 // while all is well
	// A leader whose disk has been silent for this long, while a follower's has not, hands over.
	slowDisk = time.Second
	// A replica with more committed entries than this to apply could not serve at once.
	fitBacklog = 256
)

// Only a leader ticks raft. Followers keep their own election timer, for three reasons: they can take turns
// instead of drawing a timeout up to twice as long, they can act at once when the leader's process dies, and the
// draws that remain come from a seed.
type timers struct {
	lastTick, lastBeat time.Time
	lastLeader         uint64
	announced          uint64        // the commit index of the leader, which may lie far beyond this log
	silence            time.Duration // since the leader was heard
	campaignAt         time.Duration // of silence
	beats, attempts    int
	retiring           bool
}

// Tick advances the replica's timers. Call it many times in Config.Election.
func (r *Replica) Tick(now time.Time) {
	beat := r.ElectionTimeout / beatsPerElection
	// Time in which this process did not run says nothing about the leader.
	elapsed := min(now.Sub(r.lastTick), beat)
	r.now, r.lastTick, r.silence = now, now, r.silence+elapsed
	r.sendOldEntries()
	s := r.raft.BasicStatus()
	if now.Sub(r.lastBeat) >= beat {
		r.lastBeat = now
		r.beat(s)
	}
	if s.RaftState == raft.StateLeader {
		r.hearLeader(r.id)
		r.announced = s.GetCommit()
		return
	}
	// While it remembers a leader, raft ignores candidates. Everyone forgets before anyone campaigns.
	if s.Lead != raft.None && r.silence >= r.ElectionTimeout-2*beat {
		_ = r.raft.ForgetLeader()
	}
	if r.silence >= r.campaignAt && !r.behind() && !r.retiring {
		r.attempts++
		wait := r.ElectionTimeout / 4 << min(r.attempts-1, 3) // longer each time, in case votes are just slow
		r.campaignAt = r.silence + wait + time.Duration(r.random.Int64N(int64(wait)))
		r.election = election{}
		_ = r.raft.Campaign()
	}
}

func (r *Replica) beat(s raft.BasicStatus) {
	// Under a leader, heartbeats and their responses say all that a greeting would.
	r.beats++
	greet := s.Lead == raft.None || !r.trusted || r.beats%beatsPerGreeting == 0
	for i, p := range r.peers {
		if id := uint64(i + 1); id != r.id && (greet || p.suspect) {
			r.sendEnvelope(id, p.boot, nil)
		}
	}
	if s.RaftState != raft.StateLeader {
		return
	}
	r.raft.Tick()
	othersAreFaster := r.diskIsSlow() && s.GetCommit() > r.durable()
	if othersAreFaster && s.LeadTransferee == raft.None && r.HandOver("") == nil {
		r.Log.Warn("handing over: this disk is slow")
	}
}

// SendHeartbeats tells the followers at once that this replica still leads, if it does. It is for a machine whose work
// keeps Tick from running for long. It changes nothing in raft, so Machine.Apply may call it too.
func (r *Replica) SendHeartbeats() {
	s := r.raft.BasicStatus()
	if s.RaftState != raft.StateLeader {
		return
	}
	for i := range r.peers {
		id := uint64(i + 1)
		if id != r.id { // The heartbeat names no commit index, so it suits a follower with any log.
			r.send(r.address(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &r.id, To: &id, Term: new(s.GetTerm())}))
		}
	}
}

// hearLeader restarts the election timer. Followers take turns, starting with the one after the leader.
func (r *Replica) hearLeader(id uint64) {
	members := uint64(len(r.Members))
	turn := time.Duration((r.id + members - id - 1) % members)
	r.lastLeader, r.silence, r.attempts, r.campaignAt = id, 0, 0, r.ElectionTimeout+turn*r.ElectionTimeout/16
}

// leaderGone acts as if the timeout had all but passed. If the leader lives, the other followers still hear it
// and refuse the pre-vote.
func (r *Replica) leaderGone(id uint64) {
	if r.raft.BasicStatus().Lead == id {
		_ = r.raft.ForgetLeader()
		r.silence = max(r.silence, r.ElectionTimeout-r.ElectionTimeout/64)
	}
}

// yield gives the candidate that this replica voted for the time to win.
func (r *Replica) yield() { r.campaignAt = max(r.campaignAt, r.silence+r.ElectionTimeout/5) }

func (r *Replica) diskIsSlow() bool {
	return len(r.writes) > 0 && r.now.Sub(r.writes[0].since) > slowDisk
}

func (r *Replica) behind() bool {
	return r.diskIsSlow() || r.awaitsState() || r.raft.BasicStatus().GetCommit() > r.applied.Index+fitBacklog
}

// Current reports whether the replica has caught up, and is keeping up with a leader. Until then, the loss of
// another replica stops service for as long as this one takes to get the rest of the log.
func (r *Replica) Current() bool {
	return r.CaughtUp() && !r.behind() && r.announced <= r.applied.Index+fitBacklog && r.silence < 4*r.ElectionTimeout
}

func (r *Replica) fit() bool { return r.CaughtUp() && !r.behind() && !r.retiring }

// Retire is for a replica that is about to stop. It keeps trying to hand over, and reports whether the replica can
// now go without costing an election timeout, or has nobody to wait for.
func (r *Replica) Retire() bool {
	r.retiring = true
	s := r.raft.BasicStatus()
	if s.RaftState == raft.StateLeader {
		return s.LeadTransferee == raft.None && r.HandOver("") != nil
	}
	return s.Lead != raft.None || r.lastLeader != r.id || r.silence > r.ElectionTimeout
}

// HandOver starts to pass leadership to the member named, or to the best one if the name is empty.
func (r *Replica) HandOver(to string) error {
	if r.raft.BasicStatus().RaftState != raft.StateLeader {
		return errors.New("this replica does not lead")
	}
	if to != "" && !slices.Contains(r.Members, to) {
		return fmt.Errorf("there is no replica %q; use one of %v", to, r.Members)
	}
	var best, match uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != r.id && r.peer(id).fit && p.State == tracker.StateReplicate && p.Match > match && (to == "" || to == r.Members[id-1]) {
			best, match = id, p.Match
		}
	})
	if best == raft.None || match+fitBacklog < r.store.last() {
		return errors.New("no such replica is ready to lead; wait until its /readyz answers 200")
	}
	r.raft.TransferLeader(best)
	return nil
}
