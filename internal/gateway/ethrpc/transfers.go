package ethrpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// estimateBetweenKeys estimates a plain transfer on an EVM chain without waiting for any leg to be executed, if both addresses have
// sent legs. Neither can ever have code, so only the sender's balance matters, and the book's is never above the pending one. After
// any failure, only the pending state can tell.
func (e *endpoint) estimateBetweenKeys(ctx context.Context, t *trial, tx any) (gas jsonrpc.Encoded, isKnown bool) {
	hasSent := func(address *common.Address) bool {
		nonce, err := e.backend.Nonce(ctx, e.chain, *address)
		return err == nil && nonce > 0
	}
	isPlain := t.tx.From != nil && t.tx.To != nil && !t.hasData() && len(t.overrides) == 0 && t.blockOverride == nil
	if !isPlain || !hasSent(t.tx.To) || !hasSent(t.tx.From) {
		return nil, false
	}
	balance, err := e.backend.Balance(ctx, e.chain, t.sender())
	if err == nil {
		err = e.read(ctx, callTimeout, &gas, "eth_estimateGas", tx, "latest", t.overridesWith((*hexutil.U256)(balance)))
	}
	return gas, err == nil
}
