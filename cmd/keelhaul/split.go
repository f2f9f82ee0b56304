package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
)

type reportSplitCmd struct {
	Tx          signedTxs `required:"" placeholder:"HEX" help:"The bundle's signed transactions, in order. Also give the terms that they were signed for."`
	OtherTx     signedTx  `xor:"other" placeholder:"HEX" help:"A transaction that was promised in place of one of them."`
	Replacement signedTx  `xor:"other" placeholder:"HEX" help:"If an override has lost the promise: the final transaction that has taken the nonce of one of them."`
	limitFlags
	nodeFlags
}

func (c *reportSplitCmd) Run(ctx context.Context) error {
	if c.ExpiresIn != nil {
		return errors.New("a bundle's terms are absolute; give --expires-at in place of --expires-in")
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	request, err := c.request(ctx, gateways)
	if err != nil {
		return err
	}
	bundle, err := request.Bundle()
	if err != nil {
		return err
	}
	other := c.OtherTx.tx
	if c.Replacement.tx != nil {
		if other = legWithNonceOf(c.Replacement.tx, request.Txs); other == nil {
			return errors.New("no --tx has the sender, the chain and the nonce of --replacement")
		}
	}
	var refusals []error
	for i, tx := range request.Txs {
		switch err := gateways.ReportLostSplit(ctx, bundle, tx, other, c.Replacement.tx); {
		case err == nil:
			fmt.Printf("Leg %d was included without its bundle or its terms. The penalty is paid.\n", i)
		case errors.Is(err, client.ErrNoSplit):
			refusals = append(refusals, fmt.Errorf("leg %d: %w", i, err))
		default:
			return err
		}
	}
	if len(refusals) < len(request.Txs) {
		return nil
	}
	return errors.Join(refusals...)
}

// request returns the request that the flags describe. Its blocks have spelled out what --max-blocks-ahead meant when it was sent.
func (c *reportSplitCmd) request(ctx context.Context, gateways *client.Client) (request client.Request, err error) {
	terms := c.limitFlags
	terms.MaxBlocksAhead = nil
	request.Txs = c.Tx.list()
	if request.Options, err = terms.options(ctx, gateways, time.Now(), c.Tx.chainIDs()); err != nil {
		return request, err
	}
	lacksLastBlock := func(id uint64) bool {
		return !slices.ContainsFunc(request.Blocks, func(r client.BlockRange) bool { return r.ChainID == id && r.Max > 0 })
	}
	if c.MaxBlocksAhead != nil && slices.ContainsFunc(c.Tx.chainIDs(), lacksLastBlock) {
		return request, errors.New("a bundle's terms are absolute; beside --max-blocks-ahead, give each chain's --block, as send has printed them")
	}
	return request, nil
}

// legWithNonceOf returns the leg whose nonce a transaction has taken, or nil.
func legWithNonceOf(tx *types.Transaction, legs []*types.Transaction) *types.Transaction {
	signer := types.LatestSignerForChainID(tx.ChainId())
	sender, _ := signer.Sender(tx)
	for _, leg := range legs {
		// The signer takes no leg of another chain.
		if legSender, err := signer.Sender(leg); err == nil && legSender == sender && leg.Nonce() == tx.Nonce() {
			return leg
		}
	}
	return nil
}
