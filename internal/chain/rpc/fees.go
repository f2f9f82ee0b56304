package rpc

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// maxFeeHistory is the most blocks that eth_feeHistory describes. go-ethereum has the same limit.
const maxFeeHistory = 1024

// A feeHistory is the result of eth_feeHistory.
type feeHistory struct {
	Oldest   hexutil.Uint64   `json:"oldestBlock"`
	BaseFees []hexutil.Uint64 `json:"baseFeePerGas"`
	Ratios   []float64        `json:"gasUsedRatio"`
	Rewards  [][]hexutil.U256 `json:"reward,omitempty"`
}

// feeHistory answers eth_feeHistory. The base fee is the same in every block.
func (a *api) feeHistory(ctx context.Context, p jsonrpc.Params) (any, error) {
	var count math.HexOrDecimal64
	var newest blockTag
	var percentiles []float64
	if err := p.Bind(&count, &newest, new(&percentiles)); err != nil {
		return nil, err
	}
	if len(p) < 3 {
		return nil, refusal.Malformed.Because("give the percentiles as parameter 3, or [] for none")
	}
	if !newest.isNumberOrName() {
		return nil, errNotANumber
	}
	if err := checkPercentiles(percentiles); err != nil {
		return nil, err
	}
	last, err := a.resolveShown(ctx, &newest)
	if err != nil {
		return nil, err
	}
	// The range is [first, end). It never starts in the pruned blocks, unless the newest block asked for does.
	end := last + 1
	length := min(end, promise.BlockNumber(count), maxFeeHistory)
	oldest, err := a.history.Oldest()
	if err == nil && end-length < oldest {
		oldest, err = a.history.Earliest()
	}
	if err != nil {
		return nil, err
	}
	first := max(end-length, min(oldest, end-1))
	var blocks []*history.Block
	for number := first; number < end; number++ {
		b, err := a.history.Block(number)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, b)
	}
	rewards := a.neededRewards
	if !newest.isLatest() && len(percentiles) > 0 {
		rewards, blocks = a.paidRewards, withinRewardsGas(blocks)
	}
	fees := feeHistory{
		Oldest:   hexutil.Uint64(end) - hexutil.Uint64(len(blocks)),
		BaseFees: slices.Repeat([]hexutil.Uint64{hexutil.Uint64(a.rules.HeaderBaseFee())}, len(blocks)+1),
		Ratios:   []float64{},
	}
	for _, b := range blocks {
		fees.Ratios = append(fees.Ratios, float64(b.Header.GasUsed)/float64(a.history.EthereumHeader(b).GasLimit))
		if len(percentiles) > 0 {
			row, err := rewards(ctx, b, percentiles)
			if err != nil {
				return nil, err
			}
			fees.Rewards = append(fees.Rewards, row)
		}
	}
	return fees, nil
}

// neededRewards returns the tip that is needed now, for every percentile. Wallets take their tip from the rewards up to "latest" or
// "pending". The tips that were paid are too low for that after empty blocks and in a surge, and too high if one has bought a penalty.
func (a *api) neededRewards(_ context.Context, _ *history.Block, percentiles []float64) ([]hexutil.U256, error) {
	return slices.Repeat([]hexutil.U256{{a.leastTip() + a.chain.Tip()}}, len(percentiles)), nil
}

func checkPercentiles(percentiles []float64) error {
	if len(percentiles) > 100 {
		return refusal.Malformed.Because("ask for at most 100 percentiles")
	}
	for i, percentile := range percentiles {
		isRising := i == 0 || percentile > percentiles[i-1]
		if percentile < 0 || percentile > 100 || !isRising {
			return refusal.Malformed.Because("the percentiles must rise, and be from 0 to 100")
		}
	}
	return nil
}

// leastTip returns the tip that every transaction needs, which is 0 except on an EVM chain.
func (a *api) leastTip() uint64 { return a.rules.BaseFee - a.rules.HeaderBaseFee() }

// gasPriceMethod returns an RPC method whose result is base plus the tip that the sequencers suggest.
func (a *api) gasPriceMethod(base uint64) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		return hexutil.Uint64(base + a.chain.Tip()), p.Bind()
	}
}
