package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

func (c *cluster) serves() bool {
	return slices.ContainsFunc(c.replicas, func(r *replica) bool { return !r.dead && r.Serving() })
}

// problems joins what the living replicas tell the operator.
func (c *cluster) problems() (all string) {
	for _, r := range c.replicas {
		if !r.dead {
			all += r.witnesses.Problem(c.now) + "\n"
		}
	}
	return all
}

// An anchorFate says what becomes of the anchors when the sequencers restart from a backup.
type anchorFate string

const (
	anchorsStay    anchorFate = "stay"
	anchorsGoBack  anchorFate = "go back"
	anchorsAreLost anchorFate = "are lost"
)

// backUp returns the function that restarts the living replicas on their present disks.
func (c *cluster) backUp() (restore func(anchorFate)) {
	var backups []replica
	for _, r := range c.replicas {
		backups = append(backups, replica{hardState: r.hardState, log: slices.Clone(r.log), anchor: r.anchor})
	}
	return func(anchors anchorFate) {
		for i, r := range c.replicas {
			if r.dead {
				continue
			}
			r.hardState, r.log = backups[i].hardState, backups[i].log
			switch anchors {
			case anchorsGoBack:
				r.anchor = backups[i].anchor
			case anchorsAreLost:
				r.anchor = storage.Anchor{IsLost: true}
			}
			c.start(r)
		}
		c.inFlight, c.heldLegs = nil, nil
	}
}

// silence keeps some chains from hearing anything.
func (c *cluster) silence(chains ...string) {
	c.loses = func(e envelope) bool { return slices.Contains(chains, e.to) }
}

// halfOfTheChains are so many that the others are no majority. The first is the one that gets promises.
var halfOfTheChains = []string{"ferrow", "quay", "tallis"}

// loseSecondPromise returns a cluster that has given two receipts on the first chain, and a backup from between them.
func loseSecondPromise(t *testing.T) (c *cluster, restore func(anchorFate)) {
	c = newCluster(t)
	c.propose()
	c.run(200 * time.Millisecond)
	restore = c.backUp()
	c.propose()
	if c.run(100 * time.Millisecond); len(c.promisedBlocks()) != 2 {
		t.Fatal("the second receipt has not left")
	}
	return c, restore
}

// Every sequencer goes back by one promise, and the only chain that has its leg is silent.
//
// Guarantees: G4, G35.
func TestRolledBackSequencersPassOverNoSilentChain(t *testing.T) {
	for anchors, silent := range map[anchorFate][]string{
		anchorsStay: {"ferrow"}, anchorsAreLost: {"ferrow"}, anchorsGoBack: halfOfTheChains,
	} {
		c, restore := loseSecondPromise(t)
		restore(anchors)
		c.silence(silent...)
		c.run(time.Second)
		c.waiveAllAnchors() // Only the chain is left to keep them down.
		if c.run(4 * time.Second); c.serves() {
			t.Errorf("the anchors %s, and the second promise's number would be given again", anchors)
		}
	}
}

// lastReceiptOfTwoMachines has the leader and one follower commit a promise, while the survivor is cut off.
func (c *cluster) lastReceiptOfTwoMachines(afterTheReceipt time.Duration) (survivor *replica) {
	c.runUntilPing()
	before, survivor := len(c.promisedBlocks()), c.follower()
	c.silence(survivor.name)
	c.propose()
	if c.run(8*clusterStep + afterTheReceipt); len(c.promisedBlocks()) != before+1 {
		c.t.Fatal("the last receipt has not left")
	}
	return survivor
}

// replaceAllBut puts empty machines in the place of the other replicas.
func (c *cluster) replaceAllBut(survivor *replica) {
	for _, r := range c.replicas {
		if r != survivor {
			r.hardState, r.log, r.anchor = storage.HardState{}, nil, storage.Anchor{IsLost: true}
			c.start(r)
		}
	}
	c.inFlight = nil
	c.silence()
}

// Guarantees: G4, G35.
func TestSequencersThatHaveLostADeliveredPromiseWithTheirAnchorsStayDown(t *testing.T) {
	c := newCluster(t)
	c.propose()
	c.run(200 * time.Millisecond)
	c.replaceAllBut(c.lastReceiptOfTwoMachines(50 * time.Millisecond))
	for range 100 {
		c.waiveAllAnchors()
		if c.run(100 * time.Millisecond); c.serves() {
			t.Fatal("the second promise's number would be given again")
		}
	}
}

func (c *cluster) waiveAllAnchors() {
	for _, r := range c.replicas {
		r.Waive("a", "b", "c")
	}
}

// Guarantees: G4, G35, G38.
func TestSequencersThatHaveLostAnUndeliveredPromiseWithTheirAnchorsStayDown(t *testing.T) {
	for name, lose := range map[string]func(c *cluster, survivor *replica, restore func(anchorFate)){
		"two machines are empty": func(c *cluster, survivor *replica, _ func(anchorFate)) { c.replaceAllBut(survivor) },
		"the third has restarted too": func(c *cluster, survivor *replica, _ func(anchorFate)) {
			c.start(survivor)
			c.replaceAllBut(survivor)
		},
		"two come from a backup": func(c *cluster, survivor *replica, restore func(anchorFate)) {
			survivor.dead = true
			restore(anchorsAreLost)
			c.start(survivor)
		},
		"all come from a backup": func(_ *cluster, _ *replica, restore func(anchorFate)) { restore(anchorsAreLost) },
	} {
		c := newCluster(t)
		c.propose()
		c.run(200 * time.Millisecond)
		restore := c.backUp()
		lose(c, c.lastReceiptOfTwoMachines(0), restore)
		c.silence()
		if c.run(10 * time.Second); c.serves() || !strings.Contains(c.problems(), "have lost their anchors") {
			t.Errorf("%s: a replica serves: %t, and they say %q", name, c.serves(), c.problems())
		}
	}
}

// Guarantees: G4, G35.
func TestSequencersThatHaveLostTheFirstPromiseAndAllElseDoNotPassForNewOnes(t *testing.T) {
	c := newCluster(t)
	c.eras.Held = protocol.Held{}
	c.replaceAllBut(nil)
	c.loses = func(e envelope) bool {
		if want, isWant := e.message.(*protocol.WantSettlementStatus); isWant && want.Eras != nil {
			want.Eras.Held = protocol.Held{}
		}
		return false
	}
	if c.run(3 * time.Second); c.serves() {
		t.Fatal("a new log serves before settlement knows that it is in use")
	}
	c.silence()
	c.run(time.Second)
	c.lastReceiptOfTwoMachines(0)
	c.replaceAllBut(nil)
	if c.run(10 * time.Second); c.serves() || !strings.Contains(c.problems(), "admin override") {
		t.Errorf("a replica serves: %t, and they say %q", c.serves(), c.problems())
	}
}

// Guarantees: G22, G23.
func TestOneFullCopyServesAloneIfMostAnchorsAreKeptAndOtherwiseWithAWaiver(t *testing.T) {
	for lostAnchors := range 3 {
		c := newCluster(t)
		c.propose()
		c.run(200 * time.Millisecond)
		next := c.leader().book.NextSequence()
		for i, r := range c.replicas[:2] {
			if r.hardState, r.log = (storage.HardState{}), nil; i < lostAnchors {
				r.anchor = storage.Anchor{IsLost: true}
			}
			c.start(r)
		}
		if c.run(4 * time.Second); lostAnchors == 2 {
			if c.serves() || !strings.Contains(c.problems(), "keelhaul admin waive a b") {
				t.Fatalf("a replica serves: %t, and they say %q", c.serves(), c.problems())
			}
			c.waiveAllAnchors()
			c.run(time.Second)
		}
		if !c.serves() || c.leader().book.NextSequence() != next {
			t.Errorf("%d anchors are lost, a replica serves: %t, and they say %q", lostAnchors, c.serves(), c.problems())
		}
	}
}

// Guarantees: G4, G35.
func TestAChainThatIsOnlyALittleLaterThanTheOthersIsHeard(t *testing.T) {
	c, restore := loseSecondPromise(t)
	restore(anchorsGoBack)
	c.silence("ferrow")
	c.run(300 * time.Millisecond)
	c.silence()
	if c.run(time.Second); slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Replica.Leader() != "" }) {
		t.Error("the sequencers have elected a leader, and a newer disk would no longer win")
	}
}

// Guarantees: G4, G35.
func TestAChainThatReturnsWithALostPromiseStopsTheSequencers(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		c, restore := loseSecondPromise(t)
		if !isLost {
			restore = c.backUp()
		}
		restore(anchorsGoBack)
		c.silence("ferrow")
		c.run(2 * time.Second)
		for nonce := range uint64(3) { // The book passes the chain's sequence number.
			c.frames = nonce
			c.proposeOn(1, nonce)
			c.run(50 * time.Millisecond)
		}
		c.silence()
		c.run(100 * time.Millisecond)
		if namesOverride := strings.Contains(c.problems(), "admin override (ferrow)"); c.serves() == isLost || namesOverride != isLost {
			t.Errorf("a promise is lost: %t, a replica serves: %t, and they say %q", isLost, c.serves(), c.problems())
		}
	}
}

// goOnWithoutAPromise returns sequencers that have lost a promise with their anchors, and have given its number again while
// its chain is silent.
func goOnWithoutAPromise(t *testing.T) *cluster {
	c, restore := loseSecondPromise(t)
	restore(anchorsGoBack)
	c.silence("ferrow")
	c.run(2 * time.Second)
	for nonce := range uint64(3) {
		c.frames = nonce
		c.proposeOn(1, nonce)
		c.run(50 * time.Millisecond)
	}
	return c
}

// Guarantees: G4, G35.
func TestARestartDoesNotLiftTheStopOverALostPromise(t *testing.T) {
	c := goOnWithoutAPromise(t)
	c.silence()
	c.run(200 * time.Millisecond)
	c.silence("ferrow")
	c.backUp()(anchorsStay)
	if c.run(2 * time.Second); c.serves() || !strings.Contains(c.problems(), "admin override (ferrow)") {
		t.Errorf("a replica serves: %t, and they say %q", c.serves(), c.problems())
	}
}

// The log now ends in a later term than the chain's voucher, and so seems to reach it.
//
// Guarantees: G4, G35.
func TestAChainThatReturnsDuringAnElectionIsComparedBeforeAnyoneServes(t *testing.T) {
	c := goOnWithoutAPromise(t)
	c.backUp()(anchorsStay)
	c.loses = func(e envelope) bool { // The chain is slow from the election's end on.
		question, isQuestion := e.message.(*protocol.WantHighestSequence)
		return isQuestion && e.to == "ferrow" && question.Ticket == 0
	}
	if c.run(2 * time.Second); c.serves() || !strings.Contains(c.problems(), "admin override (ferrow)") {
		t.Errorf("a replica serves: %t, and they say %q", c.serves(), c.problems())
	}
}

// Guarantees: G4, G35.
func TestASequencerThatReturnsWithALostPromiseStopsTheOthers(t *testing.T) {
	c, restore := loseSecondPromise(t)
	c.propose() // An anchor knows that an entry is committed from its next write on.
	c.run(100 * time.Millisecond)
	absent := c.replicas[2]
	absent.dead = true
	restore(anchorsGoBack)
	c.silence("ferrow")
	if c.run(2 * time.Second); !c.serves() {
		t.Fatal("the two do not serve:", c.problems())
	}
	c.start(absent)
	if c.run(time.Second); c.serves() || !strings.Contains(c.problems(), "admin override (c)") {
		t.Errorf("a replica serves: %t, and they say %q", c.serves(), c.problems())
	}
}

// Guarantees: G22, G26.
func TestBadChainsKeepRestartedSequencersDownOnlyIfTheyAreMostOrNoAnchorVouches(t *testing.T) {
	for _, test := range []struct {
		silent, lying []string
		anchors       anchorFate
		needsWaiver   bool
	}{
		{silent: []string{"quay"}, anchors: anchorsStay},
		{lying: []string{"quay"}, anchors: anchorsStay},
		{silent: []string{"quay", "tallis"}, anchors: anchorsStay},
		{silent: []string{"quay", "tallis", "ferrow"}, anchors: anchorsStay, needsWaiver: true},
		{lying: []string{"quay"}, silent: []string{"tallis", "ferrow"}, anchors: anchorsStay, needsWaiver: true},
		{silent: []string{"quay"}, anchors: anchorsAreLost, needsWaiver: true},
		{lying: []string{"quay"}, anchors: anchorsAreLost, needsWaiver: true},
	} {
		c := newCluster(t)
		c.propose()
		c.run(100 * time.Millisecond)
		next, end := c.leader().book.NextSequence(), protocol.Basis(c.leader().Replica.Position().Last)
		c.backUp()(test.anchors)
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && slices.Contains(test.lying, e.from) {
				answer.Sequence, answer.Basis = next, protocol.Basis{Term: end.Term, Index: end.Index + 1000}
			}
			return slices.Contains(test.silent, e.to)
		}
		if test.needsWaiver {
			if c.run(4 * time.Second); c.serves() || !strings.Contains(c.problems(), "keelhaul admin waive") {
				t.Fatalf("%+v: a replica serves: %t, and they say %q", test, c.serves(), c.problems())
			}
			for _, r := range c.replicas {
				r.witnesses.Waive(c.now, "quay")
			}
			if test.anchors == anchorsAreLost {
				c.waiveAllAnchors()
			}
		}
		if c.run(700 * time.Millisecond); !c.serves() {
			t.Fatalf("%+v: no replica serves: %s", test, c.problems())
		}
		c.frames = 0
		c.proposeOn(1, 0)
		if c.run(100 * time.Millisecond); c.leader().book.NextSequence() != next+1 {
			t.Errorf("%+v: a healthy chain got no promise", test)
		}
	}
}

// Guarantees: G17, G22.
func TestAnIntactMajorityServesBesideADeadSequencerAndADeadChain(t *testing.T) {
	for restarted := 1; restarted <= 2; restarted++ {
		for dead := range 3 {
			c := newCluster(t)
			c.replicas[dead].dead = true
			c.silence("quay")
			c.run(time.Second)
			for i := range restarted {
				c.start(c.replicas[(dead+1+i)%3])
			}
			if c.run(time.Second); !c.serves() {
				t.Errorf("%d have restarted beside %s, and say %q", restarted, c.replicas[dead].name, c.problems())
			}
		}
	}
}

// Guarantees: G17.
func TestASequencerThatHasRunAllAlongDoesNotWaitAgainForADeadLeader(t *testing.T) {
	c := newCluster(t)
	leader, restarted := c.leader(), c.follower()
	leader.dead, restarted.dead = true, true
	c.run(time.Second)
	c.start(restarted)
	if c.run(300 * time.Millisecond); !c.serves() {
		t.Error("no replica serves:", c.problems())
	}
}

func TestSequencersSayWhichSequencerTheyWaitFor(t *testing.T) {
	c := newCluster(t)
	c.replicas[2].dead = true
	c.replicas[1].anchor = storage.Anchor{IsLost: true}
	c.start(c.replicas[1])
	c.run(5 * time.Second)
	const want = "waits for c, because no anchor shows that b forgot nothing; start what is down, or if its machine is lost, " +
		"run keelhaul admin replace c"
	if c.serves() || strings.Count(c.problems(), want) != 2 {
		t.Errorf("a replica serves: %t, and they say %q", c.serves(), c.problems())
	}
}

// Guarantees: G35.
func TestAnAnswerFromBeforeTheRestartClearsNoElection(t *testing.T) {
	for _, stale := range []uint64{0, 7} {
		c, restore := loseSecondPromise(t)
		restore(anchorsGoBack)
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && c.network.Genesis.ChainByName(e.from) >= 0 {
				*answer = protocol.HighestSequence{Ticket: stale}
			}
			return false
		}
		if c.run(3 * time.Second); c.serves() {
			t.Errorf("answers with the ticket %d have counted", stale)
		}
	}
}

// Two sequencers go back by one promise, with their anchors. The third has made the only voucher of it, and is dead.
//
// Guarantees: G4, G35.
func TestOneChainsVoucherKeepsRolledBackSequencersDownUnlessItIsForged(t *testing.T) {
	for name, forge := range map[string]func(*protocol.Voucher){
		"genuine":           nil,
		"a raised sequence": func(v *protocol.Voucher) { v.Sequence++ },
		"a raised basis":    func(v *protocol.Voucher) { v.Basis.Index++ },
		"no tag":            func(v *protocol.Voucher) { v.Tag = nil },
		"the chain's key": func(v *protocol.Voucher) {
			v.Tag = new(witnesses.NewVoucherKey(common.Hash{9})).Tag(v.Sequence, v.Basis)
		},
	} {
		c, restore := loseSecondPromise(t)
		c.leader().dead = true
		if forge != nil {
			forge(c.voucher)
		}
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && e.from == "ferrow" {
				answer.VoucherKey = common.Hash{9}
			}
			return false
		}
		restore(anchorsGoBack)
		if c.run(3 * time.Second); c.serves() != (forge != nil) {
			t.Errorf("%s: a replica serves: %t", name, c.serves())
		}
		for _, r := range c.replicas {
			if forge == nil && !r.dead && r.witnesses.Known() != c.voucher.Basis {
				t.Errorf("%s does not believe the voucher", r.name)
			}
		}
	}
}
