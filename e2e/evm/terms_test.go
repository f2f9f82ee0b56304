package evm

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
)

// aBoundBundleRunsOnGeth sends a bound bundle with a named cover, at the quoted prices (G48, G49).
func aBoundBundleRunsOnGeth(t *testing.T, network *harness.Network) {
	ctx := t.Context()
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	key, err := crypto.HexToECDSA(tenthKey)
	must(t, err)
	options := client.Options{Penalty: big.NewInt(1e16), Beneficiary: common.Address{0xc0}}
	calls := []client.Call{{Chain: "quay", To: common.Address{0xfd}}, {Chain: "tallis", Data: []byte{1, 2}, Gas: 90_000}}
	quote, err := c.Quote(ctx, options, calls...)
	must(t, err)
	for i, leg := range quote.Legs {
		calls[i].MaxGasPrice = leg.GasPrice.Uint64()
	}
	swap := c.Pipeline(ctx, key).Send(options, calls...)
	receipt, err := swap.Wait()
	must(t, err)
	if _, err := c.Promise(ctx, swap.Txs()[1:], client.Options{}); !errors.Is(err, client.ErrBundleRequired) {
		t.Errorf("a leg alone got %v", err)
	}
	if verdict, err := c.WaitVerdict(ctx, receipt); err != nil || verdict.Status != client.Honored {
		t.Errorf("the verdict is %+v, %v", verdict, err)
	}
}
