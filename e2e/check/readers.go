package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// startReaders starts one reader for each settlement member, oracle and chain. A reader is a goroutine that records
// what its node shows for each settlement block. Each node has its own, so that a node that is down delays no other.
func (r *recorder) startReaders(ctx context.Context, readers *sync.WaitGroup) {
	start := func(name string, read func(n number) error) {
		r.locked(func() { r.lastRead[name] = 0 })
		readers.Go(func() {
			for n := r.firstBlock; ; n++ {
				err := read(n)
				if ctx.Err() != nil {
					return
				}
				r.noteUnfinished(err)
				r.locked(func() { r.lastRead[name] = n })
			}
		})
	}
	for _, url := range r.Settlement {
		start(url, func(n number) error { return r.readSettlement(ctx, url, n) })
	}
	for _, url := range r.Oracles {
		start(url, func(n number) error { return r.readVerdicts(ctx, url, n) })
	}
	startChain := func(chain Chain) { start(chain.Name, func(n number) error { return r.readBlocks(ctx, chain, n) }) }
	chains := r.presentChains()
	for _, chain := range chains {
		startChain(chain)
	}
	readers.Go(func() { r.followNetwork(ctx, startChain) })
	if r.isExtended() {
		r.recording.Stream.ChainID = chains[len(chains)-1].ChainID
		readers.Go(func() { r.followStream(ctx) })
	}
	for _, url := range r.Chains {
		readers.Go(func() {
			for ctx.Err() == nil {
				_ = r.readSupply(ctx, url) // An old release gives no sum. Only the last one is required.
				sleep(ctx, supplyInterval)
			}
		})
	}
}

// readSettlement waits for settlement block n at the given URL, and adds the block to the checker's recording.
func (r *recorder) readSettlement(ctx context.Context, url string, n number) error {
	block, err := await[SettlementBlock](ctx, []string{url}, "keelhaul_getSettlementBlock", n)
	if err == nil {
		r.locked(func() { r.recording.Settlement[url] = append(r.recording.Settlement[url], block) })
	}
	return err
}

// readVerdicts records an oracle's verdicts for settlement block n, and the oracle's current collateral.
func (r *recorder) readVerdicts(ctx context.Context, url string, n number) error {
	verdicts, err := await[BlockVerdicts](ctx, []string{url}, "keelhaul_getVerdicts", n)
	if err != nil {
		return err
	}
	r.locked(func() { r.recording.Verdicts[url] = append(r.recording.Verdicts[url], verdicts) })
	collateral, err := await[Collateral](ctx, []string{url}, "keelhaul_collateral")
	if err == nil {
		r.locked(func() { r.recording.Collateral = append(r.recording.Collateral, collateral) })
	}
	return err
}

// readBlocks asks a chain for those of its blocks that became final in settlement block n.
func (r *recorder) readBlocks(ctx context.Context, chain Chain, n number) error {
	for index, header := range r.awaitHeaders(ctx, n) {
		if header.ChainID != chain.ChainID {
			continue
		}
		shown, err := awaitChain[struct {
			Hash         common.Hash
			Transactions []common.Hash
		}](ctx, r, chain, "eth_getBlockByNumber", header.Number, false)
		if errors.Is(err, errChainLeft) {
			shown.Hash = header.Hash
			shown.Transactions, err = r.readHashes(ctx, n, index)
		}
		if err != nil {
			return err
		}
		block := Block{ChainID: chain.ChainID, Number: header.Number, Hash: shown.Hash}
		var list []byte
		r.locked(func() {
			for position, hash := range shown.Transactions {
				list = append(list, hash[:]...)
				if r.own[hash] {
					location := Location{chain.ChainID, header.Number, number(position)}
					block.Own = append(block.Own, Leg{location, hash})
				}
			}
		})
		block.TxRoot = crypto.Keccak256Hash(list)
		r.locked(func() { r.recording.Blocks = append(r.recording.Blocks, block) })
	}
	return nil
}

// readHashes returns the transactions of a chain's block from the record, where the block has the given index in
// settlement block n. Only the record shows the last blocks of a chain that has left.
func (r *recorder) readHashes(ctx context.Context, n number, index int) (hashes []common.Hash, err error) {
	for offset := new(number); offset != nil; {
		which := map[string]any{"list": "hashes", "rollup": number(index), "offset": offset}
		page, err := await[struct {
			Items []common.Hash
			Next  *number
		}](ctx, r.Settlement, "keelhaul_getSettlementBlock", n, which)
		if err != nil {
			return nil, err
		}
		hashes, offset = append(hashes, page.Items...), page.Next
	}
	return hashes, nil
}

// awaitHeaders waits until some settlement member has shown block n, and returns the headers that the block made final.
// It returns nil if ctx ends first.
func (r *recorder) awaitHeaders(ctx context.Context, n number) (headers []Header) {
	for {
		found := false
		r.locked(func() {
			for _, blocks := range r.recording.Settlement {
				if i := int(n - r.firstBlock); i < len(blocks) && blocks[i].Number == n {
					headers = blocks[i].RollupBlocks
					found = true
				}
			}
		})
		if found || !sleep(ctx, 50*time.Millisecond) {
			return headers
		}
	}
}
