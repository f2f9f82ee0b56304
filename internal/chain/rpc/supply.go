package rpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// supply answers keelhaul_getSupply, by which an audit checks that a simulated chain neither makes nor loses ether. It
// holds up the event loop while it adds up all accounts, so only a test network serves it.
func (a *api) supply(ctx context.Context, p jsonrpc.Params) (result any, err error) {
	if !a.history.Genesis.Testing || a.rules.IsEVM() {
		return nil, refusal.Unsupported.Saying("only a simulated chain of a test network adds up its accounts")
	}
	if err := p.Bind(); err != nil {
		return nil, err
	}
	answer := map[string]any{}
	err = a.readState(ctx, func(s *machine.State) {
		answer["finalBlock"], answer["gain"] = hexutil.Uint64(s.LastFinal()), hexutil.U256(s.FinalGain())
	})
	if err != nil {
		return nil, err
	}
	return answer, nil
}
