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
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// ErrPayoutReturned means that a payout's chain has closed before crediting it. The amount is back in the ledger.
var ErrPayoutReturned = errors.New("the payout's chain has closed, so the amount is back in the ledger; choose another chain")

// PayoutOptions describe a payout. Only Chain is required.
type PayoutOptions struct {
	// Chain is the name of the chain that gets the ether.
	Chain string
	// To is the recipient on that chain. The default is the account itself.
	To *common.Address
	// Amount is in wei. The default is the account's whole balance, which for an EVM chain is rounded down to gwei.
	Amount *big.Int
	// Nonce, if it is set, makes the call safe to repeat, since only one payout can have it. The default is the next.
	Nonce *uint64
	// Tag, beside Nonce, is that of the Payout which is repeated. Without it, an equal payout of another Client counts too.
	Tag uint64
}

// A PayoutStatus says how far a payout has come.
type PayoutStatus string

// A payout goes from PayoutPending to one of the other two.
const (
	// PayoutPending means that the amount has left the ledger.
	PayoutPending PayoutStatus = "pending"
	// PayoutCredited means that a final block of the chain has paid it.
	PayoutCredited PayoutStatus = "credited"
	// PayoutReturned means that the chain has closed first, so the amount is back in the ledger.
	PayoutReturned PayoutStatus = "returned"
)

// A Payout is a payout that is in the record.
type Payout struct {
	// Hash is promise.Payout.Hash.
	Hash           common.Hash
	Account, To    common.Address
	Nonce, ChainID uint64
	Amount         *big.Int
	Status         PayoutStatus
	// Time is that of the settlement block that has it. It is zero in the result of Client.Payout.
	Time time.Time
	// BlockNumber is the chain's block that has credited it, or zero.
	BlockNumber promise.BlockNumber
	// Tag tells equal payouts of different calls apart. It is zero if the call had none.
	Tag uint64
	// TagLost says that a successor has the payout from its chain, which keeps no tags. It counts for any call then.
	TagLost bool
}

// isOfCall reports whether the call with a tag may have made the payout. An untagged repeat of that call leaves no tag.
func (p *Payout) isOfCall(tag uint64) bool { return tag == 0 || p.Tag == 0 || p.Tag == tag }

// isCopyOf reports whether the payout is a copy of one that was sent. A repeat for the whole balance may sign another amount.
func (p *Payout) isCopyOf(sent *Payout) bool {
	if p.Hash == sent.Hash {
		return p.isOfCall(sent.Tag)
	}
	return sent.Tag != 0 && p.Tag == sent.Tag && p.ChainID == sent.ChainID && p.To == sent.To
}

// errUntagged is for a payout or a withdrawal with a tag that finds an equal one with none.
var errUntagged = fmt.Errorf("%w: an equal one without a tag has that nonce, and a further repeat will not tell whose it is; "+
	"if you never repeated this call without its tag, it was not made", ErrOutcomeUnknown)

// UnmarshalJSON reads an item of keelhaul_getPayouts.
func (p *Payout) UnmarshalJSON(text []byte) error {
	var in struct {
		Hash                        common.Hash
		Account, To                 common.Address
		Nonce, ChainID, TimeMs, Tag hexutil.Uint64
		Amount                      hexutil.Big
		Status                      PayoutStatus
		BlockNumber                 *hexutil.Uint64
		TagLost                     bool
	}
	err := json.Unmarshal(text, &in)
	*p = Payout{
		Hash: in.Hash, Account: in.Account, To: in.To, Nonce: uint64(in.Nonce), ChainID: uint64(in.ChainID),
		Amount: in.Amount.ToInt(), Status: in.Status, Time: time.UnixMilli(int64(in.TimeMs)),
		BlockNumber: promise.BlockNumber(*cmp.Or(in.BlockNumber, new(hexutil.Uint64))), Tag: uint64(in.Tag), TagLost: in.TagLost,
	}
	return err
}

// Payouts describe one account of the ledger. Amounts are in wei.
type Payouts struct {
	// Balance is what is left to pay out. PaidOut sums all payouts that were not returned.
	Balance, PaidOut *big.Int
	// Nonce is that of the next payout.
	Nonce uint64
	// Payouts has every pending payout and the latest others, up to 16 in all, by nonce.
	Payouts []Payout
}

// A ledgerAccount is a result of keelhaul_getPayouts.
type ledgerAccount struct {
	Payouts
	// unusedNonces are those below Nonce whose payouts a recovery has lost.
	unusedNonces []hexutil.Uint64
}

func (a ledgerAccount) hasUsed(nonce uint64) bool {
	return nonce < a.Nonce && !slices.Contains(a.unusedNonces, hexutil.Uint64(nonce))
}

// Payouts returns an account's balance in the ledger, and its latest payouts.
func (r *Record) Payouts(ctx context.Context, account common.Address) (Payouts, error) {
	a, err := r.readAccount(ctx, account)
	return a.Payouts, err
}

func (r *Record) readAccount(ctx context.Context, params ...any) (ledgerAccount, error) {
	var in struct {
		Balance, PaidOut hexutil.Big
		Nonce            hexutil.Uint64
		Payouts          []Payout
		UnusedNonces     []hexutil.Uint64
	}
	if err := r.nodes.read(ctx, &in, "keelhaul_getPayouts", params...); err != nil {
		return ledgerAccount{}, err
	}
	payouts := Payouts{in.Balance.ToInt(), in.PaidOut.ToInt(), uint64(in.Nonce), in.Payouts}
	return ledgerAccount{payouts, in.UnusedNonces}, nil
}

// findPayout returns the payout of an address whose nonce is below that of its account.
func (r *Record) findPayout(ctx context.Context, address common.Address, a ledgerAccount, nonce uint64) (_ Payout, err error) {
	hasNonce := func(p Payout) bool { return p.Nonce == nonce }
	if !slices.ContainsFunc(a.Payouts.Payouts, hasNonce) {
		if a, err = r.readAccount(ctx, address, hexutil.Uint64(nonce)); err != nil {
			return Payout{}, err
		}
	}
	if i := slices.IndexFunc(a.Payouts.Payouts, hasNonce); i >= 0 {
		return a.Payouts.Payouts[i], nil
	}
	return Payout{}, fmt.Errorf("%w: the record is past nonce %d, and holds no payout with it; check the recipient before you pay anew",
		ErrPruned, nonce)
}

// SendPayout sends a signed payout, and returns once it is in the record. It is safe to repeat. A node that was silent may
// still forward its copy, so from then on every refusal that may pass is ErrOutcomeUnknown, until the nonce is used.
func (r *Record) SendPayout(ctx context.Context, order *promise.Payout) error {
	isCopy := func(earlier *repeatable) bool { return earlier.payout.Hash == order.Hash() }
	call := r.unknown.recall(repeatable{key: payoutKey(order.Account, order.Nonce), amount: order.Amount.ToBig()}, isCopy)
	return r.unknown.conclude(call, r.sendPayout(ctx, order, &call), ErrUnknownChain)
}

// sendPayout makes one attempt of a call. If that has a tag, an equal payout of another call does not count as this one.
func (r *Record) sendPayout(ctx context.Context, order *promise.Payout, call *repeatable) error {
	const mayRepeat = true
	sent := &rpcCall{params: []any{order, mayRepeat}, accept: decodeInto(nil), alsoForGood: []Reason{ErrUnknownChain}}
	if call.tag != 0 {
		sent.params = append(sent.params, hexutil.Uint64(call.tag))
	}
	sent.mayHaveRun = call.payout.Amount != nil // This Record has sent it before.
	call.payout = pendingPayout(order, call.tag)
	r.nodes.callAll(ctx, method{name: "keelhaul_payout", ifUnanswered: ErrOutcomeUnknown, limits: []limit{readLimit}}, []*rpcCall{sent})
	if errors.Is(sent.err, ErrAlreadyKnown) {
		return nonceIsTaken(order, order.Nonce+1)
	}
	return sent.err
}

func nonceIsTaken(order *promise.Payout, next uint64) error {
	return &Error{Reason: ErrNonceTooLow, ExpectedNonce: next, Message: fmt.Sprintf(
		"nonce_too_low: another payout of %s had nonce %d, so this one was not made; the next has nonce %d", order.Account, order.Nonce, next)}
}

// Payout moves ether that the ledger has paid to the key's address onto a chain. It returns once the payout is in the
// record, and WaitForPayout waits for the chain. With ErrOutcomeUnknown it returns the payout too: repeat the call with
// that Nonce and Tag.
//
// Calls for one key take turns. If another process takes the nonce first, even for an equal payout, the error is ErrNonceTooLow.
func (c *Client) Payout(ctx context.Context, key *ecdsa.PrivateKey, options PayoutOptions) (Payout, error) {
	sign := func(_ context.Context, p *promise.Payout) (promise.Signature, error) {
		err := p.Sign(c.Network().Domain, key)
		return p.Signature, err
	}
	return c.PayoutOf(ctx, crypto.PubkeyToAddress(key.PublicKey), sign, options)
}

// A PayoutSigner returns an account's EIP-712 signature of a payout, under the network's Domain.
type PayoutSigner func(context.Context, *promise.Payout) (promise.Signature, error)

// PayoutOf is Payout for an account whose key is elsewhere.
func (c *Client) PayoutOf(ctx context.Context, address common.Address, sign PayoutSigner, options PayoutOptions) (Payout, error) {
	if options.Tag != 0 && options.Nonce == nil {
		return Payout{}, fmt.Errorf("%w: give a tag only with the nonce, both as an earlier payout has told them", ErrMalformed)
	}
	call := repeatable{key: payoutKey(address, *cmp.Or(options.Nonce, new(anyNonce))), tag: options.Tag, amount: options.Amount}
	done, err := c.unknown.awaitTurn(ctx, call.key)
	defer done()
	if options.Nonce == nil {
		call.tag = rand.Uint64() | 1
	} else {
		call = c.unknown.recall(call, func(earlier *repeatable) bool { return options.describe(c.Network(), address, &earlier.payout) })
	}
	options.Tag = call.tag
	var p Payout
	if err == nil {
		p, err = c.payOut(ctx, sign, options, &call)
	}
	if err = c.unknown.conclude(call, err, ErrUnknownChain); errors.Is(err, ErrOutcomeUnknown) && p.Amount == nil {
		p = call.payout
		p.Account, p.Nonce, p.Tag = address, call.key.nonce, call.tag
	}
	return p, err
}

// describe reports whether the options ask for what a payout of that account does.
func (o *PayoutOptions) describe(n *Network, account common.Address, p *Payout) bool {
	chain, _ := n.ChainByID(p.ChainID)
	isAmount := o.Amount == nil || p.Amount != nil && o.Amount.Cmp(p.Amount) == 0
	return chain.Name == o.Chain && p.To == *cmp.Or(o.To, &account) && isAmount
}

// payOut makes one attempt of a call, and notes there what it sends.
func (c *Client) payOut(ctx context.Context, sign PayoutSigner, options PayoutOptions, call *repeatable) (Payout, error) {
	address := call.key.sender
	if err := c.checkNotReplaced(ctx); err != nil {
		return Payout{}, err
	}
	account, err := c.readAccount(ctx, address)
	if err != nil {
		return Payout{}, err
	}
	order := &promise.Payout{Account: address, Nonce: *cmp.Or(options.Nonce, &account.Nonce), To: *cmp.Or(options.To, &address)}
	if account.hasUsed(order.Nonce) {
		return c.repeatedPayout(ctx, account, order, &options)
	}
	chain, err := c.Chain(ctx, options.Chain)
	if err != nil {
		return Payout{}, err
	}
	amount := cmp.Or(options.Amount, account.Balance)
	if options.Amount == nil && chain.EVM {
		amount = new(big.Int).Sub(amount, new(big.Int).Mod(amount, big.NewInt(params.GWei)))
	}
	if options.Amount == nil && amount.Sign() == 0 {
		return Payout{}, &Error{Reason: ErrInsufficientFunds, Message: fmt.Sprintf(
			"insufficient_funds: %s has %s wei in the ledger, so there is nothing to pay out to %s", address, account.Balance, chain.Name)}
	}
	if order.ChainID = chain.ChainID; amount.Sign() < 0 || order.Amount.SetFromBig(amount) {
		return Payout{}, fmt.Errorf("%w: %s wei is no amount", ErrMalformed, amount)
	}
	if order.Signature, err = sign(ctx, order); err != nil {
		return Payout{}, err
	}
	tag := call.tag
	call.key.nonce = order.Nonce
	err = c.sendPayout(ctx, order, call)
	if errors.Is(err, ErrNonceTooLow) && options.Nonce != nil && (tag != 0 || options.Amount == nil) {
		// A copy with no tag, or another amount, may just have arrived.
		if account, err = c.readAccount(ctx, address); err != nil || !account.hasUsed(order.Nonce) {
			return pendingPayout(order, tag), fmt.Errorf("%w: a payout has nonce %d, and cannot be read now", ErrOutcomeUnknown, order.Nonce)
		}
		return c.repeatedPayout(ctx, account, order, &options)
	}
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		return Payout{}, err
	}
	return pendingPayout(order, tag), err
}

func pendingPayout(order *promise.Payout, tag uint64) Payout {
	return Payout{
		Hash: order.Hash(), Account: order.Account, To: order.To, Nonce: order.Nonce, ChainID: order.ChainID,
		Amount: order.Amount.ToBig(), Status: PayoutPending, Tag: tag,
	}
}

// repeatedPayout returns the payout that has the order's nonce already, if it is one that the options describe.
func (c *Client) repeatedPayout(ctx context.Context, account ledgerAccount, order *promise.Payout, options *PayoutOptions) (Payout, error) {
	earlier, err := c.findPayout(ctx, order.Account, account, order.Nonce)
	if err == nil && c.Network().lacksChain(earlier.ChainID) {
		err = c.refreshNetworkIfOlder(ctx, 0)
	}
	if err != nil {
		return Payout{}, err
	}
	if !options.describe(c.Network(), order.Account, &earlier) || !earlier.isOfCall(options.Tag) {
		return Payout{}, nonceIsTaken(order, account.Nonce)
	}
	if options.Tag != 0 && earlier.Tag == 0 && !earlier.TagLost {
		earlier.Tag = options.Tag
		return earlier, errUntagged
	}
	return earlier, nil
}

// WaitForPayout is Record.WaitForPayout, but also waits until the sequencers count the ether, so that it can be spent.
func (c *Client) WaitForPayout(ctx context.Context, p Payout) (Payout, error) {
	p, err := c.Record.WaitForPayout(ctx, p)
	if err != nil {
		return p, err
	}
	for ; err == nil || isTransient(err) && ctx.Err() == nil; rpcclient.Sleep(ctx, recordPollInterval/4) {
		var isSpendable bool
		if isSpendable, err = c.isSpendable(ctx, &p); isSpendable {
			return p, nil
		}
	}
	return p, fmt.Errorf("%w: the payout is credited, and may not be spendable yet: %v", ErrOutcomeUnknown, err)
}

// isSpendable reports whether the sequencers count a credited payout. A gateway that hears no leader accepts nothing, and
// would never say so. The next gateway is asked then.
func (c *Client) isSpendable(ctx context.Context, p *Payout) (isSpendable bool, err error) {
	type slot struct {
		ChainID    hexutil.Uint64
		FinalBlock *hexutil.Uint64 // nil while the gateway does not know it
		Accepting  bool
	}
	accept := func(text json.RawMessage) error {
		var slots []slot
		if err := decodeInto(&slots)(text); err != nil {
			return err
		}
		isSpendable = !slices.ContainsFunc(slots, func(s slot) bool {
			return uint64(s.ChainID) == p.ChainID && (s.FinalBlock == nil || uint64(*s.FinalBlock) < uint64(p.BlockNumber))
		})
		if !isSpendable && !slices.ContainsFunc(slots, func(s slot) bool { return s.Accepting }) {
			return errors.New("the gateway may not hear the sequencers")
		}
		return nil
	}
	err = c.gateways.callOne(ctx, method{name: "keelhaul_slots", ifUnanswered: ErrUnavailable, limits: []limit{readLimit}}, accept)
	return isSpendable, err
}

// WaitForPayout waits, also through outages, until a final block has credited a payout, or ctx ends. If the chain closes
// first, the error is ErrPayoutReturned. If the wait ends without a finding, or the record goes on lacking the payout, as a
// successor's may, it is ErrOutcomeUnknown.
func (r *Record) WaitForPayout(ctx context.Context, p Payout) (Payout, error) {
	call := repeatable{key: payoutKey(p.Account, p.Nonce), tag: p.Tag, amount: p.Amount, payout: p}
	p, err := r.awaitPayout(ctx, p)
	return p, r.unknown.concludeWait(call, err, ErrPayoutReturned, ErrNonceTooLow, ErrPruned)
}

func (r *Record) awaitPayout(ctx context.Context, p Payout) (Payout, error) {
	var lackedFor time.Duration
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, recordPollInterval) {
		account, err := r.readAccount(ctx, p.Account)
		if err != nil && !isTransient(err) {
			return p, asUnknown(err)
		} else if err != nil {
			continue
		}
		if !account.hasUsed(p.Nonce) {
			if lackedFor += recordPollInterval; lackedFor > callTimeout {
				return p, fmt.Errorf("%w: payout %d is not in the record; dial again, and repeat it with that nonce", ErrOutcomeUnknown, p.Nonce)
			}
			continue
		}
		switch found, err := r.findPayout(ctx, p.Account, account, p.Nonce); {
		case isTransient(err):
		case err != nil:
			return p, err
		case !found.isCopyOf(&p):
			return p, fmt.Errorf("%w: another payout has nonce %d", ErrNonceTooLow, p.Nonce)
		case p.Tag != 0 && found.Tag == 0 && !found.TagLost:
			return p, errUntagged
		case found.Status == PayoutReturned:
			return found, ErrPayoutReturned
		case found.Status == PayoutCredited:
			return found, nil
		}
	}
	return p, fmt.Errorf("%w: payout %d is not credited yet: %w", ErrOutcomeUnknown, p.Nonce, ctx.Err())
}

// ChainBalance returns the wei that an address will have on the chain with that name once its promises are kept.
func (c *Client) ChainBalance(ctx context.Context, chain string, address common.Address) (*big.Int, error) {
	var balance hexutil.Big
	if err := c.gateways.call(ctx, chainRead(chain, "eth_getBalance"), &balance, address, "pending"); err != nil {
		return nil, err
	}
	return balance.ToInt(), nil
}
