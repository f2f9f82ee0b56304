package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

// This example gets one promise for transfers on two chains, and waits for its verdict. It needs a running network,
// such as the one that `make demo` starts.
func Example() {
	ctx := context.Background()
	key, err := crypto.GenerateKey() // On a local network, every address has funds.
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, "http://127.0.0.1:8545")
	if err != nil {
		log.Fatal(err)
	}

	friend := common.HexToAddress("0xca201")
	receipt, err := c.Pipeline(ctx, key).Send(client.Options{},
		client.Call{Chain: "ferrow", To: friend, Value: big.NewInt(1)},
		client.Call{Chain: "quay", To: friend, Value: big.NewInt(2)},
	).Wait()
	if err != nil {
		log.Fatal(err)
	}
	for _, leg := range receipt.Promise.Legs {
		fmt.Println("chain", leg.ChainID, "block", leg.BlockNumber, "position", leg.Position)
	}

	verdict, err := c.WaitVerdict(ctx, receipt)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(verdict.Status)
}

// This example tells apart the ways in which a request for signed transactions can end. It needs a running network.
func ExampleClient_Promise() {
	ctx := context.Background()
	c, err := client.Dial(ctx, "http://127.0.0.1:8545")
	if err != nil {
		log.Fatal(err)
	}
	txs := loadTestVector().txs

	receipt, err := c.Promise(ctx, txs, client.Options{MaxBlocksAhead: 1})
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		fmt.Println("the promise has sequence number", receipt.Promise.Sequence)
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("the request may have been promised; send it again unchanged to find out")
	case refused && refusal.Reason == client.ErrUnderpriced:
		fmt.Println("sign again with a gas price of at least", refusal.MinGasPrice)
	default:
		fmt.Println("the request failed:", err)
	}
}

// This example checks a receipt from the test vectors against rules that the caller supplies, and so trusts no gateway.
func ExampleNetwork_Check() {
	vector := loadTestVector()
	network := client.Network{
		Domain:          vector.domain,
		Signers:         vector.signers,
		GenesisTime:     time.Unix(1_800_000_000, 0),
		Slot:            2 * time.Second,
		SettlementBlock: time.Second,
		GraceBlocks:     30,
		PenaltyMultiple: 10,
		MaxPenalty:      big.NewInt(params.Ether),
		Chains: []client.Chain{
			{ChainID: 0x4273b9, BaseFee: params.GWei / 10},
			{ChainID: 0x4273bc, BaseFee: params.GWei / 10},
		},
	}

	fmt.Println(network.Check(vector.receipt, client.Request{Txs: vector.txs}))
	fmt.Println(network.Check(vector.receipt, client.Request{Txs: vector.txs[:1]}))
	// Output:
	// <nil>
	// invalid receipt: it answers another request
}

// A testVector is a valid receipt, with the transactions that it promises and the network that signed it.
type testVector struct {
	domain  promise.Domain
	signers []common.Address
	txs     []*types.Transaction
	receipt *promise.Receipt
}

func loadTestVector() testVector {
	text, err := os.ReadFile("../promise/testdata/receipts.json")
	if err != nil {
		log.Fatal(err)
	}
	var file struct {
		Domain  promise.Domain
		Signers []common.Address
		Valid   []struct {
			Txs     []hexutil.Bytes
			Receipt *promise.Receipt
		}
	}
	if err := json.Unmarshal(text, &file); err != nil {
		log.Fatal(err)
	}
	vector := testVector{domain: file.Domain, signers: file.Signers, receipt: file.Valid[0].Receipt}
	for _, raw := range file.Valid[0].Txs {
		tx := new(types.Transaction)
		if err := tx.UnmarshalBinary(raw); err != nil {
			log.Fatal(err)
		}
		vector.txs = append(vector.txs, tx)
	}
	return vector
}
