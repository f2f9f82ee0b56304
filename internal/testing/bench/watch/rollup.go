package watch

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// chainTimeout is short, so that a paused chain does not delay the collection of the rest of the record.
const chainTimeout = time.Second

// A rollupHeader is an item of a settlement block's rollupBlocks.
type rollupHeader struct {
	ChainID, Number, GasUsed              quantity
	Hash, ParentHash, TxRoot, StateDigest common.Hash
	GasLimit, DelayMs                     quantity
	FeeRecipient                          common.Address
	Executed                              genesis.EncodedHeader
}

// collectRollup writes a final block to the history, as its chain serves it. A chain may be down, or may have been
// rebuilt without its old blocks. The block then comes from settlement, and some such blocks are requested from the
// chain again at the end.
func (w *Watcher) collectRollup(ctx context.Context, chain, index int, header *rollupHeader) error {
	number := promise.BlockNumber(header.Number)
	block, err := w.blockFromChain(ctx, chain, number)
	if err != nil {
		if rereads := w.rereads[chain]; len(rereads) == 0 || rereads[len(rereads)-1]+genesis.MaxBlocksAhead < number {
			w.rereads[chain] = append(rereads, number)
		}
	}
	if served, isServed := block, err == nil; !isServed || header.Executed != "" {
		err = retry(ctx, w.members, func(url string) (err error) {
			block, err = w.blockFromSettlement(ctx, url, index, header)
			return err
		})
		if err == nil && isServed {
			takeContent(block, served)
		}
	}
	if err == nil {
		w.out.Blocks[chain].Add(block)
		w.final[chain] = number
	}
	return err
}

// takeContent gives an EVM chain's block from the record the hash and the transactions that geth has served, so that the
// audit finds any difference. Only the record has the header's other fields, and tells which transactions are fillers.
func takeContent(recorded, served *history.Block) {
	for i, hash := range recorded.Hashes[:min(len(recorded.Hashes), len(served.Hashes))] {
		if hash == (common.Hash{}) {
			served.Hashes[i] = hash
		}
	}
	recorded.Hash, recorded.Hashes = served.Hash, served.Hashes
}

func (w *Watcher) blockFromChain(ctx context.Context, chain int, number promise.BlockNumber) (*history.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, chainTimeout)
	defer cancel()
	rules := w.run.Genesis.Chains[chain]
	// The two nodes of a chain with a standby take turns, so the audit sees the blocks of both.
	nodes := slices.DeleteFunc(slices.Clone(w.nodes), func(n devnet.Node) bool {
		return n.Role != role.Chain || genesis.ChainNameOfNode(n.Name) != rules.Name
	})
	node := nodes[int(number)%len(nodes)]
	var b struct {
		Hash, ParentHash, TransactionsRoot, StateRoot common.Hash
		GasUsed, GasLimit, Timestamp                  quantity
		Miner                                         common.Address
		Transactions                                  []common.Hash
	}
	err := call(ctx, node.URL, &b, "eth_getBlockByNumber", quantity(number), false)
	header := protocol.Header{
		ChainID:      rules.ChainID,
		Number:       number,
		ParentHash:   b.ParentHash,
		TxRoot:       b.TransactionsRoot,
		StateDigest:  b.StateRoot,
		GasUsed:      uint64(b.GasUsed),
		FeeRecipient: b.Miner,
	}
	header.DelayMs = (uint64(b.Timestamp) - header.Time(w.run.Genesis, chain)) * 1000
	if uint64(b.GasLimit) != rules.FirstGasLimit() {
		header.GasLimit = uint64(b.GasLimit)
	}
	if b.GasUsed == 0 && b.TransactionsRoot == types.EmptyTxsHash {
		// For an empty block, the chain serves Ethereum's empty root in place of the header's. The audit still checks
		// the list of transactions against the block's hash.
		header.TxRoot = protocol.TxRoot(b.Transactions)
	}
	return &history.Block{Hash: b.Hash, RollupBlock: protocol.RollupBlock{Header: header, Hashes: b.Transactions}}, err
}

// blockFromSettlement reads, page by page, the rollup block at index in the settlement block that is being collected.
func (w *Watcher) blockFromSettlement(
	ctx context.Context, url string, index int, h *rollupHeader,
) (*history.Block, error) {
	block := &history.Block{Hash: h.Hash}
	block.Header = protocol.Header{
		ChainID:      uint64(h.ChainID),
		Number:       promise.BlockNumber(h.Number),
		ParentHash:   h.ParentHash,
		TxRoot:       h.TxRoot,
		StateDigest:  h.StateDigest,
		GasUsed:      uint64(h.GasUsed),
		GasLimit:     uint64(h.GasLimit),
		FeeRecipient: h.FeeRecipient,
		DelayMs:      uint64(h.DelayMs),
		Executed:     h.Executed,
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
		block.Hashes = append(block.Hashes, page.Items...)
		offset = page.Next
	}
	return block, nil
}

// reread requests from each chain its last final block, and some of the blocks that the chain could not serve before.
// The audit checks that they have not changed (G35).
func (w *Watcher) reread(ctx context.Context) {
	for chain, numbers := range w.rereads {
		for _, number := range append(numbers, w.final[chain]) {
			if block, err := w.blockFromChain(ctx, chain, number); err == nil && number > 0 {
				w.out.Observations.Add(&history.Observation{
					At:      w.now(),
					Subject: history.FinalBlock,
					Chain:   uint8(chain),
					Number:  uint64(number),
					Hash:    block.Hash,
				})
			}
		}
	}
}
