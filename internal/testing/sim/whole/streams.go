package whole

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// followPromises follows the promises with the Go client, until ctx ends. It must get each once, and in order (G40).
func (r *readers) followPromises(ctx context.Context) {
	gateways := r.of(config.Gateway)
	var last promise.Sequence
	record := client.NewRecord(gateways[0].URL(), gateways[1].URL())
	for recorded, err := range record.Promises(ctx, client.Filter{From: 1}) {
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			r.judge.violate(nothingLost, "a subscription ended: %v", err)
			return
		}
		next := recorded.Promise.Sequence
		if next <= last || (next > last+1 && !r.promises.wasOverriddenSince(0)) {
			r.judge.violate(promiseOrder, "a subscription gave promise %d after promise %d", next, last)
		}
		last = next
		r.judge.witness(promisedOnce, "a subscription", fmt.Sprintf("promise %d", last), recorded.Promise.Hash())
	}
}

// followVerdicts asks a chain about a promise as soon as an oracle calls it honored. The chain must know.
func (r *readers) followVerdicts(ctx context.Context) {
	var checkedBlock uint64
	for judged, err := range client.NewRecord(r.of(config.Oracle)[0].URL()).Verdicts(ctx, client.Filter{From: 1}) {
		p := r.promises.byHash[judged.PromiseHash]
		if err != nil || p == nil || judged.Status != client.Honored || judged.SettlementBlock == checkedBlock {
			continue
		}
		checkedBlock = judged.SettlementBlock
		leg := anyOf(p.Legs...)
		chain := r.nodeOfChain(leg.ChainID)
		number := anyOf[any](hexutil.Uint64(leg.BlockNumber), "finalized")
		block, err := r.chainBlock(chain, number)
		if ctx.Err() == nil &&
			(err == errNoSuchBlock || (err == nil && uint64(block.Number) < uint64(leg.BlockNumber))) {
			r.judge.violate(oneHistory, "promise %d is honored in block %d, and %s's block %v is %v",
				p.Sequence, leg.BlockNumber, chain, number, block)
		}
	}
}

// followBlocks polls a filter at the gateways. It must get every block, unless a poll fails.
func (r *readers) followBlocks(ctx context.Context) {
	const pollPause = 500 * time.Millisecond
	chainID := r.Genesis.Chains[0].ChainID
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, pollPause) {
		var filter string
		var last common.Hash
		err := call(r.walletURL(chainID), &filter, "eth_newBlockFilter")
		for ; err == nil && ctx.Err() == nil; rpcclient.Sleep(ctx, pollPause) {
			var hashes []common.Hash
			err = call(r.walletURL(chainID), &hashes, "eth_getFilterChanges", filter)
			for _, hash := range hashes {
				var block *chainBlock
				_ = call(r.walletURL(chainID), &block, "eth_getBlockByHash", hash, false) // An error leaves it nil.
				if block != nil && last != (common.Hash{}) && block.ParentHash != last {
					r.judge.violate(nothingLost, "a filter skipped the block before %d", block.Number)
				}
				last = hash
			}
		}
	}
}
