package rpc

import (
	"cmp"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// maxRewardsGas bounds the work of one eth_feeHistory, which reads every transaction for its rewards. It is the gas of 24,000 transfers.
const maxRewardsGas = 500_000_000

// withinRewardsGas returns the newest blocks whose gas fits maxRewardsGas, and at least one. Ethereum's specification lets a node
// describe fewer blocks than were asked for.
func withinRewardsGas(blocks []*history.Block) []*history.Block {
	var gas uint64
	for i, b := range slices.Backward(blocks) {
		if gas += b.Header.GasUsed; gas > maxRewardsGas {
			return blocks[min(i+1, len(blocks)-1):]
		}
	}
	return blocks
}

// A paidTip is what a transaction has paid above its block's base fee, for each gas that it has used.
type paidTip struct {
	tip uint256.Int
	gas uint64
}

// paidRewards returns the tips that a block's transactions have paid, at percentiles of their gas. An empty block has zeros.
func (a *api) paidRewards(ctx context.Context, b *history.Block, percentiles []float64) ([]hexutil.U256, error) {
	rewards := make([]hexutil.U256, len(percentiles))
	tips, err := a.paidTips(ctx, b)
	tips = slices.DeleteFunc(tips, func(paid paidTip) bool { return paid.gas == 0 })
	if err != nil || len(tips) == 0 {
		return rewards, err
	}
	var total uint64
	for _, paid := range tips {
		total += paid.gas
	}
	slices.SortFunc(tips, func(x, y paidTip) int { return x.tip.Cmp(&y.tip) })
	gas := tips[0].gas
	for i, percentile := range percentiles {
		for gas < uint64(float64(total)*percentile/100) && len(tips) > 1 {
			tips = tips[1:]
			gas += tips[0].gas
		}
		rewards[i] = hexutil.U256(tips[0].tip)
	}
	return rewards, nil
}

// paidTips returns the tip of each of a block's positions. A void one has none, and has used gas only if a filler takes it.
func (a *api) paidTips(ctx context.Context, b *history.Block) ([]paidTip, error) {
	tips, baseFee := make([]paidTip, b.Positions()), a.rules.HeaderBaseFee()
	for tx, err := range a.legs(b, 0, history.WholeBlock) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		tip := tx.GasPrice(baseFee)
		tips[tx.position] = paidTip{*tip.SubUint64(&tip, baseFee), tx.Gas}
		fairqueue.Of(ctx).Yield()
	}
	if a.geth == nil || len(tips) == 0 { // On a simulated chain, a transaction uses all its gas.
		return tips, nil
	}
	receipts, err := a.geth.receiptsOf(ctx, b)
	if err != nil {
		return nil, err
	}
	var before uint64
	for i := range tips {
		var receipt types.Receipt
		if err := receipt.UnmarshalBinary(receipts[i].encoded); err != nil {
			return nil, err
		}
		tips[i].gas, before = receipt.CumulativeGasUsed-before, receipt.CumulativeGasUsed
	}
	return tips, nil
}
