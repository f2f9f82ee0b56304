package machine

import (
	"bufio"
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestALegThatFailsLeavesItsPositionVoidAndChangesNothing(t *testing.T) {
	highS := Alice.Pay(0)
	highS[len(highS)-32] = 0xf0
	for name, bad := range map[string][]byte{
		"nonce gap":   Alice.Pay(1),
		"spent nonce": Bob.Pay(0, func(tx *types.DynamicFeeTx) { tx.Value.SetInt64(8) }),
		"overspend":   Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Value = genesis.Ether(1000).ToBig() }),
		"other chain": Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.ChainID.SetInt64(1) }),
		"low fee": Alice.Pay(0, func(tx *types.DynamicFeeTx) {
			tx.GasFeeCap = big.NewInt(1)
			tx.GasTipCap = big.NewInt(1)
		}),
		"low gas":   Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Gas-- }),
		"block gas": Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Gas = 179_001 }),
		"block bytes": Alice.Pay(0, func(tx *types.DynamicFeeTx) {
			tx.Gas = 30_000
			tx.Data = make([]byte, 1900)
		}),
		"signature": highS,
		"garbage":   {1, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			r.Genesis.Chains[0].GasLimit = 200_000
			r.Legs(1, 0, Bob.Pay(0), bad, Alice.Pay(0))
			b := r.seal()
			WantHashes(t, b.Hashes, Bob.Pay(0), nil, Alice.Pay(0))

			table := accounts.New(r.Genesis.Funding())
			for _, from := range []common.Address{Bob.Address, Alice.Address} {
				table.Transfer(from, Carol, uint256.NewInt(Fee+7), uint256.NewInt(7))
			}
			Want(t, "digest", b.Header.StateDigest, table.Digest())
			Want(t, "gas", b.Header.GasUsed, 42_000)
		})
	}
}

func TestEachPositionIsTakenOnce(t *testing.T) {
	r := newReadyRig(t)
	r.Legs(1, 0, Alice.Pay(0))
	r.Legs(1, 0, Alice.Pay(0), Alice.Pay(1)) // overlaps
	r.Legs(1, 1, Bob.Pay(0), Bob.Pay(1))     // contradicts position 1
	r.Legs(1, 3, Bob.Pay(0))                 // leaves a hole
	r.Legs(1000, 0, Bob.Pay(0))              // would close every block for half an hour
	r.Legs(2, 0, Alice.Pay(2))
	r.Legs(1, 2, Bob.Pay(0)) // the stream has left block 1
	WantHashes(t, r.seal().Hashes, Alice.Pay(0), Alice.Pay(1))
	WantHashes(t, r.seal().Hashes, Alice.Pay(2))
	Want(t, "counts", r.Counts, Counts{Executed: 3, Repeated: 1, Rejected: 5, Pulls: 1})
}

// Guarantees: G3.
func TestALateLegIsDroppedAndTheSendersNextIsVoid(t *testing.T) {
	r := newReadyRig(t)
	WantHashes(t, r.seal().Hashes)
	r.Legs(1, 0, Alice.Pay(0))
	r.Legs(2, 0, Alice.Pay(1), Bob.Pay(0))
	WantHashes(t, r.seal().Hashes, nil, Bob.Pay(0))
}

func TestAPongWaitsUntilTheCommitCursorIsReached(t *testing.T) {
	r := newReadyRig(t)
	r.Ping("a", protocol.Cursor{Block: 2, Next: 1})
	r.Legs(1, 0, Alice.Pay(0), Alice.Pay(1))
	_, pongs := Drain[protocol.Pong](r)
	Want(t, "early pongs", len(pongs), 0)
	r.Legs(2, 0, Alice.Pay(2))
	to, pongs := Drain[protocol.Pong](r)
	wantHeld := []protocol.Cursor{{Block: 1, Next: 2}, {Block: 2, Next: 1}}
	if !slices.Equal(to, []string{"a"}) || pongs[0].Sequence != 200 || !slices.Equal(pongs[0].Held, wantHeld) {
		t.Fatalf("got %v to %v", pongs, to)
	}
}

func TestTheChainChangesItsSource(t *testing.T) {
	ahead := protocol.Cursor{Block: 1, Next: 1}
	for name, c := range map[string]struct {
		events func(*rig)
		pulls  string
	}{
		"not when idle": {func(r *rig) { r.Run(time.Second) }, ""},
		"not before the timeout": {func(r *rig) {
			r.PingAll(ahead)
			r.Run(baseSourceTimeout - Tick)
		}, ""},
		"when left behind": {func(r *rig) {
			r.PingAll(ahead)
			r.Run(baseSourceTimeout + Tick)
		}, "stop b, pull a"},
		"to the replica that is ahead": {func(r *rig) {
			r.Ping("c", ahead)
			r.Run(baseSourceTimeout + Tick)
		}, "stop b, pull c"},
		"on a disconnect": {func(r *rig) {
			r.deliver("b", &protocol.Disconnected{})
			r.Run(Tick)
		}, "pull a"},
		"on a gap": {func(r *rig) {
			r.Run(baseSourceTimeout)
			r.deliver("b", &protocol.Legs{After: ahead})
		}, "pull b"},
		"not for unrequested legs": {func(r *rig) {
			r.deliver("c", &protocol.Legs{})
			r.deliver("c", &protocol.Legs{})
		}, "stop c"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			c.events(r)
			Want(t, "pulls", r.pulls(), c.pulls)
		})
	}
}

func TestTheChainPrefersTheLeader(t *testing.T) {
	t.Run("as its first source", func(t *testing.T) {
		r := newRig(t)
		r.SettlementStatus(0, 0)
		r.deliver("a", &protocol.Ping{})
		r.deliver("b", &protocol.Ping{Leading: true})
		r.deliver("c", &protocol.Ping{})
		r.Run(Tick)
		Want(t, "pulls", r.pulls(), "pull b")
	})
	t.Run("once it brings new legs", func(t *testing.T) {
		r := newReadyRig(t)
		r.Legs(1, 0, Alice.Pay(0))
		r.deliver("a", &protocol.Legs{Block: 1, Leading: true, Txs: [][]byte{Alice.Pay(0)}})
		Want(t, "pulls while the leader trails", r.pulls(), "")
		r.deliver("a", &protocol.Legs{Block: 1, First: 1, Leading: true, Txs: [][]byte{Alice.Pay(1)}})
		Want(t, "pulls", r.pulls(), "stop b")
		Want(t, "source", r.sources.source.name, "a")
		WantHashes(t, r.seal().Hashes, Alice.Pay(0), Alice.Pay(1))
	})
	t.Run("and moves its stream back after a gap, without leaving the source", func(t *testing.T) {
		r := newReadyRig(t)
		afterGap := &protocol.Legs{
			After: protocol.Cursor{Block: 1, Next: 1}, Block: 1, First: 1, Leading: true, Txs: [][]byte{Alice.Pay(1)},
		}
		r.deliver("a", afterGap)
		Want(t, "pulls", r.pulls(), "pull a")
		r.Run(rewindInterval - Tick)
		r.deliver("a", afterGap)
		Want(t, "pulls soon after", r.pulls(), "")
		r.Run(Tick)
		r.deliver("a", afterGap)
		Want(t, "pulls later", r.pulls(), "pull a")
		Want(t, "source", r.sources.source.name, "b")
	})
}

// The source is a follower that falls behind its leader. It delivers without a pause, but at a third of the rate.
func TestTheChainLeavesASlowSource(t *testing.T) {
	r := newReadyRig(t)
	for position := range promise.Position(10) {
		r.Legs(1, position, Alice.Pay(uint64(position)))
		r.Ping("b", protocol.Cursor{Block: 1, Next: position + 1})
		r.Ping("a", protocol.Cursor{Block: 1, Next: 30 + 3*position})
		r.Ping("c", protocol.Cursor{Block: 1, Next: 30 + 3*position})
		r.Run(25 * time.Millisecond)
		if r.sources.source.name != "b" {
			break
		}
	}
	Want(t, "pulls", r.pulls(), "stop b, pull a")
}

func TestASlowAnswerToAPullCausesFewFurtherPulls(t *testing.T) {
	r := newReadyRig(t)
	for range 4 * time.Second / (25 * time.Millisecond) {
		r.PingAll(protocol.Cursor{Block: 9, Next: 1})
		r.Run(25 * time.Millisecond)
	}
	if r.Counts.Pulls < 4 || r.Counts.Pulls > 10 {
		t.Fatalf("%d pulls in 4 s", r.Counts.Pulls)
	}
}

func TestAfterAPauseTheChainTakesItsLegsBeforeItSeals(t *testing.T) {
	r := newReadyRig(t)
	r.Now = r.Now.Add(3 * Slot)
	r.Run(2 * Tick)
	// Sequencer c is partitioned from its leader, and the first Ping from a has waited in the socket during the pause.
	r.deliver("c", &protocol.Ping{SentMs: uint64(r.Now.UnixMilli())})
	r.deliver("a", &protocol.Ping{SentMs: uint64(GenesisTime.UnixMilli()) + 100})
	r.Run(Tick)
	r.Ping("a", protocol.Cursor{Block: 1, Next: 1})
	r.Run(Tick)
	Want(t, "sealed", r.sealed(), 0)
	r.Legs(1, 0, Alice.Pay(0))
	r.Run(Tick)
	Want(t, "sealed", r.sealed(), 3)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0))
}

// The pause ends so close to the seal that the seal itself is not late.
func TestTheChainDoesNotSealRightAfterAPause(t *testing.T) {
	for name, fromSeal := range map[string]time.Duration{
		"just before the seal": -4 * Tick,
		"just after the seal":  2 * Tick,
	} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			r.Now = GenesisTime.Add(Slot + fromSeal)
			r.Run(6 * Tick)
			Want(t, "sealed with legs in the sockets", r.sealed(), 0)
			r.Legs(1, 0, Alice.Pay(0))
			r.PingAll(protocol.Cursor{Block: 1, Next: 1})
			r.Run(Tick)
			Want(t, "sealed once it has caught up", r.sealed(), 1)
			WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0))
		})
	}
}

func TestTheChainDoesNotSealRightAfterASuspensionOrAJumpOfItsClock(t *testing.T) {
	r := newReadyRig(t)
	withMonotonic := time.Now()
	r.Now = withMonotonic.Add(r.Now.Sub(withMonotonic))
	r.Run(Tick)
	r.Now = clocktest.Suspend(t, r.Now, GenesisTime.Add(Slot).Sub(r.Now))
	r.Run(6 * Tick)
	Want(t, "sealed with legs on their way", r.sealed(), 0)
}

// The chain was up to date, or paused, until just before the seal. It has no leg in verification.
func TestASealWaitsForAFirstLegThatIsOnlyAnnounced(t *testing.T) {
	const beforeSeal = 250 * time.Millisecond
	for _, wasPaused := range []bool{false, true} {
		r := newReadyRig(t)
		announcedAt := GenesisTime.Add(Slot - beforeSeal)
		if wasPaused {
			r.Now = announcedAt
		}
		r.Run(announcedAt.Sub(r.Now))
		r.PingAll(protocol.Cursor{Block: 1, Next: 1})
		r.Run(beforeSeal + 10*Tick)
		if r.sealed() != 0 {
			t.Fatalf("the chain has sealed without the announced leg (after a pause: %t)", wasPaused)
		}
		r.Legs(1, 0, Alice.Pay(0))
		WantHashes(t, r.seal().Hashes, Alice.Pay(0))
	}
}

// The chain has pulled from every sequencer, so all Pings wait behind legs.
func TestASealWaitsForLegsInVerificationThatNoPingHasAnnounced(t *testing.T) {
	r := newReadyRig(t)
	r.Run(Slot / 2)
	verified := r.beginVerifying(1, Alice.Pay(0))
	r.Run(Slot)
	r.deliver("a", verified)
	WantHashes(t, r.seal().Hashes, Alice.Pay(0))
}

// beginVerifying has the first leg of a block prepared as a real node does, and returns the message for the event loop.
func (r *rig) beginVerifying(block promise.BlockNumber, tx []byte) any {
	return VerifyLegs(&protocol.Legs{After: r.state.Cursor(), Block: block, Txs: [][]byte{tx}}, r.state.Rules())
}

// A chain that is short of processor time reads a follower's Pings long before it has verified the leader's legs.
func TestAChainThatIsSecondsBehindWithItsLegsDropsNone(t *testing.T) {
	r := newReadyRig(t)
	verified := r.beginVerifying(1, Alice.Pay(0))
	for range 10 {
		r.PingAll(protocol.Cursor{Block: 1, Next: 1})
		r.runWithSettlement(Slot, protocol.Cursor{})
	}
	r.deliver("a", verified)
	r.Run(Tick)
	WantHashes(t, r.state.Block(1).Hashes, Alice.Pay(0))
}

func TestAnEarlierPauseDoesNotDelayTheSeal(t *testing.T) {
	r := newReadyRig(t)
	r.Now = GenesisTime.Add(Slot / 2)
	r.deliver("a", &protocol.Ping{Closed: 1})
	r.Run(Slot / 2)
	Want(t, "sealed", r.sealed(), 1)
}

func TestAfterALongStopEveryBlockIsSealedAndPosted(t *testing.T) {
	const overdue = 10_000
	r := newRig(t)
	r.Now = r.Now.Add(overdue * Slot)
	r.Run(2 * listeningTime)
	Want(t, "sealed before any settlement status", r.sealed(), 0)
	r.SettlementStatus(0, 0)
	r.PingAll(protocol.Cursor{})
	r.proveStatus()
	r.Run(Tick)
	_, posts := Drain[protocol.PostBlocks](r)
	Want(t, "posts before the sync", len(posts), 0)
	r.Synced()
	r.Copied("l1", 1, r.sealed())
	for next := promise.BlockNumber(1); next <= overdue; {
		r.Run(Tick)
		_, posts := Drain[protocol.PostBlocks](r)
		Want(t, "posts", len(posts), 1)
		Want(t, "first block", posts[0].Blocks[0].Header.Number, next)
		next += promise.BlockNumber(len(posts[0].Blocks))
		r.SettlementStatus(0, next-1)
	}
}

func TestABlockIsPostedUntilSettlementHasIt(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.Run(repostTimeout + 2*Tick)
	_, posts := Drain[protocol.PostBlocks](r)
	Want(t, "posts", len(posts), 2)
	r.SettlementStatus(0, 1)
	r.Run(repostTimeout + Tick)
	_, posts = Drain[protocol.PostBlocks](r)
	Want(t, "posts once accepted", len(posts), 0)
	r.SettlementStatus(0, 0) // Settlement's new leader never received the block.
	r.Run(Tick)
	_, posts = Drain[protocol.PostBlocks](r)
	Want(t, "posts once lost", len(posts), 1)
}

func TestAnEmptyDiskWaitsForAcceptedBlocksAndRebuilds(t *testing.T) {
	earlier := newReadyRig(t)
	earlier.Legs(1, 0, Alice.Pay(0))
	first, second := earlier.seal(), earlier.seal()

	r := newRig(t)
	r.Now = earlier.Now
	r.PingAll(protocol.Cursor{})
	r.SettlementStatus(0, 1)
	r.Run(2 * listeningTime)
	r.SettlementStatusWithHash(1, first.Hash, 2)
	_, pongs := Drain[protocol.Pong](r)
	isServing := r.State() != nil || r.sealed() > 0 || len(pongs) > 0
	if isServing || r.target != nil {
		t.Fatal("the chain acted while a block from before its restart was not yet final")
	}
	r.SettlementStatusWithHash(2, second.Hash, 2)
	Want(t, "target", r.target.ID, blockstore.ID{Number: 2, Hash: second.Hash})

	earlier.state.Finalize(2)
	var checkpoint bytes.Buffer
	Want(t, "error", earlier.state.Checkpoint(0).Write(&checkpoint), nil)
	state, err := ReadFinalState(r.Genesis, 0, bufio.NewReader(&checkpoint))
	Want(t, "error", err, nil)
	r.rebuilt(state)
	r.SettlementStatusWithHash(2, second.Hash, 2)
	r.Legs(3, 0, Alice.Pay(1))
	earlier.Legs(3, 0, Alice.Pay(1))
	Want(t, "the next block", r.seal().Hash, earlier.seal().Hash)
}

func TestAContradictedChainAnswersNothingUntilARebuildSucceeds(t *testing.T) {
	r := newReadyRig(t)
	own := r.seal()
	r.state.sequence = 7
	r.SettlementStatusWithHash(1, common.Hash{1}, 1)
	Want(t, "the highest sequence number to keep", r.target.Sequence, 7)
	Want(t, "pulls", r.pulls(), "stop b")
	r.rebuilt(nil)
	r.target = nil
	// The discarded state would agree with this older settlement status.
	r.SettlementStatusWithHash(0, own.Header.ParentHash, 1)
	r.Run(2 * Slot)
	if r.State() != nil || r.Ready() || r.sealed() != 1 {
		t.Fatal("the chain continued from a block that settlement contradicts")
	}
	r.SettlementStatusWithHash(1, common.Hash{1}, 1)
	Want(t, "asked again", r.target != nil, true)
}

func TestARestartFromAnyCheckpointGivesTheSameState(t *testing.T) {
	var txs [][]byte
	for nonce := range uint64(12) {
		txs = append(txs, Alice.Pay(nonce))
	}
	rapid.Check(t, func(rt *rapid.T) {
		r := newReadyRig(t)
		var checkpoint []byte
		var applied uint64
		rt.Repeat(map[string]func(*rapid.T){
			"legs": func(rt *rapid.T) {
				at := r.state.Cursor()
				if skip := rapid.Uint64Range(0, 2).Draw(rt, "skip"); skip > 0 {
					at = protocol.Cursor{Block: at.Block + promise.BlockNumber(skip)}
				}
				nonce := min(r.state.accounts.Get(Alice.Address).Nonce, 10)
				r.Legs(at.Block, at.Next, txs[nonce+rapid.Uint64Range(0, 1).Draw(rt, "gap")], txs[nonce+1])
			},
			"seal": func(*rapid.T) { r.state.seal(r.Append) },
			"final": func(rt *rapid.T) {
				final := rapid.Uint64Range(uint64(r.state.final), uint64(r.sealed())).Draw(rt, "final")
				r.state.Finalize(promise.BlockNumber(final))
			},
			"checkpoint": func(*rapid.T) {
				var out bytes.Buffer
				r.state.Checkpoint(r.Next()).Write(&out)
				checkpoint = out.Bytes()
				applied = r.Next()
			},
		})
		s, err := r.restore(checkpoint)
		if err != nil {
			rt.Fatal(err)
		}
		final := r.state.final
		sameBlocks := s.Head().Hash == r.state.Head().Hash && s.Cursor() == r.state.Cursor() &&
			slices.Equal(s.HeldAfter(final), r.state.HeldAfter(final))
		sameAccounts := s.accounts.Digest() == r.state.accounts.Digest() &&
			s.AccountAt(Carol, final)() == r.state.AccountAt(Carol, final)()
		if !sameBlocks || !sameAccounts {
			rt.Fatal("the restored state differs")
		}
		if _, err := ReadFinalState(r.Genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint))); err != nil {
			rt.Fatalf("the checkpoint alone does not give the accounts of its final block: %v", err)
		}
		if applied > 0 {
			r.Records = r.Records[:applied-1]
			if _, err := r.restore(checkpoint); err == nil {
				rt.Fatal("restored from a log that ends before its checkpoint")
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	r := newReadyRig(f)
	r.Legs(1, 0, Alice.Pay(0), Alice.Pay(5))
	r.seal()
	f.Add(r.Records[0], r.Records[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t)
		r.Records = [][]byte{first, second}
		fuzztest.LimitAllocations(t, slices.Concat(first, second), func() { r.restore(nil) })
	})
}

func TestAChainThatSettlementsLeaderDoesNotAnswerTurnsToTheFollowers(t *testing.T) {
	r := newReadyRig(t)
	r.finality.members = []string{"l1", "l2"}
	r.seal()
	noneFinal := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
	status := &protocol.SettlementStatus{Chains: noneFinal, AskedMs: uint64(r.Now.UnixMilli())}
	r.deliver("l2", &protocol.RelayedSettlementStatus{Status: status})
	r.Run(repostTimeout + Tick)
	var asked, posted bool
	for _, s := range r.Outbox {
		question, _ := s.Message.(*protocol.WantSettlementStatus)
		_, isPost := s.Message.(*protocol.PostBlocks)
		asked = asked || (s.To == "l2" && question != nil && question.ViaFollowers)
		posted = posted || (s.To == "l2" && isPost)
	}
	Want(t, "asked through a follower", asked, true)
	Want(t, "posted to a follower", posted, true)
	chains := []protocol.ChainFinality{{Final: 1, FinalHash: r.state.Block(1).Hash}}
	r.deliver("l2", &protocol.RelayedSettlementStatus{Status: &protocol.SettlementStatus{Chains: chains}})
	Want(t, "final", r.state.final, 1)
}

func TestAChainPostsOverTheLinkToSettlementThatLagsLeast(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		leaderLag, l2Lag, l3Lag time.Duration
		receiver                string
	}{
		{33 * time.Second, 10 * ms, 20 * time.Second, "l2"},
		{33 * time.Second, 20 * time.Second, 700 * ms, "l3"},
		{700 * ms, time.Second, time.Second, "l1"},
	} {
		r := newReadyRig(t)
		r.finality.members = []string{"l1", "l2", "l3"}
		r.seal()
		answer := func(lag time.Duration) *protocol.SettlementStatus {
			noneFinal := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
			return &protocol.SettlementStatus{Chains: noneFinal, AskedMs: uint64(r.Now.Add(-lag).UnixMilli())}
		}
		r.Outbox = nil
		for range 10 {
			r.deliver("l1", answer(c.leaderLag))
			r.deliver("l2", &protocol.RelayedSettlementStatus{Status: answer(c.l2Lag)})
			r.deliver("l3", &protocol.RelayedSettlementStatus{Status: answer(c.l3Lag)})
			r.Run(StatusInterval)
		}
		receivers, _ := Drain[protocol.PostBlocks](r)
		Want(t, "receivers", fmt.Sprint(slices.Compact(receivers)), "["+c.receiver+"]")
		Want(t, "asks through the followers", !r.finality.hearsLeader(r.Now), true)
	}
}

func TestAChainPostsThroughNoFollowerThatPassesOnNoStatus(t *testing.T) {
	r := newReadyRig(t)
	r.finality.members = []string{"l1", "l2"}
	r.seal()
	for range 5 { // The leader answers, but its commits are slow.
		r.SettlementStatus(0, 0)
		r.Run(repostTimeout)
	}
	r.Run(5 * repostTimeout) // Then nobody answers, as when the members' links are full.
	receivers, _ := Drain[protocol.PostBlocks](r)
	Want(t, "receivers", fmt.Sprint(slices.Compact(receivers)), "[l1]")
}

func TestAPongSaysWhichBlocksItLeavesOut(t *testing.T) {
	r := newReadyRig(t)
	r.Legs(1, 0, Alice.Pay(0))
	for range keptBehindFinal + 2 {
		r.seal()
	}
	r.SettlementStatus(r.sealed(), r.sealed())
	r.Outbox = nil
	r.Ping("a", protocol.Cursor{})
	_, pongs := Drain[protocol.Pong](r)
	Want(t, "the blocks with legs in the pong", len(pongs[0].Held), 0)
	Want(t, "the last block that it leaves out", pongs[0].Forgotten, 2)
}
