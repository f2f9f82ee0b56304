package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
)

// A fakeRecord fills in the settlement statuses of a cluster.
type fakeRecord struct {
	protocol.SettlementStatus
	isProvable bool // a majority of the members confirms that the record goes no further
	proofs     map[string]uint64
}

// newRecordAt20 returns a cluster whose books know of settlement block 20, of one statement and of one final block.
func newRecordAt20(t *testing.T) (*cluster, *fakeRecord) {
	c := newCluster(t)
	c.propose()
	c.run(100 * time.Millisecond)
	r := &fakeRecord{isProvable: true, proofs: map[string]uint64{}}
	r.Height, r.Recorded, r.Chains = 20, 1, []protocol.ChainFinality{{Final: 1}}
	c.loses = func(sent envelope) bool {
		switch m := sent.message.(type) {
		case *protocol.WantSettlementStatus:
			if m.WithProof && r.isProvable {
				r.proofs[sent.from] = m.SentMs
			}
		case *protocol.SettlementStatus:
			m.Height, m.Recorded, m.Accepted, m.ProvenMs = r.Height, r.Recorded, r.Recorded, r.proofs[sent.to]
			copy(m.Chains, r.Chains)
			m.Signers = slices.Concat(m.Signers, r.Signers)
		}
		return false
	}
	c.run(time.Second)
	if !c.leader().chainHealth(1).Accepting {
		t.Fatal("nothing is promised before the restore")
	}
	return c, r
}

func TestNothingIsPromisedWhileSettlementLacksWhatWasFinal(t *testing.T) {
	for lost, restore := range map[string]func(*fakeRecord){
		"blocks":        func(r *fakeRecord) { r.Height = 10 },
		"a statement":   func(r *fakeRecord) { r.Height, r.Recorded = 21, 0 },
		"a final block": func(r *fakeRecord) { r.Height, r.Chains = 21, nil },
	} {
		c, r := newRecordAt20(t)
		intact := r.SettlementStatus
		restore(r)
		c.run(time.Second)
		leader := c.leader()
		if leader.chainHealth(1).Accepting || !leader.settlement.IsRolledBack() {
			t.Errorf("settlement has lost %s, and the leader has not noticed", lost)
		}
		if statements := leader.book.Statements(1, settle.StatementBytes); statements != nil {
			t.Errorf("settlement has lost %s, and is told to go on with %+v", lost, statements)
		}
		r.SettlementStatus = intact
		if c.run(time.Second); !c.leader().chainHealth(1).Accepting {
			t.Errorf("nothing is promised although settlement has %s back", lost)
		}
	}
}

func TestTheOldStatusesOfAReplacedSettlementLeaderStopNoPromise(t *testing.T) {
	c, r := newRecordAt20(t)
	r.Height, r.isProvable = 19, false
	if c.run(3 * time.Second); !c.leader().chainHealth(1).Accepting {
		t.Error("nothing is promised")
	}
}
