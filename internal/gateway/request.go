package gateway

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// readPromiseRequest reads the parameter of keelhaul_promise into r, and applies every rule that needs neither state
// nor cryptography.
func readPromiseRequest(rules *genesis.Genesis, params []*fastjson.Value, r *protocol.Request) (err error) {
	if len(params) != 1 || params[0].Type() != fastjson.TypeObject {
		return refusal.Malformed.Because("the method takes one object: {txs, maxBlocksAhead?, minPenalty?, salt?}")
	}
	*r = protocol.Request{Kind: protocol.KindPromise, MaxBlocksAhead: genesis.DefaultBlocksAhead}
	params[0].GetObject().Visit(func(name []byte, v *fastjson.Value) {
		if err == nil && string(name) != "txs" {
			err = readOption(name, v, r)
		}
	})
	if err != nil {
		return err
	}
	r.Txs, err = readTransactions(rules, params[0].GetArray("txs"))
	return err
}

// readOption reads one optional member of a request into r. A null counts as absent.
func readOption(name []byte, v *fastjson.Value, r *protocol.Request) error {
	if v.Type() == fastjson.TypeNull {
		return nil
	}
	var ok bool
	switch string(name) {
	case "maxBlocksAhead":
		n, ok := readQuantity(v)
		if !ok || n.IsZero() {
			return refusal.Malformed.Because("maxBlocksAhead is a hex quantity, of at least 0x1")
		}
		r.MaxBlocksAhead = genesis.MaxBlocksAhead
		if n.LtUint64(genesis.MaxBlocksAhead) {
			r.MaxBlocksAhead = n.Uint64()
		}
	case "minPenalty":
		r.MinPenalty, ok = readQuantity(v)
		if !ok {
			return refusal.Malformed.Because("minPenalty is a hex quantity of wei")
		}
	case "salt":
		r.Salt, ok = readHash(v)
		if !ok {
			return refusal.Malformed.Because("salt is 32 bytes of 0x-hex")
		}
	default: // An unknown member is refused, because a misspelt minPenalty would otherwise be dropped silently.
		return refusal.Malformed.Because("%.32q is not one of txs, maxBlocksAhead, minPenalty and salt", name)
	}
	return nil
}

// readTransactions parses a request's signed transactions, and checks each against its chain's rules. It does not
// recover their senders.
func readTransactions(rules *genesis.Genesis, values []*fastjson.Value) ([]ethtx.Tx, error) {
	if len(values) == 0 {
		return nil, refusal.Malformed.Because("txs is a list of 1 to %d signed transactions", promise.MaxLegs)
	}
	if len(values) > promise.MaxLegs {
		return nil, refusal.TooLarge.Because("the request has %d transactions", len(values))
	}
	txs := make([]ethtx.Tx, len(values))
	for i, v := range values {
		tx := &txs[i]
		raw, ok := jsonrpc.Bytes(v)
		if !ok {
			return nil, refusal.Malformed.Because("txs[%d] is not 0x-hex", i)
		}
		if err := tx.Parse(raw); err != nil {
			return nil, err
		}
		chain := rules.ChainByID(tx.ChainID)
		if chain < 0 {
			return nil, refusal.UnknownChain.Because("txs[%d] is for chain %d", i, tx.ChainID)
		}
		if err := tx.Check(rules.Chains[chain].BaseFee); err != nil {
			return nil, err
		}
	}
	return txs, nil
}

// readQuantity reads a hex quantity. It also accepts a whole JSON number, which is unambiguous.
func readQuantity(v *fastjson.Value) (n uint256.Int, ok bool) {
	if v.Type() == fastjson.TypeNumber {
		small, err := v.Uint64()
		return uint256.Int{small}, err == nil
	}
	err := n.SetFromHex(string(v.GetStringBytes()))
	return n, err == nil
}

// readHash reads exactly 32 bytes of 0x-hex.
func readHash(v *fastjson.Value) (common.Hash, bool) {
	data, ok := jsonrpc.Bytes(v)
	return common.BytesToHash(data), ok && len(data) == common.HashLength
}
