package machine

import (
	"crypto/elliptic"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// BenchmarkSlowContracts measures how fast the engine gets through blocks of the slowest known loops.
// genesis.SlowestGasPerSecond must stay below every result.
func BenchmarkSlowContracts(b *testing.B) {
	ones := "7f" + strings.Repeat("fd", 32) // PUSH32
	store := func(offset int, push string) string { return fmt.Sprintf("%s61%04x52", push, offset) }
	call := func(address, in, size, out, outSize int) string {
		return fmt.Sprintf("61%04x61%04x61%04x61%04x61%04x5afa50", outSize, out, size, in, address)
	}
	precompile := func(address, size int) string { return call(address, 0, size, 0, 0) }
	// These write a point of BLS12-381 that follows from the remaining gas.
	g1 := func(out int) string { return store(1056, "5a") + call(0x10, 1024, 64, out, 128) }
	g2 := func(out int) string { return store(1056, "5a") + call(0x11, 1024, 128, out, 256) }
	words := func(offset int, numbers ...*big.Int) (code string) {
		for i, n := range numbers {
			code += store(offset+32*i, fmt.Sprintf("7f%064x", n))
		}
		return code
	}
	_, _, _, q := bn254.Generators()
	bnG1 := func(offset int) string { return store(offset, "6001") + store(offset+32, "6002") }
	bnG2 := words(64, q.X.A1.BigInt(new(big.Int)), q.X.A0.BigInt(new(big.Int)), q.Y.A1.BigInt(new(big.Int)), q.Y.A0.BigInt(new(big.Int)))
	k1, r1 := crypto.S256().Params(), elliptic.P256().Params()
	infinity := "60c060f81b"
	const kzgHashOfZero = "7f010657f37554c781402a22917dee2f75def7ab966d7b770905398eba3c444014"
	// Each loop that calls a precompile puts the remaining gas in its input, so that geth's cache is of no use.
	for name, code := range map[string]struct{ setup, loop string }{
		"jumpdest": {"", strings.Repeat("5b", 500)},
		"keccak":   {"", strings.Repeat("5a5f5260875f2050", 50)},
		"mulmod":   {ones + "80600119" + "17", strings.Repeat("8181800950", 100)},
		"balance":  {"", strings.Repeat("5a3150", 50)},
		"missing":  {"", strings.Repeat("5f5f5f5f60ff5af450", 50)}, // DELEGATECALL of an account that does not exist
		"sstore":   {"", "5a5a55"},
		"create":   {"", "5f5f5ff050"},
		"identity": {"", precompile(4, 0)},
		"modexp": {
			store(0, "6020") + store(32, "6020") + store(64, "6020") + store(128, ones) + store(160, "600119"),
			store(96, "5a19") + precompile(5, 192),
		},
		"modexp-long": {
			store(0, "6008") + store(32, "6070") + store(64, "6008") + store(128, ones) + store(160, ones) + store(192, "600119"),
			store(96, "5a19") + precompile(5, 224),
		},
		"ecrecover":   {store(32, "601b") + words(64, k1.Gx, k1.Gy), store(0, "5a") + precompile(1, 128)},
		"p256":        {words(32, r1.Gx, r1.Gy, r1.Gx, r1.Gy), store(0, "5a") + precompile(0x100, 160)},
		"blake2":      {store(0, "61ffff60e01b"), store(32, "5a") + precompile(9, 213)},
		"bn-add":      {bnG1(0) + bnG1(64), call(6, 0, 128, 0, 64)},
		"bn-mul":      {bnG1(0) + store(64, ones), call(7, 0, 96, 0, 64)},
		"bn-pairing":  {bnG1(0) + bnG2, call(7, 0, 96, 0, 64) + precompile(8, 192)},
		"bls-map1":    {"", g1(0)},
		"bls-map2":    {"", g2(0)},
		"bls-add1":    {g1(0) + g1(128), call(0x0b, 0, 256, 0, 128)},
		"bls-add2":    {g2(0) + g2(256), call(0x0d, 0, 512, 0, 256)},
		"bls-mul1":    {g1(0) + store(128, ones), call(0x0c, 0, 160, 0, 128)},
		"bls-mul2":    {g2(0) + store(256, ones), call(0x0e, 0, 288, 0, 256)},
		"bls-pairing": {g2(128), g1(0) + precompile(0x0f, 384)},
		"kzg":         {store(0, kzgHashOfZero) + store(96, infinity) + store(144, infinity), store(32, "5a") + precompile(10, 192)},
	} {
		b.Run(name, func(b *testing.B) {
			const txs, gas = 2, 16_000_000
			r := newEVMRig(b, 0)
			initCode := common.FromHex(fmt.Sprintf("%s5b%s61%04x56", code.setup, code.loop, len(code.setup)/2))
			order := &engine.Order{Header: protocol.Header{Number: 1, ParentHash: r.state.Head().Hash}}
			for nonce := range uint64(txs) {
				raw := Alice.Pay(nonce, func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = nil, gas, initCode })
				order.Legs = append(order.Legs, blockstore.Leg{From: Alice.Address, Raw: raw})
			}
			for round := int64(0); b.Loop(); round++ {
				order.Header.TxRoot = common.BigToHash(big.NewInt(round)) // geth would not execute a block that it knows.
				_, err := r.adapter.ExecuteNow(b.Context(), order)
				Want(b, "error", err, nil)
			}
			b.ReportMetric(float64(b.N)*txs*gas/1e6/b.Elapsed().Seconds(), "Mgas/s")
		})
	}
}
