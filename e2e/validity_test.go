package e2e

import (
	"bytes"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// floorData is call data for which EIP-7623's floor, 21,130 gas, is above the 21,052 that EIP-2028 asks.
var floorData = hexutil.Bytes{0xc0, 0xff, 0xee, 0x00}

const floorGas = 21_130

// calldata returns an edit that sets a transaction's data.
func calldata(data []byte) edit { return func(tx *types.DynamicFeeTx) { tx.Data = data } }

// feeCap offers the base fee alone, so the transaction's own price is low however high its cap is.
func feeCap(wei *big.Int) edit {
	return func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = nil, wei }
}

// creation turns a transaction into a contract creation with that many bytes of init code.
func creation(initCodeBytes int) edit {
	return func(tx *types.DynamicFeeTx) {
		tx.To, tx.Gas, tx.Data = nil, 3_000_000, bytes.Repeat([]byte{1}, initCodeBytes)
	}
}

// TestNothingThatEthereumRejectsIsPromised sends transactions just beyond Ethereum's rules on gas, balance and size.
// Both endpoints must refuse each one, and transactions exactly at the limits must be honored (G9, G43).
func TestNothingThatEthereumRejectsIsPromised(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	g := connect(t, network.Gateway(0))

	// With 100,000 gas, this cap reserves 1 ether of the 1,000 that an address has.
	capOfOneEther := []edit{gas(100_000), feeCap(big.NewInt(params.Ether / 100_000))}
	value := func(wei *big.Int) edit { return func(tx *types.DynamicFeeTx) { tx.Value = wei } }
	oneWeiTooMuch := new(big.Int).Add(ether(999), common.Big1)
	powerOfTwo := func(exponent uint) *big.Int { return new(big.Int).Lsh(common.Big1, exponent) }

	for name, c := range map[string]struct {
		edits  []edit
		code   int
		reason string
	}{
		"gas below the floor": {[]edit{calldata(floorData), gas(floorGas - 1)}, -32602, "gas_too_low"},
		"a cap beyond the balance": {append([]edit{value(oneWeiTooMuch)}, capOfOneEther...), -32003,
			"insufficient_funds"},
		"gas times cap wraps to 0":   {[]edit{gas(1 << 16), feeCap(powerOfTwo(240))}, -32003, "insufficient_funds"},
		"it wraps to 0 in 128 bits":  {[]edit{gas(1 << 16), feeCap(powerOfTwo(112))}, -32003, "insufficient_funds"},
		"init code over the bound":   {[]edit{creation(params.MaxInitCodeSize + 1)}, -32602, "too_large"},
		"init code within the bound": {[]edit{creation(params.MaxInitCodeSize)}, -32602, "unsupported"},
		"a creation with no code":    {[]edit{creation(0)}, -32602, "unsupported"},
	} {
		t.Run(name, func(t *testing.T) {
			a := g.newAccount()
			invalid := a.peekTx(ferrow, c.edits...)
			g.refuses(t, bundle(a.peekTx(quay), invalid), c.code, c.reason)
			equal(t, "the wallet endpoint's reason", g.sendAsWallet(t, ferrow, invalid), c.reason)
		})
	}

	t.Run("the limits themselves are valid", func(t *testing.T) {
		estimate := call[hexutil.Uint64](t, g.chainURL(ferrow), "eth_estimateGas",
			map[string]any{"to": common.Address{1}, "data": floorData})
		equal(t, "the estimate of gas", estimate, floorGas)
		g.checkHonored(t, g.promise(t, bundle(
			g.newAccount().nextTx(ferrow, calldata(floorData), gas(floorGas)),
			g.newAccount().nextTx(ferrow, append([]edit{value(ether(999))}, capOfOneEther...)...),
		)))
	})

	t.Run("half a request id finds no receipt", func(t *testing.T) {
		id := g.promise(t, bundle(g.newAccount().nextTx(brindle))).Promise.RequestID
		for _, changed := range []int{0, 15, 16, 31} {
			other := id
			other[changed] ^= 1
			found := call[*promise.Receipt](t, g.url, "keelhaul_getReceipt", other)
			check(t, expect(found == nil, "an id that differs in byte %d finds a receipt", changed))
		}
		check(t, expect(call[*promise.Receipt](t, g.url, "keelhaul_getReceipt", id) != nil,
			"the whole id finds no receipt"))
	})
}

// sendAsWallet sends a transaction to its chain's wallet endpoint until it is decided. It returns the reason for
// refusing it, which is empty if it was promised.
func (g *gateway) sendAsWallet(t *testing.T, chain int, tx *types.Transaction) string {
	t.Helper()
	var got answer
	harness.Eventually(t, "the transaction is decided", func() error {
		err := jsonrpc.Call(t.Context(), g.chainURL(chain), nil, "eth_sendRawTransaction", bundle(tx).Txs[0])
		got.Error, _ = errors.AsType[*jsonrpc.Error](err)
		refused := got.Error != nil && !got.isTransient()
		decided := err == nil || refused
		return expect(decided, "%w", err)
	})
	return got.reason()
}
