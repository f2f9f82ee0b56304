package epochs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
)

// The sequencers' disks may all go back, and settlement's log does not. So the sequencers keep four things there:
//
//   - The counter of eras. If too few replicas are trusted, the winner takes a term of an era that was issued for the
//     present incarnations of its voters. No lost disk can have used that term, so Raft tells any two histories apart.
//   - The last override; see override.go.
//   - The last entry with a decision that no statement shows, and the paused chains. Such a decision is made known only
//     once settlement holds the entry, and from then on no log that lacks the entry is elected.
//   - That the log is in use, before its first promise. Otherwise sequencers that have lost all would pass for new ones.

// An Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Term() uint64
	Leader() string
	Trust() raftlog.Trust
}

// A View is what a replica knows of settlement's protocol.Eras, and wants changed in them.
type View struct {
	replica Replica
	book    *book.View
	log     Log
	warn    func(message string, args ...any)

	known protocol.Eras  // the latest of any status
	basis protocol.Basis // the latest that settlement has for a statement or in known.Held
	// issued is the last era that was issued for this replica's ticket, issuedFor. Settlement keeps only the last ticket, and
	// a replica that hears other voters has another.
	issued    protocol.Era
	issuedFor uint64
}

// NewView returns the view of a replica that has yet to hear settlement.
func NewView(
	replica Replica, book *book.View, log Log, warn func(message string, args ...any),
) *View {
	return &View{replica: replica, book: book, log: log, warn: warn}
}

// Known returns the latest Eras of any status.
func (v *View) Known() protocol.Eras { return v.known }

// Basis returns the latest entry that settlement knows, by a statement or by holding it.
func (v *View) Basis() protocol.Basis { return v.basis }

// Hear notes what a status says, and reports whether the Eras have news.
func (v *View) Hear(status *protocol.SettlementStatus) (hasNews bool) {
	before := v.known
	v.known = before.Merge(status.Eras)
	for _, eras := range []*protocol.Eras{&status.Eras, &v.known} {
		if eras.Ticket != 0 && eras.Ticket == v.replica.Trust().Incarnations && eras.Last >= v.issued {
			v.issued, v.issuedFor = eras.Last, eras.Ticket
		}
	}
	v.basis = v.basis.Max(status.Basis).Max(v.known.Held.Basis)
	return v.known.Last != before.Last || v.known.Held.Basis != before.Held.Basis
}

// needsEra reports whether there is no leader, and the trusted replicas are too few to elect one.
func (v *View) needsEra() bool {
	return v.replica.Leader() == "" && v.replica.Trust().TooFewTrusted
}

// IssuedEra returns the era in which the present incarnations of the voters may hold an election.
func (v *View) IssuedEra() (era protocol.Era, isIssued bool) {
	isForThem := v.issuedFor != 0 && v.issuedFor == v.replica.Trust().Incarnations
	return v.issued, isForThem && v.issued >= protocol.EraOf(v.replica.Term())
}

// Holds reports whether settlement is known to hold an entry of this log, or a later one.
func (v *View) Holds(basis protocol.Basis) bool { return !v.known.Held.Basis.Before(basis) }

// IsInUse reports whether settlement knows that this log may have promises. No leader serves before that.
func (v *View) IsInUse() bool { return !v.basis.Before(v.log.FirstBasis()) }

// Reached returns the latest era that this replica knows to be in use.
func (v *View) Reached() protocol.Era { return max(v.known.Last, protocol.EraOf(v.replica.Term())) }

// Request returns what settlement has yet to do for this replica, or nil.
func (v *View) Request() *protocol.EraRequest {
	var ticket uint64
	if _, isIssued := v.IssuedEra(); !isIssued && v.needsEra() {
		ticket = v.replica.Trust().Incarnations
	}
	basis := v.book.RefusalBasis()
	mustHold := !v.Holds(basis) && !v.book.IsPartlyDecided() // The rest of those entries may pause or resume a chain.
	// Once most voters are trusted, their anchors no longer count as lost, and a power cut needs no waiver.
	beginsUse := !v.IsInUse() && v.replica.Leader() != "" && !v.replica.Trust().TooFewTrusted && v.known.Last >= v.log.Era
	if ticket == 0 && !mustHold && !beginsUse {
		return nil
	}
	request := &protocol.EraRequest{Reached: v.Reached(), Ticket: ticket}
	if mustHold {
		request.Held = protocol.Held{Basis: basis, Paused: v.pausedChains()}
	} else if beginsUse {
		request.Held = protocol.Held{Basis: v.log.FirstBasis(), Paused: v.known.Held.Paused}
	}
	return request
}

func (v *View) pausedChains() (ids []uint64) {
	for i := range v.book.Genesis().Chains {
		if v.book.Paused(i) {
			ids = append(ids, v.book.Genesis().Chains[i].ChainID)
		}
	}
	return ids
}

// IsPaused reports whether the operator has paused a chain. The pauses of a log that an override has ended reach the
// book only with the next log's first entry.
func (v *View) IsPaused(chain int) bool {
	if v.book.OverridePending() {
		return slices.Contains(v.known.Held.Paused, v.book.Genesis().Chains[chain].ChainID)
	}
	return v.book.Paused(chain)
}

// FirstBasis returns a basis that the log reaches unless it is empty, and that is not after any of its entries.
func (l Log) FirstBasis() protocol.Basis { return protocol.Basis{Term: l.Era.FirstTerm(), Index: 1} }
