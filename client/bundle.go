package client

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/promise"
)

// A Binding says when a Pipeline binds the transactions that it signs. See Bind.
type Binding uint8

const (
	// BindBundles binds a request that has several calls or a Beneficiary.
	BindBundles Binding = iota
	// BindAlways also binds a single call, so that nobody can send it on other terms.
	BindAlways
	// BindNever leaves each transaction free to be sent alone, by anyone who holds it.
	BindNever
)

// binds reports whether a Pipeline binds a request of that many calls.
func (o *Options) binds(calls int) bool {
	return o.Binding == BindAlways || o.Binding == BindBundles && (calls > 1 || o.Beneficiary != common.Address{})
}

// An UnsignedLeg is a transaction that From has yet to sign.
type UnsignedLeg struct {
	From common.Address
	Tx   *types.DynamicFeeTx
}

// Bind commits each leg to all the legs, in this order, and to the terms in o. Once signed, a leg gets ErrBundleRequired
// in any other request, so it is safe to give to a counterparty. A Pipeline does this by itself. Call Bind when the legs
// have several senders: each calls it with the same arguments, and signs its own legs.
//
// Bind adds an entry to each transaction's access list, and promise.BindingGas to its gas limit. Every other field must
// be final, and o must be absolute: see Client.AbsoluteOptions. Keep the result for Client.ReportSplit.
func Bind(legs []UnsignedLeg, o Options) (*promise.Bundle, error) {
	bundle, err := o.emptyBundle()
	if err != nil {
		return nil, err
	}
	for _, leg := range legs {
		if leg.Tx == nil || leg.Tx.ChainID == nil || leg.Tx.ChainID.Sign() <= 0 || slices.ContainsFunc(leg.Tx.AccessList, isBinding) {
			return nil, fmt.Errorf("%w: each leg needs a transaction that has a chain ID, and is not bound yet", ErrMalformed)
		}
		digest := types.LatestSignerForChainID(leg.Tx.ChainID).Hash(types.NewTx(boundTo(common.Hash{}, *leg.Tx)))
		if err := o.addLeg(bundle, leg.From, leg.Tx.ChainID.Uint64(), digest); err != nil {
			return nil, err
		}
	}
	bySender := map[common.Address][]*types.Transaction{}
	for _, leg := range legs {
		bySender[leg.From] = append(bySender[leg.From], types.NewTx(leg.Tx))
	}
	if len(bySender) > 1 && len(legs) > promise.MaxLegs {
		return nil, fmt.Errorf("%w: a bundle has at most %d legs", ErrMalformed, promise.MaxLegs)
	}
	for _, own := range bySender {
		if len(bySender) > 1 && areAnyMarkedWhole(nil, own) {
			return nil, fmt.Errorf("%w: by their fees, one sender's legs would pass for a whole bundle; change a fee by a wei", ErrMalformed)
		}
	}
	hash := bundle.Hash()
	for _, leg := range legs {
		*leg.Tx = *boundTo(hash, *leg.Tx)
	}
	return bundle, nil
}

// wholeMark is what the tags of a bundle's legs add up to if a Pipeline has signed all of them. A binding is only a hash, so nothing
// else tells from the legs alone that none is missing. See journal/one-way-to-an-unknown-outcome.md.
const wholeMark = 0x4b6565

// areMarkedWhole reports whether some legs bear the wholeMark. A single leg never does, since its tag must stay random.
func areMarkedWhole(legs []*types.Transaction) bool {
	var sum uint64
	for _, tx := range legs {
		if tx.Type() != types.DynamicFeeTxType { // No Pipeline has signed it.
			return false
		}
		sum += tagOf(tx.GasTipCap(), tx.GasFeeCap())
	}
	return len(legs) > 1 && sum%feeChoices == wholeMark
}

// areAnyMarkedWhole reports whether chosen bears the wholeMark together with any selection of the rest.
func areAnyMarkedWhole(chosen, rest []*types.Transaction) bool {
	if len(rest) == 0 {
		return areMarkedWhole(chosen)
	}
	return areAnyMarkedWhole(chosen, rest[1:]) || areAnyMarkedWhole(append(chosen, rest[0]), rest[1:])
}

func boundTo(bundle common.Hash, tx types.DynamicFeeTx) *types.DynamicFeeTx {
	entry := types.AccessTuple{Address: promise.BindingAddress, StorageKeys: []common.Hash{bundle}}
	tx.AccessList, tx.Gas = append(slices.Clip(tx.AccessList), entry), withBindingGas(tx.Gas)
	return &tx
}

// withBindingGas adds the gas of a binding to a limit, as far as a transaction may ask for it.
func withBindingGas(gas uint64) uint64 { return max(gas, min(gas+promise.BindingGas, params.MaxTxGas)) }

// Bundle returns what the request's transactions commit to, if they are bound to it. Its options must be absolute.
func (r *Request) Bundle() (*promise.Bundle, error) {
	bundle, err := r.emptyBundle()
	for i := 0; i < len(r.Txs) && err == nil; i++ {
		tx := r.Txs[i]
		if tx.ChainId().Sign() == 0 {
			return nil, fmt.Errorf("%w: a transaction names no chain", ErrUnknownChain)
		}
		var sender common.Address
		if sender, err = types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx); err == nil {
			err = r.addLeg(bundle, sender, tx.ChainId().Uint64(), digestOf(tx))
		}
	}
	return bundle, err
}

// emptyBundle returns a bundle that has the options' terms, and no legs yet.
func (o *Options) emptyBundle() (*promise.Bundle, error) {
	if err := o.checkCover(); err != nil {
		return nil, err
	}
	bundle := &promise.Bundle{Beneficiary: o.Beneficiary}
	if o.Penalty != nil {
		bundle.Penalty.SetFromBig(o.Penalty)
	}
	if least := o.leastPenalty(); least != nil {
		bundle.MinPenalty.SetFromBig(least)
	}
	if !o.ExpiresAt.IsZero() {
		bundle.ExpiresAtMs = uint64(o.ExpiresAt.UnixMilli())
	}
	return bundle, nil
}

// addLeg appends a leg to a bundle with the options' terms.
func (o *Options) addLeg(bundle *promise.Bundle, sender common.Address, chainID uint64, digest common.Hash) error {
	leg := promise.BundleLeg{Sender: sender, Digest: digest}
	for _, blocks := range o.Blocks {
		if blocks.ChainID == chainID {
			leg.MinBlock, leg.MaxBlock = blocks.Min, blocks.Max
		}
	}
	if o.ExpiresIn != 0 || o.MaxBlocksAhead != 0 && leg.MaxBlock == 0 {
		return fmt.Errorf("%w: a bundle's terms cannot be relative; call Client.AbsoluteOptions first", ErrMalformed)
	}
	bundle.Beneficiary, bundle.Legs = cmp.Or(bundle.Beneficiary, sender), append(bundle.Legs, leg)
	return nil
}

// digestOf returns a transaction's promise.BundleLeg.Digest.
func digestOf(tx *types.Transaction) common.Hash {
	if i := slices.IndexFunc(tx.AccessList(), isBinding); i >= 0 {
		raw, _ := tx.MarshalBinary() // A transaction that has a sender can be encoded.
		tx = new(types.Transaction)
		_ = tx.UnmarshalBinary(raw) // This copy's access list is not shared.
		clear(tx.AccessList()[i].StorageKeys)
	}
	return types.LatestSignerForChainID(tx.ChainId()).Hash(tx)
}

func isBound(tx *types.Transaction) bool { return slices.ContainsFunc(tx.AccessList(), isBinding) }

func isBinding(entry types.AccessTuple) bool { return entry.Address == promise.BindingAddress }
