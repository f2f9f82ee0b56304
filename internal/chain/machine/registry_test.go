package machine

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAChangeOfTheGasLimitVoidsNoPromisedLeg(t *testing.T) {
	const small, large = 100_000, 1_000_000
	leg := Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Gas = 2 * small })
	t.Run("a raise of which only the sequencers know", func(t *testing.T) {
		r := newReadyRig(t)
		r.Genesis.Chains[0].GasLimit = small
		r.deliver("b", &protocol.Legs{Block: 1, Txs: [][]byte{leg}, PeakGasLimit: large})
		WantHashes(t, r.seal().Hashes, leg)
	})
	t.Run("a cut of which only the chain knows", func(t *testing.T) {
		r := newReadyRig(t)
		r.Genesis.Chains[0].GasLimit = large
		r.state.latestRules, _ = r.Genesis.SetChain(0, small, Carol, 0)
		r.Legs(1, 0, leg)
		full, next := r.seal(), r.seal()
		WantHashes(t, full.Hashes, leg)
		Want(t, "the full block's limit", full.Header.GasLimit, 2*small)
		shown := next.Header.Ethereum(r.Genesis, 0)
		Want(t, "the next block's limit", shown.GasLimit, small)
		Want(t, "its miner", shown.Coinbase, Carol)
	})
}

// Guarantees: G47.
func TestAMirrorTakesOnlyTheBlocksThatWereSealed(t *testing.T) {
	r := newReadyRig(t)
	r.Legs(1, 0, Alice.Pay(0), Alice.Pay(5), Bob.Pay(0))
	sealed := r.seal()
	for name, falsify := range map[string]func(*PublicBlock){
		"":                    func(*PublicBlock) {},
		"another transaction": func(b *PublicBlock) { b.Txs[2] = Alice.Pay(1) },
		"no void position":    func(b *PublicBlock) { b.Txs = []hexutil.Bytes{b.Txs[0], b.Txs[2]} },
		"another state":       func(b *PublicBlock) { b.Header.StateDigest = common.Hash{1} },
		"another parent":      func(b *PublicBlock) { b.Header.ParentHash = common.Hash{1} },
		"another number":      func(b *PublicBlock) { b.Header.Number = 0 },
	} {
		mirror, _ := NewMirror(r.Genesis, 0, nil)
		b := &PublicBlock{Header: genesis.Head(sealed.Header), Txs: []hexutil.Bytes{Alice.Pay(0), nil, Bob.Pay(0)}}
		falsify(b)
		err := mirror.Apply(b)
		Want(t, "whether a block is taken with "+name, err == nil, name == "")
		if _, hash := mirror.Head(); err == nil {
			Want(t, "the hash", hash, sealed.Header.Hash(r.Genesis))
			Want(t, "the recipient's account", mirror.Account(Carol), r.state.accounts.Get(Carol))
		}
	}
}
