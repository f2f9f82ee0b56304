package sequencer

import "github.com/keelhaul/keelhaul/internal/core/protocol"

// The sequencers' disks may all go back, and settlement's log does not. So the sequencers keep three things there:
//
//   - The counter of eras. The winner of a unanimous election takes a term of an era that was issued for the present
//     incarnations of all replicas. No lost disk can have used that term, so Raft tells any two histories apart.
//   - The last override; see override.go.
//   - The last entry with a decision that no statement shows, and the paused chains. Such a decision is made known only
//     once settlement holds the entry, and from then on no log that lacks the entry is elected.

// An eraView is what a replica knows of settlement's protocol.Eras, and wants changed in them.
type eraView struct {
	*environment
	keeper *bookkeeper

	known protocol.Eras  // the latest of any status
	basis protocol.Basis // the latest that settlement has for a statement or in known.Held
}

// hear notes what a status says, and reports whether the Eras have news.
func (v *eraView) hear(status *protocol.SettlementStatus) (hasNews bool) {
	before := v.known
	v.known = before.Merge(status.Eras)
	v.basis = v.basis.Max(status.Basis).Max(v.known.Held.Basis)
	return v.known.Last != before.Last || v.known.Held.Basis != before.Held.Basis
}

// needsUnanimity reports whether there is no leader, and only a unanimous election can yield one.
func (v *eraView) needsUnanimity() bool {
	return v.Replica.Leader() == "" && v.Replica.Trust().TooFewTrusted
}

// issuedEra returns the era in which the present incarnations of the replicas may hold a unanimous election.
func (v *eraView) issuedEra() (era protocol.Era, isIssued bool) {
	isForThem := v.known.Ticket != 0 && v.known.Ticket == v.Replica.Trust().Incarnations
	return v.known.Last, isForThem && v.known.Last >= protocol.EraOf(v.Replica.Term())
}

// holds reports whether settlement is known to hold an entry of this log, or a later one.
func (v *eraView) holds(basis protocol.Basis) bool { return !v.known.Held.Basis.Before(basis) }

// reached returns the latest era that this replica knows to be in use.
func (v *eraView) reached() protocol.Era { return max(v.known.Last, protocol.EraOf(v.Replica.Term())) }

// request returns what settlement has yet to do for this replica, or nil.
func (v *eraView) request() *protocol.EraRequest {
	var ticket uint64
	if _, isIssued := v.issuedEra(); !isIssued && v.needsUnanimity() {
		ticket = v.Replica.Trust().Incarnations
	}
	basis := v.keeper.refusalBasis
	mustHold := !v.holds(basis) && !v.keeper.partlyDecided // The rest of those entries may pause or resume a chain.
	if ticket == 0 && !mustHold {
		return nil
	}
	request := &protocol.EraRequest{Reached: v.reached(), Ticket: ticket}
	if mustHold {
		request.Held = protocol.Held{Basis: basis, Paused: v.pausedChains()}
	}
	return request
}

func (v *eraView) pausedChains() (ids []uint64) {
	for i := range v.keeper.book.Genesis().Chains {
		if v.keeper.book.Paused(i) {
			ids = append(ids, v.keeper.book.Genesis().Chains[i].ChainID)
		}
	}
	return ids
}
