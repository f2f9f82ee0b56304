package rules_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// wantReplayWithoutOldBlocks judges a game's record on a node that prunes all it may, and restarts at each block.
func wantReplayWithoutOldBlocks(t *testing.T, g *rulestest.Game) {
	t.Helper()
	state, store := rules.NewState(g.Config), rulestest.NewStore(t, t.TempDir())
	for _, b := range g.Blocks {
		verdicts, err := state.ApplyBlock(b, store)
		must(t, err)
		must(t, store.Append(b, verdicts))
		must(t, store.Prune(state.OldestNeeded(), 0, 0))
		state, err = rules.Restore(g.Config, state.Checkpoint())
		must(t, err)
	}
	if !bytes.Equal(state.Checkpoint(), g.Checkpoint()) {
		t.Error("a node without the old blocks has another state")
	}
}

func TestAHiddenReceiptWithAnotherPromisesNumberDoesNotLapse(t *testing.T) {
	g := rulestest.SmallGame(t)
	txs := make([]byte, 32) // The block ends with a full leaf.
	for i := range txs {
		txs[i] = byte(i + 1)
	}
	kept := g.Leg(ferrow, 1, 17, 18)
	broken := map[uint16]*promise.Promise{
		0b0001: g.Promise(1, 6, g.Leg(ferrow, 1, 16, 18)),
		0b0010: g.Promise(2, 6, kept, g.Leg(ferrow, 1, 32, 1)),
		0b0011: g.Promise(4, 6, g.Leg(ferrow, 2, 0, 1), g.Leg(rulestest.Quay, 1, 0, 1), kept), // empty, and late
		0b1000: g.Promise(8, 6, kept, kept, kept, g.Leg(rulestest.Quay, 2, 0, 1)),             // never sealed
	}
	honored := g.Promise(16, 6, kept, g.Leg(ferrow, 1, 31, 32))
	stated := g.AddStatement(g.Promise(32, 6, g.Leg(ferrow, 1, 40, 2)))
	g.Seal(ferrow, txs...)
	g.Seal(ferrow)
	g.EndBlocksUntil(6)
	g.Seal(rulestest.Quay, 1)
	g.EndBlocksUntil(100)
	for missed, p := range broken {
		wantCheck(g, g.ClaimOf(p), false, refusal.ClaimExpired)
		claim := g.WithExcerpts(g.ClaimOf(p))
		g.EndBlocksUntil(g.Height + 14) // An excerpt stays valid while its peak is merged.
		g.EndBlock(claim, claim)
		g.WantVerdict(p, g.Height, missed)
		wantCheck(g, claim, true, nil)
	}
	for _, height := range []uint64{200, 256, 300} {
		g.EndBlocksUntil(height)
		wantCheck(g, g.WithExcerpts(g.ClaimOf(honored)), false, refusal.ClaimExpired)
		for _, p := range []*promise.Promise{broken[0b0001], broken[0b0011], honored, stated} {
			claim := g.ClaimOf(p)
			for i := range p.Legs {
				excerpt, err := g.Store.Excerpt(record.PositionOf(&p.Legs[i]), g.Height)
				must(t, err)
				claim.Excerpts = append(claim.Excerpts, *excerpt)
			}
			g.EndBlock(claim)
		}
	}
	if wantPaid(t, g, 1+2+4+8+32); g.Honored != 0 || g.Broken != 5 || len(g.Tracked) > 0 {
		t.Errorf("the tally is %+v, and %d promises are tracked", g.Tally, len(g.Tracked))
	}
	wantReplayWithoutOldBlocks(t, g)
}

func TestNoFalseExcerptMakesAKeptPromiseBroken(t *testing.T) {
	g := rulestest.SmallGame(t)
	p := g.Promise(1, 6, g.Leg(ferrow, 1, 17, 1))
	g.AddStatement(g.Promise(0, 6, g.Leg(ferrow, 9, 0, 1)))
	g.Seal(ferrow, append(make([]byte, 17), 1)...)
	g.Seal(ferrow)
	g.Seal(rulestest.Quay)
	g.EndBlocksUntil(50)
	of := func(leg promise.Leg) record.Excerpt {
		excerpt, err := g.Store.Excerpt(record.PositionOf(&leg), g.Height)
		must(t, err)
		return *excerpt
	}
	emptied, delayed := of(p.Legs[0]), of(p.Legs[0])
	emptied.Leaf.Positions.Hashes, delayed.Leaf.Height = nil, 7
	for _, excerpt := range []record.Excerpt{
		emptied, delayed, {}, of(g.Leg(ferrow, 1, 1, 0)), of(g.Leg(ferrow, 2, 17, 0)), of(g.Leg(rulestest.Quay, 1, 17, 0)),
	} {
		claim := g.ClaimOf(p)
		claim.Excerpts = []record.Excerpt{excerpt}
		wantCheck(g, claim, false, refusal.ClaimExpired)
		g.EndBlock(claim)
	}
	wantPaid(t, g, 0)
}

func TestAReceiptThatAnOverrideHasLostOutlastsTheSevenDays(t *testing.T) {
	config := rulestest.SmallGenesis()
	config.SettlementBlockMs = 60 * 60 * 1000
	g := rulestest.NewGame(t, config, t.TempDir())
	kept, broken, early := g.Promise(1, 6, g.Leg(ferrow, 1, 0, 1)), g.Promise(2, 6, g.Leg(ferrow, 1, 1, 2)), g.Promise(4, 6, g.Leg(ferrow, 1, 2, 3))
	g.Seal(ferrow, 1)
	g.Body.First += 1000
	g.AddStatement(g.Promise(0, 6, g.Leg(ferrow, 2, 0, 1)))
	g.EndBlock(g.ClaimOf(early))
	g.EndBlocksUntil(8 * 24)
	g.EndBlock(g.WithExcerpts(g.ClaimOf(kept)), g.WithExcerpts(g.ClaimOf(broken)), g.WithExcerpts(g.ClaimOf(early)))
	wantPaid(t, g, 2+4)
}

func TestNoLateClaimRepeatsAPaymentFromBeforeRelease6(t *testing.T) {
	config := rulestest.SmallGenesis()
	config.Release = genesis.Release5
	g := rulestest.NewGame(t, config, t.TempDir())
	neverSealed := g.AddStatement(g.Promise(1, 3, g.Leg(rulestest.Quay, 1, 0, 1)))
	judgedEarly := g.AddStatement(g.Promise(2, 41, g.Leg(ferrow, 1, 0, 1)))
	g.Seal(ferrow)
	g.EndBlocksUntil(38)
	hidden := g.Promise(4, 45, g.Leg(ferrow, 2, 0, 1))
	hidden.Sequence = 1
	early := g.ClaimOf(hidden)
	early.Excerpts = []record.Excerpt{}
	g.Body.MayStart = genesis.Release6
	g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}), early)
	if len(g.Tracked) > 1 {
		t.Error("an action that release 5 cannot decode has taken effect under it")
	}
	g.Seal(ferrow)
	g.EndBlocksUntil(100)
	for _, p := range []*promise.Promise{neverSealed, judgedEarly, hidden} {
		g.EndBlock(g.ClaimOf(p), g.WithExcerpts(g.ClaimOf(p)))
	}
	wantPaid(t, g, 1+2+4)
}

func TestExcerptsNeedNothingFromBeforeTheirBlock(t *testing.T) {
	g := rulestest.SmallGame(t)
	for range 70 {
		g.AddStatement(g.Promise(0, g.Height+2, g.Leg(ferrow, g.Headers[ferrow].Number+1, 0, 1)))
		g.Seal(ferrow, 1)
		g.EndBlock()
	}
	for block := range promise.BlockNumber(50) {
		must(t, g.Store.Prune(uint64(block+1), 0, 0))
		for _, isStatement := range []bool{false, true} {
			subject := record.PositionOf(new(g.Leg(ferrow, block+1, 0, 1)))
			subject.Statement = isStatement
			for _, height := range []uint64{56, 63, 64, 70} {
				excerpt, err := g.Store.Excerpt(subject, height)
				if must(t, err); !g.Tree.Has(excerpt) || excerpt.Leaf.Height != uint64(block+1) {
					t.Fatalf("at block %d, %+v gets %+v", height, subject, excerpt.Leaf)
				}
			}
			subject.BlockNumber--
			if _, err := g.Store.Excerpt(subject, 70); block > 0 && !errors.Is(err, refusal.Pruned) {
				t.Fatalf("%+v is pruned, and gets %v", subject, err)
			}
		}
	}
}

// TestLateClaimsPayExactlyTheBrokenPromisesThatWereNotPaid judges the legs from the blocks themselves.
// Guarantees: G37.
func TestLateClaimsPayExactlyTheBrokenPromisesThatWereNotPaid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		player, blocks := newPlayer(t)
		for range blocks {
			player.PlayBlock()
			if player.Draw(4) == 0 { // This one stays hidden, unless a later block draws it.
				chain, position, tx := player.Draw(2), promise.Position(player.Draw(2)), byte(1+player.Draw(2))
				leg := player.Leg(chain, player.Headers[chain].Number+1, position, tx)
				player.Made = append(player.Made, player.Promise(1, player.Height+uint64(player.Draw(9)), leg))
			}
		}
		player.AddStatement(player.Promise(0, player.Height+1, player.Leg(ferrow, 99, 0, 1)))
		player.EndBlocksUntil(player.Height + 40)
		isMissed := func(p *promise.Promise) func(promise.Leg) bool {
			return func(leg promise.Leg) bool {
				return !slices.ContainsFunc(player.Blocks[:p.Deadline], func(b *record.Block) bool {
					return slices.ContainsFunc(b.Rollups, func(r record.Rollup) bool {
						return r.Header.ChainID == leg.ChainID && r.Header.Number == leg.BlockNumber && r.At(leg.Position) == leg.TxHash
					})
				})
			}
		}
		for _, p := range slices.Concat(player.Made, player.Made) {
			known, err := player.Verdict(p.Sequence, p.Hash(), player.Store)
			must(t, err)
			isPromisable := p.Deadline > 0 && !slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return leg.BlockNumber == 0 })
			isOwed := known == nil && isPromisable && slices.ContainsFunc(p.Legs, isMissed(p))
			verdicts := player.EndBlock(player.WithExcerpts(player.ClaimOf(p)))
			if isPaid := len(verdicts.Broken) > 0; isPaid != isOwed || len(verdicts.Honored) > 0 {
				t.Fatalf("%+v had the verdict %+v, and its late claim gives %+v", p, known, verdicts)
			}
		}
	})
}
