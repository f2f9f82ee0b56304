package watch

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// chainLimit is short, so that a paused chain does not hold up the rest of the record.
const chainLimit = time.Second

// A rollupHeader is an item of a settlement block's rollupBlocks.
type rollupHeader struct {
	ChainID, Number, GasUsed              quantity
	Hash, ParentHash, TxRoot, StateDigest common.Hash
}

// collectRollup writes a final block to the history, as its chain gives it. A chain may be down, or may have been
// rebuilt without its old blocks: then the block comes from settlement, and the chain is asked again at the end.
func (w *Watcher) collectRollup(ctx context.Context, chain, index int, header *rollupHeader) error {
	number := promise.BlockNumber(header.Number)
	block, err := w.askChain(ctx, chain, number)
	if err != nil {
		if rereads := w.rereads[chain]; len(rereads) == 0 || rereads[len(rereads)-1]+genesis.MaxBlocksAhead < number {
			w.rereads[chain] = append(rereads, number)
		}
		err = retry(ctx, w.members, func(url string) (err error) {
			block, err = w.askSettlement(ctx, url, index, header)
			return err
		})
	}
	if err == nil {
		w.out.Blocks[chain].Add(block)
		w.final[chain] = number
	}
	return err
}

func (w *Watcher) askChain(ctx context.Context, chain int, number promise.BlockNumber) (*history.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, chainLimit)
	defer cancel()
	rules := w.run.Genesis.Chains[chain]
	node := w.nodes[slices.IndexFunc(w.nodes, func(n devnet.Node) bool { return n.Name == rules.Name })]
	var b struct {
		Hash, ParentHash, TransactionsRoot, StateRoot common.Hash
		GasUsed                                       quantity
		Transactions                                  []common.Hash
	}
	err := call(ctx, node.URL, &b, "eth_getBlockByNumber", quantity(number), false)
	header := protocol.Header{
		ChainID: rules.ChainID, Number: number, ParentHash: b.ParentHash, TxRoot: b.TransactionsRoot, StateDigest: b.StateRoot, GasUsed: uint64(b.GasUsed),
	}
	if b.GasUsed == 0 && b.TransactionsRoot == types.EmptyTxsHash {
		// The chain shows this root in place of the header's. The audit still holds the list against the block's hash.
		header.TxRoot = protocol.TxRoot(b.Transactions)
	}
	return &history.Block{Hash: b.Hash, RollupBlock: protocol.RollupBlock{Header: header, Hashes: b.Transactions}}, err
}

func (w *Watcher) askSettlement(ctx context.Context, url string, index int, h *rollupHeader) (*history.Block, error) {
	block := &history.Block{Hash: h.Hash}
	block.Header = protocol.Header{
		ChainID: uint64(h.ChainID), Number: promise.BlockNumber(h.Number), ParentHash: h.ParentHash, TxRoot: h.TxRoot, StateDigest: h.StateDigest, GasUsed: uint64(h.GasUsed),
	}
	for offset := new(quantity); offset != nil; {
		var page struct {
			Items []common.Hash
			Next  *quantity
		}
		which := map[string]any{"list": "hashes", "rollup": quantity(index), "offset": offset}
		if err := call(ctx, url, &page, "keelhaul_getSettlementBlock", quantity(w.height), which); err != nil {
			return nil, err
		}
		block.Hashes, offset = append(block.Hashes, page.Items...), page.Next
	}
	return block, nil
}

// reread asks each chain again for its last final block, and for some of those that it could not give before.
func (w *Watcher) reread(ctx context.Context) {
	for chain, numbers := range w.rereads {
		for _, number := range append(numbers, w.final[chain]) {
			if block, err := w.askChain(ctx, chain, number); err == nil && number > 0 {
				w.out.Sightings.Add(&history.Observation{At: w.now(), Subject: history.FinalBlock, Chain: uint8(chain), Number: uint64(number), Hash: block.Hash})
			}
		}
	}
}
