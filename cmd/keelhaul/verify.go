package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

type verifyCmd struct {
	receiptArg
	Network string      `type:"existingfile" placeholder:"FILE" help:"A saved result of keelhaul_network. With it, no node is asked."`
	Tx      signedTxs   `placeholder:"HEX" help:"Also check that it answers these signed transactions, with a fair penalty and deadline."`
	Salt    common.Hash `placeholder:"HEX" help:"The salt with which they were sent."`
	JSON    bool        `help:"Print {valid, promiseHash, signer} or {valid, error}."`
	nodeFlags
}

func (c *verifyCmd) Run(ctx context.Context) error {
	network, err := c.network(ctx)
	if err != nil {
		return err
	}
	receipt, err := c.verify(network)
	if err != nil {
		if c.JSON {
			_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"valid": false, "error": err.Error()}) // The exit code says it too.
		}
		return err
	}
	signer, _ := network.Domain.Signer(receipt.Batch, receipt.Signature) // It has been verified.
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"valid": true, "promiseHash": receipt.Promise.Hash(), "signer": signer})
	}
	fmt.Printf("The receipt is valid: %s signed promise %d.\n", signer, receipt.Promise.Sequence)
	describe(network, receipt)
	return nil
}

func (c *verifyCmd) verify(network *client.Network) (*promise.Receipt, error) {
	receipt, err := c.read()
	if err != nil {
		return nil, err
	}
	if len(c.Tx) > 0 {
		return receipt, network.Check(receipt, client.Request{Txs: c.Tx.list(), Options: client.Options{Salt: c.Salt}})
	}
	return receipt, receipt.Verify(network.Domain, network.Signers)
}

func (c *verifyCmd) network(ctx context.Context) (*client.Network, error) {
	if c.Network == "" {
		gateways, err := c.dial(ctx)
		if err != nil {
			return nil, err
		}
		return gateways.Network(), nil
	}
	text, err := os.ReadFile(c.Network)
	if err != nil {
		return nil, err
	}
	network := new(client.Network)
	if err := json.Unmarshal(text, network); err != nil {
		return nil, fmt.Errorf("%s should hold the result of keelhaul_network: %w", c.Network, err)
	}
	return network, nil
}
