package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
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
		if leader.chainHealth(1).Accepting || !leader.settlement.rollback.isProven {
			t.Errorf("settlement has lost %s, and the leader has not noticed", lost)
		}
		if statements := leader.keeper.book.Statements(1, statementBytes); statements != nil {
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

// newRotation returns a cluster that has seen one key being added and another retired by settlement block 20. acceptsAt
// gives it a status, and reports whether it then promises.
func newRotation(t *testing.T, retired, added common.Address) (c *cluster, acceptsAt func(uint64, ...common.Address) bool) {
	c, r := newRecordAt20(t)
	acceptsAt = func(height uint64, signers ...common.Address) bool {
		r.Height, r.Signers = height, signers
		c.run(time.Second)
		return c.leader().chainHealth(1).Accepting
	}
	acceptsAt(20, retired, added)
	acceptsAt(20, added)
	return c, acceptsAt
}

func TestANewKeyIsNotTakenForARetiredOneWhenTheNewerDisksComeBack(t *testing.T) {
	retired, added := common.Address{0xa}, common.Address{0xb}
	c, acceptsAt := newRotation(t, retired, added)
	acceptsAt(10, retired)
	acceptsAt(25, retired)
	acceptsAt(20, added)
	if !acceptsAt(26, added) {
		t.Errorf("nothing is promised, because of the keys %v", c.leader().settlement.revivedSigners())
	}
}

func TestNothingIsPromisedWhileARetiredKeyIsActiveAgain(t *testing.T) {
	retired, added := common.Address{0xa}, common.Address{0xb}
	c, acceptsAt := newRotation(t, retired, added)
	acceptsAt(10, retired)
	acceptsAt(11, retired, added)
	if acceptsAt(21, retired, added) || !slices.Equal(c.leader().settlement.revivedSigners(), []common.Address{retired}) {
		t.Error("the leader has not noticed that the key is active again")
	}
	if !acceptsAt(22, added) {
		t.Error("nothing is promised although the key has been retired again")
	}
}
