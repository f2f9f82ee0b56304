package machine

import (
	"bytes"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// newRestartedRig returns a chain that has lost all its legs, and has started again with its first block overdue.
func newRestartedRig(t *testing.T) *rig {
	r := newRig(t)
	r.Now = r.Now.Add(Slot + Tick)
	r.SettlementStatus(0, 0)
	return r
}

func TestARestartedChainFetchesItsLostLegsBeforeItSeals(t *testing.T) {
	const lost = 6 // The lost legs take three times listeningTime to arrive.
	r := newRestartedRig(t)
	var txs [][]byte
	for position := range promise.Position(lost) {
		r.PingAll(protocol.Cursor{Block: 1, Next: lost})
		r.Run(listeningTime / 2)
		txs = append(txs, Alice.Pay(uint64(position)))
		r.Legs(1, position, txs[position])
	}
	r.Run(Tick)
	Want(t, "ready", r.Ready(), true)
	WantHashes(t, r.state.Block(1).Hashes, txs...)
}

func TestASourceThatTricklesCannotHaltARestartedChain(t *testing.T) {
	r := newRestartedRig(t)
	for position := range promise.Position(27) {
		Want(t, "sealed while the deadline is far", r.sealed(), 0)
		r.PingAll(protocol.Cursor{Block: 1, Next: 1000})
		r.deliver("b", &protocol.Legs{Block: 1, First: position, Deadline: heldDeadline, Txs: [][]byte{Alice.Pay(uint64(position))}})
		r.runWithSettlement(time.Second, protocol.Cursor{})
	}
	Want(t, "sealed before the deadline", r.sealed() > 0, true)
}

// sealsLostLeg lets the sequencers stay silent for some time after the start of a chain that has lost a leg, and
// reports whether the leg is in its block all the same.
func sealsLostLeg(t *testing.T, silence time.Duration) bool {
	r := newRestartedRig(t)
	r.deliver("c", &protocol.Ping{}) // One sequencer is behind, and knows nothing of the leg.
	r.Run(silence)
	r.PingAll(protocol.Cursor{Block: 1, Next: 1})
	r.Run(Tick)
	r.Legs(1, 0, Alice.Pay(0))
	r.Run(listeningTime)
	return len(r.state.Block(1).Hashes) == 1
}

func TestARestartedChainWaitsForSilentSequencersBeforeItSeals(t *testing.T) {
	Want(t, "the leg is in its block", sealsLostLeg(t, restartWait-time.Second), true)
}

func TestALostLegIsSealedHoweverLongTheSequencersAreAway(t *testing.T) {
	for _, silence := range []time.Duration{restartWait + time.Second, 25 * time.Second, 5 * time.Minute} {
		Want(t, "the leg is in its block", sealsLostLeg(t, silence), true)
	}
}

// heldDeadline is the deadline of the leg in newRigThatHoldsALeg.
const heldDeadline = 32

// newRigThatHoldsALeg returns a chain that has started with one leg of block 1, and whose sequencers are away.
// Settlement is at height 0.
func newRigThatHoldsALeg(t *testing.T, overdue time.Duration) *rig {
	r := newRig(t)
	legs := &protocol.Legs{Block: 1, Deadline: heldDeadline, Txs: [][]byte{Alice.Pay(0)}}
	r.state.acceptLegs(&VerifiedLegs{Legs: legs}, r, new(Counts))
	var err error
	if r.state, err = r.restore(nil); err != nil {
		t.Fatal(err)
	}
	r.Now = r.Now.Add(Slot + overdue)
	r.SettlementStatus(0, 0)
	return r
}

func TestARestartedChainWithoutSequencersSealsOnlyAsFarAsItHoldsLegs(t *testing.T) {
	r := newRigThatHoldsALeg(t, Tick)
	r.runWithSettlement(30*time.Second, protocol.Cursor{})
	Want(t, "sealed", r.sealed(), 1)
	r.PingAll(protocol.Cursor{Block: 2, Next: 1})
	r.Run(Tick)
	r.Legs(2, 0, Alice.Pay(1))
	r.Run(listeningTime)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0))
	WantHashes(t, r.state.Block(2).Hashes, Alice.Pay(1))
}

func TestARestartedChainThatReachesOneSequencerGoesOnSealing(t *testing.T) {
	r := newRestartedRig(t)
	for range restartWait/time.Second + 1 {
		r.Ping("a", protocol.Cursor{})
		r.Run(time.Second)
	}
	Want(t, "ready", r.Ready(), true)
}

func TestABlockThatLostSomeOfItsLegsWaitsForTheSequencers(t *testing.T) {
	r := newRigThatHoldsALeg(t, Tick)
	r.runWithSettlement(25*time.Second, protocol.Cursor{})
	r.PingAll(protocol.Cursor{Block: 1, Next: 2})
	r.Run(Tick)
	r.Legs(1, 1, Alice.Pay(1))
	r.Run(listeningTime)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0), Alice.Pay(1))
}

func TestARestartedChainDoesNotWaitUntilItsOwnLegsMissTheirDeadline(t *testing.T) {
	for _, outage := range []time.Duration{0, 35 * time.Second} { // how long settlement was down too
		for _, hearsAMinority := range []bool{false, true} {
			r := newRigThatHoldsALeg(t, outage+18*time.Second)
			if hearsAMinority {
				r.deliver("a", &protocol.Ping{CommitCursor: protocol.Cursor{Block: 1, Next: 1}})
			}
			for blocksLeft := uint64(12); blocksLeft >= mostSpareBlocks; blocksLeft-- {
				Want(t, "sealed early", r.sealed(), 0)
				r.statusAt(heldDeadline-blocksLeft, 0)
				r.Run(time.Second)
			}
			Want(t, "the last block", r.sealed(), 1)
		}
	}
}

// The block also has a leg of a bundle, whose deadline follows a later block of another chain.
func TestARestartedChainDoesNotWaitOutTheLaterDeadlinesOfABlock(t *testing.T) {
	for height, seals := range map[uint64]bool{heldDeadline + 2: true, heldDeadline + 10: false} {
		r := newRig(t)
		legs := &protocol.Legs{
			Block: 1, Deadline: heldDeadline, LastDeadline: heldDeadline + 10, Txs: [][]byte{Alice.Pay(0), Bob.Pay(0)},
		}
		r.state.acceptLegs(&VerifiedLegs{Legs: legs}, r, new(Counts))
		var err error
		r.state, err = r.restore(nil)
		Want(t, "error", err, nil)
		r.Now = r.Now.Add(time.Duration(height) * time.Second)
		noneFinal := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
		r.deliver("l1", &protocol.SettlementStatus{Height: height, Chains: noneFinal, AskedMs: uint64(r.Now.UnixMilli())})
		r.Run(2 * listeningTime)
		Want(t, "sealed the block", r.sealed() > 0, seals)
	}
}

// statusAt delivers a status without a final block, which has been on its way for some time.
func (r *rig) statusAt(height uint64, age time.Duration) {
	noneFinal := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
	r.deliver("l1", &protocol.SettlementStatus{Height: height, Chains: noneFinal, AskedMs: uint64(r.Now.Add(-age).UnixMilli())})
}

func TestARestartedChainAllowsForTheBlocksThatItHasNotHeardOfYet(t *testing.T) {
	r := newRigThatHoldsALeg(t, 5*time.Second)
	r.Run(12 * time.Second)
	for range 2 {
		r.statusAt(heldDeadline-13, 12*time.Second)
		r.Run(listeningTime)
	}
	Want(t, "sealed the leg's block", r.sealed(), 1)
}

func TestAChainThatStartsJustBeforeADeadlineSealsAtOnce(t *testing.T) {
	r := newRigThatHoldsALeg(t, 28*time.Second)
	r.statusAt(heldDeadline-2, 0)
	r.Run(Tick)
	Want(t, "the last block", r.sealed(), 1)
}

func TestAChainThatRestartsNearADeadlineStillWaitsForTheFirstPings(t *testing.T) {
	r := newRigThatHoldsALeg(t, 21*time.Second)
	noneFinal := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
	r.deliver("l1", &protocol.SettlementStatus{Height: heldDeadline - 9, Chains: noneFinal})
	r.Run(listeningTime / 2)
	r.PingAll(protocol.Cursor{Block: 1, Next: 2})
	r.Run(Tick)
	r.Legs(1, 1, Alice.Pay(1))
	r.Run(listeningTime)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0), Alice.Pay(1))
}

func TestARestartedChainWaitsForItsLostLegsHoweverLongSettlementWasDownToo(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 18 * time.Second, 22 * time.Second, time.Minute} {
		r := newRigThatHoldsALeg(t, outage)
		r.Run(restartWait - time.Second)
		r.PingAll(protocol.Cursor{Block: 1, Next: 2})
		r.Run(Tick)
		r.Legs(1, 1, Alice.Pay(1))
		r.Run(listeningTime)
		WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0), Alice.Pay(1))
	}
}

func TestLegsForLaterBlocksDoNotProlongTheWaitOfARestartedChain(t *testing.T) {
	r := newRestartedRig(t)
	r.PingAll(protocol.Cursor{Block: 2, Next: 1000})
	r.Legs(2, 0, Alice.Pay(0))
	r.Run(listeningTime)
	Want(t, "sealed", r.sealed(), 1)
}

func TestARestartedChainDoesNotTrustSequencersThatHaveRestartedToo(t *testing.T) {
	r := newRestartedRig(t)
	for range 3 {
		for _, name := range []string{"a", "b", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.Now.UnixMilli()), Behind: true})
		}
		r.Run(listeningTime)
	}
	r.PingAll(protocol.Cursor{Block: 1, Next: 1})
	r.Run(Tick)
	r.Legs(1, 0, Alice.Pay(0))
	r.Run(listeningTime)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0))
}

func TestTheBasisOfLegsOutlivesTheirLogRecords(t *testing.T) {
	r := newReadyRig(t)
	basis := protocol.Basis{Index: 7, Term: 2}
	r.deliver("b", &protocol.Legs{Block: 1, Basis: basis, Txs: [][]byte{Alice.Pay(0)}})
	r.seal()
	r.SettlementStatus(1, 1)
	var checkpoint bytes.Buffer
	Want(t, "error", r.state.Checkpoint(r.Next()).Write(&checkpoint), nil)
	state, err := r.restore(checkpoint.Bytes())
	Want(t, "error", err, nil)
	Want(t, "basis", state.basis, basis)
}

func TestLegsThatWereStoredWithoutBasisAndDeadlineAreRead(t *testing.T) {
	for _, zeroFields := range []int{4, 1} { // the fields that each earlier version lacked
		r := newReadyRig(t)
		r.Legs(1, 0, Alice.Pay(0))
		r.Records[0] = r.Records[0][:len(r.Records[0])-zeroFields]
		state, err := r.restore(nil)
		Want(t, "error", err, nil)
		WantHashes(t, state.unsealed[0].Hashes, Alice.Pay(0))
	}
}
