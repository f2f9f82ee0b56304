package whole

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// promises holds the users' requests, and judges each answer as it arrives.
type promises struct {
	net      *network
	requests []*request
	// byHash holds the promises of the present network for which users have receipts.
	byHash map[common.Hash]*promise.Promise
	// signedAt holds when anyone first had the receipt of a promise, be it from the stream.
	signedAt map[common.Hash]moment
	// deliveredAt is the same for the stream, and for users who have waited for the delivery.
	deliveredAt map[common.Hash]moment
	// addedSigners are the keys that the operator has registered since the genesis.
	addedSigners []common.Address
	// overriddenAt is when the network settled after the operator last gave up the sequencers' log. It is zero before
	// the first such order, and never while one is under way.
	overriddenAt moment
	// setbacks are the times at which a user was told to use a nonce again.
	setbacks []setback
	// calledPaid are the legs from before an override whose report as a split got no refusal.
	calledPaid []promise.Leg
}

// A setback is right only if the user's promise for that nonce broke.
type setback struct {
	receipt         heldReceipt
	asked, answered moment
	what            string
}

func newPromises(n *network) *promises {
	return &promises{
		net: n, byHash: map[common.Hash]*promise.Promise{}, signedAt: map[common.Hash]moment{}, deliveredAt: map[common.Hash]moment{},
	}
}

func (p *promises) trustSigner(address string) {
	p.addedSigners = append(p.addedSigners, common.HexToAddress(address))
}

func (p *promises) wasOverriddenSince(m moment) bool { return p.overriddenAt > m }

const expiredAfterAnOverride = "requests that expired after an override"

// repeatWindow is for how long a request keeps its promise.
const repeatWindow = time.Minute

// isUndecided reports whether a reason says nothing about a request. The empty one stands for no answer.
func isUndecided(reason string) bool {
	return slices.Contains([]string{"", "outcome_unknown", "unavailable", "overloaded"}, reason)
}

// fitting holds the other reasons for which the users' requests may be refused.
var fitting = []string{"nonce_too_low", "nonce_too_high", "sender_recovering", "chain_lagging", "promise_broken"}

func (p *promises) noteFailure(r *request, err error) {
	j := p.net.judge
	reason := refusalIn(err).Reason
	j.counts["answer: "+reason]++
	r.failures = append(r.failures, fmt.Sprintf("%q at %v", reason, p.net.now()))
	r.wasCalledBroken = r.wasCalledBroken || reason == "promise_broken"
	r.hadNoAnswer = r.hadNoAnswer || reason == "" || reason == "outcome_unknown" || r.wasCalledBroken
	switch {
	case isUndecided(reason):
	case p.keepsPromise(r):
		j.violate(samePromise, "a request had promise %d, and then got: %v", r.receipts[0].Promise.Sequence, err)
	case reason == "unknown_chain" && p.net.isLeaving(r):
	case reason == "pruned" && p.net.isLeaving(r) && (len(p.net.departed) > 0 || p.wasOverriddenSince(0)):
	case reason == "pruned" && r.hasLimits() && refusalIn(err).LimitsPassed && p.mayBeInALostLog(r):
	case r.paysVault() && r.mustBeRefused:
		if reason != "unsupported" {
			j.violate(validAnswers, "an unannounced deposit got %s: %v", reason, err)
		}
	case r.paysVault() && reason == "unsupported" && p.net.now()-r.sent < failoverGap: // The leader may lack the announcement.
	case r.isBound && r.mustBeRefused:
		saysNonceIsTaken := reason == "nonce_too_low" || reason == "already_known"
		if reason != "bundle_required" && !(saysNonceIsTaken && p.mayHaveLostANonce(r)) {
			j.violate(validAnswers, "a hijacked request got %s: %v", reason, err)
		}
	case reason == "expired" && r.hasLimits() && len(r.receipts) == 0:
		if r.hasExpired = true; p.wasOverriddenSince(0) {
			j.counts[expiredAfterAnOverride]++
		}
	case !slices.Contains(fitting, reason) && !(r.mustBeRefused && reason == "insufficient_funds"):
		j.violate(validAnswers, "a sound request got %s: %v", reason, err)
	}
}

// noteUnknownNonce checks that only a fault, or a leg that one has made miss, leaves a refusal without a nonce (G11).
func (p *promises) noteUnknownNonce(r *request, err error) {
	grace := time.Duration(int64(p.net.Genesis.GraceBlocks)*p.net.Genesis.SettlementBlockMs) * time.Millisecond
	p.net.judge.counts["refusals without a nonce"]++
	if len(p.net.during(r.sent-grace, p.net.now())) == 0 {
		p.net.judge.violate(rightAccounts, "without any fault, a refusal names no nonce: %v", err)
	}
}

// mayBeInALostLog reports whether no node can rule out that a log before an override or a recovery has admitted a request.
func (p *promises) mayBeInALostLog(r *request) bool {
	if r.datedBy == nil {
		return p.wasOverriddenSince(0)
	}
	return p.wasOverriddenSince(r.datedBy.sent)
}

// mayHaveLostANonce reports whether another request, which may have been admitted, has one of a request's nonces.
func (p *promises) mayHaveLostANonce(r *request) bool {
	for _, other := range p.requests {
		for _, tx := range other.txs {
			hasItsNonce := func(own *types.Transaction) bool {
				return own.Nonce() == tx.Nonce() && own.ChainId().Cmp(tx.ChainId()) == 0
			}
			if other.sender == r.sender && !other.mustBeRefused && other.mayBeAdmitted() && slices.ContainsFunc(r.txs, hasItsNonce) {
				return true
			}
		}
	}
	return false
}

// keepsPromise reports whether a request has a promise that a repeat must get again.
func (p *promises) keepsPromise(r *request) bool {
	return len(r.receipts) > 0 && p.net.now()-r.sent < repeatWindow && !p.wasOverriddenSince(r.sent)
}

func (p *promises) noteReceipt(r *request, receipt *promise.Receipt) {
	j, g, promised := p.net.judge, p.net.Genesis, &receipt.Promise
	j.counts["answer: a receipt"]++
	if time.Now().UnixMilli() < g.TimeMs {
		j.violate(validAnswers, "promise %d was made before the launch", promised.Sequence)
	}
	if err := receipt.Verify(g.Domain(), slices.Concat(g.Signers, p.addedSigners)); err != nil {
		j.violate(validAnswers, "promise %d: %v", promised.Sequence, err)
	}
	p.notePromise(r, promised, "a gateway")
	p.noteSigned(receipt, "a gateway")
	p.byHash[promised.Hash()] = promised
	if slices.ContainsFunc(r.receipts, func(held heldReceipt) bool { return held.Promise.Hash() == promised.Hash() }) {
		return
	}
	if p.keepsPromise(r) {
		j.violate(samePromise, "a request had promise %d, and then got %d",
			r.receipts[0].Promise.Sequence, promised.Sequence)
	}
	r.receipts = append(r.receipts, heldReceipt{receipt, p.net.now()})
}

// noteSigned requires that all sequencers sign a promise in the same batch, and notes when it was first seen.
func (p *promises) noteSigned(receipt *promise.Receipt, source string) {
	hash := receipt.Promise.Hash()
	p.net.judge.witness(promisedOnce, source, fmt.Sprintf("the batch of promise %s", hash), receipt.Batch)
	p.signedAt[hash] = cmp.Or(p.signedAt[hash], p.net.now())
}

// noteDelivered notes that someone has been told that a promise's chains have its legs.
func (p *promises) noteDelivered(receipt *promise.Receipt) {
	hash := receipt.Promise.Hash()
	p.deliveredAt[hash] = cmp.Or(p.deliveredAt[hash], p.net.now())
}

// notePromise checks a promise, from a receipt or from the record, against its request and against all other promises.
func (p *promises) notePromise(r *request, promised *promise.Promise, source string) {
	j := p.net.judge
	// A wallet whose promise broke may get a new one, under another ID.
	isRight := (promised.RequestID == r.id || r.isFromWallet) &&
		promised.Beneficiary == r.beneficiary() && len(promised.Legs) == len(r.txs)
	for i, tx := range r.txs {
		isRight = isRight && promised.Legs[i].TxHash == tx.Hash() && promised.Legs[i].ChainID == tx.ChainId().Uint64()
	}
	for _, limit := range r.limits.Blocks {
		block := hexutil.Uint64(promised.Legs[0].BlockNumber)
		isRight = isRight && limit.Min <= block && block <= limit.Max
	}
	if !isRight || promised.Penalty.CmpBig(p.penaltyOf(r)) != 0 || r.mustBeRefused || r.hasExpired {
		j.violate(validAnswers, "the request of %v should not have got %+v", r.sent, promised)
	}
	hash := promised.Hash()
	j.witness(promisedOnce, source, fmt.Sprintf("promise %d", promised.Sequence), hash)
	for _, leg := range promised.Legs {
		question := fmt.Sprintf("network %d's promise of chain %d, block %d, position %d",
			len(p.net.predecessors), leg.ChainID, leg.BlockNumber, leg.Position)
		j.witness(promisedOnce, source, question, hash)
	}
}

func (p *promises) penaltyOf(r *request) *big.Int {
	var fees uint64
	for _, tx := range r.txs {
		fees += tx.Gas() * tx.GasFeeCap().Uint64()
	}
	return new(big.Int).SetUint64(cmp.Or(uint64(r.limits.Penalty), fees*p.net.Genesis.PenaltyMultiple))
}

// noteNonce notes that a user was told which nonce is next.
func (p *promises) noteNonce(sender *user, chainID, next uint64) {
	mayHaveUsed := func(r *request) bool {
		return r.sender == sender && r.mayBeAdmitted() && slices.ContainsFunc(r.txs, func(tx *types.Transaction) bool {
			return tx.ChainId().Uint64() == chainID && tx.Nonce() == next-1
		})
	}
	if next > 0 && !slices.ContainsFunc(p.requests, mayHaveUsed) {
		p.net.judge.violate(rightAccounts, "a user's next nonce is said to be %d, and the one before is unused", next)
	}
	if sender.last == nil {
		return
	}
	for _, tx := range sender.last.txs {
		if tx.ChainId().Uint64() == chainID && tx.Nonce() >= next {
			now := p.net.now()
			p.setbacks = append(p.setbacks, setback{sender.last.receipts[0], now, now, "its nonce was free"})
		}
	}
}
