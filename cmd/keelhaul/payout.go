package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
)

type payoutCmd struct {
	Key string `required:"" env:"KEELHAUL_PRIVATE_KEY" placeholder:"HEX" help:"The private key of the address that has the balance in the ledger."`
	payoutFlags
	nodeFlags
}

func (c *payoutCmd) Run(ctx context.Context) error {
	key, err := parsePrivateKey(c.Key)
	if err != nil {
		return c.unlessRepeated(err)
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return c.unlessRepeated(err)
	}
	return c.payOut(ctx, gateways, key)
}

func parsePrivateKey(text string) (*ecdsa.PrivateKey, error) {
	key, err := crypto.HexToECDSA(strings.TrimPrefix(text, "0x"))
	if err != nil {
		return nil, errors.New("give the private key as 64 hex digits")
	}
	return key, nil
}

// payoutFlags are the flags of a user's and of the operator's payout.
type payoutFlags struct {
	Chain  string          `required:"" placeholder:"NAME" help:"The chain that gets the ether."`
	To     *checkedAddress `placeholder:"ADDRESS" help:"The recipient on that chain (default: the key's own address)."`
	Amount etherAmount     `placeholder:"ETHER" help:"The amount (default: the whole balance)."`
	Nonce  *uint64         `placeholder:"N" help:"The payout's nonce (default: the next). With it, the command pays once however often it is run."`
	Tag    uint64          `placeholder:"N" help:"With --nonce, the tag that an earlier run has printed. It tells that run's payout from an equal one."`
	Wait   bool            `help:"Wait until the ether can be spent."`
	JSON   bool            `help:"Print the result as JSON: {hash, nonce, chainId, to, amount, status, blockNumber}."`
}

func (f *payoutFlags) payOut(ctx context.Context, gateways *client.Client, key *ecdsa.PrivateKey) error {
	return f.payOutBy(ctx, gateways, func(options client.PayoutOptions) (client.Payout, error) { return gateways.Payout(ctx, key, options) })
}

func (f *payoutFlags) payOutBy(ctx context.Context, gateways *client.Client, send func(client.PayoutOptions) (client.Payout, error)) error {
	options := client.PayoutOptions{Chain: spellingIn(gateways.Network(), f.Chain), To: (*common.Address)(f.To), Nonce: f.Nonce, Tag: f.Tag}
	if !f.Amount.wei.IsZero() {
		options.Amount = f.Amount.wei.ToBig()
	}
	p, err := send(options)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		if isRecorded := !p.Time.IsZero(); isRecorded {
			return promisedError{err}
		}
		return promisedError{fmt.Errorf("%w\nThe payout may still take effect. To be sure that it does so once, "+
			"repeat this command with %s", err, repeatFlags(p.Nonce, p.Tag))}
	} else if err != nil {
		return f.unlessRepeated(err)
	}
	if !f.JSON {
		fmt.Printf("Payout %d is in the record: %s ether to %s on %s.\n", p.Nonce, inEther(p.Amount), p.To, options.Chain)
	}
	if f.Wait || p.Status == client.PayoutReturned {
		p, err = gateways.WaitForPayout(ctx, p)
	}
	switch {
	case errors.Is(err, client.ErrPayoutReturned):
		return err
	case err != nil:
		return promisedError{fmt.Errorf("%w\nTo go on waiting, repeat this command with %s", err, repeatFlags(p.Nonce, p.Tag))}
	case f.JSON:
		if err := printPayout(&p); err != nil {
			return promisedError{fmt.Errorf("%w\nThe payout is made. To see it again, repeat this command with %s", err, repeatFlags(p.Nonce, p.Tag))}
		}
	case f.Wait:
		fmt.Printf("Block %d of %s has credited it, and it can be spent.\n", p.BlockNumber, options.Chain)
	}
	return nil
}

// unlessRepeated returns the failure of a run that has made no payout. With --nonce an earlier run may have, or its copy may
// still arrive, so that is a promisedError unless it rules them out.
func (f *payoutFlags) unlessRepeated(err error) error {
	reason, _ := errors.AsType[client.Reason](err)
	if f.Nonce == nil || (reason.IsForGood() || reason == client.ErrUnknownChain) && !saysNothingOfRequest(err) {
		return err
	}
	return promisedError{fmt.Errorf("%w\nThis run has paid nothing. If an earlier one had this nonce, its payout may be made "+
		"all the same, so go on only with %s", err, repeatFlags(*f.Nonce, f.Tag))}
}

// repeatFlags returns the flags that repeat a payout or a withdrawal.
func repeatFlags(nonce, tag uint64) string {
	if tag == 0 {
		return fmt.Sprintf("--nonce %d", nonce)
	}
	return fmt.Sprintf("--nonce %d --tag %d", nonce, tag)
}

func printPayout(p *client.Payout) error {
	var block *hexutil.Uint64
	if p.Status == client.PayoutCredited {
		block = new(hexutil.Uint64(p.BlockNumber))
	}
	return printJSON(map[string]any{
		"hash": p.Hash, "nonce": hexutil.Uint64(p.Nonce), "chainId": hexutil.Uint64(p.ChainID), "to": p.To,
		"amount": (*hexutil.Big)(p.Amount), "status": p.Status, "blockNumber": block,
	})
}
