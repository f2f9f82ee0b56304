package rpc

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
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
	if err == nil && !isLatest && nonce != nil && (a.history.Pruned.HasForgotten() || a.mayHaveBrought(ctx, sender, uint64(*nonce))) {
		err = a.checkSpenderIsKnown(ctx, sender, uint64(*nonce), final, knowsLatest)
	}
	return isLatest, err
}

// mayHaveBrought reports whether a nonce may have been spent before the chain joined.
func (a *api) mayHaveBrought(ctx context.Context, sender common.Address, nonce uint64) bool {
	if !a.rules.HasBroughtState() {
		return false
	}
	var first hexutil.Uint64
	result, err := a.geth.read(ctx, a.rules.BroughtNumber, "eth_getTransactionCount", sender, hexutil.Uint64(a.rules.BroughtNumber))
	return err != nil || json.Unmarshal(result, &first) != nil || nonce < uint64(first)
}

// checkSpenderIsKnown fails with refusal.Pruned unless a nonce is unspent, is that of the sender's latest payment, or was
// spent in a block whose accounts can still be read.
func (a *api) checkSpenderIsKnown(ctx context.Context, sender common.Address, nonce uint64, final promise.BlockNumber, knowsLatest bool) error {
	blocks := final - a.rules.BroughtNumber
	for depth := promise.BlockNumber(0); ; depth = max(1, 2*depth) {
		account, err := a.account(ctx, sender, &blockTag{number: final - min(blocks, depth)})
		if err != nil || nonce >= account.Nonce || depth == 0 && knowsLatest && nonce+1 == account.Nonce {
			return err
		}
		if depth >= blocks {
			return refusal.Pruned.Saying("the nonce was spent before %s joined this network; ask its old node by which transaction", a.rules.Name)
		}
	}
}
