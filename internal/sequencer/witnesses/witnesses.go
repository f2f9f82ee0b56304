package witnesses

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// The sequencers' witnesses are the chains, settlement and the other sequencers. Each knows the protocol.Basis of what has
// reached it, and package witness weighs what they say. The chains have the voices, and prove their answers with vouchers.
// Settlement is always heard, since it issues the era without which no restarted sequencer is elected.

// lostHistory is the watermark of sequencers that have gone on without a committed entry. No book reaches it, so only an
// override makes them serve again.
const lostHistory = math.MaxUint64

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	witness.Replica
	Term() uint64
	CaughtUp() bool
	Position() raftlog.Position
	RaiseWatermark(to uint64)
	Contradicts(known protocol.Basis) bool
}

// A Guard decides whether this replica may be elected after a restart of most sequencers, and whether it may go on
// serving when a witness returns.
type Guard struct {
	name       string
	replica    Replica
	book       *book.View
	eras       *epochs.View
	settlement *settle.View
	network    *config.Network
	era        protocol.Era // in which the log began
	keys       *VoucherKeys
	topology   func() *config.Topology
	sender     protocol.Sender
	peers      func() []string // the names of the other sequencers
	warn       func(message string, args ...any)

	hearing *witness.Hearing
	askedAt time.Time
	// emptyFor is the ticket of an election that began while this replica's log was that of a new network.
	emptyFor uint64
	// excusedFor holds, for a voter that has lost its anchor, the ticket of the election that may do without it.
	excusedFor map[string]uint64
	// vouchers holds each chain node's last voucher that no known key has made. Its maker may yet tell its key.
	vouchers map[string]*protocol.Voucher
	// checked has the nodes that are known to hold nothing of another history.
	checked map[string]bool
	// uncompared holds the basis of each chain node's last genuine voucher, until the replica has caught up.
	uncompared map[string]protocol.Basis
	// stopped is set once some node is proven to hold an entry of another history.
	stopped *witness.Stop
	// hadVotesAt is when only a doubt last kept this replica from winning, and lackedAt when LacksPromises was last true.
	hadVotesAt, lackedAt time.Time

	oldAnchor protocol.HighestSequence // see migrate.go
}

// NewGuard returns the guard of a replica that has just started.
func NewGuard(
	name string, replica Replica, book *book.View, eras *epochs.View, settlement *settle.View,
	network *config.Network, era protocol.Era, keys *VoucherKeys, stopped *witness.Stop, topology func() *config.Topology,
	sender protocol.Sender, peers func() []string, warn func(message string, args ...any),
) *Guard {
	w := &Guard{
		name: name, replica: replica, book: book, eras: eras, settlement: settlement, network: network, era: era,
		keys: keys, stopped: stopped, topology: topology, sender: sender, peers: peers, warn: warn,
		vouchers: map[string]*protocol.Voucher{}, checked: map[string]bool{}, uncompared: map[string]protocol.Basis{},
		excusedFor: map[string]uint64{},
	}
	w.hearing = witness.NewHearing(replica, w.nodes)
	if stopped.IsSet {
		replica.RaiseWatermark(lostHistory)
	}
	return w
}

func (w *Guard) nodes() []witness.Node {
	nodes := witness.Nodes(voting.OwnNode, w.peers()...)
	for _, c := range w.network.Current().Running { // The log may have lost the entry that added a chain.
		nodes = append(nodes, witness.Nodes(voting.ChainNode, w.topology().WitnessesOfChain(c.Name)...)...)
	}
	return witness.Place(nodes, w.topology())
}

// isUpgraded reports whether every node is of release 6.
func (w *Guard) isUpgraded() bool {
	return w.book.Rules() >= admission.Rules11 || w.network.Genesis.Release >= genesis.Release6
}

// Consult asks the witnesses while too few replicas are trusted. Its advice lets this replica win only if enough of them
// agree, and its term is of the era that was issued for this election.
func (w *Guard) Consult(now time.Time) raftlog.Advice {
	// An empty log begins with the terms of its era.
	advice := raftlog.Advice{Term: w.era.FirstTerm(), LogInDoubt: true, IsUpgraded: w.isUpgraded()}
	isAsking, trust := w.hearing.Follow(now), w.replica.Trust()
	w.compareVouchers()
	if trust.Objector != "" || trust.Watermark == lostHistory {
		w.stop(trust.Objector)
	}
	if trust.DelayedByDoubt {
		w.hadVotesAt = now
	}
	if w.hearing.IsStuck(now) {
		w.warnOfProblem(now)
	}
	if !isAsking {
		return advice
	}
	if now.Sub(w.askedAt) >= timing.HeartbeatInterval {
		w.askedAt = now
		for _, n := range w.nodes() {
			w.ask(n, w.hearing.Ticket())
		}
	}
	if w.era == 0 && w.replica.Position().Last.Index == 0 {
		w.emptyFor = w.hearing.Ticket()
	}
	w.believe("this node's anchor", w.oldAnchor.Sequence, w.oldAnchor.Basis)
	w.excuseByOldAnchor(w.name, &w.oldAnchor)
	w.hearing.Believe("settlement", w.eras.Basis())
	verdict := w.judge()
	era, isIssued := w.eras.IssuedEra()
	isVouched := verdict.Agrees() && w.unvouchedMajority() == nil
	if isIssued && trust.DelayedByDoubt && isVouched { // Votes for a term of an earlier era must be given again.
		advice.Term = max(advice.Term, era.FirstTerm())
	}
	advice.Ticket, advice.Witnesses = w.hearing.Ticket(), verdict.Witnesses
	advice.LogInDoubt = !isVouched || !isIssued || w.replica.Term() < era.FirstTerm()
	return advice
}

func (w *Guard) judge() witness.Verdict {
	return w.hearing.Judge(w.logEnd(), w.emptyFor == w.hearing.Ticket())
}

// logEnd returns the latest basis that the log has. A basis from before the log began is that of an earlier log.
func (w *Guard) logEnd() protocol.Basis {
	return protocol.Basis(w.replica.Position().Last).Max(protocol.Basis{Term: w.era.FirstTerm()})
}

func (w *Guard) ask(n witness.Node, ticket uint64) {
	question := &protocol.WantHighestSequence{Ticket: ticket}
	if n.Kind == voting.OwnNode {
		question.VoucherKey = w.keys.Own.secret
	}
	w.sender.Send(n.Name, question)
}

// AskUnchecked asks the nodes that this process has yet to check. The replica must have caught up. Call it before the
// chains are pinged, so that a chain which returns shows its voucher before it gets new legs.
func (w *Guard) AskUnchecked() {
	for _, n := range w.nodes() {
		if !w.checked[n.Name] {
			w.ask(n, 0)
		}
	}
}

// Waive lets the election that is under way do without some nodes of chains, and without the anchors of some sequencers.
func (w *Guard) Waive(now time.Time, nodes ...string) waiver.Answer {
	answer := waiver.Answer{HasLeader: w.replica.Leader() != "", Problem: w.Problem(now)}
	if w.hearing.Ticket() != 0 {
		answer.Awaited = append(w.judge().Awaited, w.unvouchedMajority()...)
	}
	for _, node := range nodes {
		w.excuse(node)
		if !slices.Contains(w.peers(), node) {
			w.hearing.Waive(node)
		}
	}
	return answer
}

// SilentChains returns the chains without which the last election was held, and which have not answered since.
func (w *Guard) SilentChains() (silent admission.ChainSet) {
	isHeard := func(node string) bool { return !w.hearing.WasPassedOver(node) }
	for chain, c := range w.network.Current().Running {
		if !slices.ContainsFunc(w.topology().WitnessesOfChain(c.Name), isHeard) {
			silent.Add(chain)
		}
	}
	return silent
}

// Testify tells another sequencer this one's key, and what it knows beside the log's anchor.
func (w *Guard) Testify(to string, question *protocol.WantHighestSequence) {
	w.learnKey(to, question.VoucherKey)
	answer := w.oldAnchor
	answer.Ticket, answer.VoucherKey = question.Ticket, w.keys.Own.secret
	w.sender.Send(to, &answer)
}

// HandleAnswer keeps an answer that has come straight from a sequencer or a chain. In an election it passes a chain's on to
// the other replicas.
func (w *Guard) HandleAnswer(from string, answer *protocol.HighestSequence) {
	chain := w.network.Current().ChainOfNode(from)
	if chain < 0 {
		if slices.Contains(w.peers(), from) { // Otherwise this is a chain of which the replica has not heard yet.
			w.hearPeer(from, answer)
		}
		return
	}
	w.hearChain(from, answer)
	if w.hearing.Ticket() != 0 {
		testimony := &protocol.Testimony{Chain: uint8(chain), HighestSequence: *answer, OfStandby: from != genesis.ChainNameOfNode(from)}
		for _, peer := range w.peers() {
			w.sender.Send(peer, testimony)
		}
	}
}

// KeepTestimony notes a chain's answer that another replica has passed on.
func (w *Guard) KeepTestimony(m *protocol.Testimony) {
	if chains := w.network.Current().Chains; int(m.Chain) < len(chains) {
		for i, node := range w.topology().WitnessesOfChain(chains[m.Chain].Name) {
			if m.OfStandby == (i > 0) {
				w.hearChain(node, &m.HighestSequence)
			}
		}
	}
}

func (w *Guard) hearPeer(peer string, answer *protocol.HighestSequence) {
	w.learnKey(peer, answer.VoucherKey)
	w.checked[peer] = true // The log itself compares the peers' anchors.
	if w.hearing.Ticket() != 0 {
		w.believe(peer, answer.Sequence, answer.Basis)
		if w.noteAnswer(peer, answer) {
			w.excuseByOldAnchor(peer, answer)
		}
	}
}

func (w *Guard) hearChain(node string, answer *protocol.HighestSequence) {
	w.weighVoucher(node, answer.Voucher)
	if !w.noteAnswer(node, answer) {
		return
	}
	// Numbers that an override has skipped come without a basis. If no anchor vouches for the log, the chain's word stands.
	trust := w.replica.Trust()
	isUnvouched := !trust.HasIntactMajority && trust.KnownCommit == (protocol.Basis{}) && w.oldAnchor.Sequence == 0
	if isUnvouched && answer.Basis == (protocol.Basis{}) && !w.isIgnored(answer.Sequence, answer.Basis) {
		w.replica.RaiseWatermark(uint64(answer.Sequence))
	}
}

// noteAnswer passes an answer to the hearing, and reports whether it is one to this election's question.
func (w *Guard) noteAnswer(node string, answer *protocol.HighestSequence) bool {
	ticket, claim := answer.Ticket, answer.Basis
	if w.isIgnored(answer.Sequence, answer.Basis) {
		if _, isIssued := w.eras.IssuedEra(); !isIssued { // Only then is settlement's status known to be recent.
			return false
		}
		claim = protocol.Basis{}
	}
	w.hearing.Answer(node, ticket, claim)
	return ticket != 0 && ticket == w.hearing.Ticket()
}

// learnKey keeps another sequencer's key, and tries it on the vouchers that came before it.
func (w *Guard) learnKey(peer string, secret common.Hash) {
	if w.keys.Learn(peer, secret) {
		for node, voucher := range w.vouchers {
			w.weighVoucher(node, voucher)
		}
	}
}

// weighVoucher believes a chain's voucher in an election. At other times the trusted replicas hold every promise of their
// own history, and it only checks that the voucher is of that.
func (w *Guard) weighVoucher(node string, v *protocol.Voucher) {
	delete(w.vouchers, node)
	w.hearing.NoteChecked(node)
	if v == nil || !w.keys.HaveMade(v, w.topology().Revoked) {
		w.checked[node] = w.replica.CaughtUp()
		if v != nil {
			w.vouchers[node] = v
		}
		return
	}
	if w.hearing.Ticket() != 0 {
		w.believe(node, v.Sequence, v.Basis)
	}
	if v.Basis.Term >= w.era.FirstTerm() {
		w.uncompared[node] = v.Basis
		w.compareVouchers()
	}
	w.checked[node] = w.replica.CaughtUp() && v.Basis.Term <= w.replica.Position().Applied.Term
}

// compareVouchers stops at a voucher of another history. An election cannot tell that, if its log ends in a later term.
func (w *Guard) compareVouchers() {
	if len(w.uncompared) == 0 || !w.replica.CaughtUp() {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(w.uncompared)) {
		if w.replica.Contradicts(w.uncompared[node]) {
			w.stop(node)
		}
	}
	clear(w.uncompared)
}

// stop keeps all replicas of this log from serving, also after a restart.
func (w *Guard) stop(objector string) {
	w.stopped.Set(objector)
	w.replica.RaiseWatermark(lostHistory)
}

// believe notes that the log must hold a promise and its basis.
func (w *Guard) believe(by string, sequence promise.Sequence, basis protocol.Basis) {
	if !w.isIgnored(sequence, basis) {
		w.hearing.Believe(by, basis)
		w.replica.RaiseWatermark(uint64(sequence))
	}
}

// isIgnored reports whether settlement's status leaves no room for a promise, and an override has been ordered. Either its
// witness is faulty, or settlement has gone back. A network's first log stays down for that. But no override could pass
// such a promise.
func (w *Guard) isIgnored(sequence promise.Sequence, basis protocol.Basis) bool {
	known := w.eras.Known()
	next := known.Override.NextSequence
	if status := w.settlement.Status(); status != nil {
		next = max(next, status.Accepted+1)
	}
	return w.era > 0 && (protocol.EraOf(basis.Term) > known.Last || sequence >= next+protocol.MaxUnrecorded)
}

// Known returns the latest basis that is proven.
func (w *Guard) Known() protocol.Basis {
	known, _ := w.hearing.Known()
	return known
}

// LacksPromises reports whether a witness has reported a sequence number that a leader's book has not reached, and logs
// a warning if so. To serve would give that number away again. It is the last guard, for a witness that the election has
// passed over, or whose own disk was put back after it. The replicas share the highest report, as raftlog's watermark.
func (w *Guard) LacksPromises(now time.Time) bool {
	w.compareVouchers()
	known, next := promise.Sequence(w.replica.Trust().Watermark), w.book.NextSequence()
	if known < next || w.book.OverridePending() {
		return false
	}
	w.lackedAt = now
	w.warnOfProblem(now)
	return true
}
