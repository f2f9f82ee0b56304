package gateway

import (
	"bytes"
	"slices"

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
// nor cryptography. r has the default of TakesLess, and is otherwise zero. The transactions are appended to raw.
func readPromiseRequest(rules *genesis.Genesis, params []*fastjson.Value, r *protocol.Request, raw *[]byte) (err error) {
	if len(params) != 1 || params[0].Type() != fastjson.TypeObject {
		return refusal.Malformed.Because("the method takes one object, with txs and optionally %s", optionNames)
	}
	r.Kind = protocol.KindPromise
	err = readMembers(params[0], func(name []byte, v *fastjson.Value) error {
		if string(name) == "txs" || string(name) == resultOption {
			return nil
		}
		return readOption(name, v, r)
	})
	if err != nil {
		return err
	}
	r.Txs, err = readTransactions(rules, params[0].GetArray("txs"), r.Txs, raw)
	if err != nil {
		return err
	}
	r.ChooseBlocksAhead(rules, genesis.DefaultBlocksAhead)
	return checkTerms(r)
}

const optionNames = "maxBlocksAhead, blocks, expiresAtMs, penalty, minPenalty, acceptLowerPenalty, beneficiary, salt, waitFor and mustSucceed"

// options has the reader of each optional member of a request.
var options = map[string]func(*fastjson.Value, *protocol.Request) error{
	"maxBlocksAhead": func(v *fastjson.Value, r *protocol.Request) error {
		n, ok := readQuantity(v)
		r.MaxBlocksAhead, r.NamesBlocksAhead = genesis.MaxBlocksAhead, true
		if n.LtUint64(genesis.MaxBlocksAhead) {
			r.MaxBlocksAhead = n.Uint64()
		}
		return malformedUnless(ok && !n.IsZero(), "maxBlocksAhead is a hex quantity, of at least 0x1")
	},
	"mustSucceed": readDemand,
	"blocks":      readBlocks,
	"penalty":     readPenalty,
	"beneficiary": readBeneficiary,
	"expiresAtMs": func(v *fastjson.Value, r *protocol.Request) (err error) {
		r.ExpiresAtMs, err = readPositive("expiresAtMs", v)
		return err
	},
	"minPenalty": func(v *fastjson.Value, r *protocol.Request) error {
		var ok bool
		r.MinPenalty, ok = readQuantity(v)
		r.TakesAnyPenalty = r.MinPenalty.IsZero()
		return malformedUnless(ok, "minPenalty is a hex quantity of wei")
	},
	"acceptLowerPenalty": func(v *fastjson.Value, r *protocol.Request) (err error) {
		r.TakesLess, err = v.Bool()
		return malformedUnless(err == nil, "acceptLowerPenalty is true or false")
	},
	"waitFor": func(v *fastjson.Value, r *protocol.Request) error {
		stage := string(v.GetStringBytes())
		r.AwaitsDelivery = stage == "delivered"
		return malformedUnless(r.AwaitsDelivery || stage == "committed", `waitFor is "committed" or "delivered"`)
	},
	"salt": func(v *fastjson.Value, r *protocol.Request) error {
		var ok bool
		r.Salt, ok = readHash(v)
		return malformedUnless(ok, "salt is 32 bytes of 0x-hex")
	},
}

func malformedUnless(ok bool, rule string) error {
	if ok {
		return nil
	}
	return refusal.Malformed.Because("%s", rule)
}

// readOption reads one optional member of a request into r. A null counts as absent. An unknown member is refused,
// because a misspelt minPenalty would otherwise be dropped silently.
func readOption(name []byte, v *fastjson.Value, r *protocol.Request) error {
	read := options[string(name)]
	switch {
	case read == nil:
		return refusal.Malformed.Because("%.32q is unknown; a request's options are %s", name, optionNames)
	case isNull(v):
		return nil
	}
	return read(v, r)
}

// readMembers calls read for each member of an object, until that fails. It refuses a name that is given twice, because
// one of its values would be dropped.
func readMembers(object *fastjson.Value, read func(name []byte, v *fastjson.Value) error) (err error) {
	names := make([][]byte, 0, 8)
	object.GetObject().Visit(func(name []byte, v *fastjson.Value) {
		switch {
		case err != nil:
		case slices.ContainsFunc(names, func(earlier []byte) bool { return bytes.Equal(earlier, name) }):
			err = refusal.Malformed.Because("%.32q is given twice", name)
		default:
			names, err = append(names, name), read(name, v)
		}
	})
	return err
}

var errBlocks = refusal.Malformed.Because(
	"blocks is a list of {chainId, min?, max?}, with at most one for each chain of txs, and with min at most max")

// readBlocks reads the member blocks. checkTerms completes its checks.
func readBlocks(v *fastjson.Value, r *protocol.Request) error {
	list, err := v.Array()
	if err != nil || len(list) > promise.MaxLegs {
		return errBlocks
	}
	for _, item := range list {
		var blocks protocol.BlockRange
		err := readMembers(item, func(name []byte, v *fastjson.Value) (err error) {
			var n uint64
			if !isNull(v) {
				n, err = readPositive("each number in blocks", v)
			}
			switch string(name) {
			case "chainId":
				blocks.ChainID = n
			case "min":
				blocks.Min = promise.BlockNumber(n)
			case "max":
				blocks.Max = promise.BlockNumber(n)
			default:
				return refusal.Malformed.Because("%.32q, in blocks, is not one of chainId, min and max", name)
			}
			return err
		})
		if err != nil {
			return err
		}
		isSecond := r.BlocksOn(blocks.ChainID).ChainID != 0
		if isSecond || blocks.Max != 0 && blocks.Min > blocks.Max {
			return errBlocks
		}
		r.Blocks = append(r.Blocks, blocks)
	}
	return nil
}

// checkTerms refuses penalties that contradict each other, and a range of blocks that would limit none of the legs.
func checkTerms(r *protocol.Request) error {
	if !r.Penalty.IsZero() && r.Penalty.Lt(&r.MinPenalty) {
		return refusal.Malformed.Because("penalty is below minPenalty")
	}
	for _, blocks := range r.Blocks {
		if !slices.ContainsFunc(r.Txs, func(tx ethtx.Tx) bool { return tx.ChainID == blocks.ChainID }) {
			return errBlocks
		}
	}
	return nil
}

// readPositive reads a quantity from 1 to 2^64-1.
func readPositive(name string, v *fastjson.Value) (uint64, error) {
	n, ok := readQuantity(v)
	if !ok || n.IsZero() || !n.IsUint64() {
		return 0, refusal.Malformed.Because("%s is a hex quantity, from 0x1 to 2^64-1", name)
	}
	return n.Uint64(), nil
}

// readTransactions parses a request's signed transactions, and checks each against its chain's rules. It does not
// recover their senders. It reuses the memory of txs, and appends their bytes to buffer.
func readTransactions(rules *genesis.Genesis, values []*fastjson.Value, txs []ethtx.Tx, buffer *[]byte) ([]ethtx.Tx, error) {
	if len(values) == 0 {
		return nil, refusal.Malformed.Because("txs is a list of 1 to %d signed transactions", promise.MaxLegs)
	}
	if len(values) > promise.MaxLegs {
		return nil, refusal.TooLarge.Because("the request has %d transactions", len(values))
	}
	txs, *buffer = slices.Grow(txs[:0], len(values))[:len(values)], slices.Grow(*buffer, transactionBytes(values))
	for i, v := range values {
		raw, ok := jsonrpc.AppendBytes((*buffer)[len(*buffer):], v)
		if !ok {
			return nil, refusal.Malformed.Because("txs[%d] is not 0x-hex", i)
		}
		*buffer = (*buffer)[:len(*buffer)+len(raw)]
		if err := parseTransaction(rules, &txs[i], slices.Clip(raw), "txs", i); err != nil {
			return nil, err
		}
	}
	return txs, nil
}

// transactionBytes returns at least the size of the transactions in a list of hex strings.
func transactionBytes(values []*fastjson.Value) (size int) {
	for _, v := range values {
		size += len(v.GetStringBytes()) / 2
	}
	return size
}

// parseTransaction parses item i of a list into tx, and checks it against its chain's rules.
func parseTransaction(rules *genesis.Genesis, tx *ethtx.Tx, raw []byte, list string, i int) error {
	if err := tx.Parse(raw); err != nil {
		return err
	}
	chain := rules.ChainByID(tx.ChainID)
	if chain < 0 {
		return refusal.UnknownChain.Because("%s[%d] is for chain %d", list, i, tx.ChainID)
	}
	return tx.CheckFor(&rules.Chains[chain])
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
