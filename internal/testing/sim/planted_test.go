package sim

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// Each bug is planted in the wiring of every sequencer, and must violate each of its rules in some seed.
func TestPlantedBugsAreCaught(t *testing.T) {
	const seeds = 1000 // the search ends as soon as all are found
	for _, bug := range []struct {
		name  string
		plant func(*replica)
		rules []Rule
	}{
		// Sequencers that have lost a promise stay down.
		{"signing before the fsync", plantHasty, []Rule{Durable, Liveness}},
		{"voting from a suspect disk", plantBrazen, []Rule{OneLog}},
		{"a successor that forgets the last batch", func(r *replica) { r.machine = forgetful{r.machine, r} }, []Rule{SameBook, Unique}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			missing := bug.rules
			if testing.Short() { // The first takes a few seeds, and the others up to a hundred.
				missing = missing[:1]
			}
			eachSeed(0, seeds, func(seed uint64) Result {
				w := newWorld(seed, nil)
				for _, s := range w.sequencers {
					s.tamper = bug.plant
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

// hasty calls a write durable as soon as it is queued, and leaves it to the kernel's writeback.
type hasty struct{ *replica }

func plantHasty(r *replica) {
	if r.host, r.synced = (hasty{r}), func(int) {}; r.life == 1 {
		r.slowness += 200
	}
}

func (h hasty) Write(w raftlog.Write) {
	h.replica.Write(w)
	h.after(1, func() { h.log.Synced(h.clock(), 1) })
}

// brazen does not admit to being suspect when it votes from a harmed disk.
type brazen struct{ *replica }

func plantBrazen(r *replica) {
	if r.harmed {
		r.host = brazen{r}
	}
}

func (b brazen) Send(to string, message any) {
	envelope, m := *message.(*protocol.Raft), new(pb.Message)
	must(m, proto.Unmarshal(envelope.Message, m))
	if kind := m.GetType(); kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp {
		envelope.Suspect = false
	}
	b.replica.Send(to, &envelope)
}

// forgetful leaves out the requests that an earlier leader ordered, if it learns of their commit only as the leader.
type forgetful struct {
	raftlog.StateMachine
	*replica
}

func (f forgetful) Apply(at raftlog.EntryID, data []byte) {
	if entry := must(admission.DecodeEntry(data)); f.log.Leader() == f.Name && at.Term < f.log.Term() {
		entry.Frames = nil
		data = entry.Encode()
	}
	f.StateMachine.Apply(at, data)
}
