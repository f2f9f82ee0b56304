package sim

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// TestPlantedBugsAreCaught plants each bug in every sequencer. The bug must violate each of its rules in some seed.
func TestPlantedBugsAreCaught(t *testing.T) {
	// The search ends as soon as all violations are found.
	const seeds = 1000
	for _, bug := range []struct {
		name  string
		plant func(*replica)
		rules []Rule
	}{
		// This bug violates Liveness too, because sequencers that have lost a promise stay down.
		{"signing before the fsync", plantEarlySync, []Rule{Durable, Liveness}},
		{"voting from a suspect disk", plantFalseTrust, []Rule{OneLog}},
		{"a successor that forgets the last batch", plantDroppedRequests, []Rule{SameBook, Unique}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			missing := bug.rules
			// The first rule is violated within a few seeds, but the others take up to a hundred.
			if testing.Short() {
				missing = missing[:1]
			}
			eachSeed(0, seeds, func(seed uint64) Result {
				w := newWorld(seed, nil)
				for _, s := range w.sequencers {
					s.plantBug = bug.plant
				}
				return w.play()
			}, func(seed uint64, r Result) bool {
				for _, v := range r.Violations {
					if i := slices.Index(missing, v.Rule); i >= 0 {
						t.Logf("seed %d violates %q: %s", seed, v.Rule, v.Detail)
						missing = slices.Delete(missing, i, i+1)
					}
				}
				return len(missing) > 0
			})
			if len(missing) > 0 {
				t.Errorf("%d seeds violated none of %q", seeds, missing)
			}
		})
	}
}

// An earlySyncHost reports a write as durable as soon as the write is queued, and leaves it to the kernel's writeback.
type earlySyncHost struct{ *replica }

// plantEarlySync gives a replica an earlySyncHost, and ignores the disk's real fsyncs. It also adds 200 ms to the
// disk's latency, so that a power cut is likely to find writes that were reported as durable and are not. The latency
// outlives a restart, so it is added only at the first start.
func plantEarlySync(r *replica) {
	r.host = earlySyncHost{r}
	r.synced = func(int) {}
	if r.starts == 1 {
		r.diskLatency += 200
	}
}

func (h earlySyncHost) Write(w storage.Write) {
	h.replica.Write(w)
	h.after(1, func() { h.log.Synced(h.clock(), 1) })
}

// A falseTrustHost hides that its replica is suspect when the replica votes from a harmed disk.
type falseTrustHost struct{ *replica }

// plantFalseTrust gives a falseTrustHost to a replica whose disk has been harmed.
func plantFalseTrust(r *replica) {
	if r.harmed {
		r.host = falseTrustHost{r}
	}
}

func (b falseTrustHost) Send(to string, message any) {
	envelope := *message.(*protocol.Raft)
	m := new(pb.Message)
	must(m, proto.Unmarshal(envelope.Message, m))
	if kind := m.GetType(); kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp {
		envelope.Suspect = false
	}
	b.replica.Send(to, &envelope)
}

// dropsInheritedRequests is a state machine that drops the requests in an earlier leader's entry, if its replica
// applies that entry as the new leader.
type dropsInheritedRequests struct {
	raftlog.StateMachine
	*replica
}

// plantDroppedRequests wraps a replica's state machine in dropsInheritedRequests.
func plantDroppedRequests(r *replica) { r.machine = dropsInheritedRequests{r.machine, r} }

func (f dropsInheritedRequests) Apply(at raftlog.EntryID, data []byte) {
	if entry := must(admission.DecodeEntry(data)); f.log.Leader() == f.Name && at.Term < f.log.Term() {
		entry.Frames = nil
		data = entry.Encode()
	}
	f.StateMachine.Apply(at, data)
}
