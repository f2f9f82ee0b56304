package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAChangeOfTheGasLimitVoidsNoPromisedLeg(t *testing.T) {
	const small, large = 100_000, 1_000_000
	leg := alice.pay(0, func(tx *types.DynamicFeeTx) { tx.Gas = 2 * small })
	t.Run("a raise of which only the sequencers know", func(t *testing.T) {
		r := newReadyRig(t)
		r.genesis.Chains[0].GasLimit = small
		r.deliver("b", &protocol.Legs{Block: 1, Txs: [][]byte{leg}, PeakGasLimit: large})
		wantHashes(t, r.seal().Hashes, leg)
	})
	t.Run("a cut of which only the chain knows", func(t *testing.T) {
		r := newReadyRig(t)
		r.genesis.Chains[0].GasLimit = large
		r.state.latestRules, _ = r.genesis.SetChain(0, small, carol, 0)
		r.legs(1, 0, leg)
		full, next := r.seal(), r.seal()
		wantHashes(t, full.Hashes, leg)
		want(t, "the full block's limit", full.Header.GasLimit, 2*small)
		shown := next.Header.Ethereum(r.genesis, 0)
		want(t, "the next block's limit", shown.GasLimit, small)
		want(t, "its miner", shown.Coinbase, carol)
	})
}

func TestAMirrorTakesOnlyTheBlocksThatWereSealed(t *testing.T) {
	r := newReadyRig(t)
	r.legs(1, 0, alice.pay(0), alice.pay(5), bob.pay(0))
	sealed := r.seal()
	for name, falsify := range map[string]func(*PublicBlock){
		"":                    func(*PublicBlock) {},
		"another transaction": func(b *PublicBlock) { b.Txs[2] = alice.pay(1) },
		"no void position":    func(b *PublicBlock) { b.Txs = []hexutil.Bytes{b.Txs[0], b.Txs[2]} },
		"another state":       func(b *PublicBlock) { b.Header.StateDigest = common.Hash{1} },
		"another parent":      func(b *PublicBlock) { b.Header.ParentHash = common.Hash{1} },
		"another number":      func(b *PublicBlock) { b.Header.Number = 0 },
	} {
		mirror, _ := NewMirror(r.genesis, 0, nil)
		b := &PublicBlock{Header: genesis.Head(sealed.Header), Txs: []hexutil.Bytes{alice.pay(0), nil, bob.pay(0)}}
		falsify(b)
		err := mirror.Apply(b)
		want(t, "whether a block is taken with "+name, err == nil, name == "")
		if _, hash := mirror.Head(); err == nil {
			want(t, "the hash", hash, sealed.Header.Hash(r.genesis))
			want(t, "the recipient's account", mirror.Account(carol), r.state.accounts.Get(carol))
		}
	}
}
