package load

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	keelhaul "github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// On an EVM chain, every leg is a transfer of one ERC-20 token, which the generator deploys before the run.

//go:embed token/Token.hex
var tokenCode string

const (
	// funderKey is that of the first account of the test mnemonic.
	funderKey = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
	// weiPerHolder pays for some 500 transfers, and weiPerHotHolder for 100,000.
	weiPerHolder, weiPerHotHolder = 2e16, 4e18
	holdersPerCall, gasPerHolder  = 100, 70_000
	deploymentGas                 = 2_000_000
	// fundingGasPrice is enough for calls that reserve far more gas than they surely pay for.
	fundingGasPrice = 10 * gasPrice
)

// appendTransfer appends the call data of transfer(to, amount). The amount differs for each serial number, but always has
// six bytes that are not zero. So the gas that a transfer surely pays for depends only on its recipient.
func appendTransfer(data []byte, to common.Address, serial uint64) []byte {
	var amount uint64
	for i := range 6 {
		amount = amount<<8 | 0x80 | serial>>(7*i)&0x7f
	}
	data = append(append(data, 0xa9, 0x05, 0x9c, 0xbb), make([]byte, 12)...)
	return binary.BigEndian.AppendUint64(append(append(data, to[:]...), make([]byte, 24)...), amount)
}

// paidGas returns the gas that buys a leg's penalty. On an EVM chain, that is the floor of EIP-7623.
func (g *Generator) paidGas(leg *history.Leg) uint64 {
	if !g.run.Genesis.Chains[leg.Chain].IsEVM() {
		return uint64(leg.Gas)
	}
	data := appendTransfer(nil, g.keys.addresses[leg.Recipient], 0)
	return params.TxGas + uint64(40*len(data)-30*bytes.Count(data, []byte{0}))
}

// hasResults reports whether each transfer of a request has the result of a success, with its one log.
func (k *checker) hasResults(r *history.Request, answer []byte) bool {
	parsed, _ := k.parser.ParseBytes(answer) // It has been read before.
	results := parsed.GetArray("result", "results")
	for i, leg := range r.Legs {
		isSuccess := i < len(results) && string(results[i].GetStringBytes("status")) == "0x1" && len(results[i].GetArray("logs")) == 1
		if k.Generator.run.Genesis.Chains[leg.Chain].IsEVM() && !isSuccess {
			return false
		}
	}
	return true
}

// DeployToken deploys the token of an EVM chain, and gives its holders tokens and ether. The hottest senders get more.
func (g *Generator) DeployToken(ctx context.Context, chain int) error {
	rules, key := &g.run.Genesis.Chains[chain], crypto.ToECDSAUnsafe(common.FromHex(funderKey))
	c, err := keelhaul.Dial(ctx, g.gateways...)
	if err != nil {
		return err
	}
	nonce, err := c.Nonce(ctx, rules.Name, crypto.PubkeyToAddress(key.PublicKey))
	if err != nil {
		return err
	}
	token := crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), nonce)
	g.tokens[chain] = token

	var txs []*types.Transaction
	add := func(tx types.LegacyTx) {
		tx.Nonce, tx.GasPrice = nonce+uint64(len(txs)), big.NewInt(fundingGasPrice)
		txs = append(txs, types.MustSignNewTx(key, types.NewEIP155Signer(new(big.Int).SetUint64(rules.ChainID)), &tx))
	}
	add(types.LegacyTx{Gas: deploymentGas, Data: common.FromHex(strings.TrimSpace(tokenCode))})
	each := big.NewInt(weiPerHotHolder)
	for holders := range slices.Chunk(g.keys.addresses[:min(workload.TokenHolders, len(g.keys.addresses))], holdersPerCall) {
		value := new(big.Int).Mul(each, big.NewInt(int64(len(holders))))
		add(types.LegacyTx{To: &token, Gas: holdersPerCall * gasPerHolder, Value: value, Data: fundData(holders)})
		each = big.NewInt(weiPerHolder)
	}
	perBlock := min(promise.MaxLegs, max(1, int(rules.GasLimit/(holdersPerCall*gasPerHolder))))
	for bundle := range slices.Chunk(txs, perBlock) {
		if err := g.include(ctx, c, rules, bundle); err != nil {
			return fmt.Errorf("fund the holders of the token on %s: %w", rules.Name, err)
		}
	}
	return nil
}

// fundData returns the call data of fund(holders).
func fundData(holders []common.Address) []byte {
	word := func(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
	data := slices.Concat(crypto.Keccak256([]byte("fund(address[])"))[:4], word(common.HashLength), word(len(holders)))
	for _, holder := range holders {
		data = append(data, common.LeftPadBytes(holder[:], common.HashLength)...)
	}
	return data
}

// include waits until some transactions are final, and fails if one has reverted.
func (g *Generator) include(ctx context.Context, c *keelhaul.Client, rules *genesis.Chain, txs []*types.Transaction) error {
	receipt, err := c.Promise(ctx, txs, keelhaul.Options{})
	if err == nil {
		_, err = c.WaitVerdict(ctx, receipt)
	}
	for i := 0; i < len(txs) && err == nil; i++ {
		var result struct{ Status hexutil.Uint64 }
		err = jsonrpc.Call(ctx, g.gateways[0]+"/chain/"+rules.Name, &result, "eth_getTransactionReceipt", txs[i].Hash())
		if err == nil && uint64(result.Status) != types.ReceiptStatusSuccessful {
			err = errors.New("a transaction has reverted, or missed its block")
		}
	}
	return err
}
