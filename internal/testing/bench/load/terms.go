package load

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// termsOf returns what a bound request names. The penalty is less than any request's fees buy.
func (g *Generator) termsOf(r *history.Request) (beneficiary common.Address, penalty uint256.Int) {
	return g.keys.addresses[r.Legs[0].Recipient], uint256.Int{params.TxGas*gasPrice - uint64(r.Sender)}
}

// bind binds a request's transactions to each other and to its terms.
func (g *Generator) bind(txs []transaction, r *history.Request) {
	var bundle promise.Bundle
	bundle.Beneficiary, bundle.Penalty = g.termsOf(r)
	bundle.MinPenalty = bundle.Penalty
	key, digests := new(common.Hash), make([]common.Hash, len(txs))
	keccak.SumAll(digests, func(i int, raw []byte) []byte {
		txs[i].binding, txs[i].gas = key, txs[i].gas+promise.BindingGas
		return txs[i].appendTo(raw, nil)
	})
	for _, digest := range digests {
		bundle.Legs = append(bundle.Legs, promise.BundleLeg{Sender: g.keys.addresses[r.Sender], Digest: digest})
	}
	*key = bundle.Hash()
}

// appendTerms appends the members that give a bound request's terms. A hijacker changes the beneficiary.
func (g *Generator) appendTerms(call []byte, r *history.Request) []byte {
	beneficiary, penalty := g.termsOf(r)
	if r.Kind == workload.Hijack {
		beneficiary[0]++
	}
	return fmt.Appendf(call, `,"penalty":"%#x","beneficiary":"%#x"`, penalty.Uint64(), beneficiary[:])
}
