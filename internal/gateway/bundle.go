package gateway

import (
	"context"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// sendBundle implements Flashbots' eth_sendBundle as a request for a promise. The bundle's hash is the request ID.
func (g *gateway) sendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	_, start, err := g.PrepareBundle(ctx, params)
	return start, err
}

// PrepareBundle implements ethrpc.Backend.
func (g *gateway) PrepareBundle(ctx context.Context, params []*fastjson.Value) ([]ethtx.Tx, jsonrpc.Start, error) {
	r, err := readBundle(g.genesis, params, time.Now(), g.node.Net.Tuning.Cutoff)
	if err != nil {
		return nil, nil, err
	}
	start := g.forward(ctx, r)
	return r.Txs, func(reply jsonrpc.Reply) {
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
	r = &protocol.Request{Kind: protocol.KindPromise, MaxBlocksAhead: genesis.DefaultBlocksAhead}
	r.Txs, err = readTransactions(rules, bundle.GetArray("txs"))
	if err != nil {
		return nil, err
	}
	chain := rules.ChainByID(r.Txs[0].ChainID)
	last := promise.BlockNumber(math.MaxUint64) // The maximum means that the bundle sets no limit.
	bundle.GetObject().Visit(func(name []byte, v *fastjson.Value) {
		if err != nil || v.Type() == fastjson.TypeNull {
			return
		}
		var limit uint64
		switch string(name) {
		case "minPenalty", "salt":
			err = readOption(name, v, r)
		case "replacementUuid":
			err = refusal.Malformed.Because("a promise cannot be replaced or cancelled, so leave out replacementUuid")
		case "minTimestamp":
			limit, err = readLimit(name, v)
			if limit > uint64(now.Unix()) {
				err = refusal.Malformed.Because("a bundle is promised at once, so send it when minTimestamp has come")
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
			// The other members concern reverts, refunds and builders, none of which exist in Keelhaul.
		}
	})
	switch {
	case last <= rules.BlockAt(chain, now.UnixMilli()):
		r = receiptLookupFor(r)
	case last < math.MaxUint64:
		r.LastBlock = last
		// The bundle's other chains get about as much time. closed is the newest block whose cut-off has passed.
		closed := rules.BlockAt(chain, now.Add(cutoff).UnixMilli())
		r.MaxBlocksAhead = min(uint64(max(last, closed+1)-closed), genesis.MaxBlocksAhead)
	}
	return r, err
}

// readLimit reads a block number or a time in seconds. Zero means that there is no limit. The bound of 2^48 keeps a
// time from overflowing when it is converted to milliseconds.
func readLimit(name []byte, v *fastjson.Value) (uint64, error) {
	n, ok := readQuantity(v)
	if !ok || n.BitLen() > 48 {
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
