package gateway

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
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
	r, err := readBundle(rules, params, time.Now(), g.node.Net.Tuning.Cutoff)
	if err != nil {
		return g.refuseUnder(rules, err)
	}
	if err := g.checkRelease(r); err != nil {
		return nil, err
	}
	r.MayWaitForGap = waitsForGap
	start := g.forward(ctx, r)
	return func(reply jsonrpc.Reply) {
		start(func(result any, err error) {
			receipt, _ := result.(*promise.Receipt)
			switch {
			case err != nil:
				reply(nil, err)
			case receipt == nil:
				reply(nil, refusal.BlockFull.Because("the last block that the bundle allows has sealed, so name a later one"))
			default:
				reply(map[string]any{"bundleHash": receipt.Promise.RequestID, "keelhaulReceipt": receipt}, nil)
			}
		})
	}, nil
}

// readBundle turns the parameter of eth_sendBundle into a request. The last block that the bundle allows, on the chain
// of its first transaction, becomes LastBlock, which holds however long the request waits. If that block has sealed,
// the request only looks up an earlier promise, so that sending the bundle again stays safe.
func readBundle(
	rules *genesis.Genesis, params []*fastjson.Value, now time.Time, cutoff time.Duration,
) (r *protocol.Request, err error) {
	if len(params) != 1 || params[0].Type() != fastjson.TypeObject {
		return nil, refusal.Malformed.Because("the method takes one object: {txs, blockNumber?, maxTimestamp?, minPenalty?, salt?}")
	}
	bundle := params[0]
	r = &protocol.Request{Kind: protocol.KindPromise, TakesLess: true}
	r.Txs, err = readTransactions(rules, bundle.GetArray("txs"))
	if err != nil {
		return nil, err
	}
	chain := rules.ChainByID(r.Txs[0].ChainID)
	last := promise.BlockNumber(math.MaxUint64) // The maximum means that the bundle sets no limit.
	err = readMembers(bundle, func(name []byte, v *fastjson.Value) (err error) {
		var limit uint64
		switch string(name) {
		case "txs":
		case "revertingTxHashes", "droppingTxHashes", "builders":
			// These only permit what never happens here: that a leg reverts or is dropped, or that the bundle is shared.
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
	err = cmp.Or(err, checkTerms(r))
	blocksAhead := uint64(genesis.DefaultBlocksAhead)
	switch {
	case last <= rules.BlockAt(chain, now.UnixMilli()):
		return receiptLookupFor(r), err
	case last < math.MaxUint64:
		r.LastBlock = last
		// The bundle's other chains get about as much time. closed is the newest block whose cut-off has passed.
		closed := rules.BlockAt(chain, now.Add(cutoff).UnixMilli())
		blocksAhead = min(uint64(max(last, closed+1)-closed), genesis.MaxBlocksAhead)
	}
	r.ChooseBlocksAhead(rules, blocksAhead)
	return r, err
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

// receiptLookupFor returns a query for the receipt that the request r may have got earlier.
func receiptLookupFor(r *protocol.Request) *protocol.Request {
	hashes := make([]common.Hash, len(r.Txs))
	for i := range r.Txs {
		hashes[i] = crypto.Keccak256Hash(r.Txs[i].Raw)
	}
	return &protocol.Request{Kind: protocol.KindReceipt, ID: promise.RequestID(hashes, r.Salt), AnySalt: r.AnySalt}
}
