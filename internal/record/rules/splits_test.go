package rules_test

import (
	"bytes"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

const splitPenalty = 7

// A swap is a bound bundle of two senders, for the next blocks of Ferrow and Quay. Its beneficiary is Alice.
type swap struct {
	*rulestest.Game
	bundle *promise.Bundle
	raw    [2][]byte
	legs   [2]promise.Leg
}

func splitGame(t *testing.T, release genesis.Release) *rulestest.Game {
	g := rulestest.SmallGenesis()
	g.Release, g.MaxPenalty = release, uint256.NewInt(splitPenalty)
	return rulestest.NewGame(t, g, t.TempDir())
}

func newSwap(g *rulestest.Game, position promise.Position, data ...byte) *swap {
	return newSwapOn(g, position, promise.Bundle{Penalty: uint256.Int{splitPenalty}, MinPenalty: uint256.Int{splitPenalty}},
		types.DynamicFeeTx{Data: data})
}

// newSwapOn returns a swap with the penalties of terms, whose legs are like a draft.
func newSwapOn(g *rulestest.Game, position promise.Position, terms promise.Bundle, draft types.DynamicFeeTx) *swap {
	s, options := &swap{Game: g}, client.Options{Beneficiary: rulestest.Alice}
	keys := [...]*ecdsa.PrivateKey{rulestest.UnlistedKey, rulestest.StandbyKey}
	var legs []client.UnsignedLeg
	for chain, header := range g.Headers {
		s.legs[chain] = g.Leg(chain, header.Number+1, position, 0)
		options.Blocks = append(options.Blocks, client.BlockRange{ChainID: header.ChainID, Max: header.Number + 1})
		tx := new(draft)
		tx.ChainID, tx.Nonce = new(big.Int).SetUint64(header.ChainID), uint64(position)
		legs = append(legs, client.UnsignedLeg{From: rulestest.AddressOf(keys[chain]), Tx: tx})
	}
	var err error
	s.bundle, err = client.Bind(legs, options)
	rulestest.Must(g.T, err)
	s.bundle.Penalty, s.bundle.MinPenalty = terms.Penalty, terms.MinPenalty // The client would not name a minimum of zero.
	for i, leg := range legs {
		leg.Tx.AccessList[0].StorageKeys[0] = s.bundle.Hash()
		tx := types.MustSignNewTx(keys[i], types.LatestSignerForChainID(leg.Tx.ChainID), leg.Tx)
		s.legs[i].TxHash = tx.Hash()
		s.raw[i], _ = tx.MarshalBinary()
	}
	return s
}

func (s *swap) honestPromise() *promise.Promise {
	return s.Promise(splitPenalty, s.Height+5, s.legs[0], s.legs[1])
}

// seal adds a chain's next block, with that chain's leg of each swap.
func seal(chain int, swaps ...*swap) {
	g := swaps[0].Game
	g.Seal(chain)
	var hashes []common.Hash
	for _, s := range swaps {
		hashes = append(hashes, s.legs[chain].TxHash)
	}
	g.Headers[chain].TxRoot = protocol.TxRoot(hashes)
	g.Body.Rollups[len(g.Body.Rollups)-1] = record.Rollup{Header: g.Headers[chain], Hashes: record.Flatten(hashes)}
}

func (s *swap) report(leg int) *record.Action {
	return &record.Action{Split: &record.Split{
		Tx: s.raw[leg], Bundle: s.bundle.AppendPacked(nil),
		BlockNumber: hexutil.Uint64(s.legs[leg].BlockNumber), Position: hexutil.Uint64(s.legs[leg].Position),
	}}
}

func (s *swap) wantRefused(a *record.Action) {
	s.T.Helper()
	_, err := s.Check(a, s.Store)
	if before := s.Paid; !errors.Is(err, refusal.NoSplit) || len(s.EndBlock(a).Broken) > 0 && s.Paid != before {
		s.T.Fatalf("the report gets %v, and %s wei are paid in all", err, &s.Paid)
	}
}

// wantPaidOnce also restores the state between two reports.
func (s *swap) wantPaidOnce(a *record.Action, payee common.Address) {
	s.T.Helper()
	before := s.Ledger.Balance(payee)
	s.EndBlock(a, a)
	restored, err := rules.Restore(s.Config, s.Checkpoint())
	if rulestest.Must(s.T, err); !bytes.Equal(restored.Checkpoint(), s.Checkpoint()) {
		s.T.Fatalf("a restored state differs")
	}
	s.State = restored
	done, err := s.Check(a, s.Store)
	s.EndBlock(a)
	if after := s.Ledger.Balance(payee); !done || after.Uint64() != before.Uint64()+splitPenalty {
		s.T.Fatalf("the payee went from %s to %s wei; a repeat is done: %t, %v", &before, &after, done, err)
	}
}

// passPosition records another user's promise for a later block of Ferrow.
func (s *swap) passPosition() {
	s.AddStatement(s.Promise(0, s.Height+9, s.Leg(rulestest.Ferrow, s.legs[0].BlockNumber+1, 0, 1)))
	s.EndBlock()
}

func TestAStatementThatDepartsFromABoundBundleCostsItsPenalty(t *testing.T) {
	for name, change := range map[string]func(*promise.Promise){
		"alone":          func(p *promise.Promise) { p.Legs = p.Legs[:1] },
		"reordered":      func(p *promise.Promise) { p.Legs[0], p.Legs[1] = p.Legs[1], p.Legs[0] },
		"a later block":  func(p *promise.Promise) { p.Legs[1].BlockNumber++ },
		"less cover":     func(p *promise.Promise) { p.Penalty[0]-- },
		"another payee":  func(p *promise.Promise) { p.Beneficiary = rulestest.Reporter },
		"a far deadline": func(p *promise.Promise) { p.Deadline = 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwap(splitGame(t, genesis.Release3), 0, make([]byte, 127<<10)...)
			p := s.honestPromise()
			change(p)
			s.AddStatement(p)
			s.EndBlock()
			s.wantRefused(s.report(0)) // The leg is in no block yet.
			seal(rulestest.Ferrow, s)
			s.wantPaidOnce(s.report(0), rulestest.Alice)
			paid := s.Ledger.Balance(rulestest.Alice)
			for range 2 * rules.LookbackBlocks(s.Config) {
				for _, v := range s.EndBlock(s.report(0)).Broken {
					if v.Sequence == 0 {
						t.Fatalf("after %s wei, the split is paid again in block %d", &paid, s.Height)
					}
				}
			}
		})
	}
}

func TestAReplacedLegIsShownByItsBodyAndPaysTheOtherSender(t *testing.T) {
	s := newSwap(splitGame(t, genesis.Release3), 0)
	impostor, p := newSwap(s.Game, 0, 1), s.honestPromise()
	p.Legs[0] = impostor.legs[0]
	s.AddStatement(p)
	seal(rulestest.Ferrow, impostor)
	seal(rulestest.Quay, s)
	s.EndBlock()
	report := s.report(1)
	s.wantRefused(report)
	report.Split.OtherTx = impostor.raw[0]
	s.wantPaidOnce(report, rulestest.AddressOf(rulestest.StandbyKey))
}

// Guarantees: G48.
func TestAnHonestPromiseThatBreaksIsNoSplit(t *testing.T) {
	s := newSwap(splitGame(t, genesis.Release3), 0)
	p := s.AddStatement(s.honestPromise())
	seal(rulestest.Ferrow, s)
	s.Seal(rulestest.Quay)
	s.EndBlock()
	s.WantVerdict(p, 1, 0b10)
	other := newSwap(s.Game, 0, 1)
	for _, change := range []func(*record.Split){
		func(*record.Split) {},
		func(r *record.Split) { r.OtherTx = s.raw[1] },
		func(r *record.Split) { r.OtherTx = other.raw[1] },
		func(r *record.Split) { r.Bundle = other.bundle.AppendPacked(nil) },
		func(r *record.Split) { r.Position = 1 << 32 },
	} {
		report := s.report(0)
		change(report.Split)
		s.wantRefused(report)
	}
}

func TestLegsThatNoStatementHasArePaidUpToALimit(t *testing.T) {
	g := splitGame(t, genesis.Release3)
	var swaps []*swap
	var reports []*record.Action
	for position := range promise.Position(30) {
		swaps = append(swaps, newSwap(g, position))
		reports = append(reports, swaps[position].report(0))
	}
	seal(rulestest.Ferrow, swaps...)
	g.EndBlock()
	swaps[0].wantRefused(reports[0]) // Its statement may be late.
	swaps[0].passPosition()
	swaps[0].wantPaidOnce(reports[0], rulestest.Alice)
	if g.EndBlock(reports...); g.Paid.Uint64() != 20*splitPenalty {
		t.Errorf("a chain has cost the operator %s wei", &g.Paid)
	}
}

func TestNoSplitIsOwedForAnOverrideOrForAPromiseOfRelease2(t *testing.T) {
	s := newSwap(splitGame(t, genesis.Release3), 0)
	seal(rulestest.Ferrow, s)
	s.Body.First += 1000
	s.EndBlock()
	s.passPosition()
	s.wantRefused(s.report(0))

	g := splitGame(t, genesis.Release2)
	g.Body.MayStart = genesis.Release3
	g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release3), common.Address{}))
	promiseAlone := func() *swap {
		s := newSwap(g, 0)
		g.AddStatement(g.Promise(1, g.Height+5, s.legs[0]))
		seal(rulestest.Ferrow, s)
		g.EndBlock()
		return s
	}
	early := promiseAlone()
	early.wantRefused(early.report(0))
	g.EndBlocksUntil(12)
	late := promiseAlone()
	late.wantPaidOnce(late.report(0), rulestest.Alice)
}

func TestASplitOnAQuietChainDoesNotLapseBeforeItCanBeReported(t *testing.T) {
	s := newSwap(splitGame(t, genesis.Release5), 0)
	seal(rulestest.Ferrow, s)
	s.EndBlocksUntil(100)
	s.passPosition()
	s.EndBlocksUntil(100 + rules.LookbackBlocks(s.Config))
	s.wantPaidOnce(s.report(0), rulestest.Alice)
	for range 50 {
		s.EndBlock(s.report(0))
	}
	if kept := len(s.Chains[rulestest.Ferrow].Awaiting); kept > 0 || s.Paid.Uint64() != splitPenalty {
		t.Errorf("%d blocks are still kept, and %s wei are paid", kept, &s.Paid)
	}
}

func TestASuretyOwesTheSplitsThatItCouldNotRepay(t *testing.T) {
	s := newSwap(splitGame(t, genesis.Release5), 0)
	pledge := func(amount uint64) uint64 {
		s.EndBlock(s.DepositOf(record.DepositSurety, amount, nil, &record.ChainTerms{Name: "ferrow"}))
		return s.SettlementStatus().Chains[rulestest.Ferrow].Surety.Uint64()
	}
	pledge(1)
	seal(rulestest.Ferrow, s)
	s.passPosition()
	s.wantPaidOnce(s.report(0), rulestest.Alice)
	knownbug.Expect(t, 1518, func() error {
		if s.Ledger.Escrow.Uint64() < 1000 {
			return errors.New("a chain has staged a split at the operator's cost")
		}
		return nil
	})
	if first, second := pledge(2), pledge(10); first != 0 || second != 13-splitPenalty || s.Ledger.Escrow.Uint64() != 1000 {
		t.Errorf("the surety covers %d and then %d wei, and the escrow has %s", first, second, &s.Ledger.Escrow)
	}
}
