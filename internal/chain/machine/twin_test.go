package machine

import (
	"errors"
	"testing"
	"time"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const standby = "ferrow.standby"

// newTwinRig returns a node that has a twin, and holds the first leg of block 1.
func newTwinRig(t *testing.T) *rig {
	r := newReadyRig(t)
	r.FindTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	r.deliver("b", &protocol.Legs{Block: 1, Deadline: heldDeadline, Txs: [][]byte{Alice.Pay(0)}})
	return r
}

// runWithSettlement advances the clock while settlement makes blocks, and says how far the twin's legs go.
func (r *rig) runWithSettlement(d time.Duration, twinLeg protocol.Cursor) {
	for end := r.Now.Add(d); r.Now.Before(end); r.Run(StatusInterval) {
		r.deliver("l1", &protocol.SettlementStatus{
			Height: uint64(r.Now.Sub(GenesisTime).Seconds()), AskedMs: uint64(r.Now.UnixMilli()), TwinLeg: twinLeg,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
		})
	}
}

func TestATwinSealsOnTimeOnlyWhatIsComplete(t *testing.T) {
	r := newTwinRig(t)
	r.deliver("a", &protocol.Ping{CommitCursor: protocol.Cursor{Block: 1, Next: 2}, Closed: 1})
	r.Run(3 * Slot)
	Want(t, "the last block while a leg is missing", r.sealed(), 0)
	r.Legs(1, 1, Alice.Pay(1))
	r.Run(Tick)
	Want(t, "the last block, although later ones are due", r.sealed(), 1)
	WantHashes(t, r.state.Head().Hashes, Alice.Pay(0), Alice.Pay(1))

	r.deliver("a", &protocol.Ping{Final: 2, Closed: 3})
	r.Run(Tick)
	Want(t, "the last block once the book has dropped the legs of block 2", r.sealed(), 1)
}

func TestWithoutSequencersTheTwinWithMoreLegsSealsFirst(t *testing.T) {
	ahead, behind := newTwinRig(t), newTwinRig(t)
	twinLeg := protocol.Cursor{Block: 1, Next: 2}
	ahead.runWithSettlement(Slot+27*time.Second, protocol.Cursor{})
	behind.runWithSettlement(Slot+27*time.Second, twinLeg)
	Want(t, "the last block of the node that has more", ahead.sealed(), 1)
	Want(t, "the last block of the node that has less", behind.sealed(), 0)
	behind.runWithSettlement(time.Second, twinLeg)
	Want(t, "its last block once it has given up on its twin, before the deadline", behind.sealed(), 1)
}

func TestANodeWithNoneOfItsTwinsLegsLetsTheTwinSealFirst(t *testing.T) {
	r := newReadyRig(t)
	r.FindTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	twinLeg := protocol.Cursor{Block: 1, Next: 1}
	r.runWithSettlement(Slot+50*time.Second, twinLeg)
	Want(t, "the last block while the twin's leg may have a later deadline", r.sealed(), 0)
	r.runWithSettlement(11*time.Second, twinLeg)
	Want(t, "whether the node has given up on a twin that never seals", r.sealed() > 0, true)
}

func TestANodeHoldsBackNoLegBeyondItsDeadline(t *testing.T) {
	r := newTwinRig(t)
	r.state.unsealed[0].deadline = 25
	r.runWithSettlement(20*time.Second, protocol.Cursor{})
	Want(t, "the last block at height 20", r.sealed(), 0)
	r.runWithSettlement(1500*time.Millisecond, protocol.Cursor{})
	Want(t, "whether it has given up at height 21", r.sealed() > 0, true)
}

// newPayingTwinRig returns a node that has a twin, and knows its first ten blocks to be complete.
func newPayingTwinRig(t *testing.T) *rig {
	r := newPayingRig(t)
	r.FindTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	r.deliver("a", &protocol.Ping{Closed: 10})
	r.runWithAnnouncements(StatusInterval, 0)
	return r
}

// runWithAnnouncements advances the clock while settlement makes blocks, under a leader whose clock is slow by skew.
func (r *rig) runWithAnnouncements(d, skew time.Duration) {
	for end := r.Now.Add(d); r.Now.Before(end); r.Run(StatusInterval) {
		r.deliver("l1", &protocol.SettlementStatus{
			Height: uint64(r.Now.Sub(GenesisTime).Seconds()), AskedMs: uint64(r.Now.UnixMilli()),
			AnnouncedMs: uint64(r.Now.Add(-skew).Truncate(time.Second).UnixMilli()) + protocol.NoticeMs(r.Genesis),
			Chains:      []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash, Due: new(*r.Due)}},
		})
	}
}

func TestANodeThatIsCutOffWhenAPayoutFallsDueSealsItsTwinsBlocks(t *testing.T) {
	connected, cutOff := newPayingTwinRig(t), newPayingTwinRig(t)
	connected.OrderPayout(2, dave, uint256.NewInt(1))
	connected.runWithAnnouncements(3*Slot, 0)
	Want(t, "the last block of the node that hears settlement", connected.sealed(), 3)

	cutOff.OrderPayout(2, dave, uint256.NewInt(1))
	cutOff.Run(3 * Slot)
	Want(t, "the last block that the other has closed", cutOff.state.closed, 3)
	cutOff.runWithAnnouncements(StatusInterval, 0)
	Want(t, "its last header once it is back", cutOff.state.Head().Header, connected.state.Head().Header)
	Want(t, "the recipient's gain", cutOff.gainOf(dave), 1)
}

func TestWhileSettlementIsDownATwinSavesItsLegsAndGuessesNoPayouts(t *testing.T) {
	r := newPayingTwinRig(t)
	r.Run(Slot)
	r.Legs(2, 0, Alice.Pay(0))
	r.Synced = nil
	r.Run(Slot)
	Want(t, "whether block 2 was synced when it closed", r.Synced != nil, true)
	r.Run(time.Minute)
	Want(t, "the last block", r.sealed(), 1)
}

func TestTwinsSealTheSameBlocksUnderAFarOffClockAtSettlement(t *testing.T) {
	early, late := newPayingTwinRig(t), newPayingTwinRig(t)
	for r, hearsAfter := range map[*rig]time.Duration{early: 3 * Slot, late: 4 * Slot} {
		r.runWithAnnouncements(hearsAfter, time.Hour)
		r.OrderPayout(0, dave, uint256.NewInt(1))
		r.runWithAnnouncements(8*Slot-hearsAfter, time.Hour)
	}
	knownbug.Expect(t, 1102, func() error {
		if early.state.Block(5).Hash != late.state.Block(5).Hash {
			return errors.New("each node has credited the payout in the first block after it heard of it")
		}
		return nil
	})
}

func TestATwinSealsNoBlockBeforeItHasAChangeOfItsChain(t *testing.T) {
	r := newPayingTwinRig(t)
	r.Run(3 * Slot)
	for version, sealed := range []int{1, 3} {
		r.state.latestRules = new(*r.Genesis)
		r.state.latestRules.RegistryVersion = uint64(version)
		r.deliver("l1", &protocol.SettlementStatus{
			Height: 6, AnnouncedMs: uint64(r.Now.UnixMilli()), RegistryVersion: 1,
			Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
		})
		r.Run(Tick)
		Want(t, "the last block", int(r.sealed()), sealed)
	}
}

func TestATwinSealsNoBlockBeyondAListOfPayoutsThatWasCutShort(t *testing.T) {
	r := newPayingTwinRig(t)
	for range protocol.MaxDuePayouts {
		r.OrderPayout(2, dave, uint256.NewInt(1))
	}
	r.runWithAnnouncements(8*Slot, 0)
	Want(t, "the last block", r.sealed(), 5)
}

func TestASlowClockAtSettlementDelaysATwinsSealsOnlyByFourOfItsBlocks(t *testing.T) {
	r := newPayingTwinRig(t)
	r.runWithAnnouncements(5*Slot+4*time.Second, time.Hour)
	Want(t, "whether block 5 is sealed", r.sealed() >= 5, true)
}

// A member that resumes may answer this node's questions before it has read the twin's.
func TestTheFirstStatusesAfterAnOutageLetNoShortBlockWin(t *testing.T) {
	r := newTwinRig(t)
	r.runWithSettlement(StatusInterval, protocol.Cursor{})
	r.Run(3 * Slot)
	r.runWithSettlement(2*StatusInterval, protocol.Cursor{})
	r.runWithSettlement(Slot, protocol.Cursor{Block: 1, Next: 2})
	Want(t, "the last block of the node that has less", r.sealed(), 0)
}

func TestAReadWaitsUntilTheNodeHasAllThatItsTwinHasShown(t *testing.T) {
	r := newTwinRig(t)
	proven := r.JoinProof()
	isProven := func() bool {
		r.AdvanceProofs(r.Now)
		select {
		case <-proven:
			return true
		default:
			return false
		}
	}
	Want(t, "proven without an answer", isProven(), false)
	_, asked := Drain[protocol.WantHeads](r)
	r.deliver(standby, &protocol.Heads{ID: asked[0].ID + 1})
	Want(t, "proven by the answer to an earlier question", isProven(), false)
	r.deliver(standby, &protocol.Heads{ID: asked[0].ID, Sealed: 1, Shown: 1})
	Want(t, "proven while the twin is ahead", isProven(), false)
	r.Legs(2, 0, Alice.Pay(1))
	r.seal()
	r.SettlementStatus(0, 1)
	Want(t, "proven once the block is shown here", isProven(), true)

	proven = r.JoinProof()
	Want(t, "proven beside a silent twin", isProven(), false)
	r.Run(proofInterval)
	r.SettlementStatus(1, 1)
	Want(t, "proven by a leader that may have been replaced", isProven(), false)
	final := []protocol.ChainFinality{{Final: 1, FinalHash: r.state.Head().Hash}}
	r.deliver("l1", &protocol.SettlementStatus{Chains: final, ProvenMs: uint64(r.Now.UnixMilli())})
	Want(t, "proven by settlement", isProven(), true)
}

func TestAfterALongStopATwinSealsAllOverdueBlocksAtOnce(t *testing.T) {
	r := newTwinRig(t)
	r.Now = r.Now.Add(100 * Slot)
	r.deliver("a", &protocol.Ping{SentMs: uint64(r.Now.UnixMilli()), Closed: protocol.LastOpenable(r.Genesis, 0, 0)})
	r.proveStatus()
	r.Run(2 * Slot)
	Want(t, "the last block, which was due at the Ping", r.sealed(), 100)
}

func TestATwinSaysThatItIsCutOffOnlyWhileSettlementGoesOnWithoutIt(t *testing.T) {
	r := newTwinRig(t)
	isCutOff := func(after time.Duration, height uint64) bool {
		r.Run(after)
		r.deliver("a", &protocol.Ping{SettlementHeight: height})
		_, pongs := Drain[protocol.Pong](r)
		return pongs[len(pongs)-1].CutOff
	}
	Want(t, "cut off in an outage of settlement", isCutOff(5*time.Second, 0), false)
	Want(t, "cut off when a sequencer is the first to hear of its end", isCutOff(0, 3), false)
	Want(t, "cut off before a follower could answer", isCutOff(protocol.RelayAfter+2*StatusInterval, 3), false)
	Want(t, "cut off after that", isCutOff(protocol.RelayAfter, 4), true)
	r.runWithSettlement(StatusInterval, protocol.Cursor{})
	Want(t, "cut off after a new status", isCutOff(0, 6), false)
}
