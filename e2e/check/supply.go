package main

import (
	"context"
	"errors"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
)

// This file records and judges the sum of all accounts on each chain (G51).

// supplyInterval is long, because a chain does nothing else while it adds up its accounts.
const supplyInterval = 20 * time.Second

// A Supply is the answer of keelhaul_getSupply, from the chain's node at URL. Gain is modulo 2^256.
type Supply struct {
	URL                 string
	ChainID, FinalBlock number
	Gain                *hexutil.Big
}

// readSupply records the sum of the accounts at a chain's node.
func (r *recorder) readSupply(ctx context.Context, url string) error {
	if r.isPublic() { // The nodes of a public network give none.
		return nil
	}
	chainID, idErr := await[number](ctx, []string{url}, "eth_chainId")
	supply, err := await[Supply](ctx, []string{url}, "keelhaul_getSupply")
	if err := errors.Join(idErr, err); err != nil {
		return err
	}
	supply.URL, supply.ChainID = url, chainID
	r.locked(func() { r.recording.Supplies = append(r.recording.Supplies, supply) })
	return nil
}

// checkSupplies checks that between any two sums, a chain's accounts have gained exactly the payouts that its blocks
// list. A block without payments is of a release that burned fees, so a sum at such a block is left out.
func (j *judge) checkSupplies() {
	paysFees := map[blockID]bool{}
	for _, s := range j.settlementBlocks {
		for _, header := range s.RollupBlocks {
			paysFees[blockID{header.ChainID, header.Number}] = len(header.Payments) > 0
		}
	}
	first := map[number]*big.Int{} // The key is a chain ID.
	for _, s := range j.Supplies {
		if !paysFees[blockID{s.ChainID, s.FinalBlock}] {
			continue
		}
		rest := new(big.Int).Set(s.Gain.ToInt())
		for _, c := range j.credits {
			if c.block.chainID == s.ChainID && c.block.number <= s.FinalBlock {
				rest.Sub(rest, c.amount)
			}
		}
		rest = math.U256(rest)
		if first[s.ChainID] == nil {
			first[s.ChainID] = rest
			continue
		}
		j.expect(chainsConserve, rest.Cmp(first[s.ChainID]) == 0,
			"less its payouts, %+v comes to %v, and at first to %v", s, rest, first[s.ChainID])
	}
}
