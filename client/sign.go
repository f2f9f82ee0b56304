package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"
)

// A draft is a call on its way to a signature.
type draft struct {
	Call
	chain      Chain
	nonce, gas uint64 // gas does not count a binding
	price      *big.Int
	// rivals are the transactions that it replaces.
	rivals []*types.Transaction
}

// sign signs the calls of one request. It uses up a nonce for each call, or no nonce at all if it fails.
func (p *Pipeline) sign(f *Future, nonces map[string]uint64) error {
	for _, call := range f.calls {
		d, err := p.client.draft(p.ctx, call)
		if err != nil {
			return err
		}
		f.drafts = append(f.drafts, d)
	}
	if err := p.learnNonces(f.calls, nonces); err != nil {
		return err
	}
	taken := map[string]uint64{}
	for i, call := range f.calls {
		f.drafts[i].nonce = nonces[call.Chain] + taken[call.Chain]
		taken[call.Chain]++
	}
	if err := p.signAnew(f); err != nil {
		return err
	}
	for chain, count := range taken {
		nonces[chain] += count
	}
	return nil
}

// learnNonces adds the calls' chains that are missing to nonces. It asks for all of them at once.
func (p *Pipeline) learnNonces(calls []Call, nonces map[string]uint64) error {
	var chains []string
	for _, call := range calls {
		if _, known := nonces[call.Chain]; !known && !slices.Contains(chains, call.Chain) {
			chains = append(chains, call.Chain)
		}
	}
	answers := make([]uint64, len(chains))
	var questions errgroup.Group
	for i, chain := range chains {
		questions.Go(func() (err error) {
			answers[i], err = p.client.freeNonce(p.ctx, chain, p.address)
			return err
		})
	}
	if err := questions.Wait(); err != nil {
		return err
	}
	for i, chain := range chains {
		nonces[chain] = answers[i]
	}
	return nil
}

// draft returns a call's draft, without its nonce and price.
func (c *Client) draft(ctx context.Context, call Call) (draft, error) {
	chain, err := c.Chain(ctx, call.Chain)
	if err != nil {
		return draft{}, err
	}
	gas, err := call.gasOn(chain)
	return draft{Call: call, chain: chain, gas: gas}, cmp.Or(err, call.checkTip(chain))
}

// signAnew fixes the options of a request whose drafts have their nonces, and signs it for the first time.
func (p *Pipeline) signAnew(f *Future) error {
	var chainIDs []uint64
	for _, d := range f.drafts {
		chainIDs = append(chainIDs, d.chain.ChainID)
	}
	if err := p.client.fixOptions(p.ctx, f, chainIDs); err != nil {
		return err
	}
	return p.signDrafts(f, nil)
}

// signDrafts prices, binds and signs a request's drafts. floors has the lowest price to offer for some chain IDs. If it
// fails, the request keeps the transactions that it had.
func (p *Pipeline) signDrafts(f *Future, floors map[uint64]uint64) (err error) {
	options := f.copies.sent
	isBound := options.binds(len(f.drafts))
	for i, d := range f.drafts {
		floor := floors[d.chain.ChainID]
		if floor > 0 {
			floor = min(floor, f.highestDemand(p.client.Network(), &d))
		}
		f.drafts[i].price = p.client.price(p.ctx, d.Call, d.chain, floor)
	}
	if options.Penalty != nil {
		p.client.Network().raisePrices(f.drafts, isBound, options.Penalty)
	}
	legs, txs := make([]UnsignedLeg, len(f.drafts)), make([]*types.Transaction, len(f.drafts))
	missingTag := uint64(wholeMark)
	for i, d := range f.drafts {
		tip, feeCap := uniqueFees(d.price, d.chain.headerBaseFee())
		if f.tag != nil {
			tip, feeCap = taggedFees(d.price, d.chain.headerBaseFee(), *f.tag)
		} else if isBound && i > 0 && i == len(f.drafts)-1 {
			tip, feeCap = taggedFees(d.price, d.chain.headerBaseFee(), missingTag%feeChoices)
		}
		if len(d.rivals) > 0 {
			tip, feeCap = d.outbid(tip, feeCap)
		}
		missingTag -= tagOf(tip, feeCap)
		legs[i] = UnsignedLeg{p.address, &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(d.chain.ChainID), Nonce: d.nonce, To: &d.To, Value: d.Value, Data: d.Data,
			Gas: d.gas, GasTipCap: tip, GasFeeCap: feeCap,
		}}
	}
	if isBound {
		if _, err := Bind(legs, *options); err != nil {
			return err
		}
	}
	for i, leg := range legs {
		if txs[i], err = types.SignNewTx(p.key, types.LatestSignerForChainID(leg.Tx.ChainID), leg.Tx); err != nil {
			return err
		}
	}
	if f.request.OnSigned != nil {
		if err := f.request.OnSigned(Request{Txs: slices.Clone(txs), Options: options.clone()}); err != nil {
			return err
		}
	}
	f.request.Txs = txs
	return nil
}

// raisePrices raises the drafts' prices evenly until their fees buy a penalty, as far as their calls allow.
func (n *Network) raisePrices(drafts []draft, areBound bool, penalty *big.Int) {
	if penalty.Cmp(n.MaxPenalty) > 0 {
		return
	}
	for range drafts { // Each round buys the penalty, or takes a draft to its limit.
		missing, perWei := new(big.Int).Set(penalty), new(big.Int)
		var raisable []draft
		for _, d := range drafts {
			weight := n.penaltyPerWei(&d, areBound)
			missing.Sub(missing, new(big.Int).Mul(weight, d.price))
			if d.Tip == nil && !d.isAtLimit() {
				raisable = append(raisable, d)
				perWei.Add(perWei, weight)
			}
		}
		if missing.Sign() <= 0 || perWei.Sign() == 0 {
			return
		}
		raise := missing.Add(missing, perWei).Sub(missing, big.NewInt(1)).Div(missing, perWei) // This rounds up.
		for _, d := range raisable {
			if d.price.Add(d.price, raise); d.isAtLimit() {
				d.price.SetUint64(d.MaxGasPrice)
			}
		}
	}
}

// penaltyPerWei returns the penalty that each wei of a draft's price buys.
func (n *Network) penaltyPerWei(d *draft, isBound bool) *big.Int {
	weight := new(big.Int).SetUint64(d.paidGas(isBound))
	return weight.Mul(weight, new(big.Int).SetUint64(n.PenaltyMultiple))
}

func (d *draft) isAtLimit() bool {
	return d.MaxGasPrice != 0 && d.price.Cmp(new(big.Int).SetUint64(d.MaxGasPrice)) >= 0
}

// paidGas is Chain.PaidGas for the transaction that the draft will become.
func (d *draft) paidGas(isBound bool) uint64 {
	switch {
	case d.chain.EVM:
		return minGas(d.Data)
	case isBound:
		return withBindingGas(d.gas)
	}
	return d.gas
}

// gasOn returns the call's gas limit, without that of a binding.
func (c *Call) gasOn(chain Chain) (uint64, error) {
	if chain.EVM && len(c.Data) > 0 && c.Gas == 0 {
		return 0, fmt.Errorf("%w: %s runs contracts, so a call with data needs a gas limit in a quote or a replacement; EstimateGas gives one", ErrMalformed, chain.Name)
	}
	return cmp.Or(c.Gas, minGas(c.Data)), nil
}

// minGas returns the lowest gas limit that is valid for a call with this data and no access list. That is the floor
// of EIP-7623, which for such a call is never below the intrinsic gas.
func minGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	tokens := zeros + (uint64(len(data))-zeros)*params.TxTokenPerNonZeroByte
	return params.TxGas + tokens*params.TxCostFloorPerToken
}
