package client_test

import (
	"context"
	"fmt"
	"log"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
)

// This asks a local network, on which every address has funds, for a bundle on two chains, and awaits its verdict.
func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, "http://127.0.0.1:8545", "http://127.0.0.1:8546")
	if err != nil {
		log.Fatal(err)
	}
	key, _ := crypto.GenerateKey()
	var bundle []*types.Transaction
	for _, name := range []string{"ferrow", "quay"} {
		chain, _ := c.Network().Chain(name)
		signer := types.LatestSignerForChainID(new(big.Int).SetUint64(chain.ChainID))
		bundle = append(bundle, types.MustSignNewTx(key, signer, &types.DynamicFeeTx{To: &common.Address{1}, Gas: 21_000, GasFeeCap: big.NewInt(1e9)}))
	}
	receipt, err := c.Promise(ctx, bundle, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	verdict, err := c.WaitVerdict(ctx, receipt)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(verdict.Status, verdict.Paid)
}
