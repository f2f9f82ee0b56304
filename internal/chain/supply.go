package chain

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// supply answers keelhaul_getSupply, by which an audit checks that a simulated chain neither makes nor loses ether. It
// holds up the event loop while it adds up all accounts, so only a test network serves it.
func (a *api) supply(ctx context.Context, p jsonrpc.Params) (result any, err error) {
	if !a.history.genesis.Testing || a.rules.IsEVM() {
		return nil, refusal.Unsupported.Saying("only a simulated chain of a test network adds up its accounts")
	}
	if err := p.Bind(); err != nil {
		return nil, err
	}
	answer := map[string]any{}
	err = a.readState(ctx, func(s *State) {
		s.withoutBlocks(slices.Concat(s.sealed[s.final-s.sealed[0].Header.Number+1:], s.unsealed), func() {
			answer["finalBlock"], answer["gain"] = hexutil.Uint64(s.final), hexutil.U256(s.accounts.Gain())
		})
	})
	if err != nil {
		return nil, err
	}
	return answer, nil
}
