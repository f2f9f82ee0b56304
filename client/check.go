package client

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/promise"
)

// maxClockSkew is how far this machine's clock may differ from the clocks of the chains. The oracle's rule for retired
// keys counts on this value: see retiredKeyLead in internal/record/rules.
const maxClockSkew = 30 * time.Second

// maxBlocks bounds block numbers, so that the arithmetic on times cannot overflow.
const maxBlocks = 1 << 31

// errUnfairTimes marks a receipt whose blocks or deadline do not match the client's estimate of the time.
var errUnfairTimes = fmt.Errorf("%w: its times are unfair", promise.ErrInvalidReceipt)

// errMayExpire marks a receipt whose only flaw is that too little time may be left in which to claim it. That is no
// flaw if its promise is in the record.
var errMayExpire = fmt.Errorf("%w", errUnfairTimes)

// Check verifies offline that the receipt binds the operator and that it answers the request. The promise must have the
// request's transactions as its legs, the beneficiary that Options describes, a fair penalty and deadline,
// and must meet the request's options. If request.Answered is zero, Check does not check how far ahead the blocks are,
// or how much of the claim window is left. Otherwise n.Settlement, if it is set, must be so recent that the receipt binds
// even if its key has been retired since; see CheckAsOf. Every error wraps promise.ErrInvalidReceipt.
func (n *Network) Check(r *promise.Receipt, request Request) error {
	isOfPredecessor := request.Answered.IsZero() && n.PredecessorOf(r) != nil
	verify := n.verifySigner
	if isOfPredecessor {
		verify = n.Verify
	}
	if err := n.checkTerms(r, request, common.Address{}, verify); err != nil {
		return err
	}
	if unmet := n.unmetOption(&r.Promise, &request.Options); unmet != "" {
		return fmt.Errorf("%w: %s; the request is promised all the same, so do not repeat the payment",
			promise.ErrInvalidReceipt, unmet)
	}
	if err := n.checkFloor(&r.Promise, request); err != nil || isOfPredecessor {
		return err
	}
	return n.checkTimes(&r.Promise, request, false)
}

// Verify verifies offline that the operator made the promise. If n has a settlement block, Verify also checks that the
// deadline is not before the promised blocks, or the promise might never be claimed. Every error wraps
// promise.ErrInvalidReceipt.
func (n *Network) Verify(r *promise.Receipt) error {
	if predecessor := n.PredecessorOf(r); predecessor != nil {
		return n.checkSealsBeforeEnd(r, predecessor)
	}
	return cmp.Or(n.verifySigner(r), n.checkEarliestDeadline(&r.Promise, false))
}

// A Validity says how far an offline check holds, since a saved Network cannot know what has happened since.
type Validity struct {
	// AsOfBlock is the settlement block whose list of signers the check has used, or an earlier one.
	AsOfBlock uint64
	// NeedsNewerNetwork is set if the receipt's key may have been retired since, early enough that the receipt binds
	// nobody. Without it, the receipt binds whatever has happened to the key.
	NeedsNewerNetwork bool
}

// CheckAsOf is Check, and also says how far its result holds.
func (n *Network) CheckAsOf(r *promise.Receipt, request Request) (Validity, error) {
	return n.validity(r), n.Check(r, request)
}

// VerifyAsOf is Verify, and also says how far its result holds.
func (n *Network) VerifyAsOf(r *promise.Receipt) (Validity, error) { return n.validity(r), n.Verify(r) }

func (n *Network) validity(r *promise.Receipt) Validity {
	mayEndSooner := n.verifyListed(r) == nil && n.checkSignerLasts(&r.Promise) != nil
	return Validity{AsOfBlock: max(n.Settlement.Number, n.listedAt), NeedsNewerNetwork: mayEndSooner}
}

// verifySigner verifies that a listed key signed the receipt, or a retired one that is registered for its deadline.
func (n *Network) verifySigner(r *promise.Receipt) error {
	if n.verifyListed(r) == nil {
		return nil
	}
	if err := r.Verify(n.Domain, registeredFor(r, n.RetiredSigners)); err != nil {
		return err
	}
	// Whoever has a retired key can sign an old deadline for ever. So that such a receipt cannot pass for a promise of
	// a coming block, its blocks must seal before its deadline, as those of every honest promise do.
	for _, leg := range r.Promise.Legs {
		if leg.BlockNumber > maxBlocks || n.heightAt(n.Seal(leg)) > int64(r.Promise.Deadline) {
			return n.errSealsTooLate()
		}
	}
	return nil
}

// errSealsTooLate returns the error for a retired key's receipt whose block seems to seal after its deadline. Without a
// settlement block, every genuine receipt seems so once settlement has lost enough time in outages.
func (n *Network) errSealsTooLate() error {
	if n.Settlement.Time.IsZero() {
		return fmt.Errorf("%w, or cannot be checked: its key is retired, and the network names no settlement block; "+
			"fetch the network again", errUnfairTimes)
	}
	return fmt.Errorf("%w: its key is retired, and its block seals after its deadline", errUnfairTimes)
}

// verifyListed verifies that a listed key signed the receipt, which a new receipt needs.
func (n *Network) verifyListed(r *promise.Receipt) error {
	signer, err := signedBatch{n.Domain, r.Batch, r.Signature}.signer()
	if err != nil {
		return err
	}
	if !slices.Contains(n.Signers, signer) {
		return r.Verify(n.Domain, n.Signers) // That names the flaw.
	}
	return r.VerifyProof()
}

type signedBatch struct {
	domain    promise.Domain
	batch     promise.Batch
	signature promise.Signature
}

// recentSigners saves a recovery for each further receipt of a batch. It has room for what several streams have read ahead.
var recentSigners = lru.NewCache[signedBatch, common.Address](8 * readAhead)

func (s signedBatch) signer() (signer common.Address, err error) {
	signer, isKnown := recentSigners.Get(s)
	if isKnown {
		return signer, nil
	}
	if signer, err = s.domain.Signer(s.batch, s.signature); err == nil {
		recentSigners.Add(s, signer)
	}
	return signer, err
}

// registeredFor returns those retired keys that are registered for a receipt's deadline.
func registeredFor(r *promise.Receipt, keys []RetiredSigner) (signers []common.Address) {
	for _, retired := range keys {
		if r.Promise.Deadline <= uint64(retired.LastDeadline) {
			signers = append(signers, retired.Address)
		}
	}
	return signers
}

// checkNew is Check for a receipt that has just arrived, against a network that a Client has just fetched.
func (n *Network) checkNew(r *promise.Receipt, request Request, sender common.Address) error {
	if err := n.checkTerms(r, request, sender, n.verifyListed); err != nil {
		return err
	}
	return n.checkTimes(&r.Promise, request, true)
}

// checkTerms checks all but the times of a receipt, its floor and the options. It leaves the signature to verify. sender
// is that of the first transaction, or zero if it must be recovered.
func (n *Network) checkTerms(
	r *promise.Receipt, request Request, sender common.Address, verify func(*promise.Receipt) error,
) error {
	txs := request.Txs
	p := &r.Promise
	if err := cmp.Or(checkRequestID(r, request.id()), verify(r), checkLegsFollow(p)); err != nil {
		return err
	}
	isLegOf := func(leg promise.Leg, tx *types.Transaction) bool {
		_, known := n.ChainByID(leg.ChainID)
		return known && leg.TxHash == tx.Hash() && tx.ChainId().IsUint64() && leg.ChainID == tx.ChainId().Uint64()
	}
	if !slices.EqualFunc(p.Legs, txs, isLegOf) {
		return fmt.Errorf("%w: its legs are not the request's transactions", promise.ErrInvalidReceipt)
	}
	if sender == (common.Address{}) {
		sender, _ = types.Sender(types.LatestSignerForChainID(txs[0].ChainId()), txs[0])
	}
	if sender == (common.Address{}) || cmp.Or(request.Beneficiary, sender) != p.Beneficiary {
		return fmt.Errorf("%w: its beneficiary is not %s", promise.ErrInvalidReceipt, cmp.Or(request.Beneficiary, sender))
	}
	if due := n.Penalty(txs); p.Penalty.CmpBig(due) > 0 {
		return fmt.Errorf("%w: its penalty is %s wei, and should be at most %s", promise.ErrInvalidReceipt, p.Penalty.Dec(), due)
	}
	return nil
}

// checkFloor rejects a penalty below the least that a request gets. The promise binds all the same, and is honest if an
// earlier copy of the request named that penalty.
func (n *Network) checkFloor(p *promise.Promise, request Request) error {
	_, baseFees := n.feesOf(request.Txs)
	if least := n.rates().Floor(baseFees, &penalty.Terms{Cap: amountOf(request.Penalty)}); p.Penalty.Lt(&least) {
		return fmt.Errorf("%w: its penalty is %s wei, and should be at least %s", promise.ErrInvalidReceipt, p.Penalty.Dec(), least.Dec())
	}
	return nil
}

// checkTimes rejects a deadline that is so late that the promise is worthless, or so early that the promise cannot be
// claimed. It also rejects blocks that are further ahead than the request allowed. If isCurrent is false,
// n may have been saved long ago.
func (n *Network) checkTimes(p *promise.Promise, request Request, isCurrent bool) error {
	seal, err := n.lastSeal(p)
	if err != nil {
		return err
	}
	// An honest deadline is GraceBlocks after the seal. The client allows an error of GraceBlocks in either direction,
	// so the deadline must be from zero to two times GraceBlocks after the seal.
	deadline := int64(p.Deadline)
	heightAtSeal := n.heightAt(seal)
	latest := max(heightAtSeal, int64(n.Settlement.Number)) + 2*int64(n.GraceBlocks)
	if deadline > latest {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at most %d",
			errUnfairTimes, deadline, latest)
	}
	knowsArrival := !request.Answered.IsZero()
	if isCurrent || knowsArrival && !n.Settlement.Time.IsZero() {
		if err := n.checkSignerLasts(p); err != nil {
			return err
		}
	}
	blocksAhead := min(cmp.Or(request.MaxBlocksAhead, genesis.DefaultBlocksAhead), genesis.MaxBlocksAhead)
	ahead := time.Duration(blocksAhead) * n.longestSlot(p.Legs)
	if knowsArrival && seal.Sub(request.Answered) > ahead+maxClockSkew {
		return fmt.Errorf("%w: its last block seals only at %s; if that is soon, set this machine's clock",
			errUnfairTimes, seal)
	}
	if err := n.checkEarliestDeadline(p, isCurrent); err != nil || n.Settlement.Time.IsZero() {
		return err
	}
	lost := n.lostBlocks(seal, isCurrent)
	// The holder must have at least half of the claim window left in which to claim the promise.
	if knowsArrival && n.heightAt(request.Answered.Add(-maxClockSkew))-lost > deadline+int64(n.ClaimWindow/2) {
		return fmt.Errorf("%w: most of its claim window has passed; if it is new, set this machine's clock",
			errMayExpire)
	}
	return nil
}

// checkEarliestDeadline rejects a deadline before the promise's last seal, if n has a settlement block.
func (n *Network) checkEarliestDeadline(p *promise.Promise, isCurrent bool) error {
	if n.Settlement.Time.IsZero() {
		return nil
	}
	seal, err := n.lastSeal(p)
	if err != nil {
		return err
	}
	if earliest := n.heightAt(seal) - n.lostBlocks(seal, isCurrent); int64(p.Deadline) < earliest {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at least %d",
			errMayExpire, p.Deadline, earliest)
	}
	return nil
}

// lastSeal returns the time at which the last of a promise's blocks seals.
func (n *Network) lastSeal(p *promise.Promise) (seal time.Time, err error) {
	for _, leg := range p.Legs {
		if leg.BlockNumber > maxBlocks || p.Deadline > maxBlocks {
			return seal, fmt.Errorf("%w: it names a block that will never be", errUnfairTimes)
		}
		if at := n.Seal(leg); at.After(seal) {
			seal = at
		}
	}
	return seal, nil
}

// lostBlocks returns how many blocks settlement may have lost in outages, beyond the allowed error, between the saving
// of n and a seal.
func (n *Network) lostBlocks(seal time.Time, isCurrent bool) int64 {
	if isCurrent {
		return 0
	}
	return max(0, n.heightAt(seal)-int64(n.Settlement.Number+n.GraceBlocks))
}

// checkSignerLasts rejects a deadline for which a listed key may no longer bind the operator, because the key may be a
// retired one. The bound is counted in settlement blocks, so it holds however long settlement is down, and however old
// the list is. An honest deadline is far below it.
func (n *Network) checkSignerLasts(p *promise.Promise) error {
	// This is retiredKeyLead of internal/record/rules: how far a key's registration reaches beyond its listing.
	const slots, allowance = genesis.MaxBlocksAhead + 7, 120 * time.Second
	inBlocks := func(d time.Duration) uint64 { return uint64((d + n.SettlementBlock - 1) / n.SettlementBlock) }
	last := max(n.Settlement.Number, n.listedAt) + 2*n.GraceBlocks + inBlocks(slots*n.Slot) + inBlocks(allowance)
	if p.Deadline > last {
		return fmt.Errorf("%w: its deadline is settlement block %d, and its signer is known to bind only up to %d; "+
			"check it against a newer network before you pay again", errUnfairTimes, p.Deadline, last)
	}
	return nil
}

// heightAt estimates the height of the settlement chain at time t. Settlement does not make up for the time that it
// loses in an outage, so an estimate that starts from the genesis is only an upper bound.
func (n *Network) heightAt(t time.Time) int64 {
	return int64(n.Settlement.Number) + int64(t.Sub(cmp.Or(n.Settlement.Time, n.GenesisTime))/n.SettlementBlock)
}

// verifyCurrent checks that a receipt can be claimed, against a network that a Client has just fetched.
func (n *Network) verifyCurrent(r *promise.Receipt) error {
	if predecessor := n.PredecessorOf(r); predecessor != nil {
		return n.checkSealsBeforeEnd(r, predecessor)
	}
	return cmp.Or(n.verifySigner(r), n.checkSignerLasts(&r.Promise), n.checkEarliestDeadline(&r.Promise, true))
}

// checkFound is checkNew for a receipt that was looked up, so that its request is not known.
func (n *Network) checkFound(r *promise.Receipt, arrived time.Time) error {
	anyRequest := Request{Options: Options{MaxBlocksAhead: genesis.MaxBlocksAhead}, Answered: arrived}
	return cmp.Or(n.verifySigner(r), checkLegsFollow(&r.Promise), n.checkTimes(&r.Promise, anyRequest, true))
}

// checkLegsFollow checks that a promise's legs on each chain have consecutive positions in one block. The oracle judges
// each leg by its position alone, so it would honor a promise that reorders or splits a bundle.
func checkLegsFollow(p *promise.Promise) error {
	if !p.LegsFollow() {
		return fmt.Errorf("%w: its legs on one chain do not follow each other in one block", promise.ErrInvalidReceipt)
	}
	return nil
}

// checkRequestID checks that the receipt is for the request with that ID.
func checkRequestID(r *promise.Receipt, requestID common.Hash) error {
	if r.Promise.RequestID != requestID {
		return fmt.Errorf("%w: it answers another request", promise.ErrInvalidReceipt)
	}
	return nil
}

// Penalty returns the penalty that the fees of txs buy: PenaltyMultiple times those fees, but at most MaxPenalty.
func (n *Network) Penalty(txs []*types.Transaction) *big.Int {
	fees, _ := n.feesOf(txs)
	return new(n.rates().Bought(fees)).ToBig()
}

// LeastPenalty returns the lowest penalty that txs get if Penalty is not on sale: what their base fees buy, but at most
// LargePenalty.
func (n *Network) LeastPenalty(txs []*types.Transaction) *big.Int {
	_, baseFees := n.feesOf(txs)
	return new(n.rates().Floor(baseFees, new(penalty.Terms))).ToBig()
}

func (n *Network) rates() *penalty.Rates {
	return &penalty.Rates{Multiple: n.PenaltyMultiple, Max: amountOf(n.MaxPenalty), Large: amountOf(cmp.Or(n.LargePenalty, n.MaxPenalty))}
}

// feesOf returns the fees that txs surely pay, and those that they would pay at the base fee.
func (n *Network) feesOf(txs []*types.Transaction) (fees, baseFees uint256.Int) {
	for _, tx := range txs {
		chain, _ := n.ChainByID(tx.ChainId().Uint64())
		fees = penalty.Sum(fees, penalty.Fee(chain.PaidGas(tx), amountOf(chain.pricePaid(tx))))
		baseFees = penalty.Sum(baseFees, penalty.Fee(chain.PaidGas(tx), uint256.Int{chain.BaseFee}))
	}
	return fees, baseFees
}

// amountOf converts wei, and saturates. Nil is zero.
func amountOf(wei *big.Int) (amount uint256.Int) {
	if wei != nil && amount.SetFromBig(wei) {
		amount.SetAllOne()
	}
	return amount
}

// pricePaid returns what a transaction pays for each gas on the chain.
func (c Chain) pricePaid(tx *types.Transaction) *big.Int {
	price := new(big.Int).Add(tx.GasTipCap(), new(big.Int).SetUint64(c.headerBaseFee()))
	if price.Cmp(tx.GasFeeCap()) > 0 {
		return tx.GasFeeCap()
	}
	return price
}
