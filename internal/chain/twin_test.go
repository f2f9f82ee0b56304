package chain

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const standby = "ferrow.standby"

// newTwinRig returns a node that has a twin, and holds the first leg of block 1.
func newTwinRig(t *testing.T) *rig {
	r := newReadyRig(t)
	r.findTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	r.deliver("b", &protocol.Legs{Block: 1, Deadline: heldDeadline, Txs: [][]byte{alice.pay(0)}})
	return r
}

// runWithSettlement advances the clock while settlement makes blocks, and says how far the twin's legs go.
func (r *rig) runWithSettlement(d time.Duration, twinLeg protocol.Cursor) {
	for end := r.now.Add(d); r.now.Before(end); r.run(statusInterval) {
		r.deliver("l1", &protocol.SettlementStatus{
			Height: uint64(r.now.Sub(genesisTime).Seconds()), AskedMs: uint64(r.now.UnixMilli()), TwinLeg: twinLeg,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}},
		})
	}
}

func TestATwinSealsOnTimeOnlyWhatIsComplete(t *testing.T) {
	r := newTwinRig(t)
	r.deliver("a", &protocol.Ping{CommitCursor: protocol.Cursor{Block: 1, Next: 2}, Closed: 1})
	r.run(3 * slot)
	want(t, "the last block while a leg is missing", r.sealed(), 0)
	r.legs(1, 1, alice.pay(1))
	r.run(tick)
	want(t, "the last block, although later ones are due", r.sealed(), 1)
	wantHashes(t, r.state.head().Hashes, alice.pay(0), alice.pay(1))

	r.deliver("a", &protocol.Ping{Final: 2, Closed: 3})
	r.run(tick)
	want(t, "the last block once the book has dropped the legs of block 2", r.sealed(), 1)
}

func TestWithoutSequencersTheTwinWithMoreLegsSealsFirst(t *testing.T) {
	ahead, behind := newTwinRig(t), newTwinRig(t)
	twinLeg := protocol.Cursor{Block: 1, Next: 2}
	ahead.runWithSettlement(slot+27*time.Second, protocol.Cursor{})
	behind.runWithSettlement(slot+27*time.Second, twinLeg)
	want(t, "the last block of the node that has more", ahead.sealed(), 1)
	want(t, "the last block of the node that has less", behind.sealed(), 0)
	behind.runWithSettlement(time.Second, twinLeg)
	want(t, "its last block once it has given up on its twin, before the deadline", behind.sealed(), 1)
}

func TestANodeWithNoneOfItsTwinsLegsLetsTheTwinSealFirst(t *testing.T) {
	r := newReadyRig(t)
	r.findTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	twinLeg := protocol.Cursor{Block: 1, Next: 1}
	r.runWithSettlement(slot+50*time.Second, twinLeg)
	want(t, "the last block while the twin's leg may have a later deadline", r.sealed(), 0)
	r.runWithSettlement(11*time.Second, twinLeg)
	want(t, "whether the node has given up on a twin that never seals", r.sealed() > 0, true)
}

func TestANodeHoldsBackNoLegBeyondItsDeadline(t *testing.T) {
	r := newTwinRig(t)
	r.state.unsealed[0].deadline = 25
	r.runWithSettlement(20*time.Second, protocol.Cursor{})
	want(t, "the last block at height 20", r.sealed(), 0)
	r.runWithSettlement(1500*time.Millisecond, protocol.Cursor{})
	want(t, "whether it has given up at height 21", r.sealed() > 0, true)
}

// newPayingTwinRig returns a node that has a twin, and knows its first ten blocks to be complete.
func newPayingTwinRig(t *testing.T) *rig {
	r := newPayingRig(t)
	r.findTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	r.deliver("a", &protocol.Ping{Closed: 10})
	r.runWithAnnouncements(statusInterval, 0)
	return r
}

// runWithAnnouncements advances the clock while settlement makes blocks, under a leader whose clock is slow by skew.
func (r *rig) runWithAnnouncements(d, skew time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.run(statusInterval) {
		r.deliver("l1", &protocol.SettlementStatus{
			Height: uint64(r.now.Sub(genesisTime).Seconds()), AskedMs: uint64(r.now.UnixMilli()),
			AnnouncedMs: uint64(r.now.Add(-skew).Truncate(time.Second).UnixMilli()) + protocol.NoticeMs(r.genesis),
			Chains:      []protocol.ChainFinality{{FinalHash: r.state.block(0).hash, Due: new(*r.due)}},
		})
	}
}

func TestANodeThatIsCutOffWhenAPayoutFallsDueSealsItsTwinsBlocks(t *testing.T) {
	connected, cutOff := newPayingTwinRig(t), newPayingTwinRig(t)
	connected.orderPayout(2, dave, uint256.NewInt(1))
	connected.runWithAnnouncements(3*slot, 0)
	want(t, "the last block of the node that hears settlement", connected.sealed(), 3)

	cutOff.orderPayout(2, dave, uint256.NewInt(1))
	cutOff.run(3 * slot)
	want(t, "the last block that the other has closed", cutOff.state.closed, 3)
	cutOff.runWithAnnouncements(statusInterval, 0)
	want(t, "its last header once it is back", cutOff.state.head().Header, connected.state.head().Header)
	want(t, "the recipient's gain", cutOff.gainOf(dave), 1)
}

func TestWhileSettlementIsDownATwinSavesItsLegsAndGuessesNoPayouts(t *testing.T) {
	r := newPayingTwinRig(t)
	r.run(slot)
	r.legs(2, 0, alice.pay(0))
	r.synced = nil
	r.run(slot)
	want(t, "whether block 2 was synced when it closed", r.synced != nil, true)
	r.run(time.Minute)
	want(t, "the last block", r.sealed(), 1)
}

func TestTwinsSealTheSameBlocksUnderAFarOffClockAtSettlement(t *testing.T) {
	early, late := newPayingTwinRig(t), newPayingTwinRig(t)
	for r, hearsAfter := range map[*rig]time.Duration{early: 3 * slot, late: 4 * slot} {
		r.runWithAnnouncements(hearsAfter, time.Hour)
		r.orderPayout(0, dave, uint256.NewInt(1))
		r.runWithAnnouncements(8*slot-hearsAfter, time.Hour)
	}
	knownbug.Expect(t, 1102, func() error {
		if early.state.block(5).hash != late.state.block(5).hash {
			return errors.New("each node has credited the payout in the first block after it heard of it")
		}
		return nil
	})
}

func TestATwinSealsNoBlockBeforeItHasAChangeOfItsChain(t *testing.T) {
	r := newPayingTwinRig(t)
	r.run(3 * slot)
	for version, sealed := range []int{1, 3} {
		r.state.latestRules = new(*r.genesis)
		r.state.latestRules.RegistryVersion = uint64(version)
		r.deliver("l1", &protocol.SettlementStatus{
			Height: 6, AnnouncedMs: uint64(r.now.UnixMilli()), RegistryVersion: 1,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}},
		})
		r.run(tick)
		want(t, "the last block", int(r.sealed()), sealed)
	}
}

func TestATwinSealsNoBlockBeyondAListOfPayoutsThatWasCutShort(t *testing.T) {
	r := newPayingTwinRig(t)
	for range protocol.MaxDuePayouts {
		r.orderPayout(2, dave, uint256.NewInt(1))
	}
	r.runWithAnnouncements(8*slot, 0)
	want(t, "the last block", r.sealed(), 5)
}

func TestASlowClockAtSettlementDelaysATwinsSealsOnlyByFourOfItsBlocks(t *testing.T) {
	r := newPayingTwinRig(t)
	r.runWithAnnouncements(5*slot+4*time.Second, time.Hour)
	want(t, "whether block 5 is sealed", r.sealed() >= 5, true)
}

// A member that resumes may answer this node's questions before it has read the twin's.
func TestTheFirstStatusesAfterAnOutageLetNoShortBlockWin(t *testing.T) {
	r := newTwinRig(t)
	r.runWithSettlement(statusInterval, protocol.Cursor{})
	r.run(3 * slot)
	r.runWithSettlement(2*statusInterval, protocol.Cursor{})
	r.runWithSettlement(slot, protocol.Cursor{Block: 1, Next: 2})
	want(t, "the last block of the node that has less", r.sealed(), 0)
}

func TestAReadWaitsUntilTheNodeHasAllThatItsTwinHasShown(t *testing.T) {
	r := newTwinRig(t)
	proven := r.joinProof()
	isProven := func() bool {
		r.advanceProofs(r.now)
		select {
		case <-proven:
			return true
		default:
			return false
		}
	}
	want(t, "proven without an answer", isProven(), false)
	_, asked := drain[protocol.WantHeads](r)
	r.deliver(standby, &protocol.Heads{ID: asked[0].ID + 1})
	want(t, "proven by the answer to an earlier question", isProven(), false)
	r.deliver(standby, &protocol.Heads{ID: asked[0].ID, Sealed: 1, Shown: 1})
	want(t, "proven while the twin is ahead", isProven(), false)
	r.legs(2, 0, alice.pay(1))
	r.seal()
	r.settlementStatus(0, 1)
	want(t, "proven once the block is shown here", isProven(), true)

	proven = r.joinProof()
	want(t, "proven beside a silent twin", isProven(), false)
	r.run(proofInterval)
	r.settlementStatus(1, 1)
	want(t, "proven by a leader that may have been replaced", isProven(), false)
	final := []protocol.ChainFinality{{Final: 1, FinalHash: r.state.head().hash}}
	r.deliver("l1", &protocol.SettlementStatus{Chains: final, ProvenMs: uint64(r.now.UnixMilli())})
	want(t, "proven by settlement", isProven(), true)
}

func TestAfterALongStopATwinSealsAllOverdueBlocksAtOnce(t *testing.T) {
	r := newTwinRig(t)
	r.now = r.now.Add(100 * slot)
	r.deliver("a", &protocol.Ping{SentMs: uint64(r.now.UnixMilli()), Closed: protocol.LastOpenable(r.genesis, 0, 0)})
	r.proveStatus()
	r.run(2 * slot)
	want(t, "the last block, which was due at the Ping", r.sealed(), 100)
}

func TestATwinSaysThatItIsCutOffOnlyWhileSettlementGoesOnWithoutIt(t *testing.T) {
	r := newTwinRig(t)
	isCutOff := func(after time.Duration, height uint64) bool {
		r.run(after)
		r.deliver("a", &protocol.Ping{SettlementHeight: height})
		_, pongs := drain[protocol.Pong](r)
		return pongs[len(pongs)-1].CutOff
	}
	want(t, "cut off in an outage of settlement", isCutOff(5*time.Second, 0), false)
	want(t, "cut off when a sequencer is the first to hear of its end", isCutOff(0, 3), false)
	want(t, "cut off before a follower could answer", isCutOff(protocol.RelayAfter+2*statusInterval, 3), false)
	want(t, "cut off after that", isCutOff(protocol.RelayAfter, 4), true)
	r.runWithSettlement(statusInterval, protocol.Cursor{})
	want(t, "cut off after a new status", isCutOff(0, 6), false)
}

func TestANodeThatReachesNoSequencerAsksItsTwinForLegs(t *testing.T) {
	r := newTwinRig(t)
	r.runWithSettlement(slot+25*time.Second, protocol.Cursor{Block: 1, Next: 2})
	knownbug.Expect(t, 1576, func() error {
		if asked, _ := drain[protocol.PullLegs](r); !slices.Contains(asked, standby) {
			return errors.New("the node will seal without a leg that it knows its twin to have")
		}
		return nil
	})
}

func TestALoneChainDoesNotWaitForLegsThatCannotCome(t *testing.T) {
	r := newReadyRig(t)
	r.deliver("a", &protocol.Ping{CommitCursor: protocol.Cursor{Block: 1, Next: 1}, Closed: 3})
	r.runWithSettlement(3*slot, protocol.Cursor{})
	knownbug.Expect(t, 379, func() error {
		if r.sealed() == 0 {
			return errors.New("block 1 is two slots late, for a leg of which no receipt can have left")
		}
		return nil
	})
}
