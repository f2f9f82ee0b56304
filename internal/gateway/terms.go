package gateway

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func readPenalty(v *fastjson.Value, r *protocol.Request) error {
	var ok bool
	r.Penalty, ok = readQuantity(v)
	return malformedUnless(ok && !r.Penalty.IsZero(), "penalty is a hex quantity of wei, of at least 0x1")
}

func readBeneficiary(v *fastjson.Value, r *protocol.Request) error {
	var ok bool
	r.Beneficiary, ok = readAddress(v)
	return malformedUnless(ok && r.Beneficiary != common.Address{}, "beneficiary is an address, and not the zero address")
}

func readAddress(v *fastjson.Value) (common.Address, bool) {
	data, ok := jsonrpc.Bytes(v)
	return common.BytesToAddress(data), ok && len(data) == common.AddressLength
}

// quoteMethod implements keelhaul_quote. The query goes through the log, so it counts the caller's earlier requests.
func (g *gateway) quoteMethod(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	rules := g.node.Net.Current()
	r, err := readQuoteRequest(rules, params)
	if err != nil {
		return g.refuseUnder(rules, err)
	}
	start := g.forward(ctx, r)
	return func(reply jsonrpc.Reply) {
		start(func(result any, err error) {
			quote, _ := result.(*protocol.Quote)
			switch {
			case err != nil:
				reply(nil, err)
			case quote == nil || len(quote.Legs) != len(r.Drafts):
				reply(nil, refusal.Unavailable)
			default:
				reply(describeQuote(r, quote), nil)
			}
		})
	}, nil
}

func describeQuote(r *protocol.Request, quote *protocol.Quote) map[string]any {
	var legs []map[string]any
	for i, leg := range quote.Legs {
		legs = append(legs, map[string]any{
			"chainId": hexutil.Uint64(r.Drafts[i].ChainID), "blockNumber": hexutil.Uint64(leg.Block), "gasPrice": leg.GasPrice.Hex(),
		})
		if leg.HasOwnEther || leg.HasSurety {
			legs[i]["ownEther"], legs[i]["surety"] = leg.HasOwnEther, leg.HasSurety
		}
		if leg.RefusesValue {
			legs[i]["refusesValue"] = true
		} else if leg.GasPrice.LtUint64(leg.AccountPrice) {
			legs[i]["gasPriceWithValue"] = hexutil.Uint64(leg.AccountPrice)
		}
	}
	return map[string]any{"legs": legs, "penalty": quote.Penalty.Hex(), "maxPenalty": quote.MaxPenalty.Hex()}
}

const quoteShape = "{legs: [{chainId, to, gas, data?}], penalty?}, with 1 to 16 legs"

// readQuoteRequest reads the parameter of keelhaul_quote.
func readQuoteRequest(rules *genesis.Genesis, params []*fastjson.Value) (*protocol.Request, error) {
	if len(params) != 1 || len(params[0].GetArray("legs")) == 0 {
		return nil, refusal.Malformed.Because("the method takes one object: %s", quoteShape)
	}
	legs := params[0].GetArray("legs")
	if len(legs) > promise.MaxLegs {
		return nil, refusal.TooLarge.Because("the request has %d legs", len(legs))
	}
	r := &protocol.Request{Kind: protocol.KindQuote, Drafts: make([]ethtx.Tx, len(legs))}
	err := readMembers(params[0], func(name []byte, v *fastjson.Value) error {
		switch string(name) {
		case "legs":
			return nil
		case "penalty":
			return readOption(name, v, r)
		}
		return refusal.Malformed.Because("%.32q is unknown; the method takes %s", name, quoteShape)
	})
	for i := 0; i < len(legs) && err == nil; i++ {
		var raw []byte
		if raw, err = readDraft(legs[i]); err == nil {
			err = parseTransaction(rules, &r.Drafts[i], raw, "legs", i)
		}
	}
	return r, err
}

// readDraft returns a transaction without a valid signature that stands for one leg of a quote. Its numbers are as
// long as a real one's can be, because block space is also priced by the byte.
func readDraft(leg *fastjson.Value) ([]byte, error) {
	long := func(bytes int) *big.Int { return new(big.Int).SetBytes(common.MaxHash[:bytes]) }
	tx := types.DynamicFeeTx{Nonce: 1 << 31, GasTipCap: long(8), GasFeeCap: long(8), Value: long(16), R: long(32), S: long(32)}
	err := readMembers(leg, func(name []byte, v *fastjson.Value) (err error) {
		ok := true
		switch name := string(name); {
		case name == "chainId":
			var id uint64
			id, err = readPositive(name, v)
			tx.ChainID = new(big.Int).SetUint64(id)
		case name == "gas":
			tx.Gas, err = readPositive(name, v)
		case name != "to" && name != "data":
			err = refusal.Malformed.Because("%.32q, in legs, is not one of chainId, to, gas and data", name)
		case isNull(v):
		case name == "to":
			tx.To = new(common.Address)
			*tx.To, ok = readAddress(v)
		default:
			tx.Data, ok = jsonrpc.Bytes(v)
		}
		if !ok {
			return refusal.Malformed.Because("a leg's to is an address, and its data is 0x-hex")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if isCreation := tx.To == nil; tx.ChainID == nil || tx.Gas == 0 || isCreation && len(tx.Data) == 0 {
		return nil, refusal.Malformed.Because("each leg needs chainId, to and gas")
	}
	if mayBeBound := tx.Gas >= ethtx.MinGas(tx.Data, tx.To == nil, 1, 1); mayBeBound {
		tx.AccessList = types.AccessList{{Address: promise.BindingAddress, StorageKeys: []common.Hash{{}}}}
	}
	return types.NewTx(&tx).MarshalBinary()
}
