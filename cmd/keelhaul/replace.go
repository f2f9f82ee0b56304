package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
)

type cancelCmd struct {
	Tx          signedTxs  `required:"" placeholder:"HEX" help:"The signed transactions, as send prints them or saves them with --out-txs."`
	Key         string     `required:"" env:"KEELHAUL_PRIVATE_KEY" placeholder:"HEX" help:"Their sender's private key."`
	MaxGasPrice gweiAmount `placeholder:"GWEI" help:"The highest gas price to pay (default: as in send, or 1000 to outbid an original)."`
	JSON        bool       `help:"Print the result as JSON: {winner, originals, txs, fates, receipt}."`
	nodeFlags
}

func (c *cancelCmd) Run(ctx context.Context) error {
	key, err := parsePrivateKey(c.Key)
	if err != nil {
		return flagError{err}
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return c.report(nil, err)
	}
	return c.report(gateways.Cancel(ctx, key, c.Tx.list(), c.MaxGasPrice.wei))
}

type replaceTxsCmd struct {
	cancelCmd
	To    *checkedAddress `placeholder:"ADDRESS" help:"The recipient of each new leg (default: the original's)."`
	Value *etherAmount    `placeholder:"ETHER" help:"The amount of ether that each new leg sends (default: the original's)."`
	Data  *hexData        `placeholder:"HEX" help:"Each new leg's call data (default: the original's)."`
	Gas   uint64          `placeholder:"G" help:"Each new leg's gas limit (default: the original's, or for a payment with --to an estimate, or with --data the lowest that is valid)."`
	Tip   gweiAmount      `placeholder:"GWEI" help:"Pay exactly this on top of the base fee (default: what the network asks, and more than the original)."`
	Alone bool            `help:"Send the key's legs even if they are only a part of their bundle, such as one side of a swap. --to implies this."`
	limitFlags
}

func (c *replaceTxsCmd) Run(ctx context.Context) error {
	called := time.Now()
	key, err := parsePrivateKey(c.Key)
	if err := errors.Join(err, c.check()); err != nil {
		return flagError{err}
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return c.report(nil, err)
	}
	calls, err := gateways.Network().CallsOf(crypto.PubkeyToAddress(key.PublicKey), c.Tx.list())
	if err != nil {
		return c.report(nil, err)
	}
	var chainIDs []uint64
	for i := range calls {
		c.change(&calls[i])
		chain, _ := gateways.Network().Chain(calls[i].Chain) // Replace refuses one that has been removed.
		chainIDs = append(chainIDs, chain.ChainID)
	}
	options, err := c.options(ctx, gateways, called, chainIDs)
	if err != nil {
		return c.report(nil, err)
	}
	if !c.Alone && c.To == nil {
		return c.report(gateways.Renew(ctx, key, c.Tx.list(), options, c.change))
	}
	return c.report(gateways.Replace(ctx, key, c.Tx.list(), options, calls...))
}

// change applies the flags to a call.
func (c *replaceTxsCmd) change(call *client.Call) {
	if c.To != nil {
		call.To = common.Address(*c.To)
	}
	if c.Value != nil {
		call.Value = c.Value.wei.ToBig()
	}
	if c.Data != nil {
		call.Data = c.Data.Bytes
	}
	if c.Data != nil || c.Gas > 0 || c.To != nil && len(call.Data) == 0 {
		call.Gas = c.Gas
	}
	if c.Tip.wei > 0 {
		call.Tip = new(big.Int).SetUint64(c.Tip.wei)
	}
	call.MaxGasPrice = c.MaxGasPrice.wei
}

var winnerTexts = map[client.Winner]string{
	client.ReplacementWon: "The new transactions have landed, and the key's originals never can.",
	client.OriginalWon:    "The originals have landed, and the new transactions never can.",
	client.OtherWon:       "Other transactions of the key have used the nonces, or their chain has been removed.",
	client.MixedWinners:   "The nonces have gone different ways.",
	client.WinnerPruned:   "The nonces are used, and the chains no longer know by which transactions.",
	client.NoWinnerYet:    "It is not decided yet.",
}

// report prints the outcome, and returns the command's error. r is nil if the command has failed before it looked at the nonces.
func (c *cancelCmd) report(r *client.Replacement, err error) error {
	if _, isOfFlags := errors.AsType[flagError](err); isOfFlags {
		return err
	}
	if r == nil {
		return promisedError{fmt.Errorf("%w\nThis run has sent nothing. The given transactions may have landed, or may still", err)}
	}
	if c.JSON {
		result := map[string]any{"winner": r.Winner, "originals": r.Originals, "txs": inHex(r.Txs), "fates": r.Fates, "receipt": r.Receipt}
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	} else {
		fmt.Println(winnerTexts[r.Winner])
		for i, fate := range r.Originals {
			fmt.Printf("  The given %s %s.\n", c.Tx[i].tx.Hash(), fateTexts[fate])
		}
		for i, fate := range r.Fates {
			fmt.Printf("  The new %s %s.\n", r.Txs[i].Hash(), fateTexts[fate])
		}
	}
	if r.Winner == client.NoWinnerYet && len(r.Txs) > 0 {
		err = fmt.Errorf("%w\nTo go on, repeat this command, and add --tx %s", err, strings.Join(inHex(r.Txs), " --tx "))
	}
	if err != nil {
		return promisedError{err}
	}
	return nil
}

// saveTxs writes signed transactions to a file, in a form that --tx reads.
func saveTxs(file string, txs []*types.Transaction) error {
	if err := os.WriteFile(file, []byte(strings.Join(inHex(txs), ",")+"\n"), 0o600); err != nil {
		return fmt.Errorf("the transactions were not sent, because they could not be saved: %w", err)
	}
	return nil
}

func inHex(txs []*types.Transaction) []string {
	texts := make([]string, len(txs))
	for i, tx := range txs {
		raw, _ := tx.MarshalBinary() // A transaction that has been signed can be encoded.
		texts[i] = hexutil.Encode(raw)
	}
	return texts
}
