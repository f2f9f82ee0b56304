package rules_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

func TestAPayoutIsFoundAfterItsAccountHasMadeManyMore(t *testing.T) {
	g := publicGame(t)
	g.PayBob(ferrow, 100)
	for nonce := range uint64(20) {
		g.EndBlock(g.PayoutOf(nonce, ferrow, 1))
		g.SealPayouts(ferrow, nonce, g.PayoutOf(nonce, ferrow, 1))
	}
	restart(t, g)
	first := g.PayoutOf(0, ferrow, 1)
	if p := g.Transit.Find(first.Payout.Account, 0); p == nil || p.Stage != transit.Credited {
		t.Errorf("got %+v", p)
	}
	wantCheck(g, first, true, nil)
}

func TestRelease4SkipsAPayoutWithATag(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Release = genesis.Release4 })
	g.PayBob(ferrow, 100)
	tagged := g.PayoutOf(0, ferrow, 1)
	tagged.Tag = 1
	wantCheck(g, tagged, false, refusal.Unsupported)
	g.EndBlock(tagged)
	wantBob(t, g, 100)
}

func TestASuccessorKnowsTheTaggedRepeatOfAPayoutThatOnlyItsChainHad(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 30))
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	restart(t, g)
	repeat := g.PayoutOf(0, ferrow, 30)
	repeat.Tag = 1
	wantCheck(g, repeat, true, nil)
}
