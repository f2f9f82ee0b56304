package client

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// ErrWithdrawalHeld means that a withdrawal has left its chain, and that only the operator's refund can credit all of it.
var ErrWithdrawalHeld = errors.New("the withdrawal is held in the chain's vault; ask the operator for keelhaul collateral refund")

// WithdrawOptions describe a withdrawal.
type WithdrawOptions struct {
	// Chain is the name of the chain that has the ether.
	Chain string
	// Amount is in wei. The transaction's fee comes on top.
	Amount *big.Int
	// Nonce, if it is set, is the transaction's. It makes the call safe to repeat, since only one transaction can have it.
	Nonce *uint64
}

// A WithdrawalStatus says how far a withdrawal has come.
type WithdrawalStatus string

// A withdrawal goes from WithdrawalSent, perhaps through WithdrawalWaiting, to one of the other two.
const (
	// WithdrawalSent means that no final block has the transaction yet.
	WithdrawalSent WithdrawalStatus = "sent"
	// WithdrawalWaiting means that the record awaits its promise, or that it exceeds what the chain may give up now.
	WithdrawalWaiting WithdrawalStatus = "waiting"
	// WithdrawalCredited means that the whole amount is in the sender's balance in the ledger.
	WithdrawalCredited WithdrawalStatus = "credited"
	// WithdrawalHeld is the status of ErrWithdrawalHeld.
	WithdrawalHeld WithdrawalStatus = "held"
)

// A Withdrawal moves ether from a chain to its sender's balance in the ledger.
type Withdrawal struct {
	Chain   string
	Account common.Address
	Nonce   uint64
	// TxHash is zero while only an earlier call knows it.
	TxHash common.Hash
	// Credited is the part of Amount that has reached the ledger.
	Amount, Credited *big.Int
	Status           WithdrawalStatus
	// BlockNumber is the chain's final block that has it, or zero.
	BlockNumber promise.BlockNumber
	// Receipt is that of the transaction's promise, if this call has got it.
	Receipt *promise.Receipt
}

// UnmarshalJSON reads an item of keelhaul_getWithdrawals.
func (w *Withdrawal) UnmarshalJSON(text []byte) error {
	var in struct {
		TxHash             common.Hash
		Nonce, BlockNumber hexutil.Uint64
		Amount, Credited   hexutil.Big
		Status             WithdrawalStatus
	}
	err := json.Unmarshal(text, &in)
	*w = Withdrawal{
		Nonce: uint64(in.Nonce), TxHash: in.TxHash, Amount: in.Amount.ToInt(), Credited: in.Credited.ToInt(), Status: in.Status,
		BlockNumber: promise.BlockNumber(in.BlockNumber),
	}
	return err
}

// Withdrawals describe one account on one chain. Amounts are in wei.
type Withdrawals struct {
	// Available is the most that all accounts together can take off the chain.
	Available *big.Int
	// Allowance is nil unless the chain has a surety. Any more than that waits until the operator renews the chain's cap.
	Allowance *big.Int
	// Withdrawals has those that wait, and the latest 16 others, each newest first.
	Withdrawals []Withdrawal

	prunedUpTo promise.BlockNumber
}

// Withdrawals returns an account's withdrawals in the final blocks of the chain with that name.
func (c *Client) Withdrawals(ctx context.Context, chain string, account common.Address) (Withdrawals, error) {
	return c.readWithdrawals(ctx, chain, account)
}

func (c *Client) readWithdrawals(ctx context.Context, name string, account common.Address, more ...any) (Withdrawals, error) {
	chain, err := c.Chain(ctx, name)
	for _, removed := range c.Network().RemovedChains {
		if removed.Name == name {
			chain, err = removed, nil
		}
	}
	var in struct {
		Available   hexutil.Big
		Allowance   *hexutil.Big
		Withdrawals []Withdrawal
		PrunedUpTo  hexutil.Uint64
	}
	if err == nil {
		err = c.nodes.read(ctx, &in, "keelhaul_getWithdrawals", append([]any{hexutil.Uint64(chain.ChainID), account}, more...)...)
	}
	if err != nil {
		return Withdrawals{}, err
	}
	for i := range in.Withdrawals {
		in.Withdrawals[i].Chain, in.Withdrawals[i].Account = name, account
	}
	return Withdrawals{in.Available.ToInt(), in.Allowance.ToInt(), in.Withdrawals, promise.BlockNumber(in.PrunedUpTo)}, nil
}

// Withdraw takes ether off a chain, to the key's balance in the ledger, from which Payout takes it to any chain. It returns once
// the transaction has a promise, and WaitForWithdrawal waits for the ledger. With ErrOutcomeUnknown it returns the withdrawal
// too: repeat the call with that Nonce. Calls for one key take turns. No Pipeline may use the key on that chain meanwhile.
func (c *Client) Withdraw(ctx context.Context, key *ecdsa.PrivateKey, options WithdrawOptions) (w Withdrawal, err error) {
	if options.Amount == nil || options.Amount.Sign() <= 0 {
		return w, fmt.Errorf("%w: a withdrawal is above zero", ErrMalformed)
	}
	w = Withdrawal{
		Chain: options.Chain, Account: crypto.PubkeyToAddress(key.PublicKey), Amount: new(big.Int).Set(options.Amount),
		Credited: new(big.Int), Status: WithdrawalSent,
	}
	done, err := c.awaitPayersTurn(ctx, w.Account)
	if err != nil {
		return w, err
	}
	defer done()
	if options.Nonce == nil {
		if _, err = c.Chain(ctx, w.Chain); err == nil {
			w.Nonce, err = c.senderNonce(ctx, w.Chain, w.Account)
		}
		if err != nil {
			return w, err
		}
	} else {
		w.Nonce = *options.Nonce
	}
	known, err := c.readWithdrawals(ctx, w.Chain, w.Account, hexutil.Uint64(w.Nonce))
	switch {
	case err != nil:
		return w, err
	case len(known.Withdrawals) > 0 && options.Nonce != nil:
		return w.as(known.Withdrawals[0])
	case w.Amount.Cmp(known.Available) > 0:
		return w, &Error{Reason: ErrInsufficientFunds, Message: fmt.Sprintf(
			"insufficient_funds: all accounts of %s together can withdraw only %s wei", w.Chain, known.Available)}
	}
	p := c.Pipeline(ctx, key)
	p.nonces[w.Chain] = w.Nonce
	f := p.Send(Options{}, Call{
		Chain: w.Chain, To: promise.DepositVault, Value: w.Amount, Data: []byte(promise.WithdrawalData), Gas: minGas([]byte(promise.WithdrawalData)),
	})
	if w.Receipt, err = f.Wait(); err == nil {
		w.TxHash = w.Receipt.Promise.Legs[0].TxHash
	}
	// Only a final block tells whether an earlier call has used the nonce.
	if errors.Is(err, ErrAlreadyIncluded) || (options.Nonce != nil && errors.Is(err, ErrNonceTooLow)) {
		return c.awaitWithdrawal(ctx, w, func(found *Withdrawal) bool { return true })
	}
	return w, err
}

// as returns the withdrawal that the record has for w's nonce, if w describes it.
func (w Withdrawal) as(found Withdrawal) (Withdrawal, error) {
	if found.Amount.Cmp(w.Amount) != 0 || (w.TxHash != common.Hash{} && w.TxHash != found.TxHash) {
		return w, w.errNonceIsTaken()
	}
	found.Receipt = w.Receipt
	return found, nil
}

func (w *Withdrawal) errNonceIsTaken() error {
	return &Error{Reason: ErrNonceTooLow, Message: fmt.Sprintf(
		"nonce_too_low: another transaction of %s had nonce %d on %s, so this withdrawal was not made", w.Account, w.Nonce, w.Chain)}
}

// WaitForWithdrawal waits, also through outages, until the ledger has credited a withdrawal, or ctx ends. It claims the promise if
// the record lacks that. If the transaction has missed its block, the error is ErrOutcomeUnknown: repeat Withdraw with its Nonce.
func (c *Client) WaitForWithdrawal(ctx context.Context, w Withdrawal) (Withdrawal, error) {
	if w.Receipt != nil {
		untilDone, cancel := context.WithCancel(ctx)
		defer cancel()
		go func(r *promise.Receipt) { _, _ = c.WaitVerdict(untilDone, r) }(w.Receipt) // Only its claim matters.
	}
	w, err := c.awaitWithdrawal(ctx, w, func(found *Withdrawal) bool { return found.Status != WithdrawalWaiting })
	if err == nil && w.Status == WithdrawalHeld {
		err = ErrWithdrawalHeld
	}
	return w, err
}

// awaitWithdrawal waits until a final block has a withdrawal, and isEnough holds of it.
func (c *Client) awaitWithdrawal(ctx context.Context, w Withdrawal, isEnough func(*Withdrawal) bool) (Withdrawal, error) {
	isSpent := false // by a block that was final before the record was read
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, recordPollInterval) {
		known, err := c.readWithdrawals(ctx, w.Chain, w.Account, hexutil.Uint64(w.Nonce))
		switch {
		case err != nil:
		case len(known.Withdrawals) > 0:
			if w, err = w.as(known.Withdrawals[0]); err == nil && isEnough(&w) {
				return w, nil
			}
		case isSpent && known.prunedUpTo > 0 && (w.Receipt == nil || w.Receipt.Promise.Legs[0].BlockNumber <= known.prunedUpTo):
			return w, fmt.Errorf("%w: nonce %d is used, and the record no longer lists all withdrawals; see the account's statement", ErrPruned, w.Nonce)
		case isSpent:
			return w, w.errNonceIsTaken()
		default:
			var next uint64
			if next, err = c.senderNonce(ctx, w.Chain, w.Account); err == nil && next <= w.Nonce {
				return w, fmt.Errorf("%w: the withdrawal has no promise now; repeat it with nonce %d", ErrOutcomeUnknown, w.Nonce)
			} else if err == nil {
				isSpent, err = c.isSpent(ctx, nonceUse{w.Chain, w.Account, w.Nonce})
			}
		}
		if err != nil && !isTransient(err) {
			return w, err
		}
	}
	return w, fmt.Errorf("%w: the withdrawal with nonce %d is not credited yet: %w", ErrOutcomeUnknown, w.Nonce, ctx.Err())
}
