package sequencer

import (
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAFollowerWhoseBookDiffersFromTheLeadersStops(t *testing.T) {
	c := newCluster(t)
	follower := c.replicas[0]
	if follower == c.leader() {
		follower = c.replicas[1]
	}
	follower.keeper.book.ClockMs++
	c.propose()
	c.run(100 * time.Millisecond)
	for _, r := range c.replicas {
		if stopped := r.failure != nil; stopped != (r == follower) {
			t.Errorf("%s has stopped: %t", r.name, stopped)
		}
	}
	if _, save := follower.Checkpoint(); save != nil {
		t.Error("the follower would write its wrong book to a checkpoint while it stops")
	}
	for _, r := range c.replicas {
		c.outputs = nil
		r.streams.streams[0].streaming, r.streams.streams[0].streamed = true, protocol.Cursor{}
		r.streams.streamLegs(0, 1)
		if streams := len(c.outputs) > 0; streams == (r == follower) {
			t.Errorf("%s streams its legs: %t", r.name, streams)
		}
	}
}

func TestImpossibleVoidPositionsDoNotReachTheBook(t *testing.T) {
	for _, voids := range [][]promise.Position{{2}, {1 << 20}, {1, 0}, {0, 0}} {
		c := newCluster(t)
		c.propose()
		c.run(10 * time.Millisecond)
		block := c.propose()
		c.run(100 * time.Millisecond)
		status := &protocol.SettlementStatus{
			AskedMs: uint64(c.now.UnixMilli()),
			Height:  2,
			Escrow:  genesis.Ether(100),
			Chains:  make([]protocol.ChainFinality, len(c.network.Genesis.Chains)),
		}
		status.Chains[0].Final = block
		status.Chains[0].Inclusions = []protocol.Inclusion{{Block: block, End: 2, Voids: voids}}
		c.leader().Receive(c.now, "settlement", status)
		c.run(100 * time.Millisecond)
		if height := c.leader().keeper.book.Height; height != 1 {
			t.Errorf("the book took a status with the void positions %v of 2", voids)
		}
	}
}

func TestAnOverrideSkipsTheBlocksThatAnyTuningCouldHavePromised(t *testing.T) {
	for _, cutoff := range []time.Duration{320 * time.Millisecond, 3 * time.Second} {
		r := newRig(t)
		for range 80 { // The loss may happen at any time within a slot.
			r.run(heartbeatInterval)
			r.answerPings()
			r.network.Tuning.Cutoff = cutoff
			var first promise.BlockNumber
			for margin := time.Duration(0); margin <= maxExtraMargin; margin += 100 * time.Millisecond {
				first = max(first, r.windows.blockWindow(0, margin).First)
			}
			r.network.Tuning.Cutoff, r.network.Tuning.LagLimit = 2*time.Millisecond, time.Millisecond
			override := r.witnesses.planOverride([]admission.BlockWindow{r.windows.blockWindow(0, 0)})
			if last := first + genesis.MaxBlocksAhead; first == 0 || override.Closed[0] < last {
				t.Fatalf("a cut-off of %v opens the blocks %d to %d, and an override skips those up to %d",
					cutoff, first, last, override.Closed[0])
			}
		}
	}
}

func TestAnOverrideBelievesTheLeadersClockOnlyAsFarAsTheOperatorsOrSettlement(t *testing.T) {
	const ahead = time.Hour
	for _, operatorAgrees := range []bool{false, true} {
		r := newRig(t)
		r.run(heartbeatInterval)
		r.answerPings()
		g, windows := r.network.Genesis, []admission.BlockWindow{r.windows.blockWindow(0, 0)}
		date := r.now
		if operatorAgrees { // The chain and settlement may have gone back to an old backup.
			date = date.Add(ahead)
		}
		if err := r.Override(date); err != nil {
			t.Fatal(err)
		}
		r.Sequencer.now = r.now.Add(ahead)
		closed, due := r.witnesses.planOverride(windows).Closed[0], g.BlockAt(0, date.UnixMilli())
		if closed < due+genesis.MaxBlocksAhead || closed > due+30 {
			t.Errorf("by the operator's clock block %d is due, and the override skips those up to %d", due, closed)
		}
	}
}

// An earlier override was dated a day ahead, so this one's date says nothing of the operator's clock.
func TestAnOverrideThatIsDatedAheadDoesNotBelieveAFastLeader(t *testing.T) {
	r := newRig(t)
	r.run(heartbeatInterval)
	r.answerPings()
	windows := []admission.BlockWindow{r.windows.blockWindow(0, 0)}
	if err := r.Override(r.now.Add(24 * time.Hour)); err != nil {
		t.Fatal(err)
	}
	r.Sequencer.now = r.now.Add(time.Hour)
	knownbug.Expect(t, 390, func() error {
		if closed, due := r.witnesses.planOverride(windows).Closed[0], windows[0].Due; closed > due+30 {
			return fmt.Errorf("block %d is due, and the override skips those up to %d", due, closed)
		}
		return nil
	})
}

func TestAnOverrideIsDatedAfterEarlierOnesWhateverTheClockSays(t *testing.T) {
	const earlier = 2_000_000_000
	for _, status := range []AdminStatus{{Epoch: earlier << eraShift}, {HighestSeen: earlier<<eraShift + 5}} {
		if at := OverrideTime(time.Unix(0, 0), []AdminStatus{{}, status}); at <= earlier {
			t.Errorf("after %+v, an override is dated %d", status, at)
		}
	}
}

// overrideTwice returns an error if an override runs into the numbers of one that was made 30 s before. That era's
// promises are lost with settlement's disks too, so both start from the same knowledge, whose era has the given age.
func overrideTwice(t *testing.T, knownEraAge int64) error {
	const now, fullLoad = 1_800_000_000, 40_000
	firstSequence := func(at int64) promise.Sequence {
		r := newRig(t)
		r.Replica.RaiseWatermark(uint64(now-knownEraAge)<<eraShift + 5)
		date := OverrideTime(time.Unix(at, 0), []AdminStatus{{HighestSeen: r.witnesses.highestKnown()}})
		if err := r.Override(time.Unix(int64(date), 0)); err != nil {
			t.Fatal(err)
		}
		return r.witnesses.planOverride(nil).NextSequence
	}
	if lost, next := firstSequence(now), firstSequence(now+30); next <= lost+30*fullLoad {
		return fmt.Errorf("the lost era began at %d, and the next begins at %d", lost, next)
	}
	return nil
}

func TestAnOverrideSkipsTheNumbersOfAnEraThatNobodyKnows(t *testing.T) {
	if err := overrideTwice(t, 60); err != nil {
		t.Error(err)
	}
}

func TestAnOverrideWhoseClockIsBehindSkipsAnEraThatNobodyKnows(t *testing.T) {
	knownbug.Expect(t, 146, func() error { return overrideTwice(t, -86_400) })
}

func TestNoReportOfAChainTakesAnOverrideBeyondTheNumbersOfJavaScript(t *testing.T) {
	for shift := range 64 {
		r := newRig(t)
		reported := promise.Sequence(1) << shift
		r.witnesses.askingSince = r.now
		r.Receive(r.now, r.chains.links[0].name, &protocol.HighestSequence{Sequence: reported})
		r.chains.links[0].lastPong = &protocol.Pong{Sequence: reported}
		term := OverrideTime(r.now, []AdminStatus{{HighestSeen: r.witnesses.highestSeen()}}) << eraShift
		if term >= 1<<53 || shift <= 52 && term <= uint64(reported) {
			t.Errorf("after a report of 2^%d, an override has the term %d", shift, term)
		}
	}
}

// A basis that outranked the override's term would stop every later restart of all sequencers.
func TestAnOverrideOutranksEveryBasisThatIsBelieved(t *testing.T) {
	for shift := range 64 {
		r := newRig(t)
		r.witnesses.askingSince = r.now
		r.Receive(r.now, r.chains.links[0].name, &protocol.HighestSequence{Basis: protocol.Basis{Term: 1 << shift}})
		term := OverrideTime(r.now, []AdminStatus{{HighestSeen: r.witnesses.highestSeen()}}) << eraShift
		if term >= 1<<53 || term <= r.witnesses.basis.Term {
			t.Errorf("after a basis in the term 2^%d, an override has the term %d", shift, term)
		}
	}
}

// Before each override, the chain reports the highest sequence number that the replica believes.
func TestRepeatedFalseReportsKeepOverridesWithinTheNumbersOfJavaScript(t *testing.T) {
	r := newRig(t)
	for count := 1; count <= 1000; count++ {
		r.witnesses.askingSince = r.now
		lie := promise.Sequence(sort.Search(1<<62, func(n int) bool { return !r.witnesses.isCredible(promise.Sequence(n + 1)) }))
		r.Receive(r.now, r.chains.links[0].name, &protocol.HighestSequence{Sequence: lie})
		date := OverrideTime(r.now, []AdminStatus{{HighestSeen: r.witnesses.highestSeen()}})
		if err := r.Override(time.Unix(int64(date), 0)); err != nil {
			t.Fatal(err)
		}
		next := r.witnesses.planOverride(nil).NextSequence
		if next <= lie || next >= 1<<52+1<<40 {
			t.Fatalf("after a report of %d, override %d goes on from the sequence number %d", lie, count, next)
		}
		r.keeper.book.NextSequence = next
	}
}

func TestTheBooksSeeAWithdrawalThatIsAnnouncedAfterEveryKeyIsRetired(t *testing.T) {
	c := newCluster(t)
	for _, r := range c.replicas {
		r.SignAs(common.Address{1})
	}
	c.run(100 * time.Millisecond)
	announced := *c.replicas[0].settlement.status
	announced.Height, announced.Withdrawing = 2, true
	for _, r := range c.replicas {
		r.Receive(c.now, "settlement", &announced)
	}
	c.run(time.Second)
	for _, r := range c.replicas {
		c.inFlight = nil
		r.Receive(c.now, "settlement", &protocol.WantStatements{From: 1, WithEnd: true})
		if end := c.inFlight[0].message.(*protocol.Statements).End; end.Height != 2 || r.Serving() {
			t.Errorf("%s has seen settlement block %d, and serves: %t", r.name, end.Height, r.Serving())
		}
	}
}

// A chain that has lost its disk rebuilds from those accounts.
func TestTheFinalAccountsFollowSettlementAfterEveryKeyIsRetired(t *testing.T) {
	c := newCluster(t)
	block := c.propose()
	c.run(100 * time.Millisecond)
	for _, r := range c.replicas {
		r.SignAs(common.Address{1})
	}
	c.run(100 * time.Millisecond)
	status := *c.replicas[0].settlement.status
	status.Height, status.Chains = 2, slices.Clone(status.Chains)
	status.Chains[0].Final, status.Chains[0].Inclusions = block, []protocol.Inclusion{{Block: block, End: 1}}
	for _, r := range c.replicas {
		r.Receive(c.now, "settlement", &status)
	}
	c.run(time.Second)
	for _, r := range c.replicas {
		if final, accounts := r.keeper.book.FinalAccounts(0); final != block || accounts == nil {
			t.Errorf("%s has the accounts of block %d, and block %d is final", r.name, final, block)
		}
	}
}

func TestALeaderDoesNotHandOverToAReplicaWhoseKeyIsNotActive(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	follower := c.replicas[(slices.Index(c.replicas, leader)+1)%len(c.replicas)]
	follower.SignAs(common.Address{1})
	c.run(100 * time.Millisecond)
	if err := leader.Replica.HandOver(follower.name); err == nil {
		t.Fatal("the leader hands over to a replica that cannot sign")
	}
}

func TestASequencerWhoseLinkToSettlementsLeaderLagsAsksThroughTheFollowers(t *testing.T) {
	for lag, wantsRelay := range map[time.Duration]bool{time.Millisecond: false, 20 * time.Second: true} {
		c := newCluster(t)
		leader := c.leader()
		status := *leader.settlement.status
		status.AskedMs = uint64(c.now.Add(-lag).UnixMilli())
		leader.Receive(c.now, "settlement", &status)
		c.inFlight = nil
		leader.settlement.askForStatus()
		if got := c.inFlight[0].message.(*protocol.WantSettlementStatus).ViaFollowers; got != wantsRelay {
			t.Errorf("after an answer that took %v, it asks through the followers: %t", lag, got)
		}
	}
}
