package chain

import (
	"bufio"
	"bytes"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestALegThatFailsLeavesItsPositionVoidAndChangesNothing(t *testing.T) {
	highS := alice.pay(0)
	highS[len(highS)-32] = 0xf0
	for name, bad := range map[string][]byte{
		"nonce gap":   alice.pay(1),
		"spent nonce": bob.pay(0, func(tx *types.DynamicFeeTx) { tx.Value.SetInt64(8) }),
		"overspend":   alice.pay(0, func(tx *types.DynamicFeeTx) { tx.Value = genesis.Ether(1000).ToBig() }),
		"other chain": alice.pay(0, func(tx *types.DynamicFeeTx) { tx.ChainID.SetInt64(1) }),
		"low fee": alice.pay(0, func(tx *types.DynamicFeeTx) {
			tx.GasFeeCap = big.NewInt(1)
			tx.GasTipCap = big.NewInt(1)
		}),
		"low gas":   alice.pay(0, func(tx *types.DynamicFeeTx) { tx.Gas-- }),
		"block gas": alice.pay(0, func(tx *types.DynamicFeeTx) { tx.Gas = 179_001 }),
		"block bytes": alice.pay(0, func(tx *types.DynamicFeeTx) {
			tx.Gas = 30_000
			tx.Data = make([]byte, 1900)
		}),
		"signature": highS,
		"garbage":   {1, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			r.genesis.Chains[0].GasLimit = 200_000
			r.legs(1, 0, bob.pay(0), bad, alice.pay(0))
			b := r.seal()
			wantHashes(t, b.Hashes, bob.pay(0), nil, alice.pay(0))

			table := accounts.New(r.genesis.Funding())
			for _, from := range []common.Address{bob.address, alice.address} {
				table.Transfer(from, carol, uint256.NewInt(fee+7), uint256.NewInt(7))
			}
			want(t, "digest", b.Header.StateDigest, table.Digest())
			want(t, "gas", b.Header.GasUsed, 42_000)
		})
	}
}

func TestEachPositionIsTakenOnce(t *testing.T) {
	r := newReadyRig(t)
	r.legs(1, 0, alice.pay(0))
	r.legs(1, 0, alice.pay(0), alice.pay(1)) // overlaps
	r.legs(1, 1, bob.pay(0), bob.pay(1))     // contradicts position 1
	r.legs(1, 3, bob.pay(0))                 // leaves a hole
	r.legs(1000, 0, bob.pay(0))              // would close every block for half an hour
	r.legs(2, 0, alice.pay(2))
	r.legs(1, 2, bob.pay(0)) // the stream has left block 1
	wantHashes(t, r.seal().Hashes, alice.pay(0), alice.pay(1))
	wantHashes(t, r.seal().Hashes, alice.pay(2))
	want(t, "counts", r.Counts, Counts{Executed: 3, Repeated: 1, Rejected: 5, Pulls: 1})
}

func TestALateLegIsDroppedAndTheSendersNextIsVoid(t *testing.T) {
	r := newReadyRig(t)
	wantHashes(t, r.seal().Hashes)
	r.legs(1, 0, alice.pay(0))
	r.legs(2, 0, alice.pay(1), bob.pay(0))
	wantHashes(t, r.seal().Hashes, nil, bob.pay(0))
}

func TestAPongWaitsUntilTheCommitCursorIsReached(t *testing.T) {
	r := newReadyRig(t)
	r.ping("a", protocol.Cursor{Block: 2, Next: 1})
	r.legs(1, 0, alice.pay(0), alice.pay(1))
	_, pongs := drain[protocol.Pong](r)
	want(t, "early pongs", len(pongs), 0)
	r.legs(2, 0, alice.pay(2))
	to, pongs := drain[protocol.Pong](r)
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
		"not when idle": {func(r *rig) { r.run(time.Second) }, ""},
		"not before the timeout": {func(r *rig) {
			r.pingAll(ahead)
			r.run(baseSourceTimeout - tick)
		}, ""},
		"when left behind": {func(r *rig) {
			r.pingAll(ahead)
			r.run(baseSourceTimeout + tick)
		}, "stop b, pull a"},
		"to the replica that is ahead": {func(r *rig) {
			r.ping("c", ahead)
			r.run(baseSourceTimeout + tick)
		}, "stop b, pull c"},
		"on a disconnect": {func(r *rig) {
			r.deliver("b", &protocol.Disconnected{})
			r.run(tick)
		}, "pull a"},
		"on a gap": {func(r *rig) {
			r.run(baseSourceTimeout)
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
			want(t, "pulls", r.pulls(), c.pulls)
		})
	}
}

func TestTheChainPrefersTheLeader(t *testing.T) {
	t.Run("as its first source", func(t *testing.T) {
		r := newRig(t)
		r.settlementStatus(0, 0)
		r.deliver("a", &protocol.Ping{})
		r.deliver("b", &protocol.Ping{Leading: true})
		r.deliver("c", &protocol.Ping{})
		r.run(tick)
		want(t, "pulls", r.pulls(), "pull b")
	})
	t.Run("once it brings new legs", func(t *testing.T) {
		r := newReadyRig(t)
		r.legs(1, 0, alice.pay(0))
		r.deliver("a", &protocol.Legs{Block: 1, Leading: true, Txs: [][]byte{alice.pay(0)}})
		want(t, "pulls while the leader trails", r.pulls(), "")
		r.deliver("a", &protocol.Legs{Block: 1, First: 1, Leading: true, Txs: [][]byte{alice.pay(1)}})
		want(t, "pulls", r.pulls(), "stop b")
		want(t, "source", r.sources.source.name, "a")
		wantHashes(t, r.seal().Hashes, alice.pay(0), alice.pay(1))
	})
	t.Run("and moves its stream back after a gap, without leaving the source", func(t *testing.T) {
		r := newReadyRig(t)
		afterGap := &protocol.Legs{
			After: protocol.Cursor{Block: 1, Next: 1}, Block: 1, First: 1, Leading: true, Txs: [][]byte{alice.pay(1)},
		}
		r.deliver("a", afterGap)
		want(t, "pulls", r.pulls(), "pull a")
		r.run(rewindInterval - tick)
		r.deliver("a", afterGap)
		want(t, "pulls soon after", r.pulls(), "")
		r.run(tick)
		r.deliver("a", afterGap)
		want(t, "pulls later", r.pulls(), "pull a")
		want(t, "source", r.sources.source.name, "b")
	})
}

// The source is a follower that falls behind its leader. It delivers without a pause, but at a third of the rate.
func TestTheChainLeavesASlowSource(t *testing.T) {
	r := newReadyRig(t)
	for position := range promise.Position(10) {
		r.legs(1, position, alice.pay(uint64(position)))
		r.ping("b", protocol.Cursor{Block: 1, Next: position + 1})
		r.ping("a", protocol.Cursor{Block: 1, Next: 30 + 3*position})
		r.ping("c", protocol.Cursor{Block: 1, Next: 30 + 3*position})
		r.run(25 * time.Millisecond)
		if r.sources.source.name != "b" {
			break
		}
	}
	want(t, "pulls", r.pulls(), "stop b, pull a")
}

func TestASlowAnswerToAPullCausesFewFurtherPulls(t *testing.T) {
	r := newReadyRig(t)
	for range 4 * time.Second / (25 * time.Millisecond) {
		r.pingAll(protocol.Cursor{Block: 9, Next: 1})
		r.run(25 * time.Millisecond)
	}
	if r.Counts.Pulls < 4 || r.Counts.Pulls > 10 {
		t.Fatalf("%d pulls in 4 s", r.Counts.Pulls)
	}
}

func TestAfterAPauseTheChainTakesItsLegsBeforeItSeals(t *testing.T) {
	r := newReadyRig(t)
	r.now = r.now.Add(3 * slot)
	r.run(2 * tick)
	// Sequencer c is partitioned from its leader, and the first Ping from a has waited in the socket during the pause.
	r.deliver("c", &protocol.Ping{SentMs: uint64(r.now.UnixMilli())})
	r.deliver("a", &protocol.Ping{SentMs: uint64(genesisTime.UnixMilli()) + 100})
	r.run(tick)
	r.ping("a", protocol.Cursor{Block: 1, Next: 1})
	r.run(tick)
	want(t, "sealed", r.sealed(), 0)
	r.legs(1, 0, alice.pay(0))
	r.run(tick)
	want(t, "sealed", r.sealed(), 3)
	wantHashes(t, r.state.block(1).Hashes, alice.pay(0))
}

// The pause ends so close to the seal that the seal itself is not late.
func TestTheChainDoesNotSealRightAfterAPause(t *testing.T) {
	for name, fromSeal := range map[string]time.Duration{
		"just before the seal": -4 * tick,
		"just after the seal":  2 * tick,
	} {
		t.Run(name, func(t *testing.T) {
			r := newReadyRig(t)
			r.now = genesisTime.Add(slot + fromSeal)
			r.run(6 * tick)
			want(t, "sealed with legs in the sockets", r.sealed(), 0)
			r.legs(1, 0, alice.pay(0))
			r.pingAll(protocol.Cursor{Block: 1, Next: 1})
			r.run(tick)
			want(t, "sealed once it has caught up", r.sealed(), 1)
			wantHashes(t, r.state.block(1).Hashes, alice.pay(0))
		})
	}
}

func TestTheChainDoesNotSealRightAfterASuspensionOrAJumpOfItsClock(t *testing.T) {
	r := newReadyRig(t)
	withMonotonic := time.Now()
	r.now = withMonotonic.Add(r.now.Sub(withMonotonic))
	r.run(tick)
	r.now = clocktest.Suspend(t, r.now, genesisTime.Add(slot).Sub(r.now))
	r.run(6 * tick)
	want(t, "sealed with legs on their way", r.sealed(), 0)
}

// The chain was up to date, or paused, until just before the seal. It has no leg in verification.
func TestASealWaitsForAFirstLegThatIsOnlyAnnounced(t *testing.T) {
	const beforeSeal = 250 * time.Millisecond
	for _, wasPaused := range []bool{false, true} {
		r := newReadyRig(t)
		announcedAt := genesisTime.Add(slot - beforeSeal)
		if wasPaused {
			r.now = announcedAt
		}
		r.run(announcedAt.Sub(r.now))
		r.pingAll(protocol.Cursor{Block: 1, Next: 1})
		r.run(beforeSeal + 10*tick)
		if r.sealed() != 0 {
			t.Fatalf("the chain has sealed without the announced leg (after a pause: %t)", wasPaused)
		}
		r.legs(1, 0, alice.pay(0))
		wantHashes(t, r.seal().Hashes, alice.pay(0))
	}
}

// The chain has pulled from every sequencer, so all Pings wait behind legs.
func TestASealWaitsForLegsInVerificationThatNoPingHasAnnounced(t *testing.T) {
	r := newReadyRig(t)
	r.run(slot / 2)
	verified := r.beginVerifying(1, alice.pay(0))
	r.run(slot)
	r.deliver("a", verified)
	wantHashes(t, r.seal().Hashes, alice.pay(0))
}

// beginVerifying has the first leg of a block prepared as a real node does, and returns the message for the event loop.
func (r *rig) beginVerifying(block promise.BlockNumber, tx []byte) any {
	p := &process{Chain: r.Chain, rules: r.state.rules()}
	p.publish()
	return p.verifyIfNew(&protocol.Legs{After: r.state.Cursor(), Block: block, Txs: [][]byte{tx}})
}

// A chain that is short of processor time reads a follower's Pings long before it has verified the leader's legs.
func TestAChainThatIsSecondsBehindWithItsLegsDropsNone(t *testing.T) {
	r := newReadyRig(t)
	verified := r.beginVerifying(1, alice.pay(0))
	for range 10 {
		r.pingAll(protocol.Cursor{Block: 1, Next: 1})
		r.runWithSettlement(slot, protocol.Cursor{})
	}
	r.deliver("a", verified)
	r.run(tick)
	wantHashes(t, r.state.block(1).Hashes, alice.pay(0))
}

func TestAnEarlierPauseDoesNotDelayTheSeal(t *testing.T) {
	r := newReadyRig(t)
	r.now = genesisTime.Add(slot / 2)
	r.deliver("a", &protocol.Ping{Closed: 1})
	r.run(slot / 2)
	want(t, "sealed", r.sealed(), 1)
}

func TestJoiningLegsKeepsTheirOrderAndTheirGaps(t *testing.T) {
	legs := func(block promise.BlockNumber, first promise.Position, leading bool) *protocol.Legs {
		after := protocol.Cursor{Block: block, Next: first}
		return &protocol.Legs{
			After: after, Block: block, First: first,
			Sequence: promise.Sequence(first), Leading: leading, Txs: [][]byte{{byte(first)}},
		}
	}
	apart := func() []any {
		return []any{&protocol.Ping{}, legs(1, 2, true), legs(1, 4, true), legs(1, 5, false), legs(2, 6, false)}
	}
	joined := &protocol.Legs{
		After: protocol.Cursor{Block: 1}, Block: 1, Sequence: 1, Leading: true, Txs: [][]byte{{0}, {1}},
	}
	got := joinLegs(append([]any{legs(1, 0, true), legs(1, 1, true)}, apart()...))
	if !reflect.DeepEqual(got, append([]any{joined}, apart()...)) {
		t.Fatalf("got %d messages, the first of them %+v", len(got), got[0])
	}
}

func TestAfterALongStopEveryBlockIsSealedAndPosted(t *testing.T) {
	const overdue = 10_000
	r := newRig(t)
	r.now = r.now.Add(overdue * slot)
	r.run(2 * listeningTime)
	want(t, "sealed before any settlement status", r.sealed(), 0)
	r.settlementStatus(0, 0)
	r.pingAll(protocol.Cursor{})
	r.proveStatus()
	r.run(tick)
	_, posts := drain[protocol.PostBlocks](r)
	want(t, "posts before the sync", len(posts), 0)
	r.synced()
	r.copied("l1", 1, r.sealed())
	for next := promise.BlockNumber(1); next <= overdue; {
		r.run(tick)
		_, posts := drain[protocol.PostBlocks](r)
		want(t, "posts", len(posts), 1)
		want(t, "first block", posts[0].Blocks[0].Header.Number, next)
		next += promise.BlockNumber(len(posts[0].Blocks))
		r.settlementStatus(0, next-1)
	}
}

func TestABlockIsPostedUntilSettlementHasIt(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.run(repostTimeout + 2*tick)
	_, posts := drain[protocol.PostBlocks](r)
	want(t, "posts", len(posts), 2)
	r.settlementStatus(0, 1)
	r.run(repostTimeout + tick)
	_, posts = drain[protocol.PostBlocks](r)
	want(t, "posts once accepted", len(posts), 0)
	r.settlementStatus(0, 0) // Settlement's new leader never received the block.
	r.run(tick)
	_, posts = drain[protocol.PostBlocks](r)
	want(t, "posts once lost", len(posts), 1)
}

func TestAnEmptyDiskWaitsForAcceptedBlocksAndRebuilds(t *testing.T) {
	earlier := newReadyRig(t)
	earlier.legs(1, 0, alice.pay(0))
	first, second := earlier.seal(), earlier.seal()

	r := newRig(t)
	r.now = earlier.now
	r.pingAll(protocol.Cursor{})
	r.settlementStatus(0, 1)
	r.run(2 * listeningTime)
	r.settlementStatusWithHash(1, first.hash, 2)
	_, pongs := drain[protocol.Pong](r)
	isServing := r.State() != nil || r.sealed() > 0 || len(pongs) > 0
	if isServing || r.target != nil {
		t.Fatal("the chain acted while a block from before its restart was not yet final")
	}
	r.settlementStatusWithHash(2, second.hash, 2)
	want(t, "target", r.target.ID, blockstore.ID{Number: 2, Hash: second.hash})

	earlier.state.finalize(2)
	var checkpoint bytes.Buffer
	want(t, "error", earlier.state.Checkpoint(0).Write(&checkpoint), nil)
	state, err := ReadFinalState(r.genesis, 0, bufio.NewReader(&checkpoint))
	want(t, "error", err, nil)
	r.rebuilt(state)
	r.settlementStatusWithHash(2, second.hash, 2)
	r.legs(3, 0, alice.pay(1))
	earlier.legs(3, 0, alice.pay(1))
	want(t, "the next block", r.seal().hash, earlier.seal().hash)
}

func TestAContradictedChainAnswersNothingUntilARebuildSucceeds(t *testing.T) {
	r := newReadyRig(t)
	own := r.seal()
	r.state.sequence = 7
	r.settlementStatusWithHash(1, common.Hash{1}, 1)
	want(t, "the highest sequence number to keep", r.target.Sequence, 7)
	want(t, "pulls", r.pulls(), "stop b")
	r.rebuilt(nil)
	r.target = nil
	// The discarded state would agree with this older settlement status.
	r.settlementStatusWithHash(0, own.Header.ParentHash, 1)
	r.run(2 * slot)
	if r.State() != nil || r.Ready() || r.sealed() != 1 {
		t.Fatal("the chain continued from a block that settlement contradicts")
	}
	r.settlementStatusWithHash(1, common.Hash{1}, 1)
	want(t, "asked again", r.target != nil, true)
}

func TestARestartFromAnyCheckpointGivesTheSameState(t *testing.T) {
	var txs [][]byte
	for nonce := range uint64(12) {
		txs = append(txs, alice.pay(nonce))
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
				nonce := min(r.state.accounts.Get(alice.address).Nonce, 10)
				r.legs(at.Block, at.Next, txs[nonce+rapid.Uint64Range(0, 1).Draw(rt, "gap")], txs[nonce+1])
			},
			"seal": func(*rapid.T) { r.state.seal(r.Append) },
			"final": func(rt *rapid.T) {
				final := rapid.Uint64Range(uint64(r.state.final), uint64(r.sealed())).Draw(rt, "final")
				r.state.finalize(promise.BlockNumber(final))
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
		sameBlocks := s.head().hash == r.state.head().hash && s.Cursor() == r.state.Cursor() &&
			slices.Equal(s.heldAfter(final), r.state.heldAfter(final))
		sameAccounts := s.accounts.Digest() == r.state.accounts.Digest() &&
			s.accountAt(carol, final)() == r.state.accountAt(carol, final)()
		if !sameBlocks || !sameAccounts {
			rt.Fatal("the restored state differs")
		}
		if _, err := ReadFinalState(r.genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint))); err != nil {
			rt.Fatalf("the checkpoint alone does not give the accounts of its final block: %v", err)
		}
		if applied > 0 {
			r.records = r.records[:applied-1]
			if _, err := r.restore(checkpoint); err == nil {
				rt.Fatal("restored from a log that ends before its checkpoint")
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	r := newReadyRig(f)
	r.legs(1, 0, alice.pay(0), alice.pay(5))
	r.seal()
	f.Add(r.records[0], r.records[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t)
		r.records = [][]byte{first, second}
		fuzztest.LimitAllocations(t, slices.Concat(first, second), func() { r.restore(nil) })
	})
}

func TestAChainThatSettlementsLeaderDoesNotAnswerTurnsToTheFollowers(t *testing.T) {
	r := newReadyRig(t)
	r.finality.members = []string{"l1", "l2"}
	r.seal()
	noneFinal := []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}}
	status := &protocol.SettlementStatus{Chains: noneFinal, AskedMs: uint64(r.now.UnixMilli())}
	r.deliver("l2", &protocol.RelayedSettlementStatus{Status: status})
	r.run(repostTimeout + tick)
	var asked, posted bool
	for _, s := range r.outbox {
		question, _ := s.message.(*protocol.WantSettlementStatus)
		_, isPost := s.message.(*protocol.PostBlocks)
		asked = asked || (s.to == "l2" && question != nil && question.ViaFollowers)
		posted = posted || (s.to == "l2" && isPost)
	}
	want(t, "asked through a follower", asked, true)
	want(t, "posted to a follower", posted, true)
	chains := []protocol.ChainFinality{{Final: 1, FinalHash: r.state.block(1).hash}}
	r.deliver("l2", &protocol.RelayedSettlementStatus{Status: &protocol.SettlementStatus{Chains: chains}})
	want(t, "final", r.state.final, 1)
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
			noneFinal := []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}}
			return &protocol.SettlementStatus{Chains: noneFinal, AskedMs: uint64(r.now.Add(-lag).UnixMilli())}
		}
		r.outbox = nil
		for range 10 {
			r.deliver("l1", answer(c.leaderLag))
			r.deliver("l2", &protocol.RelayedSettlementStatus{Status: answer(c.l2Lag)})
			r.deliver("l3", &protocol.RelayedSettlementStatus{Status: answer(c.l3Lag)})
			r.run(statusInterval)
		}
		receivers, _ := drain[protocol.PostBlocks](r)
		want(t, "receivers", fmt.Sprint(slices.Compact(receivers)), "["+c.receiver+"]")
		want(t, "asks through the followers", !r.finality.hearsLeader(r.now), true)
	}
}

func TestAChainPostsThroughNoFollowerThatPassesOnNoStatus(t *testing.T) {
	r := newReadyRig(t)
	r.finality.members = []string{"l1", "l2"}
	r.seal()
	for range 5 { // The leader answers, but its commits are slow.
		r.settlementStatus(0, 0)
		r.run(repostTimeout)
	}
	r.run(5 * repostTimeout) // Then nobody answers, as when the members' links are full.
	receivers, _ := drain[protocol.PostBlocks](r)
	want(t, "receivers", fmt.Sprint(slices.Compact(receivers)), "[l1]")
}

func TestAPongSaysWhichBlocksItLeavesOut(t *testing.T) {
	r := newReadyRig(t)
	r.legs(1, 0, alice.pay(0))
	for range keptBehindFinal + 2 {
		r.seal()
	}
	r.settlementStatus(r.sealed(), r.sealed())
	r.outbox = nil
	r.ping("a", protocol.Cursor{})
	_, pongs := drain[protocol.Pong](r)
	want(t, "the blocks with legs in the pong", len(pongs[0].Held), 0)
	want(t, "the last block that it leaves out", pongs[0].Forgotten, 2)
}
