package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// Guarantees: G22.
func TestAReceiptComesAsDeliveredOnlyIfItsChainsHaveTheLegs(t *testing.T) {
	const dead, missed, inPlace, elsewhere = -1, 0, 1, 2 // the block in which a chain has its leg
	for name, c := range map[string]struct {
		blocks  [2]int
		verdict string
		want    error
		says    string
	}{
		"both have their legs":        {[2]int{inPlace, inPlace}, resolver.Pending, nil, ""},
		"and no oracle answers":       {[2]int{inPlace, inPlace}, "", nil, ""},
		"only the oracle answers":     {[2]int{dead, dead}, resolver.Honored, nil, ""},
		"both sealed without them":    {[2]int{missed, missed}, resolver.Pending, refusal.PromiseBroken, "every leg"},
		"one sealed without its leg":  {[2]int{inPlace, missed}, resolver.Pending, refusal.OutcomeUnknown, "has broken"},
		"one was promised anew":       {[2]int{elsewhere, missed}, resolver.Broken, refusal.OutcomeUnknown, "has broken"},
		"one is dead at the deadline": {[2]int{missed, dead}, resolver.Broken, refusal.OutcomeUnknown, "has broken"},
		"they came too late":          {[2]int{inPlace, inPlace}, resolver.Broken, refusal.OutcomeUnknown, "has broken"},
		"nobody can tell":             {[2]int{inPlace, dead}, resolver.Pending, refusal.OutcomeUnknown, "no node says"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNetwork(t)
			answering := func(result any) func(context.Context, jsonrpc.Params) (any, error) {
				return func(context.Context, jsonrpc.Params) (any, error) { return result, nil }
			}
			for i, chain := range []string{"ferrow", "quay"} {
				if block := c.blocks[i]; block != dead {
					s.serve(chain, jsonrpc.Methods{
						"keelhaul_getLegBlock": answering(hexutil.Uint64(block)), "eth_blockNumber": answering("0x9"),
						"eth_getTransactionReceipt": answering(nil), "eth_getHeaderByNumber": answering(struct{}{}),
					})
				}
			}
			if c.verdict != "" {
				s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getVerdict": answering(map[string]string{"status": c.verdict})})
			}
			s.startLeader("sequencer-1", &fakeLeader{epoch: 1, block: inPlace, clockAhead: time.Minute}) // So that is long due.
			legs := quoted(txtest.Transfer(ferrow, 0)) + "," + quoted(txtest.Transfer(quay, 0))
			answer := s.post("/", "keelhaul_promise", fmt.Sprintf(`[{"txs":[%s],"waitFor":"delivered"}]`, legs))
			if c.want == nil && answer.Error != nil ||
				c.want != nil && (answer.Error == nil || !errors.Is(answer.Error, c.want) || !strings.Contains(answer.Error.Message, c.says)) {
				t.Errorf("got %.80s and %v", answer.Result, answer.Error)
			}
			if plain := s.post("/", "keelhaul_promise", fmt.Sprintf(`[{"txs":[%s]}]`, legs)); plain.Error != nil {
				t.Errorf("a repeat that awaits no delivery got %v", plain.Error)
			}
		})
	}
}
