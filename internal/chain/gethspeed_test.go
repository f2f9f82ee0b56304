package chain

import (
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// BenchmarkSlowContracts measures how fast the engine gets through blocks of the slowest known loops. The book's
// slowestGasPerSecond must stay below every result.
func BenchmarkSlowContracts(b *testing.B) {
	ones := "7f" + strings.Repeat("fd", 32) // PUSH32
	store := func(offset int, push string) string { return fmt.Sprintf("%s61%04x52", push, offset) }
	precompile := func(address, size int) string { return fmt.Sprintf("5f5f61%04x5f61%04x5afa50", size, address) }
	infinity := "60c060f81b"
	const kzgHashOfZero = "7f010657f37554c781402a22917dee2f75def7ab966d7b770905398eba3c444014"
	// Each loop that calls a precompile puts the remaining gas in its input, so that geth's cache is of no use.
	for name, code := range map[string]struct{ setup, loop string }{
		"jumpdest": {"", strings.Repeat("5b", 500)},
		"keccak":   {"", strings.Repeat("5a5f5260875f2050", 50)},
		"mulmod":   {ones + "80600119" + "17", strings.Repeat("8181800950", 100)},
		"balance":  {"", strings.Repeat("5a3150", 50)},
		"sstore":   {"", "5a5a55"},
		"create":   {"", "5f5f5ff050"},
		"identity": {"", precompile(4, 0)},
		"modexp": {
			store(0, "6020") + store(32, "6020") + store(64, "6020") + store(128, ones) + store(160, "600119"),
			store(96, "5a19") + precompile(5, 192),
		},
		"kzg": {store(0, kzgHashOfZero) + store(96, infinity) + store(144, infinity), store(32, "5a") + precompile(10, 192)},
	} {
		b.Run(name, func(b *testing.B) {
			const txs, gas = 2, 16_000_000
			r := newEVMRig(b, 0)
			initCode := common.FromHex(fmt.Sprintf("%s5b%s61%04x56", code.setup, code.loop, len(code.setup)/2))
			order := &Order{Header: protocol.Header{Number: 1, ParentHash: r.state.head().hash}}
			for nonce := range uint64(txs) {
				raw := alice.pay(nonce, func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = nil, gas, initCode })
				order.Legs = append(order.Legs, blockstore.Leg{From: alice.address, Raw: raw})
			}
			for round := int64(0); b.Loop(); round++ {
				order.Header.TxRoot = common.BigToHash(big.NewInt(round)) // geth would not execute a block that it knows.
				_, err := r.adapter.execute(b.Context(), order)
				want(b, "error", err, nil)
			}
			b.ReportMetric(float64(b.N)*txs*gas/1e6/b.Elapsed().Seconds(), "Mgas/s")
		})
	}
}
