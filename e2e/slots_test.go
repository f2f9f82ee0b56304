package e2e

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// The nodes first start a year after the genesis, which the quick chain alone would need 126 million blocks to fill.
func TestChainsWithTheirOwnSlotsServeAfterAYearsStopAndThroughAFailover(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.TimeMs -= (365 * 24 * time.Hour).Milliseconds()
		g.Chains[ferrow].SlotMs, g.Chains[quay].SlotMs = 250, 4000
	}})
	c, err := client.Dial(t.Context(), s.Gateway(0))
	check(t, err)
	called := time.Now()
	mixed, err := c.Promise(t.Context(), []*types.Transaction{s.account.nextTx(ferrow), s.account.nextTx(quay)},
		client.Options{MaxBlocksAhead: genesis.MaxBlocksAhead})
	check(t, err)
	for _, leg := range mixed.Promise.Legs {
		check(t, expect(c.Network().Seal(leg).After(called), "the client takes %+v for sealed", leg))
		start := c.Network().Seal(promise.Leg{ChainID: leg.ChainID}).Sub(c.Network().GenesisTime)
		check(t, expect(start < time.Minute, "the client puts block 0 at %v after the genesis", start))
	}

	_, undo := s.inject("kill", "leader")
	s.checkServes()
	undo()
	s.gateway.checkHonored(t, mixed)
	s.auditUnharmed()
}
