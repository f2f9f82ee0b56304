package gateway

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// sendBundle implements Flashbots' eth_sendBundle as a request for a promise. The bundle's hash is the request ID.
func (g *gateway) sendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	return g.prepareBundle(ctx, params, false)
}

// SendBundle implements ethrpc.Backend.
func (g *gateway) SendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	return g.prepareBundle(ctx, params, true)
}

func (g *gateway) prepareBundle(ctx context.Context, params []*fastjson.Value, waitsForGap bool) (jsonrpc.Start, error) {
	rules := g.node.Net.Current()
	r, hasSealed, err := readBundle(rules, params, time.Now(), g.node.Net.Tuning.Cutoff)
	if err != nil {
		return g.refuseUnder(rules, err)
	}
	r.MayWaitForGap = waitsForGap
	p := pipeline.NewRequest(ctx, r)
	if hasSealed {
		p.UnlessRepeat = resolver.ErrLastBlockSealed
	}
	return func(reply jsonrpc.Reply) {
		g.enqueue(p, func(result any, err error) {
			if receipt, isReceipt := result.(*promise.Receipt); isReceipt && err == nil {
				result = map[string]any{"bundleHash": receipt.Promise.RequestID, "keelhaulReceipt": receipt}
			}
			reply(result, err)
		})
	}, nil
}

// readBundle turns the parameter of eth_sendBundle into a request. The last block that the bundle allows, on the chain
// of its first transaction, becomes LastBlock, which holds however long the request waits. hasSealed says that
// this block has sealed.
func readBundle(
	rules *genesis.Genesis, params []*fastjson.Value, now time.Time, cutoff time.Duration,
) (r *protocol.Request, hasSealed bool, err error) {
	if len(params) != 1 || params[0].Type() != fastjson.TypeObject {
		return nil, false, refusal.Malformed.Because("the method takes one object: {txs, blockNumber?, maxTimestamp?, minPenalty?, salt?}")
	}
	bundle := params[0]
	r = &protocol.Request{Kind: protocol.KindPromise, TakesLess: true}
	r.Txs, err = readTransactions(rules, bundle.GetArray("txs"), nil, new([]byte))
	if err != nil {
		return nil, false, err
	}
	chain := rules.ChainByID(r.Txs[0].ChainID)
	last := promise.BlockNumber(math.MaxUint64) // The maximum means that the bundle sets no limit.
	err = readMembers(bundle, func(name []byte, v *fastjson.Value) (err error) {
		var limit uint64
		switch string(name) {
		case "txs":
		case "revertingTxHashes":
			err = malformedUnless(isNull(v) || v.Type() == fastjson.TypeArray, "revertingTxHashes is a list")
		case "droppingTxHashes", "builders":
			// These only permit what never happens here: that a leg is dropped, or that the bundle is shared.
			err = malformedUnless(isNull(v) || v.Type() == fastjson.TypeArray, string(name)+" is a list")
		case "replacementUuid":
			err = malformedUnless(isNull(v), "a promise cannot be replaced or cancelled, so leave out replacementUuid")
		case "minTimestamp":
			limit, err = readLimit(name, v)
			if limit > uint64(now.Unix()) {
				err = refusal.Malformed.Because("minTimestamp has not come; to wait for a block, name it in blocks")
			}
		case "maxTimestamp":
			limit, err = readLimit(name, v)
			if limit > 0 {
				lastMs := int64(limit)*1000 + 999 // The limit is in seconds, and includes its whole second.
				last = min(last, rules.BlockAt(chain, lastMs))
			}
		case "blockNumber":
			limit, err = readLimit(name, v)
			if limit > 0 {
				last = min(last, promise.BlockNumber(limit))
			}
		default:
			err = readOption(name, v, r)
		}
		return err
	})
	err = cmp.Or(err, checkTerms(r), checkMayRevert(rules, r, bundle.Get("revertingTxHashes")))
	blocksAhead := uint64(genesis.DefaultBlocksAhead)
	if last < math.MaxUint64 {
		r.LastBlock = last
		// The bundle's other chains get about as much time. closed is the newest block whose cut-off has passed.
		closed := rules.BlockAt(chain, now.Add(cutoff).UnixMilli())
		blocksAhead = min(uint64(max(last, closed+1)-closed), genesis.MaxBlocksAhead)
	}
	r.ChooseBlocksAhead(rules, blocksAhead)
	return r, last <= rules.BlockAt(chain, now.UnixMilli()), err
}

// checkMayRevert refuses a revertingTxHashes that lacks a leg on an EVM chain, unless the request has mustSucceed. The list asks that
// the bundle be left out if that leg reverts, but a promise comes before the execution. It may be nil.
func checkMayRevert(rules *genesis.Genesis, r *protocol.Request, list *fastjson.Value) error {
	if list == nil || list.Type() != fastjson.TypeArray {
		return nil
	}
	txs := r.Txs
	if r.Demand != protocol.MayRevert {
		return malformedUnless(len(list.GetArray()) == 0, "mustSucceed lets no transaction revert, so revertingTxHashes must be empty")
	}
	for i := range txs {
		chain, hash := &rules.Chains[rules.ChainByID(txs[i].ChainID)], crypto.Keccak256Hash(txs[i].Raw).Hex()
		isHash := func(v *fastjson.Value) bool { return bytes.EqualFold(v.GetStringBytes(), []byte(hash)) }
		if chain.IsEVM() && !slices.ContainsFunc(list.GetArray(), isHash) {
			return refusal.Malformed.Because("on %s a bundle lands even if a transaction reverts; to accept that, list %s "+
				"in revertingTxHashes, or else set mustSucceed", chain.Name, hash)
		}
	}
	return nil
}

func isNull(v *fastjson.Value) bool { return v.Type() == fastjson.TypeNull }

// readLimit reads a block number or a time in seconds. Zero or null means that there is no limit. The bound of 2^48 keeps a
// time from overflowing when it is converted to milliseconds.
func readLimit(name []byte, v *fastjson.Value) (uint64, error) {
	n, ok := readQuantity(v)
	if !ok && !isNull(v) || n.BitLen() > 48 {
		return 0, refusal.Malformed.Because("%s is a number or a hex quantity, below 2^48", name)
	}
	return n.Uint64(), nil
}
