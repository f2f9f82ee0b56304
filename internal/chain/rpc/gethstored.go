package rpc

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// The node's own log says which blocks exist, and which of them has a transaction. The engine only renders what the node names, so
// nothing that it has lost can become a null.

// An answer of over smallAnswerBytes is charged to its client before the engine makes it, and waits among the bulky ones. That
// leaves the hashes of the fullest block small, which wallets read before each send.
const smallAnswerBytes = 3 << 20

// ofBlock returns a method that reads the block which its first parameter selects, or answers null.
func (r *gethReads) ofBlock(name string) jsonrpc.Method {
	return withPrunedCode(func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var which blockTag
		if err := p[:min(len(p), 1)].Bind(&which); err != nil {
			return nil, err
		}
		if name == "eth_getBlockReceipts" && len(p) > 1 {
			return nil, p.Bind(&which)
		}
		b, err := r.shownBlock(ctx, &which)
		if b == nil {
			return nil, err
		}
		number := b.Header.Number
		if name == "eth_getHeaderByNumber" {
			return r.readBlocks(ctx, number, number, name, withBlock(p, 0, number)...)
		}
		return r.readStored(ctx, b, engineapi.StoredRead{Method: name, Params: append([]json.RawMessage{[]byte(`"latest"`)}, p[1:]...)})
	})
}

// ofTransaction returns a method that finds a transaction of a shown block by its hash, or answers null.
func (r *gethReads) ofTransaction(name string) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var hash common.Hash
		if err := p.Bind(&hash); err != nil {
			return nil, err
		}
		b, _, err := r.locate(ctx, hash)
		if b == nil {
			return nil, err
		}
		result, err := r.readStored(ctx, b, engineapi.StoredRead{Tx: &hash, Method: name, Params: p})
		if err != nil || string(result) == "null" {
			return nil, err
		}
		return result, nil
	}
}

// locateInEngine follows a look-up that has found nothing in the node's index, which lacks the fillers and an archive's oldest
// blocks. indexErr is its error, which stands unless the engine finds the hash, or has every block.
func (r *gethReads) locateInEngine(ctx context.Context, hash common.Hash, indexErr error) (_ promise.BlockNumber, found bool, _ error) {
	h, err := r.heads()
	if err != nil {
		return 0, false, err
	}
	isWhole := false
	isEnough := func(k engineapi.Kept) bool { isWhole = k.Blocks <= 1; return true }
	result, err := r.readIf(ctx, h.latest, isEnough, engineapi.MethodLocate, hash)
	var which *blockTag
	if err == nil {
		err = json.Unmarshal(result, &which)
	}
	switch {
	case err != nil:
		return 0, false, err
	case which != nil:
		return which.number, true, nil
	case isWhole:
		return 0, false, nil
	}
	return 0, false, indexErr
}

// readStored has the engine answer a read of a shown block, in its turn.
func (r *gethReads) readStored(ctx context.Context, b *history.Block, read engineapi.StoredRead) (jsonrpc.Encoded, error) {
	read.Number, read.Hash, read.RoomBytes = uint64(b.Header.Number), b.Hash, smallAnswerBytes
	call := func(ctx context.Context) (jsonrpc.Encoded, error) {
		return r.readBlocks(ctx, b.Header.Number, b.Header.Number, engineapi.MethodReadStored, read)
	}
	result, err := inTurnOf(ctx, r.stored, call)
	needsRoom, isLarge := errors.AsType[*geth.Error](err)
	if !isLarge {
		return result, err
	}
	if err := json.Unmarshal(needsRoom.Data, &read.RoomBytes); err != nil {
		return nil, err
	}
	if read.RoomBytes > rpcclient.MaxAnswerBytes {
		return nil, refusal.TooLarge.Saying("the answer would have about %d MiB; read the block's transactions one by one", read.RoomBytes>>20)
	}
	return inTurnOf(ctx, r.bulky, func(ctx context.Context) (jsonrpc.Encoded, error) {
		client := ratelimit.Of(ctx)
		if !client.Hold(fairqueue.Of(ctx), int64(read.RoomBytes)) {
			return nil, refusal.Overloaded.Because("there is no room for an answer of %d MiB", read.RoomBytes>>20)
		}
		defer client.Release(int64(read.RoomBytes)) // From here on, the server charges for the answer.
		return call(ctx)
	})
}

// inTurnOf is inEngine for a read.
func inTurnOf(ctx context.Context, turns *fairqueue.Queue, read func(context.Context) (jsonrpc.Encoded, error)) (result jsonrpc.Encoded, err error) {
	err = inEngine(ctx, turns, func(watched context.Context) error {
		result, err = read(watched)
		return err
	})
	return result, err
}
