package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// This file has the parts of step 3 that replace the operator's key, and retire a signing key.

// isAuthorized reports whether the operator has signed a transaction. One whose nonce is used may be from an earlier operator, so
// that whoever has ordered a change learns that it is done.
func (s *State) isAuthorized(tx *record.OperatorTx) bool {
	g := s.genesis
	if tx.IsFrom(s.domain, s.Release(), g.CurrentOperator()) {
		return true
	}
	isFrom := func(c genesis.OperatorChange) bool { return tx.IsFrom(s.domain, s.Release(), c.Address) }
	return tx.Nonce < s.Nonce() && len(g.Operators) > 0 && (tx.IsFrom(s.domain, s.Release(), g.Operator) || slices.ContainsFunc(g.Operators, isFrom))
}

// KeyChanges returns the operator transactions that have changed the signers or the operator, in order.
func (s *State) KeyChanges() (changes []*record.OperatorTx) {
	for i := range s.OperatorTxs {
		if s.OperatorTxs[i].Kind.ChangesKeys() {
			changes = append(changes, &s.OperatorTxs[i])
		}
	}
	return changes
}

// checkKeyFields returns a refusal unless a transaction has the KeyChange and the Accepted that it needs.
func (s *State) checkKeyFields(tx *record.OperatorTx) error {
	var next uint64
	if tx.Kind.ChangesKeys() && tx.IsOrder() {
		next = uint64(len(s.KeyChanges())) + 1
	}
	switch {
	case tx.KeyChange != next:
		return refusal.Malformed.Because("this operator transaction needs the keyChange %d, and not %d", next, tx.KeyChange)
	case tx.Kind != record.SetOperator && len(tx.Accepted) > 0:
		return refusal.Malformed.Because("only a change of the operator is accepted by anybody")
	}
	return nil
}

// checkSetOperator returns a refusal unless a key can become the operator's.
func (s *State) checkSetOperator(tx *record.OperatorTx) error {
	switch {
	case s.genesis.EverOperated(tx.Signer):
		return refusal.Malformed.Because("%s is or was the operator; make a new key", tx.Signer)
	case s.signerIndex(tx.Signer) >= 0 || s.wasOldSigner(tx.Signer) || payments.IsReserved(tx.Signer):
		return refusal.Malformed.Because("%s is or was a signer, or is reserved; make a new key", tx.Signer)
	case !tx.Acceptance(s.domain).IsSignedBy(s.domain, tx.Accepted, tx.Signer):
		return refusal.Malformed.Because("%s has not accepted the operator's role", tx.Signer)
	}
	return nil
}

// setOperator gives effect to a checked SetOperator. The chains get notice, so that a chain's two nodes pay the same address.
func (a *blockApplier) setOperator(tx *record.OperatorTx) {
	noticeMs := max(changeNoticeMs, protocol.NoticeMs(a.genesis))
	a.SetRules(a.genesis.SetOperator(genesis.OperatorChange{Address: tx.Signer, FeesFromMs: int64(a.block.TimeMs + noticeMs)}))
}

// passOnSureties gives the present operator the sureties that an earlier one has paid for the chains that have just left, since
// that key may be stolen. A surety that a key has begun after its replacement stays its own.
func (a *blockApplier) passOnSureties() {
	for chain, c := range a.Transit.Chains {
		rules := &a.genesis.Chains[chain]
		isReturned := rules.HasLeft() && c.Surety.IsPledged() && !c.Surety.Amount.IsZero()
		if isReturned && !a.isBeforeRelease7() && a.operatedAtAPledge(c.Surety.Guarantor, rules.Name) {
			c.Surety.Guarantor = a.genesis.CurrentOperator()
		}
	}
}

// operatedAtAPledge reports whether a key was the operator's at some deposit to a chain's surety. The deposit's signature tells
// that, in the domain of this network or of a predecessor. If the signature is lost, any former operator counts, since the present one
// can give a surety back, and a thief would not.
func (s *State) operatedAtAPledge(key common.Address, chain string) bool {
	for i := range s.OperatorTxs {
		tx := &s.OperatorTxs[i]
		for by := range issuer(len(s.predecessors()) + 1) {
			if tx.Kind == record.DepositSurety && tx.Chain.Name == chain && tx.IsFrom(s.domainOf(by), s.Release(), key) {
				return true
			}
		}
	}
	isUnsignedPledge := func(u transit.Unannounced) bool { return u.From == key && u.Purpose == transit.ForSurety(chain) }
	return s.genesis.EverOperated(key) && slices.ContainsFunc(s.Transit.Unannounced(), isUnsignedPledge)
}

// namesStolenSigner reports whether a RetireSigner says that its key is stolen.
func (s *State) namesStolenSigner(tx *record.OperatorTx) bool {
	return s.Release() >= genesis.Release6 && tx.Amount.CmpUint64(record.StolenSigner) == 0
}

// namesStolenOldSigner reports whether a RetireSigner puts a predecessor's key under that predecessor's fund.
func (s *State) namesStolenOldSigner(tx *record.OperatorTx) bool {
	return s.wasOldSigner(tx.Signer) && s.namesStolenSigner(tx) && s.Release() >= genesis.Release7
}

// retireSigner gives effect to a checked RetireSigner. A stolen key leaves the list at once. It still binds for each deadline that a
// client accepts with a list from before this block, since the operator could otherwise escape its own receipts.
func (a *blockApplier) retireSigner(tx *record.OperatorTx) {
	listedUntil := a.Height + a.lookback
	if a.namesStolenSigner(tx) {
		listedUntil = a.Height
	}
	if i := a.signerIndex(tx.Signer); i >= 0 { // Otherwise the key is a predecessor's, and isUnlimited reads the order itself.
		a.Signers[i].LastDeadline = min(a.Signers[i].LastDeadline, listedUntil+retiredKeyLead(a.genesis))
	}
}
