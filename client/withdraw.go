package client

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"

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
	// Tag, beside Nonce, is that of the Withdrawal which is repeated. Without it, an equal withdrawal of another Client counts too.
	Tag uint64
	// TxHash, beside Tag, is that Withdrawal's too. It tells that the withdrawal was made even once its chain is pruned or removed.
	TxHash common.Hash
	// MaxGasPrice is as in a Call.
	MaxGasPrice uint64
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
	// Tag tells equal withdrawals of different calls apart. Their transactions carry it in the unpaid part of their fees. It is zero
	// if the call has named its own nonce, and in a list.
	Tag uint64
	// TxHash is zero while only an earlier call knows it. With ErrOutcomeUnknown and a Tag, it is that of the last attempt.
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
	// Available is the most that the account can take off the chain. Unless that has its own ether, all accounts share this amount.
	Available *big.Int
	// Allowance is nil unless the chain has a surety. Any more than that waits until the operator renews the chain's cap.
	Allowance *big.Int
	// Withdrawals has those that wait, and the latest 16 others, each newest first.
	Withdrawals []Withdrawal

	prunedUpTo promise.BlockNumber
	// hasOwnSum is set if the rest of a withdrawal beyond Available is held, whatever the account's balance.
	hasOwnSum bool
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
		Redeemable  *hexutil.Big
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
	return Withdrawals{in.Available.ToInt(), in.Allowance.ToInt(), in.Withdrawals, promise.BlockNumber(in.PrunedUpTo), in.Redeemable != nil}, nil
}

// Withdraw takes ether off a chain, to the key's balance in the ledger, from which Payout takes it to any chain. It returns once
// the transaction has a promise, and WaitForWithdrawal waits for the ledger. With ErrOutcomeUnknown it returns the withdrawal
// too: repeat the call with that Nonce, Tag and TxHash. Calls for one key and chain take turns. No Pipeline may use the key there meanwhile.
func (c *Client) Withdraw(ctx context.Context, key *ecdsa.PrivateKey, options WithdrawOptions) (w Withdrawal, err error) {
	if options.Amount == nil || options.Amount.Sign() <= 0 {
		return w, fmt.Errorf("%w: a withdrawal is above zero", ErrMalformed)
	}
	if options.Tag >= feeChoices || options.Tag != 0 && options.Nonce == nil {
		return w, fmt.Errorf("%w: give a tag only with the nonce, both as an earlier withdrawal has told them", ErrMalformed)
	}
	if options.TxHash != (common.Hash{}) && options.Tag == 0 {
		return w, fmt.Errorf("%w: give a transaction's hash only with the tag of its withdrawal", ErrMalformed)
	}
	w = Withdrawal{
		Chain: options.Chain, Account: crypto.PubkeyToAddress(key.PublicKey), Nonce: anyNonce, Tag: options.Tag, TxHash: options.TxHash,
		Amount: new(big.Int).Set(options.Amount), Credited: new(big.Int), Status: WithdrawalSent,
	}
	done, err := c.unknown.awaitTurn(ctx, w.call().key)
	defer done()
	w.Nonce = *cmp.Or(options.Nonce, new(uint64))
	if err == nil && options.Nonce == nil {
		if _, err = c.Chain(ctx, w.Chain); err == nil {
			w.Nonce, err = c.freeNonce(ctx, w.Chain, w.Account)
		}
	}
	attempt := withdrawalAttempt{client: c, key: key, call: w.call(), isRepeat: options.Nonce != nil, maxGasPrice: options.MaxGasPrice}
	if attempt.isRepeat {
		attempt.call = c.unknown.recall(attempt.call, func(earlier *repeatable) bool { return earlier.amount.Cmp(w.Amount) == 0 })
	} else {
		attempt.call.tag = 1 + rand.Uint64N(feeChoices-1)
	}
	if attempt.call.amount.Cmp(w.Amount) != 0 {
		return w, fmt.Errorf("%w: the withdrawal with that nonce and tag is of %s wei", ErrMalformed, attempt.call.amount)
	}
	if w.Tag = attempt.call.tag; err == nil {
		w, err = attempt.run(ctx, w)
	}
	if sent := attempt.call.request; err != nil && sent != nil && w.Tag != 0 {
		w.TxHash = sent.Txs[0].Hash()
	}
	return w, c.unknown.conclude(attempt.call, err, ErrUnknownChain)
}

func (w *Withdrawal) call() repeatable {
	return repeatable{key: callKey{withdrawalCall, nonceUse{w.Chain, w.Account, w.Nonce}}, tag: w.Tag, amount: cloneAmount(w.Amount)}
}

// A withdrawalAttempt is one call of Withdraw.
type withdrawalAttempt struct {
	client *Client
	key    *ecdsa.PrivateKey
	call   repeatable
	// isRepeat is set if the caller has named the nonce.
	isRepeat    bool
	maxGasPrice uint64
	// isNextInRecord is set once the account's earlier transactions are known to be final.
	isNextInRecord bool
}

// run signs a transaction only once no earlier one of the call can get a promise.
func (a *withdrawalAttempt) run(ctx context.Context, w Withdrawal) (Withdrawal, error) {
	c := a.client
	known, err := c.readWithdrawals(ctx, w.Chain, w.Account, hexutil.Uint64(w.Nonce))
	if err != nil {
		return w, err
	}
	if len(known.Withdrawals) > 0 && a.isRepeat {
		if earlier := a.call.request; earlier != nil && earlier.Txs[0].Hash() == known.Withdrawals[0].TxHash {
			w.TxHash = earlier.Txs[0].Hash() // Its chain need not be asked.
		}
		return c.ownWithdrawal(ctx, w, known.Withdrawals[0])
	}
	if earlier := a.call.request; earlier != nil {
		receipt, err := c.Promise(ctx, earlier.Txs, earlier.Options)
		if !isOver(err) {
			return a.end(ctx, w, receipt, err)
		}
		a.call.request = nil
	}
	if a.call.isInDoubt {
		if next, err := c.senderNonce(ctx, w.Chain, w.Account); err != nil {
			return w, err
		} else if next > w.Nonce {
			return a.awaitFinalBlock(ctx, w)
		}
		a.call.isInDoubt = a.call.mayHaveStrayCopies()
	}
	if known.hasOwnSum && !a.isNextInRecord { // Available counts only the final withdrawals and deposits.
		if err := c.awaitEarlierNonces(ctx, nonceUse{w.Chain, w.Account, w.Nonce}); err != nil {
			return w, err
		}
		a.isNextInRecord = true
		return a.run(ctx, w)
	}
	if w.Amount.Cmp(known.Available) > 0 {
		return w, &Error{Reason: ErrInsufficientFunds, Message: fmt.Sprintf(
			"insufficient_funds: this account can withdraw only %s wei from %s, whatever its balance", known.Available, w.Chain)}
	}
	f := a.send(ctx, &w)
	if errors.Is(f.err, ErrOutcomeUnknown) {
		a.call.request = &f.request
	}
	if w, err = a.end(ctx, w, f.receipt, f.err); err != nil && a.call.isInDoubt && !errors.Is(err, ErrUnknownChain) {
		err = asUnknown(err) // What is wrong with this transaction, such as its fee, says nothing of another Client's.
	}
	return w, err
}

// awaitEarlierNonces waits until final blocks have all of an account's transactions before a nonce.
func (c *Client) awaitEarlierNonces(ctx context.Context, use nonceUse) error {
	if use.nonce == 0 {
		return nil
	}
	end := time.Now().Add(replaceTimeout)
	for pause := recordPollInterval; time.Now().Before(end); pause = min(pause+pause/8, maxWithdrawalPause) {
		if isFinal, err := c.isSpent(ctx, nonceUse{use.chain, use.sender, use.nonce - 1}); isFinal || err != nil {
			return err
		}
		if next, err := c.senderNonce(ctx, use.chain, use.sender); err != nil {
			return err
		} else if next < use.nonce {
			return &Error{Reason: ErrNonceTooHigh, Message: fmt.Sprintf("nonce_too_high: the account's next nonce on %s is %d", use.chain, next)}
		}
		rpcclient.Sleep(ctx, pause)
	}
	return fmt.Errorf("%w: the account's earlier transactions on %s are not final yet, and may use up what it can withdraw", ErrUnavailable, use.chain)
}

// send signs the withdrawal, and asks for its promise.
func (a *withdrawalAttempt) send(ctx context.Context, w *Withdrawal) *Future {
	data := []byte(promise.WithdrawalData)
	calls := []Call{{Chain: w.Chain, To: promise.DepositVault, Value: w.Amount, Data: data, Gas: minGas(data), MaxGasPrice: a.maxGasPrice}}
	f := &Future{calls: calls, called: time.Now(), sender: w.Account, tag: &w.Tag}
	if a.isRepeat { // It may sign the very transaction whose promise has broken.
		f.request.Salt = common.BigToHash(new(big.Int).SetUint64(rand.Uint64()))
	}
	p := a.client.Pipeline(ctx, a.key)
	if f.err = p.sign(f, map[string]uint64{w.Chain: w.Nonce}); f.err == nil {
		p.promiseWithRepricing([]*Future{f})
	}
	return f
}

// end returns what the answer to a withdrawal's request means. A promise with any penalty makes the withdrawal.
func (a *withdrawalAttempt) end(ctx context.Context, w Withdrawal, receipt *promise.Receipt, err error) (Withdrawal, error) {
	if known, _ := errors.AsType[*Error](err); known != nil && known.Receipt != nil {
		receipt, err = known.Receipt, nil
	}
	switch {
	case err == nil:
		w.Receipt, w.TxHash = receipt, receipt.Promise.Legs[0].TxHash
	case errors.Is(err, ErrAlreadyIncluded), a.isRepeat && errors.Is(err, ErrNonceTooLow):
		return a.awaitFinalBlock(ctx, w)
	}
	return w, err
}

// awaitFinalBlock finds out whether a nonce that is taken has gone to the withdrawal.
func (a *withdrawalAttempt) awaitFinalBlock(ctx context.Context, w Withdrawal) (Withdrawal, error) {
	ctx, cancel := context.WithTimeout(ctx, replaceTimeout)
	defer cancel()
	a.call.isInDoubt = false // The wait ends in a finding, or else in ErrOutcomeUnknown.
	return a.client.awaitWithdrawal(ctx, w, func(*Withdrawal) bool { return true })
}

// ownWithdrawal returns the withdrawal that the record has for w's nonce, if that is w.
func (c *Client) ownWithdrawal(ctx context.Context, w, found Withdrawal) (Withdrawal, error) {
	isOwn := found.Amount.Cmp(w.Amount) == 0
	if isOwn && w.Tag != 0 && w.TxHash != found.TxHash {
		tag, err := c.tagOfIncluded(ctx, w.Chain, found.TxHash)
		if err != nil {
			return w, err
		}
		isOwn = tag == w.Tag
	} else if w.TxHash != (common.Hash{}) {
		isOwn = isOwn && w.TxHash == found.TxHash
	}
	if !isOwn {
		return w, w.errNonceIsTaken()
	}
	if found.Tag = w.Tag; w.TxHash == found.TxHash {
		found.Receipt = w.Receipt
	}
	return found, nil
}

// tagOfIncluded returns the tag of a transaction in a block, or 0 if it can have none. It fails if the transaction may be of any call.
func (c *Client) tagOfIncluded(ctx context.Context, chain string, hash common.Hash) (uint64, error) {
	var tx *struct{ MaxFeePerGas, MaxPriorityFeePerGas *hexutil.Big }
	accept := func(text json.RawMessage) error { return json.Unmarshal(text, &tx) }
	err := c.gateways.callOne(ctx, chainRead(chain, "eth_getTransactionByHash"), accept, hash)
	switch {
	case isTransient(err):
		return 0, err
	case err != nil && !isForgotten(err):
		return 0, fmt.Errorf("%w: an equal withdrawal has the nonce, and its transaction cannot be read now: %v", ErrOutcomeUnknown, err)
	case err != nil || tx == nil:
		return 0, fmt.Errorf("%w: %w", ErrOutcomeUnknown, errMayBePruned)
	case tx.MaxFeePerGas == nil || tx.MaxPriorityFeePerGas == nil:
		return 0, nil
	}
	if tag := tagOf(tx.MaxPriorityFeePerGas.ToInt(), tx.MaxFeePerGas.ToInt()); tag != 0 {
		return tag, nil
	}
	return 0, errUntagged
}

func (w *Withdrawal) errNonceIsTaken() error {
	return &Error{Reason: ErrNonceTooLow, Message: fmt.Sprintf(
		"nonce_too_low: another transaction of %s had nonce %d on %s, so this withdrawal was not made", w.Account, w.Nonce, w.Chain)}
}

// WaitForWithdrawal waits, also through outages, until the ledger has credited a withdrawal, or ctx ends. It claims the promise if
// the record lacks that. If the transaction has missed its block, or the wait ends without a finding, the error is
// ErrOutcomeUnknown: repeat Withdraw with its Nonce and Tag.
func (c *Client) WaitForWithdrawal(ctx context.Context, w Withdrawal) (Withdrawal, error) {
	if w.Amount == nil {
		return w, fmt.Errorf("%w: give the withdrawal that Withdraw has returned", ErrMalformed)
	}
	if w.Receipt != nil {
		untilDone, cancel := context.WithCancel(ctx)
		defer cancel()
		go func(r *promise.Receipt) { _, _ = c.WaitVerdict(untilDone, r) }(w.Receipt) // Only its claim matters.
	}
	w, err := c.awaitWithdrawal(ctx, w, func(found *Withdrawal) bool { return found.Status != WithdrawalWaiting })
	if err == nil && w.Status == WithdrawalHeld {
		err = ErrWithdrawalHeld
	}
	return w, c.unknown.concludeWait(w.call(), err, ErrWithdrawalHeld, ErrNonceTooLow, ErrPruned)
}

// maxWithdrawalPause bounds the pause between two looks at a withdrawal, which grows so that long waits leave the rate to other calls.
const maxWithdrawalPause = time.Second

// awaitWithdrawal waits until a final block has a withdrawal, and isEnough holds of it. Its error is ErrOutcomeUnknown unless
// another transaction has the nonce, or may have.
func (c *Client) awaitWithdrawal(ctx context.Context, w Withdrawal, isEnough func(*Withdrawal) bool) (Withdrawal, error) {
	isSpent := false // by a block that was final before the record was read
	for pause := recordPollInterval; ctx.Err() == nil; pause = min(pause+pause/8, maxWithdrawalPause) {
		known, err := c.readWithdrawals(ctx, w.Chain, w.Account, hexutil.Uint64(w.Nonce))
		switch {
		case err != nil:
		case len(known.Withdrawals) > 0:
			w, err = c.ownWithdrawal(ctx, w, known.Withdrawals[0])
			if err == nil && isEnough(&w) || errors.Is(err, ErrNonceTooLow) || err == errUntagged || errors.Is(err, errMayBePruned) {
				return w, err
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
		if err != nil && !isTransient(err) && !errors.Is(err, ErrSenderRecovering) && !errors.Is(err, ErrChainLagging) {
			return w, asUnknown(err)
		}
		rpcclient.Sleep(ctx, pause)
	}
	return w, fmt.Errorf("%w: the withdrawal with nonce %d is not credited yet: %w", ErrOutcomeUnknown, w.Nonce, ctx.Err())
}
