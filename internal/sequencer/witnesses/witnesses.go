package witnesses

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// When most sequencers have restarted, even the best of their logs may lack promises, and no sequencer can tell that
// from its disk. The chains, settlement and all sequencers' anchors are the witnesses: each knows the protocol.Basis of
// what has reached it. The sequencers elect no leader until every witness has answered, and the candidate's log reaches
// the latest basis.
//
// The sequencers may have gone back with their anchors, so any one node of a chain may be the only witness of a promise.
// Each is therefore awaited and believed, unless the operator waives it, or it cannot have had a promise since the log's
// end. But one chain must not keep the others down (G26). If the gateways prove that the log lacks no promise whose
// signature has left, a chain counts only as far as its voucher (vouchers.go) goes, and only within timing.SilentChainWait.
//
// The check comes before the election because a leader writes to every disk at once. Raft would then rank those disks
// above a newer one that the operator puts back, and the promises on that disk would be lost for good.

// testimonyLifetime is how long an answer counts. The witnesses are asked again in every heartbeat interval, and an
// answer from before the loss must not be taken for one from after it.
const testimonyLifetime = time.Second

const (
	silentWitnessWarning    = "not serving: a node that may know a later promise does not answer; start it, or use keelhaul admin override"
	silentChainWarning      = "not serving: a node that may know a later promise does not answer; start it, or if no sequencer's disk was rolled back, use keelhaul admin waive"
	unprovenPromiseWarning  = LaterPromiseWarning + "; a chain says so without proof, so if no disk was rolled back, use keelhaul admin waive"
	silentSettlementWarning = "not serving: a node that may know a later promise does not answer; settlement needs a leader, so see what its members report"
	missingVoterWarning     = "not serving: the best log has a voter that network.toml lacks; restore the newest disk or that entry, or use keelhaul admin override"
	LaterPromiseWarning     = "not serving: others know a later promise; if no other sequencer leads, restore the newest disk or use keelhaul admin override"
)

// A chainWitness is one of a chain's nodes. Either may be the only one that got the last leg.
type chainWitness struct {
	chain     uint8
	isStandby bool
}

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Term() uint64
	Leader() string
	List() *protocol.ReplicaList
	Position() raftlog.Position
	Trust() raftlog.Trust
	RaiseWatermark(to uint64)
}

// A Guard decides whether this replica may win a unanimous election.
type Guard struct {
	replica    Replica
	self       string
	book       *book.View
	eras       *epochs.View
	settlement *settle.View
	network    *config.Network
	era        protocol.Era // in which the log began
	voucherKey *VoucherKey
	topology   func() *config.Topology
	sender     protocol.Sender
	gateways   func() []string // those that are connected now
	peers      func() []string // the names of the other sequencers
	warn       func(message string, args ...any)

	askingSince   time.Time // zero unless the witnesses are being asked
	askedAt       time.Time
	answeredAt    map[chainWitness]time.Time // the time of each last answer
	anchorHeardAt map[string]time.Time       // by other sequencer, the time of its last answer
	basis         protocol.Basis             // the latest in any answer

	reported     map[chainWitness]protocol.HighestSequence // the latest that each has answered
	vouchers     map[chainWitness]*protocol.Voucher        // the last that each has shown, genuine or not
	voucherKeys  map[string]VoucherKey                     // by sequencer
	silentChains admission.ChainSet                        // those of which no node had answered when the log was last checked
	passedOn     map[string]*protocol.PassedOn             // by gateway, its last answer
	waived       map[string]bool                           // the nodes that the operator has waived for this election

	anchor protocol.HighestSequence // the last promise that this node has known, on any disk and in any log

	lastProblem   string
	lastProblemAt time.Time
}

// NewGuard returns the guard of a replica that has just started.
func NewGuard(
	replica Replica, self string, book *book.View, eras *epochs.View, settlement *settle.View,
	network *config.Network, era protocol.Era, voucherKey *VoucherKey, topology func() *config.Topology,
	sender protocol.Sender, gateways func() []string, peers func() []string,
	warn func(message string, args ...any),
) *Guard {
	return &Guard{
		replica: replica, self: self, book: book, eras: eras, settlement: settlement, network: network, era: era,
		voucherKey: voucherKey, topology: topology, sender: sender, gateways: gateways, peers: peers, warn: warn,
		anchorHeardAt: map[string]time.Time{},
	}
}

// SilentChains returns the chains of which no node had answered when the log was last checked.
func (w *Guard) SilentChains() admission.ChainSet { return w.silentChains }

// Consult asks the witnesses while only a unanimous election can succeed, and keeps this replica from winning such an
// election unless its log holds all that the witnesses know, and its term is of the era that was issued for it.
func (w *Guard) Consult(now time.Time) (advice raftlog.Advice) {
	advice = raftlog.Advice{Term: w.era.FirstTerm(), LogInDoubt: true} // An empty log begins with the terms of its era.
	if voter := w.replica.Trust().MissingVoter; voter != "" {
		w.warn(missingVoterWarning, "voter", voter)
		w.noteProblem(now, missingVoterWarning)
	}
	if !w.eras.NeedsUnanimity() {
		w.askingSince = time.Time{}
		w.answeredAt = nil
		clear(w.anchorHeardAt)
		w.reported, w.passedOn, w.waived = nil, nil, nil
		return advice
	}
	if w.askingSince.IsZero() {
		w.askingSince, w.reported = now, map[chainWitness]protocol.HighestSequence{}
		w.passedOn, w.waived = map[string]*protocol.PassedOn{}, map[string]bool{}
		w.answeredAt, w.vouchers = map[chainWitness]time.Time{}, map[chainWitness]*protocol.Voucher{}
		w.voucherKeys = map[string]VoucherKey{w.self: *w.voucherKey}
	}
	if now.Sub(w.askedAt) >= timing.HeartbeatInterval {
		w.askedAt = now
		for _, c := range w.network.Current().Running { // The log may have lost the entry that added a chain.
			for _, node := range w.topology().NodesOfChain(c.Name) {
				w.sender.Send(node, &protocol.WantHighestSequence{})
			}
		}
		for _, peer := range w.peers() {
			w.sender.Send(peer, &protocol.WantHighestSequence{})
		}
		for _, gateway := range w.gateways() {
			w.sender.Send(gateway, &protocol.WantPassedOn{Ticket: w.replica.Trust().Incarnations, LogEnd: w.logEnd()})
		}
	}
	w.weighAnchor(&w.anchor)
	// Only the replica with the best log checks it, because the others may well lack promises.
	isCleared := w.replica.Trust().DelayedByDoubt && w.haveAllAnswered(now) && w.logReachesBasis(now)
	if era, _ := w.eras.IssuedEra(); isCleared && w.replica.Term() < era.FirstTerm() {
		advice.Term = max(advice.Term, era.FirstTerm())
		isCleared = false // The votes were for a term of an earlier era.
	}
	advice.LogInDoubt = !isCleared
	return advice
}

// Waive lets the election that is under way do without a node of a chain.
func (w *Guard) Waive(node string) {
	if !w.askingSince.IsZero() {
		w.waived[node] = true
	}
}

// KeepPassedOn notes a gateway's answer, if the witnesses are being asked.
func (w *Guard) KeepPassedOn(gateway string, m *protocol.PassedOn) {
	if !w.askingSince.IsZero() {
		w.passedOn[gateway] = m
	}
}

// holdsAllSigned reports whether every gateway has told the present replicas that the log has all that it passed on.
func (w *Guard) holdsAllSigned() bool {
	gateways := slices.Concat(w.topology().Names(config.Gateway), w.gateways())
	return len(gateways) > 0 && !slices.ContainsFunc(gateways, func(gateway string) bool {
		m := w.passedOn[gateway]
		if m == nil || m.Ticket != w.replica.Trust().Incarnations || w.logEnd().Before(m.Basis) {
			return true
		}
		list := w.replica.List()
		wasHeard := func(voter string) bool { return slices.Contains(m.Sequencers, voter) }
		return !list.IsMajority(wasHeard) || slices.ContainsFunc(m.Unsettled, list.Votes)
	})
}

// Testify tells another sequencer what this one's anchor holds.
func (w *Guard) Testify(to string) {
	answer := w.anchor
	answer.VoucherKey = w.voucherKey.secret
	w.sender.Send(to, &answer)
}

// HandleAnswer keeps an answer that has come straight from a sequencer or a chain. It passes a chain's on to the other
// replicas.
func (w *Guard) HandleAnswer(now time.Time, from string, highest protocol.HighestSequence) {
	if w.askingSince.IsZero() {
		return
	}
	chain := w.network.Current().ChainOfNode(from)
	if chain < 0 {
		if !slices.Contains(w.peers(), from) {
			return // This is a chain of which the replica has not heard yet.
		}
		w.learnVoucherKey(from, highest.VoucherKey)
		if w.weighAnchor(&highest) {
			w.anchorHeardAt[from] = now
		}
		return
	}
	testimony := &protocol.Testimony{Chain: uint8(chain), HighestSequence: highest, OfStandby: from != genesis.ChainNameOfNode(from)}
	w.KeepTestimony(now, testimony)
	for _, peer := range w.peers() {
		w.sender.Send(peer, testimony)
	}
}

// KeepTestimony notes a chain's answer, if the witnesses are being asked. At other times the trusted replicas hold
// every promise, and a faulty chain must not be able to stop them.
func (w *Guard) KeepTestimony(now time.Time, m *protocol.Testimony) {
	if w.askingSince.IsZero() {
		return
	}
	witness := chainWitness{m.Chain, m.OfStandby}
	if voucher := m.Voucher; voucher != nil {
		w.vouchers[witness] = voucher
		for _, key := range w.voucherKeys {
			w.weighVoucher(voucher, key)
		}
	}
	counts, isHeard := w.rate(&m.HighestSequence)
	if isHeard {
		w.answeredAt[witness] = now
	}
	if before := w.reported[witness]; counts {
		w.reported[witness] = protocol.HighestSequence{Sequence: max(before.Sequence, m.Sequence), Basis: before.Basis.Max(m.Basis)}
	}
}

// learnVoucherKey keeps another sequencer's key, and tries it on the vouchers that came before it.
func (w *Guard) learnVoucherKey(peer string, secret common.Hash) {
	w.voucherKeys[peer] = NewVoucherKey(secret)
	for _, voucher := range w.vouchers {
		w.weighVoucher(voucher, w.voucherKeys[peer])
	}
}

// weighVoucher requires a voucher's promise, if the voucher was made with key.
func (w *Guard) weighVoucher(v *protocol.Voucher, key VoucherKey) {
	if counts, _ := w.rate(&protocol.HighestSequence{Sequence: v.Sequence, Basis: v.Basis}); counts && key.hasMade(v) {
		w.require(v.Sequence, v.Basis)
	}
}

// weighAnchor weighs a sequencer's answer, and reports whether that sequencer has now been heard.
func (w *Guard) weighAnchor(answer *protocol.HighestSequence) bool {
	counts, isHeard := w.rate(answer)
	if counts {
		w.require(answer.Sequence, answer.Basis)
	}
	return isHeard
}

// require notes that the log must hold a promise and its basis.
func (w *Guard) require(sequence promise.Sequence, basis protocol.Basis) {
	w.basis = w.basis.Max(basis)
	w.replica.RaiseWatermark(uint64(sequence))
}

// rate reports whether an answer is to be weighed, and whether its witness has now been heard.
func (w *Guard) rate(answer *protocol.HighestSequence) (counts, isHeard bool) {
	if w.isBeyondSettlement(answer) && w.era > 0 {
		_, isIssued := w.eras.IssuedEra() // Only then is settlement's status known to be recent.
		return false, isIssued
	}
	return true, true
}

// isBeyondSettlement reports whether settlement's status leaves no room for an answer. Either the witness is faulty, or
// settlement has gone back. A network's first log stays down for that. No override could pass such an answer, so once
// the operator has ordered one, the answer is ignored.
func (w *Guard) isBeyondSettlement(answer *protocol.HighestSequence) bool {
	known := w.eras.Known()
	next := known.Override.NextSequence
	if status := w.settlement.Status(); status != nil {
		next = max(next, status.Accepted+1)
	}
	return protocol.EraOf(answer.Basis.Term) > known.Last || answer.Sequence >= next+protocol.MaxUnrecorded
}

// haveAllAnswered reports whether every witness has answered, and logs a warning if the wait is long. Settlement's
// answer is the status that issues the era, which it made after every replica had started.
func (w *Guard) haveAllAnswered(now time.Time) bool {
	silent, warning := "", silentWitnessWarning
	if _, isIssued := w.eras.IssuedEra(); !isIssued {
		silent, warning = "settlement", silentSettlementWarning
	}
	holdsAllSigned := w.holdsAllSigned()
	awaitsChains := !holdsAllSigned || now.Sub(w.askingSince) < timing.SilentChainWait
	lacksProven := w.logEnd().Before(w.Known())
	for chain, c := range w.network.Current().Running {
		w.silentChains.Add(chain)
		for i, node := range w.topology().WitnessesOfChain(c.Name) {
			witness := chainWitness{uint8(chain), i > 0}
			hasAnswered := now.Sub(w.answeredAt[witness]) <= testimonyLifetime
			if hasAnswered {
				w.silentChains.Remove(chain)
			}
			switch {
			case silent != "" || !awaitsChains || lacksProven || w.waived[node]:
			case w.logEnd().Before(w.reported[witness].Basis):
				silent, warning = node, unprovenPromiseWarning
			case !hasAnswered && !w.isClosedSinceBook(now, chain):
				silent, warning = node, silentChainWarning
			case w.anchor.Sequence == 0 && !holdsAllSigned: // Numbers that an override has skipped come without a basis.
				w.replica.RaiseWatermark(uint64(w.reported[witness].Sequence))
			}
		}
	}
	for _, peer := range w.peers() {
		if silent == "" && now.Sub(w.anchorHeardAt[peer]) > testimonyLifetime {
			silent = peer
		}
	}
	if silent != "" && now.Sub(w.askingSince) > timing.WarningInterval {
		w.warn(warning, "silent", silent)
		w.noteProblem(now, warning+"; the node is "+silent)
	}
	return silent == ""
}

// isClosedSinceBook reports whether no later state of this book can have made a promise on a chain. The book's first
// open block never goes back. So once it is beyond settle.View.LastOpenable, the chain stays closed until more of its
// blocks are final.
func (w *Guard) isClosedSinceBook(now time.Time, chain int) bool {
	book := w.book
	isKnown := w.settlement.Knows(chain) && chain < len(book.Genesis().Chains)
	return isKnown && w.settlement.HasRecentStatus(now) && book.FirstOpen(chain) > w.settlement.LastOpenable(chain)
}

// logEnd returns the latest basis that the log has. A basis from before the log began is that of an earlier log.
func (w *Guard) logEnd() protocol.Basis {
	return protocol.Basis(w.replica.Position().Last).Max(protocol.Basis{Term: w.era.FirstTerm()})
}

// Known returns the latest basis that is proven.
func (w *Guard) Known() protocol.Basis { return w.basis.Max(w.eras.Basis()) }

// logReachesBasis reports whether the log goes as far as any witness proves it to, and logs a warning if not.
func (w *Guard) logReachesBasis(now time.Time) bool {
	end, known := w.logEnd(), w.Known()
	if end.Before(known) {
		w.warn(LaterPromiseWarning, "knownEntry", known, "lastEntry", end)
		w.noteProblem(now, LaterPromiseWarning)
	}
	return !end.Before(known)
}

// LacksPromises reports whether a witness has reported a sequence number that a leader's book has not reached, and logs
// a warning if so. To serve would give that number away again. It is the last guard, for a witness whose own disk was
// put back after the election. The replicas share the highest report, as raftlog's watermark.
func (w *Guard) LacksPromises(now time.Time) bool {
	known, next := promise.Sequence(w.replica.Trust().Watermark), w.book.NextSequence()
	if known < next || w.book.OverridePending() {
		return false
	}
	w.warn(LaterPromiseWarning, "known", known, "own", next-1)
	w.noteProblem(now, LaterPromiseWarning)
	return true
}

func (w *Guard) noteProblem(now time.Time, problem string) {
	w.lastProblem, w.lastProblemAt = problem, now
}

// Problem says why the witnesses keep this replica from serving, or is empty. Each campaign finds the reason anew.
func (w *Guard) Problem(now time.Time) string {
	isElected := w.replica.Leader() != "" && now.Sub(w.lastProblemAt) > timing.HeartbeatInterval
	if isElected || now.Sub(w.lastProblemAt) > timing.WarningInterval {
		return ""
	}
	return w.lastProblem
}
