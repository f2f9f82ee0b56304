package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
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
	// Gas is the gas limit with which a Pipeline would sign the call, and GasPrice the lowest price that admits it, or
	// the price that its Tip makes.
	Gas      uint64
	GasPrice *big.Int
}

// Quote returns the blocks and prices of the request that Pipeline.Send would make of the same arguments. It ignores
// the options that limit blocks or time. It knows no sender, so for an EVM chain, pass the calls through EstimateGas first.
func (c *Client) Quote(ctx context.Context, options Options, calls ...Call) (*Quote, error) {
	if err := options.checkCover(); err != nil {
		return nil, err
	}
	quote := new(Quote)
	var drafts []draft
	var legs []map[string]any
	for _, call := range calls {
		d, err := c.draft(ctx, call)
		if err != nil {
			return nil, err
		}
		drafts = append(drafts, d)
		chain, gas := d.chain, d.gas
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
			BlockNumber       hexutil.Uint64
			GasPrice          hexutil.Big
			GasPriceWithValue *hexutil.Big
			RefusesValue      bool
			OwnEther, Surety  bool
		}
		MaxPenalty hexutil.Big
	}
	m := method{name: "keelhaul_quote", ifUnanswered: ErrUnavailable, isUrgent: true, limits: []limit{requestLimit}}
	ask := func(wanted *big.Int) error {
		return c.gateways.call(ctx, m, &in, map[string]any{"legs": legs, "penalty": (*hexutil.Big)(wanted)})
	}
	var token *big.Int // The least penalty raises no price, and is on sale whenever any is.
	if options.Penalty != nil {
		token = big.NewInt(1)
	}
	if err := ask(token); err != nil {
		return nil, err
	}
	if len(in.Legs) != len(calls) {
		return nil, fmt.Errorf("%w: the gateway has quoted other legs", ErrUnavailable)
	}
	paid := make([]penalty.PaidLeg, len(drafts))
	for i, leg := range in.Legs {
		paid[i] = penalty.PaidLeg{ChainID: drafts[i].chain.ChainID, HasOwnEther: leg.OwnEther, HasSurety: leg.Surety}
		lowest := &leg.GasPrice
		if value := calls[i].Value; value != nil && value.Sign() > 0 {
			if chain := drafts[i].chain; leg.RefusesValue {
				return nil, &Error{Reason: ErrAccountLimit, ChainID: chain.ChainID,
					Message: fmt.Sprintf("account_limit: %s has no room for the new address %s", chain.Name, calls[i].To)}
			}
			lowest = cmp.Or(leg.GasPriceWithValue, lowest)
		}
		if err := drafts[i].offer(lowest.ToInt()); err != nil {
			return nil, err
		}
		quote.Legs[i].BlockNumber, quote.Legs[i].GasPrice = promise.BlockNumber(leg.BlockNumber), drafts[i].price
	}
	bought := c.Network().buyPenalty(drafts, paid, &options)
	quote.MaxPenalty = cloneAmount(in.MaxPenalty.ToInt())
	quote.Penalty = lesser(bought, quote.MaxPenalty)
	switch least := options.leastPenalty(); {
	case least == nil || quote.Penalty.Cmp(least) >= 0:
		return quote, nil
	case least.Cmp(c.Network().MaxPenalty) > 0:
		return nil, fmt.Errorf("%w: no fee buys a penalty above %s wei", ErrPenaltyTooLow, c.Network().MaxPenalty)
	case bought.Cmp(least) < 0:
		return nil, fmt.Errorf("%w: the fees buy a penalty of only %s wei", ErrPenaltyTooLow, bought)
	default: // The gateway knows why so much is not on sale.
		return nil, cmp.Or(ask(least), fmt.Errorf("%w: only %s wei are on sale", ErrExposureLimit, quote.MaxPenalty))
	}
}

// offer sets a draft's price to what its call pays where space costs lowest, unless the call may not pay that.
func (d *draft) offer(lowest *big.Int) error {
	d.price = lowest
	highest := new(big.Int).SetUint64(d.maxAskedPrice(d.chain))
	if d.Tip != nil {
		d.price = highest.Add(d.Tip, highest.SetUint64(d.chain.BaseFee))
	}
	if highest.Cmp(lowest) < 0 {
		return &Error{Reason: ErrUnderpriced, ChainID: d.chain.ChainID, MinGasPrice: lowest.Uint64(),
			Message: fmt.Sprintf("underpriced: %s asks %s wei a gas, and the call pays at most %s", d.chain.Name, lowest, highest)}
	}
	return nil
}

// buyPenalty raises the drafts' prices as a Pipeline does, and as far as the book asks on a chain beside which some fees do not
// count. It returns the penalty that the request then asks for. paid describes the drafts, and gets their fees.
func (n *Network) buyPenalty(drafts []draft, paid []penalty.PaidLeg, o *Options) *big.Int {
	areBound := o.binds(len(drafts))
	if o.Penalty != nil {
		n.raisePrices(drafts, areBound, o.Penalty)
	}
	for i, d := range drafts {
		if o.Penalty != nil && paid[i].IsBetOn(paid) {
			onItsChain := slices.DeleteFunc(slices.Clone(drafts), func(other draft) bool { return other.chain.ChainID != d.chain.ChainID })
			n.raisePrices(onItsChain, areBound, o.Penalty)
		}
	}
	for i, d := range drafts {
		paid[i].Fee = penalty.Fee(d.paidGas(areBound), amountOf(d.price))
	}
	return new(n.rates().Full(penalty.CountedFees(paid), &penalty.Terms{Cap: amountOf(o.Penalty)})).ToBig()
}

func lesser(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		a = b
	}
	return cloneAmount(a)
}
