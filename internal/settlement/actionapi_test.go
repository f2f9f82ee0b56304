package settlement

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// apiOf returns the actionAPI of a member that has the game's blocks. Each forwarded action ends a block with other.
func apiOf(t *testing.T, g *rulestest.Game, other *record.Action) *actionAPI {
	store := storetest.FilledStore(t, g, 99, g.Height)
	api := &actionAPI{store: store, queries: query.ForMember(g.Config, store), timeout: time.Minute}
	api.queries.SetReady(true)
	api.forward = func(context.Context, *protocol.ForwardedAction) {
		g.EndBlock(other)
		must(t, store.Add(g.Blocks[g.Height-1]))
	}
	return api
}

func TestAForwardedActionIsNotRefusedForACauseThatMayPass(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlock()
	// A hidden promise breaks, and its penalty leaves too little to withdraw, until the next deposit.
	withdrawal := g.OperatorTxOf(record.Withdraw, g.Ledger.Escrow.Uint64(), rulestest.Alice)
	api := apiOf(t, g, g.ClaimOf(g.Promise(10, 2, g.Leg(rulestest.Ferrow, 2, 0, 2))))
	api.timeout = 300 * time.Millisecond
	if err := api.submit(t.Context(), withdrawal); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestAnEqualPayoutOfAnotherCallIsNotTakenForThisOne(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.PayBob(rulestest.Ferrow, 100)
	other := g.PayoutOf(0, rulestest.Quay, 1)
	other.Tag = 7
	api := apiOf(t, g, other)
	order, _ := json.Marshal(other.Payout)
	for _, c := range []struct {
		params jsonrpc.Params
		want   error
	}{
		{jsonrpc.Params{order}, refusal.AlreadyKnown},
		{jsonrpc.Params{order, []byte("true"), []byte(`"0x8"`)}, refusal.AlreadyKnown},
		{jsonrpc.Params{order, []byte("true"), []byte(`"0x7"`)}, nil},
		{jsonrpc.Params{order, []byte("true")}, nil},
	} {
		if _, err := api.payout(t.Context(), c.params); !errors.Is(err, c.want) {
			t.Errorf("with %s: got %v", c.params[1:], err)
		}
	}
}
