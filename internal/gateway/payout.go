package gateway

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// mountPayouts adds the methods for payouts.
//
// The relay asks several members, and one that is asked late would take the gateway's own first copy for a replay. So the
// gateway first finds out whether the payout is new, and if so lets the members accept a repeat. A tag keeps them from
// taking another call's equal payout for that.
func mountPayouts(methods jsonrpc.Methods, oracles, settlement relay) {
	oracles.mountReads(methods, "keelhaul_getPayouts", "keelhaul_getWithdrawals")
	const name = "keelhaul_payout"
	methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var order promise.Payout
		var mayRepeat *bool
		var tag *hexutil.Uint64
		if err := p.Bind(&order, &mayRepeat, &tag); err != nil {
			return nil, err
		}
		send := func(ctx context.Context, result any, _ string, _ ...any) error {
			if mayRepeat == nil || !*mayRepeat {
				var account struct {
					Nonce        hexutil.Uint64
					UnusedNonces []hexutil.Uint64
				}
				if err := settlement.read(ctx, &account, "keelhaul_getPayouts", order.Account); err != nil {
					return err
				}
				mayRepeat = new(order.Nonce >= uint64(account.Nonce) || slices.Contains(account.UnusedNonces, hexutil.Uint64(order.Nonce)))
				if tag == nil {
					tag = new(hexutil.Uint64(rand.Uint64() | 1))
				}
			}
			return settlement.act(ctx, result, name, order, mayRepeat, tag)
		}
		return settlement.method(name, send, refusal.OutcomeUnknown)(ctx, p)
	}
}
