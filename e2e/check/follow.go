package main

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// follow gives every settlement member, oracle and chain a follower of its own, so that one that is down delays no other.
func (r *recorder) follow(ctx context.Context, followers *sync.WaitGroup) {
	start := func(name string, read func(n number) error) {
		r.locked(func() { r.reached[name] = 0 })
		followers.Go(func() {
			for n := r.first; ; n++ {
				err := read(n)
				if ctx.Err() != nil {
					return
				}
				r.note(err)
				r.locked(func() { r.reached[name] = n })
			}
		})
	}
	for _, url := range r.Settlement {
		start(url, func(n number) error { return r.readSettlement(ctx, url, n) })
	}
	for _, url := range r.Oracles {
		start(url, func(n number) error { return r.readVerdicts(ctx, url, n) })
	}
	for _, chain := range r.network.Chains {
		start(chain.Name, func(n number) error { return r.readBlocks(ctx, chain, n) })
	}
}

func (r *recorder) readSettlement(ctx context.Context, url string, n number) error {
	block, err := await[SettlementBlock](ctx, []string{url}, "keelhaul_getSettlementBlock", n)
	if err == nil {
		r.locked(func() { r.record.Settlement[url] = append(r.record.Settlement[url], block) })
	}
	return err
}

func (r *recorder) readVerdicts(ctx context.Context, url string, n number) error {
	verdicts, err := await[Verdicts](ctx, []string{url}, "keelhaul_getVerdicts", n)
	if err != nil {
		return err
	}
	r.locked(func() { r.record.Verdicts[url] = append(r.record.Verdicts[url], verdicts) })
	collateral, err := await[Collateral](ctx, []string{url}, "keelhaul_collateral")
	if err == nil {
		r.locked(func() { r.record.Collateral = append(r.record.Collateral, collateral) })
	}
	return err
}

// readBlocks asks a chain for those of its blocks that became final in settlement block n.
func (r *recorder) readBlocks(ctx context.Context, chain Chain, n number) error {
	for _, header := range r.finalAt(ctx, n) {
		if header.ChainID != chain.ChainID {
			continue
		}
		shown, err := await[struct {
			Hash         common.Hash
			Transactions []common.Hash
		}](ctx, r.chainURLs(chain), "eth_getBlockByNumber", header.Number, false)
		if err != nil {
			return err
		}
		block := Block{ChainID: chain.ChainID, Number: header.Number, Hash: shown.Hash}
		var list []byte
		r.locked(func() {
			for position, hash := range shown.Transactions {
				if list = append(list, hash[:]...); r.own[hash] {
					block.Own = append(block.Own, Leg{Place{chain.ChainID, header.Number, number(position)}, hash})
				}
			}
		})
		block.TxRoot = crypto.Keccak256Hash(list)
		r.locked(func() { r.record.Blocks = append(r.record.Blocks, block) })
	}
	return nil
}

// finalAt waits until some member has shown settlement block n.
func (r *recorder) finalAt(ctx context.Context, n number) (headers []Header) {
	for found := false; !found && sleep(ctx, 50*time.Millisecond); {
		r.locked(func() {
			for _, blocks := range r.record.Settlement {
				if i := int(n - r.first); i < len(blocks) && blocks[i].Number == n {
					headers, found = blocks[i].RollupBlocks, true
				}
			}
		})
	}
	return headers
}
