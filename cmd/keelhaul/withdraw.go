package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
)

type userWithdrawCmd struct {
	Ether  etherAmount `arg:"" help:"The amount of ether, such as 2.5. The transaction's fee comes on top."`
	Chain  string      `required:"" placeholder:"NAME" help:"The chain that has the ether."`
	Key    string      `required:"" env:"KEELHAUL_PRIVATE_KEY" placeholder:"HEX" help:"The private key of the account."`
	Nonce  *uint64     `placeholder:"N" help:"The transaction's nonce (default: the next). With it, the command withdraws once however often it is run."`
	Tag    uint64      `placeholder:"N" help:"With --nonce, the tag that an earlier run has printed. It tells that run's withdrawal from an equal one."`
	TxHash common.Hash `placeholder:"HASH" help:"With --tag, the hash that the earlier run has printed. It is needed once the chain is pruned or removed."`
	Wait   bool        `help:"Wait until the ether is in the ledger."`
	JSON   bool        `help:"Print the result as JSON: {txHash, nonce, amount, credited, status, receipt}."`

	MaxGasPrice gweiAmount `placeholder:"GWEI" help:"The highest gas price to pay (default: as in send)."`
	nodeFlags
}

func (c *userWithdrawCmd) Run(ctx context.Context) error {
	key, err := parsePrivateKey(c.Key)
	if err != nil {
		return c.failure(err, client.Withdrawal{})
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return c.failure(err, client.Withdrawal{})
	}
	chain := spellingIn(gateways.Network(), c.Chain)
	w, err := gateways.Withdraw(ctx, key, client.WithdrawOptions{
		Chain: chain, Amount: c.Ether.wei.ToBig(), Nonce: c.Nonce, Tag: c.Tag, TxHash: c.TxHash, MaxGasPrice: c.MaxGasPrice.wei,
	})
	if err != nil {
		return c.failure(err, w)
	}
	if !c.JSON {
		fmt.Printf("The withdrawal of %s ether from %s has nonce %d, and is the transaction %s.\n", inEther(w.Amount), chain, w.Nonce, w.TxHash)
		if w.Receipt != nil {
			fmt.Printf("To be paid if its promise breaks, give this receipt to keelhaul verdict --wait:\n%s\n", w.Receipt.AppendJSON(nil))
		}
	}
	if w.Status != client.WithdrawalCredited {
		rest := new(big.Int).Sub(w.Amount, w.Credited)
		if bounds, err := gateways.Withdrawals(ctx, chain, w.Account); err == nil && bounds.Allowance != nil && rest.Cmp(bounds.Allowance) > 0 {
			fmt.Fprintf(os.Stderr, "%s ether are left of the cap of %s. Any more waits until the operator renews that.\n", inEther(bounds.Allowance), chain)
		}
	}
	if c.Wait || w.Status == client.WithdrawalHeld {
		if w, err = gateways.WaitForWithdrawal(ctx, w); errors.Is(err, client.ErrNonceTooLow) {
			return err
		} else if errors.Is(err, client.ErrWithdrawalHeld) {
			return promisedError{fmt.Errorf("only %s of %s ether are credited: %w", inEther(w.Credited), inEther(w.Amount), err)}
		} else if err != nil {
			return promisedError{fmt.Errorf("%w\nTo go on, repeat this command with %s", err, withdrawalFlags(w))}
		}
	}
	switch {
	case c.JSON:
		err = printJSON(map[string]any{
			"txHash": w.TxHash, "nonce": hexutil.Uint64(w.Nonce), "amount": (*hexutil.Big)(w.Amount), "credited": (*hexutil.Big)(w.Credited),
			"status": w.Status, "receipt": w.Receipt,
		})
		if err != nil {
			return promisedError{fmt.Errorf("%w\nThe withdrawal is made. To see it again, repeat this command with %s", err, withdrawalFlags(w))}
		}
	case w.Status == client.WithdrawalCredited:
		fmt.Printf("The ledger has credited it to %s. keelhaul payout takes it to any chain.\n", crypto.PubkeyToAddress(key.PublicKey))
	}
	return nil
}

// failure returns the error of a run that has got no promise. It is a promisedError if the withdrawal may be made all the same.
func (c *userWithdrawCmd) failure(err error, w client.Withdrawal) error {
	if c.Nonce != nil {
		w.Nonce, w.Tag, w.TxHash = *c.Nonce, c.Tag, cmp.Or(w.TxHash, c.TxHash)
	}
	wasWellFormed := c.Tag != 0 || c.TxHash != (common.Hash{}) // Only such a run has printed these.
	isRuledOut := (errors.Is(err, client.ErrNonceTooLow) || errors.Is(err, client.ErrMalformed) && !wasWellFormed) && !saysNothingOfRequest(err)
	if errors.Is(err, client.ErrOutcomeUnknown) || (c.Nonce != nil && !isRuledOut) {
		return promisedError{fmt.Errorf("%w\nA withdrawal with nonce %d may be made all the same, so go on only with %s",
			err, w.Nonce, withdrawalFlags(w))}
	}
	return err
}

func withdrawalFlags(w client.Withdrawal) string {
	if w.Tag == 0 || w.TxHash == (common.Hash{}) {
		return repeatFlags(w.Nonce, w.Tag)
	}
	return fmt.Sprintf("%s --tx-hash %s", repeatFlags(w.Nonce, w.Tag), w.TxHash)
}
