// This test runs the oracle's rules, whose store compiles only for Linux.
//go:build linux

package client

import (
	"errors"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G39.
func TestEveryDeadlineThatAClientAcceptsFromARetiredKeyCanBeClaimed(t *testing.T) {
	timings := map[string]struct {
		slotMs, settlementBlockMs int64
		graceBlocks, claimWindow  uint64
	}{
		"default":         {2000, 1000, 30, 300},
		"smallest":        {100, 50, 4, 1},
		"long slots":      {60_000, 7000, 4, 1},
		"slow settlement": {100, 600_000, 4, 1},
	}
	for name, timing := range timings {
		t.Run(name, func(t *testing.T) {
			g := rulestest.SmallGenesis()
			g.SlotMs = timing.slotMs
			g.SettlementBlockMs = timing.settlementBlockMs
			g.GraceBlocks = timing.graceBlocks
			g.ClaimWindow = timing.claimWindow
			game := rulestest.NewGame(t, g, t.TempDir())
			retired := rulestest.AddressOf(rulestest.SignerKey)
			game.EndBlock(game.OperatorTxOf(record.RetireSigner, 0, retired))
			for slices.Contains(game.SignerAddresses(), retired) {
				game.EndBlock()
			}
			p := latestAcceptedPromise(t, g, game.Height-1)
			if _, err := game.Check(game.ClaimOf(p), game.Store); err != nil {
				t.Fatalf("the key was listed until block %d, and a client accepts the deadline %d, but: %v",
					game.Height-1, p.Deadline, err)
			}
		})
	}
}

// latestAcceptedPromise returns a promise with the latest deadline that a client accepts, if the client's list of
// signers comes from the settlement block with the given number.
func latestAcceptedPromise(t *testing.T, g *genesis.Genesis, listedAt uint64) *promise.Promise {
	n := Network{
		GenesisTime:     time.UnixMilli(g.TimeMs),
		Slot:            time.Duration(g.SlotMs) * time.Millisecond,
		SettlementBlock: time.Duration(g.SettlementBlockMs) * time.Millisecond,
		GraceBlocks:     g.GraceBlocks,
		ClaimWindow:     g.ClaimWindow,
		Chains:          []Chain{{ChainID: 1}},
	}
	n.Settlement = SettlementHead{listedAt, n.GenesisTime.Add(time.Duration(listedAt) * n.SettlementBlock)}
	// The list is as old as it can be, and the client's clock is as fast as it may be.
	const gatewayListAge = 10 * time.Second
	outdated := n.Settlement.Time.Add(n.SettlementBlock)
	request := Request{Answered: outdated.Add(gatewayListAge + networkTTL + callTimeout + maxClockSkew)}
	request.MaxBlocksAhead = math.MaxUint64

	p := &promise.Promise{Sequence: 1, Legs: []promise.Leg{{ChainID: 1}}}
	p.Legs[0].BlockNumber = g.BlockAt(0, request.Answered.UnixMilli())
	// rejects reports whether the client rejects the block with an honest deadline.
	rejects := func(block promise.BlockNumber) bool {
		p.Legs[0].BlockNumber = block
		p.Deadline = uint64(n.heightAt(n.Seal(p.Legs[0]))) + g.GraceBlocks
		return n.checkTimes(p, request, true) != nil
	}
	next := p.Legs[0].BlockNumber + 1
	accepted := sort.Search(100_000, func(i int) bool { return rejects(next + promise.BlockNumber(i)) })
	if accepted == 0 || rejects(next+promise.BlockNumber(accepted-1)) {
		t.Fatal("the client rejects an honest promise")
	}
	for n.checkTimes(p, request, true) == nil {
		p.Deadline++
	}
	p.Deadline--
	return p
}

// networkAfterRetirement returns a game whose signer has left the list, and the network at the game's last block.
func networkAfterRetirement(t *testing.T) (*rulestest.Game, *Network) {
	game := rulestest.SmallGame(t)
	game.EndBlock(game.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.SignerKey)))
	game.EndBlocksUntil(30)
	n := &Network{
		Domain: game.Config.Domain(), Signers: game.SignerAddresses(),
		GenesisTime: time.UnixMilli(game.Config.TimeMs), Slot: 100 * time.Millisecond, SettlementBlock: time.Second,
	}
	n.Settlement.Number, n.Settlement.Time = 30, n.GenesisTime.Add(30*time.Second)
	for address, lastDeadline := range game.RetiredSigners {
		n.RetiredSigners = append(n.RetiredSigners, RetiredSigner{address, hexutil.Uint64(lastDeadline)})
	}
	return game, n
}

func TestARetiredKeyCannotPromiseAComingBlockWithAnOldDeadline(t *testing.T) {
	game, n := networkAfterRetirement(t)
	for _, block := range []promise.BlockNumber{310, math.MaxInt64} {
		forged := game.ClaimOf(game.Promise(1, 1, game.Leg(rulestest.Ferrow, block, 0, 1))).Claim
		if err := n.Verify(forged); !errors.Is(err, promise.ErrInvalidReceipt) {
			t.Errorf("for block %d the client says %v", block, err)
		}
	}
}

func TestAnOldReceiptStaysValidAfterItsKeyHasLeftTheList(t *testing.T) {
	game, n := networkAfterRetirement(t)
	n.Settlement.Time = n.Settlement.Time.Add(time.Minute) // Settlement has been down since the promise.
	for deadline := range uint64(200) {
		claim := game.ClaimOf(game.Promise(1, deadline, game.Leg(rulestest.Ferrow, 1, 0, 1)))
		_, refused := game.Check(claim, game.Store)
		if err := n.Verify(claim.Claim); (err != nil) != errors.Is(refused, refusal.InvalidReceipt) {
			t.Fatalf("for the deadline %d the client says %v, and the rules say %v", deadline, err, refused)
		}
	}
}

func TestARetiredKeysReceiptIsNotCalledForgedWithoutASettlementBlock(t *testing.T) {
	game, n := networkAfterRetirement(t)
	n.Settlement = SettlementHead{}
	// The receipt is genuine if settlement has lost half a minute in outages, which the network does not say.
	receipt := game.ClaimOf(game.Promise(1, 5, game.Leg(rulestest.Ferrow, 310, 0, 1))).Claim
	if err := n.Verify(receipt); err == nil || !strings.Contains(err.Error(), "fetch the network again") {
		t.Errorf("the client says %v", err)
	}
}

func TestACheckAgainstAnOldListOfSignersRejectsWhatTheyMayNotBind(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		saved := network
		saved.Settlement = SettlementHead{Number: 500, Time: started.Add(500 * time.Second)}
		err := saved.Check(receipt(), Request{Txs: txs, Answered: time.Now()})
		if !errors.Is(err, promise.ErrInvalidReceipt) || !strings.Contains(err.Error(), "newer network") {
			t.Errorf("a receipt that has just arrived got %v", err)
		}
		if got, err := saved.CheckAsOf(receipt(), Request{Txs: txs}); err != nil || got != (Validity{500, true}) {
			t.Errorf("without its time of arrival, it got %+v, %v", got, err)
		}
		if got, err := network.VerifyAsOf(receipt()); err != nil || got != (Validity{800, false}) {
			t.Errorf("against a recent list, it got %+v, %v", got, err)
		}
	})
}
