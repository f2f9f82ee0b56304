package client

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// A Quote says on what terms a request would have been admitted when it was given. It reserves nothing.
type Quote struct {
	Legs []QuotedLeg
	// Penalty is the cover that the request would get at those prices, and MaxPenalty the most that all its chains sell.
	Penalty, MaxPenalty *big.Int
}

// A QuotedLeg is the part of a Quote that concerns one call.
type QuotedLeg struct {
	ChainID     uint64
	BlockNumber promise.BlockNumber
	// Gas is the gas limit with which a Pipeline would sign the call, and GasPrice the lowest price that admits it.
	Gas      uint64
	GasPrice *big.Int
}

// Quote returns the blocks and prices of the request that Pipeline.Send would make of the same arguments. It ignores
// the options that limit blocks or time.
func (c *Client) Quote(ctx context.Context, options Options, calls ...Call) (*Quote, error) {
	if err := options.checkCover(); err != nil {
		return nil, err
	}
	quote := new(Quote)
	var legs []map[string]any
	for _, call := range calls {
		chain, err := c.Chain(ctx, call.Chain)
		if err != nil {
			return nil, err
		}
		gas, err := call.gasOn(chain)
		if err != nil {
			return nil, err
		}
		if options.binds(len(calls)) {
			gas = withBindingGas(gas)
		}
		quote.Legs = append(quote.Legs, QuotedLeg{ChainID: chain.ChainID, Gas: gas})
		legs = append(legs, map[string]any{
			"chainId": hexutil.Uint64(chain.ChainID), "to": call.To, "gas": hexutil.Uint64(gas), "data": hexutil.Bytes(call.Data),
		})
	}
	var in struct {
		Legs []struct {
			BlockNumber hexutil.Uint64
			GasPrice    hexutil.Big
		}
		Penalty, MaxPenalty hexutil.Big
	}
	m := method{name: "keelhaul_quote", ifUnanswered: ErrUnavailable, isUrgent: true, limits: []limit{requestLimit}}
	if err := c.gateways.call(ctx, m, &in, map[string]any{"legs": legs, "penalty": (*hexutil.Big)(options.Penalty)}); err != nil {
		return nil, err
	}
	if len(in.Legs) != len(calls) {
		return nil, fmt.Errorf("%w: the gateway has quoted other legs", ErrUnavailable)
	}
	for i, leg := range in.Legs {
		quote.Legs[i].BlockNumber, quote.Legs[i].GasPrice = promise.BlockNumber(leg.BlockNumber), leg.GasPrice.ToInt()
	}
	quote.Penalty, quote.MaxPenalty = in.Penalty.ToInt(), in.MaxPenalty.ToInt()
	return quote, nil
}
