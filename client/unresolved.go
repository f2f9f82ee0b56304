package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// This file holds what a Client does about requests whose outcome it has not learned.

// clockMargin is how far this machine's clock may be ahead of the sequencers'. A receipt's check allows half.
const clockMargin = time.Minute

// depositVault takes only the transfers that the record has announced.
var depositVault = common.HexToAddress("0x4b65656c6861756c000000000000000000000002")

// errMayBePruned means that the chain cannot tell whether a transaction was included, now or later.
var errMayBePruned = errors.New("a nonce is used, and the chain has pruned blocks that may have held these very " +
	"transactions; do not repeat the payment unless your own records show that it was not made")

// sentCopies describes the copies of a request that this Client has sent.
type sentCopies struct {
	// first is when the request's transactions were first sent. It is zero unless a Pipeline has signed them.
	first time.Time
	// asked has the options of the latest call, and sent their absolute form, or nil until that is known.
	asked Options
	sent  *Options
	// wanted is sent.Blocks without the bounds that the client has chosen. An earlier promise need not be within those.
	wanted []BlockRange
	// haveOtherLimits is set if an earlier call had other options, so that its copies may expire later.
	haveOtherLimits bool
	// haveOtherTerms is set if an earlier call had another beneficiary or penalty, to which the senders may have consented.
	haveOtherTerms bool
}

// noteOthers notes in which ways some other copies of the request differ from these.
func (s *sentCopies) noteOthers(others *sentCopies) {
	s.haveOtherLimits = s.haveOtherLimits || others.haveOtherLimits || !s.sent.hasSameLimits(others.sent)
	s.haveOtherTerms = s.haveOtherTerms || others.haveOtherTerms || !s.sent.hasSameCover(others.sent)
}

// recall reports whether an earlier call for a request has ended in ErrOutcomeUnknown. If so, the request takes over
// what is known of that call's copies. So does the repeat of a refused bundle, which is bound to that call's blocks.
func (c *Client) recall(f *Future) (isUnresolved bool) {
	id := f.request.id()
	earlier, isUnresolved := c.unresolved.find(id)
	isKnown := isUnresolved
	if !isKnown {
		earlier, isKnown = c.refusedBundles.find(id)
	}
	switch asked := &f.request.Options; {
	case isKnown && (asked.hasSameLimits(&earlier.asked) || asked.hasSameLimits(earlier.sent)):
		f.copies = earlier
		f.copies.sent = new(*earlier.sent)
		f.copies.sent.MinPenalty, f.copies.sent.Penalty = f.request.MinPenalty, f.request.Penalty
		f.copies.sent.Beneficiary, f.copies.sent.WaitFor, f.copies.sent.Result = f.request.Beneficiary, f.request.WaitFor, f.request.Result
		f.copies.sent.MustSucceed = f.request.MustSucceed
		f.copies.haveOtherTerms = isUnresolved && (earlier.haveOtherTerms || !asked.hasSameCover(earlier.sent))
	case isUnresolved:
		f.copies = sentCopies{first: earlier.first, haveOtherLimits: true}
	case f.calls != nil:
		f.copies.first = time.Now()
	}
	return isUnresolved
}

// SentOptions returns the absolute options with which this Client has sent a request that has ended in ErrOutcomeUnknown.
// With those, ErrExpired settles the request for another Client too. For any other request it returns options.
func (c *Client) SentOptions(txs []*types.Transaction, options Options) Options {
	if earlier, _ := c.unresolved.find((&Request{Txs: txs, Options: options}).id()); earlier.sent != nil {
		return earlier.sent.clone()
	}
	return options
}

// alsoForGood returns the reasons that rule out every copy of this request, although they may pass for another: a later
// limit may not have expired, other terms may have the senders' consent, a chain may be added, and the leader may yet hear that a
// deposit is announced.
func (c *Client) alsoForGood(f *Future) []Reason {
	paysVault := func(tx *types.Transaction) bool { return tx.To() != nil && *tx.To() == depositVault }
	reasons := make([]Reason, 0, 6)
	if !f.copies.haveOtherLimits {
		reasons = append(reasons, ErrExpired, ErrPromiseBroken) // A request gets the second only in place of the first.
	}
	if !f.copies.haveOtherLimits && !f.copies.haveOtherTerms {
		reasons = append(reasons, ErrUnauthorizedBeneficiary, ErrBundleRequired) // These come in place of ErrExpired, for ever.
	}
	if !slices.ContainsFunc(f.request.chainIDs(), c.Network().lacksChain) {
		reasons = append(reasons, ErrUnknownChain)
	}
	if !slices.ContainsFunc(f.request.Txs, paysVault) {
		reasons = append(reasons, ErrUnsupported)
	}
	return reasons
}

// A requestSet holds the copies of the latest requests that were added, by request ID. Its zero value is empty.
type requestSet struct {
	mu     sync.Mutex
	copies recent[common.Hash, sentCopies]
}

func (s *requestSet) add(id common.Hash, copies sentCopies) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if concurrent, found := s.copies.get(id); found {
		copies.noteOthers(&concurrent)
	}
	s.copies.put(id, copies)
}

func (s *requestSet) remove(id common.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies.remove(id)
}

func (s *requestSet) find(id common.Hash) (copies sentCopies, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies.get(id)
}

// explainSpentNonce returns the error of a request whose call ended in ErrNonceTooLow. That refusal does not say whose
// transaction has the nonce, and it may be the request's own. If another transaction has only been promised the nonce,
// that promise may break and free the nonce for a copy of the request. So if a gateway may hold a copy,
// explainSpentNonce waits until the other transaction is final.
func (c *Client) explainSpentNonce(ctx context.Context, f *Future, call *rpcCall) error {
	refusal, _ := errors.AsType[*Error](call.err)
	for {
		replaced, err := c.isReplaced(ctx, f.request.Txs, f.copies.first)
		switch {
		case errors.Is(err, ErrAlreadyIncluded):
			return err
		case errors.Is(err, errMayBePruned):
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		case err != nil:
			return fmt.Errorf("%w: a nonce is taken, and the chain has not shown by which transaction (%v); send the "+
				"same request again", ErrOutcomeUnknown, err)
		case replaced, c.Network().usesNonceTwice(f.request.Txs):
			return refusal
		case !call.mayHaveRun:
			refusal.MayBePromised = true
			refusal.Message = "nonce_too_low: that nonce is promised already, to other transactions, or to these very " +
				"ones with another salt; before you pay anew, send this request again in a few seconds to learn which"
			return refusal
		}
		rpcclient.Sleep(ctx, recordPollInterval)
	}
}

// unlessIncluded replaces the doubt about a request that the sequencers have forgotten, as on a removed chain, with
// ErrAlreadyIncluded if the record shows one of txs in a block.
func (c *Client) unlessIncluded(ctx context.Context, txs []*types.Transaction, doubt error) error {
	if !isForgotten(doubt) && !errors.Is(doubt, ErrOutcomeUnknown) && !errors.Is(doubt, ErrUnavailable) {
		return doubt
	}
	for i, tx := range txs {
		if status, err := c.TransactionStatus(ctx, tx.Hash()); err == nil && status.fateOf(tx.Hash()) == LegLanded {
			return fmt.Errorf("%w: transaction %d of the request, %s, is in a block; do not repeat that transaction, and look "+
				"up any others, which may have missed their blocks", ErrAlreadyIncluded, i, tx.Hash())
		}
	}
	return doubt
}

// usesNonceTwice reports whether two of txs have the same chain, sender and nonce. No copy of such a request can be
// admitted.
func (n *Network) usesNonceTwice(txs []*types.Transaction) bool {
	uses := map[nonceUse]bool{}
	for _, tx := range txs {
		use, _ := n.nonceOf(tx) // isReplaced has reported any error.
		uses[use] = true
	}
	return len(uses) < len(txs)
}

// isReplaced reports whether another transaction has used the nonce of one of txs in a final block. It returns
// ErrAlreadyIncluded if one of txs is in a block, and errMayBePruned if one may have been.
func (c *Client) isReplaced(ctx context.Context, txs []*types.Transaction, firstSent time.Time) (bool, error) {
	var spent []nonceUse
	for i, tx := range txs {
		use, err := c.Network().nonceOf(tx)
		if err != nil {
			return false, err
		}
		isSpent, err := c.isSpent(ctx, use)
		if err != nil {
			return false, err
		}
		if block, err := c.blockOf(ctx, use.chain, tx.Hash()); err != nil {
			return false, err
		} else if block > 0 {
			return false, fmt.Errorf("%w: transaction %d of the request, %s, is in block %d of %s; do not repeat that "+
				"transaction, and look up any others, which may have missed their blocks",
				ErrAlreadyIncluded, i, tx.Hash(), block, use.chain)
		}
		if isSpent {
			spent = append(spent, use)
		}
	}
	for _, use := range spent {
		if err := c.checkHistorySince(ctx, use, firstSent); err != nil {
			return false, err
		}
	}
	return len(spent) > 0, nil
}

// checkHistorySince returns errMayBePruned unless a chain still holds every block since a moment that can have used a nonce. A
// chain answers a look-up of a pruned transaction, or of one from before it joined, as if that had never been included.
func (c *Client) checkHistorySince(ctx context.Context, use nonceUse, moment time.Time) error {
	var earliest struct{ Number, Timestamp hexutil.Uint64 }
	if err := c.gateways.call(ctx, chainRead(use.chain, "eth_getBlockByNumber"), &earliest, "earliest", false); err != nil {
		return err
	}
	chain, _ := c.Network().Chain(use.chain)
	switch reachesBack := !time.Unix(int64(earliest.Timestamp), 0).Add(clockMargin).After(moment); {
	case reachesBack, earliest.Number <= 1 && !chain.BroughtState:
		return nil
	case uint64(earliest.Number) > chain.FirstBlock+1:
		return errMayBePruned
	}
	var first hexutil.Uint64
	err := c.gateways.call(ctx, chainRead(use.chain, "eth_getTransactionCount"), &first, use.sender, hexutil.Uint64(chain.FirstBlock))
	if errors.Is(err, ErrPruned) || err == nil && use.nonce < uint64(first) {
		return errMayBePruned
	}
	return err
}
