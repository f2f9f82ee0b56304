package rules

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/ledger"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Check says what an action would do in the next block: nothing because it is done already, nothing because of the
// refusal that Check returns, or else take effect.
func (s *State) Check(a *record.Action, history History) (done bool, err error) {
	c := court{State: s, history: history, now: s.Height + 1}
	if done, err = c.check(a); c.err != nil {
		return false, c.err
	}
	return done, err
}

func (c *court) check(a *record.Action) (done bool, err error) {
	switch {
	case a.Claim != nil:
		if err := c.verify(a.Claim); err != nil {
			return false, err
		}
		if c.knows(&a.Claim.Promise) {
			return true, nil
		}
		return false, c.claimable(&a.Claim.Promise)
	case a.Conflict != nil:
		return c.checkConflict(a.Conflict)
	default:
		return c.checkMove(a.OperatorTx)
	}
}

func (c *court) verify(r *promise.Receipt) error {
	var signers []common.Address
	for _, s := range c.Signers {
		if r.Promise.Deadline <= s.LastDeadline {
			signers = append(signers, s.Address)
		}
	}
	if err := r.Verify(c.domain, signers); err != nil {
		return refusal.InvalidReceipt.Because("%v", err)
	}
	return nil
}

func (c *court) claimable(p *promise.Promise) error {
	if expiry := c.expiry(p.Deadline); c.now > expiry {
		return refusal.ClaimExpired.Because("the window of promise %d closed with settlement block %d", p.Sequence, expiry)
	}
	return nil
}

// checkConflict lets a proof expire with its receipts, or a retired key could slash the bond for ever.
func (c *court) checkConflict(proof *record.Conflict) (done bool, err error) {
	a, b := &proof.A, &proof.B
	if err := cmp.Or(c.verify(a), c.verify(b)); err != nil {
		return false, err
	}
	if !contradict(&a.Promise, &b.Promise) {
		return false, refusal.NoConflict
	}
	if _, slashed := c.slashed[c.pair(proof)]; slashed {
		return true, nil
	}
	return false, cmp.Or(c.claimable(&a.Promise), c.claimable(&b.Promise))
}

// contradict reports whether two different promises have one sequence number or one position.
func contradict(a, b *promise.Promise) bool {
	shared := a.Sequence == b.Sequence
	for _, x := range a.Legs {
		for _, y := range b.Legs {
			shared = shared || x.ChainID == y.ChainID && x.BlockNumber == y.BlockNumber && x.Position == y.Position
		}
	}
	return shared && a.Hash() != b.Hash()
}

// pair names the two batches of a proof, in either order and whoever signed them.
func (s *State) pair(proof *record.Conflict) common.Hash {
	digests := [][]byte{s.domain.Digest(proof.A.Batch).Bytes(), s.domain.Digest(proof.B.Batch).Bytes()}
	slices.SortFunc(digests, bytes.Compare)
	return crypto.Keccak256Hash(digests...)
}

func (s *State) checkMove(m *record.OperatorTx) (done bool, err error) {
	switch {
	case !m.SignedBy(s.Genesis, s.genesis.Operator):
		return false, refusal.BadSignature.Because("a move is signed by the operator, %s", s.genesis.Operator)
	case m.Digest(s.Genesis) == s.LastOperatorTx:
		return true, nil
	case m.Nonce != s.Nonce:
		return false, refusal.Malformed.Because("the operator's next move has nonce %d, not %d", s.Nonce, m.Nonce)
	}
	i, backing := s.signer(m.Signer), s.Ledger.Backing()
	switch {
	case m.Kind > record.RetireSigner:
		err = refusal.Malformed.Because("there is no move of kind %d", m.Kind)
	case m.Kind <= record.Withdraw && (m.Amount.IsZero() || m.Amount.Gt(&ledger.MaxAmount)):
		err = refusal.Malformed.Because("an amount is above zero and below 2^128 wei")
	case m.Kind == record.Withdraw && m.Amount.Gt(&backing):
		err = refusal.Malformed.Because("at most %s wei can be withdrawn", backing.Dec())
	case m.Kind == record.AddSigner && i >= 0:
		err = refusal.Malformed.Because("%s is or was a signer; make a new key", m.Signer)
	case m.Kind == record.RetireSigner && (i < 0 || s.Signers[i].LastDeadline != active):
		err = refusal.Malformed.Because("%s is not an active signer", m.Signer)
	}
	return false, err
}

func (s *State) signer(address common.Address) int {
	return slices.IndexFunc(s.Signers, func(s signer) bool { return s.Address == address })
}

// SignerAddresses returns the signers that clients accept. A retired one stays for a horizon, so that its receipts
// verify while they can be claimed. Whatever it signs meanwhile verifies too, and so must bind.
func (s *State) SignerAddresses() []common.Address {
	addresses := []common.Address{}
	for _, signer := range s.Signers {
		if s.Height+reach(s.genesis) < signer.LastDeadline {
			addresses = append(addresses, signer.Address)
		}
	}
	return addresses
}

// takeAction trusts nothing that settlement checked: an action that is invalid or done already has no effect.
func (f *fold) takeAction(encoded []byte) {
	a, err := record.DecodeAction(encoded)
	if err != nil {
		return
	}
	if done, err := f.check(a); done || err != nil {
		return
	}
	switch {
	case a.Claim != nil:
		f.track(&a.Claim.Promise, false)
	case a.Conflict != nil:
		f.takeConflict(a.Conflict)
	default:
		f.takeMove(a.OperatorTx)
	}
}

// takeConflict claims both receipts, so that their holders are paid before the bond is slashed.
func (f *fold) takeConflict(proof *record.Conflict) {
	s := slash{Reporter: proof.Reporter, Latest: f.Height + reach(f.genesis)}
	for i, p := range []*promise.Promise{&proof.A.Promise, &proof.B.Promise} {
		if !f.knows(p) {
			f.track(p, false)
		}
		s.Victims[i] = victim{p.Deadline, p.Legs}
	}
	f.Slashes, f.slashed[f.pair(proof)] = append(f.Slashes, s), struct{}{}
}

func (f *fold) takeMove(m *record.OperatorTx) {
	f.Nonce, f.LastOperatorTx = f.Nonce+1, m.Digest(f.Genesis)
	switch m.Kind {
	case record.DepositEscrow:
		f.Ledger.DepositEscrow(m.Amount)
	case record.DepositBond:
		f.Ledger.DepositBond(m.Amount)
	case record.Withdraw:
		f.Ledger.Announce(m.Amount, f.Height+f.horizon)
	case record.AddSigner:
		f.Signers = append(f.Signers, signer{m.Signer, active})
	case record.RetireSigner:
		f.Signers[f.signer(m.Signer)].LastDeadline = f.Height + f.horizon + reach(f.genesis)
	}
}
