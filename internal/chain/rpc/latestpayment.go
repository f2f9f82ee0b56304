package rpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// isLatestPayment answers keelhaul_isLatestPayment: whether a transaction, however old, is its sender's latest final one.
// If the transaction's nonce follows, the call fails rather than suggest that another one has spent a nonce beyond the index.
func (a *api) isLatestPayment(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sender common.Address
	var hash common.Hash
	var nonce *hexutil.Uint64
	if err := p.Bind(&sender, &hash, &nonce); err != nil {
		return nil, err
	}
	var isLatest, knowsLatest bool
	var final promise.BlockNumber
	err := a.readState(ctx, func(s *machine.State) {
		isLatest, knowsLatest, final = s.IsLatestPayment(sender, hash), s.KnowsLatestPayment(sender), s.LastFinal()
	})
	if err == nil && !isLatest && nonce != nil && a.history.Pruned.HasForgotten() {
		err = a.checkSpenderIsKnown(ctx, sender, uint64(*nonce), final, knowsLatest)
	}
	return isLatest, err
}

// checkSpenderIsKnown fails with refusal.Pruned unless a nonce is unspent, is that of the sender's latest payment, or was
// spent in a block whose accounts can still be read.
func (a *api) checkSpenderIsKnown(ctx context.Context, sender common.Address, nonce uint64, final promise.BlockNumber, knowsLatest bool) error {
	for depth := promise.BlockNumber(0); ; depth = max(1, 2*depth) {
		account, err := a.account(ctx, sender, &blockTag{number: final - min(final, depth)})
		if err != nil || nonce >= account.Nonce || depth == 0 && knowsLatest && nonce+1 == account.Nonce || depth >= final {
			return err
		}
	}
}
