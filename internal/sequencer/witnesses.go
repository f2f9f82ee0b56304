package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// When most sequencers have restarted, even the best of their logs may lack promises, and no sequencer can tell that
// from its disk. The chains and settlement are the witnesses: each knows the highest sequence number that reached it.
// The sequencers elect no leader until every witness has answered, and the candidate's log holds the promise of the
// highest answer. Any one witness may be the only one that has seen the last promise, so only a chain that cannot have
// had a promise since the log's end is left out.
//
// To reach the same number is not enough, because a log that lacks an entry which placed requests anew gives them other
// promises. So each witness also knows the protocol.Basis of its promises, and the log must go that far too.
//
// A disk from before a restore may pass all that, because its history had more promises and later terms. But that
// history ended before the present one began. So the log must also reach the time of every voter's book. If the two
// histories have used the same term, that log may have taken the present one's entries after its own, and so reach any
// time. So it must also yield each voter's book.
//
// The check comes before the election because a leader writes to every disk at once. Raft would then rank those disks
// above a newer one that the operator puts back, and the promises on that disk would be lost for good.

const (
	// testimonyLifetime is how long a witness's answer counts. The witnesses are asked again in every heartbeat
	// interval, and an answer from before the loss must not be taken for one from after it.
	testimonyLifetime = time.Second
	// lastCredibleEra, in the year 2106, is the latest era that is believed by a replica that has not reached it.
	lastCredibleEra = 1 << 32
)

// witnesses is the state of asking the chains and settlement for the highest sequence number that they know.
type witnesses struct {
	*environment
	keeper     *bookkeeper
	chains     *chainMonitor
	settlement *settlementView

	askingSince time.Time // zero unless the witnesses are being asked
	askedAt     time.Time
	// answeredAt has the time of each witness's last answer. It is indexed as protocol.Testimony describes.
	answeredAt []time.Time
	basis      protocol.Basis // the latest in any answer
	// ofGateways has the basis that each gateway has reported since askingSince. Only an override uses them: a gateway
	// faces the public, and must not be able to keep restarted sequencers down.
	ofGateways map[string]protocol.Basis
	// ofVoters has the last answer of each other sequencer since askingSince.
	ofVoters map[string]protocol.BookTime
	// votersBooks has the description of its book that each of them has sent with that answer.
	votersBooks map[string]protocol.Decided

	// tried has where the book would stand now, and after each further entry of the log that ends with triedUpTo.
	tried     []bookEnd
	triedUpTo raftlog.EntryID
}

func newWitnesses(env *environment, keeper *bookkeeper, chains *chainMonitor, settlement *settlementView) *witnesses {
	return &witnesses{
		environment: env, keeper: keeper, chains: chains, settlement: settlement,
		answeredAt:  make([]time.Time, len(chains.links)+1),
		ofGateways:  map[string]protocol.Basis{},
		ofVoters:    map[string]protocol.BookTime{},
		votersBooks: map[string]protocol.Decided{},
	}
}

func (w *witnesses) hearBookTime(voter string, m *protocol.BookTime) { w.ofVoters[voter] = *m }
func (w *witnesses) hearBook(voter string, m *protocol.Decided)      { w.votersBooks[voter] = *m }

// hearSettlement takes a settlement member's status as the answer of a witness.
func (w *witnesses) hearSettlement(status *protocol.SettlementStatus) {
	highest := protocol.HighestSequence{Sequence: max(status.Accepted, status.Recorded), Basis: status.Basis}
	w.handleAnswer(len(w.chains.links), highest)
}

// A bookEnd is what shows how far a book has come.
type bookEnd struct {
	protocol.Decided
	overriddenIn promise.Epoch
	openBlocks   uint64 // as in protocol.BookTime
}

func (k *bookkeeper) bookEnd() bookEnd {
	end := bookEnd{Decided: k.decidedMessage(), overriddenIn: k.book.OverriddenIn}
	for chain := range k.network.Genesis.Chains {
		// An override skips every block that a book which it gave up can have reached, before any entry closes those.
		skipped, _ := k.book.AccountsWanted(chain)
		end.openBlocks += uint64(max(k.book.FirstOpen(chain), skipped))
	}
	return end
}

// consult asks the witnesses while only a unanimous election can succeed, and keeps this replica from winning
// such an election unless its log holds every promise that they know. The first leader after an override asks them
// too.
func (w *witnesses) consult(leading bool) {
	needsUnanimity := w.Replica.Leader() == "" && w.Replica.TooFewTrusted()
	if !needsUnanimity && !(leading && w.inheritsFromBeforeOverride()) {
		w.askingSince = time.Time{}
		clear(w.answeredAt)
		clear(w.ofGateways)
		clear(w.ofVoters)
		clear(w.votersBooks)
		w.tried = nil
		w.Replica.SetLogInDoubt(true)
		return
	}
	if w.askingSince.IsZero() {
		w.askingSince = w.now
	}
	if w.now.Sub(w.askedAt) >= heartbeatInterval {
		w.askedAt = w.now
		w.settlement.askForStatus()
		for i := range w.chains.links {
			w.host.Send(w.chains.links[i].name, &protocol.WantHighestSequence{})
		}
		for _, peer := range w.peers {
			w.host.Send(peer, &protocol.WantBookTime{})
		}
	}
	// Only the replica with the best log checks it, because the others may well lack promises. The witnesses must
	// answer even if an override seems pending, because that override may be among the undecided entries of an old
	// disk.
	hasAllVotes := needsUnanimity && w.Replica.DelayedByDoubt()
	cleared := hasAllVotes && w.logReachesVoters() && !w.awaitsWitnesses() && !w.logLacksPromises()
	w.Replica.SetLogInDoubt(!cleared)
}

// describeBook answers a sequencer that prepares for a unanimous election.
func (w *witnesses) describeBook(to string) {
	end := w.keeper.bookEnd()
	if end.Index > 0 && !w.keeper.partlyDecided { // announcer.announce explains the second condition.
		w.host.Send(to, &end.Decided)
	}
	w.host.Send(to, &protocol.BookTime{OpenBlocks: end.openBlocks})
}

// handleAnswer keeps an answer that has come straight from a witness, and passes it on to the other replicas.
func (w *witnesses) handleAnswer(witness int, highest protocol.HighestSequence) {
	if w.askingSince.IsZero() {
		return
	}
	testimony := &protocol.Testimony{Witness: uint8(witness), HighestSequence: highest}
	w.keepTestimony(testimony)
	for _, peer := range w.peers {
		w.host.Send(peer, testimony)
	}
}

// keepTestimony notes a witness's answer, if the witnesses are being asked. At other times the trusted replicas hold
// every promise, and a faulty chain must not be able to stop them.
func (w *witnesses) keepTestimony(m *protocol.Testimony) {
	isCredible := w.isCredible(max(m.Sequence, firstSequenceOf(m.Basis.Term)))
	if !w.askingSince.IsZero() && int(m.Witness) < len(w.answeredAt) && isCredible {
		w.answeredAt[m.Witness] = w.now
		w.basis = w.basis.Max(m.Basis)
		w.Replica.RaiseWatermark(uint64(m.Sequence))
	}
}

// hearGateway notes the basis of a gateway's answers, if the witnesses are being asked.
func (w *witnesses) hearGateway(gateway string, basis protocol.Basis) {
	if !w.askingSince.IsZero() {
		w.ofGateways[gateway] = basis.Max(w.ofGateways[gateway])
	}
}

// awaitsGateways reports whether a connected gateway has yet to report its basis.
func (w *witnesses) awaitsGateways() bool {
	return slices.ContainsFunc(w.host.Gateways(), func(gateway string) bool {
		_, reported := w.ofGateways[gateway]
		return !reported
	})
}

// isCredible reports whether a reported sequence number may be true. An override goes past every credible report, so a
// false one must leave room for the terms, and for sequence numbers that JavaScript can count. No promise is further
// ahead of settlement than overrideSequenceGap, so beyond lastCredibleEra a lie costs an override no more than that.
func (w *witnesses) isCredible(reported promise.Sequence) bool {
	reached := max(w.keeper.book.NextSequence, lastCredibleEra<<eraShift)
	if w.settlement.status != nil {
		reached = max(reached, w.settlement.status.Accepted)
	}
	return reported <= reached+overrideSequenceGap
}

// highestKnown returns the highest sequence number that settlement has reported to any replica, or a chain has as a
// witness. The replicas share the number, because one that restarts while another leads asks no witness.
func (w *witnesses) highestKnown() promise.Sequence { return promise.Sequence(w.Replica.Watermark()) }

// awaitsWitnesses reports whether a witness has not answered lately, and logs a warning if the wait is long.
func (w *witnesses) awaitsWitnesses() bool {
	silent := -1
	for witness, at := range slices.Backward(w.answeredAt) {
		if w.now.Sub(at) > testimonyLifetime && !w.isClosedSinceBook(witness) {
			silent = witness
		}
	}
	if silent >= 0 && w.now.Sub(w.askingSince) > warningInterval {
		name := "settlement"
		if silent < len(w.chains.links) {
			name = w.chains.links[silent].name
		}
		w.warn("not serving: a node that may know a later promise does not answer; start it, or use keelhaul admin override",
			"silent", name)
	}
	return silent >= 0
}

// isClosedSinceBook reports whether a witness is a chain on which no later state of this book can have made a promise.
// The book's first open block never goes back. So once it is beyond lastOpenable, the chain stays closed until more of
// its blocks are final.
func (w *witnesses) isClosedSinceBook(witness int) bool {
	return witness < len(w.chains.links) && w.settlement.hasRecentStatus() && w.keeper.book.FirstOpen(witness) > w.settlement.lastOpenable(witness)
}

// inheritsFromBeforeOverride reports whether this replica, if it leads, has yet to resolve entries whose block windows were
// chosen before an override.
func (w *witnesses) inheritsFromBeforeOverride() bool {
	return len(w.keeper.held) > 0 && w.isInEraAfter(promise.Epoch(w.keeper.held[0].windowSource.at.Term))
}

// lostLogWentOn reports whether a witness or a gateway knows of a promise whose basis is later than every held entry of
// the era in which the first one got its block windows. Later eras do not count: an override that got no further than
// its empty entry ranks above the lost log, but has not seen it.
func (w *witnesses) lostLogWentOn() bool {
	era := w.keeper.held[0].windowSource.at.Term >> eraShift
	var last protocol.Basis
	for _, held := range w.keeper.held {
		if held.at.Term>>eraShift == era {
			last = protocol.Basis(held.at)
		}
	}
	latest := w.basis.Max(last)
	for _, basis := range w.ofGateways {
		latest = latest.Max(basis)
	}
	return latest != last
}

// lacksPromises is fallsShort for a leader's book, which must have decided every promise that was ever sent.
func (w *witnesses) lacksPromises() bool { return w.fallsShort(w.keeper.bookEnd(), false) }

// logLacksPromises is fallsShort for the whole log, as the winner of an election would decide it.
func (w *witnesses) logLacksPromises() bool {
	last := w.Replica.Last()
	lacksBasis := w.basis.Max(protocol.Basis(last)) != protocol.Basis(last)
	if w.highestKnown() < w.keeper.book.NextSequence && !lacksBasis {
		return false
	}
	return w.fallsShort(w.logEnd(), lacksBasis)
}

// logReachesVoters reports whether every other sequencer has given its book's time, and the log goes on for as long. It
// logs a warning if not. A book from before an override counts too, because that override may be of a lost history. A
// book that the override gave up ended before it.
func (w *witnesses) logReachesVoters() bool {
	for _, peer := range w.peers {
		book, answered := w.ofVoters[peer]
		if !answered {
			return false
		}
		if book.OpenBlocks > w.keeper.bookEnd().openBlocks && book.OpenBlocks > w.logEnd().openBlocks {
			w.warn("not serving: another sequencer has gone on since this disk's history ended; "+
				"keep a copy of each, and see Disaster in docs/operating.md", "sequencer", peer)
			return false
		}
		if w.logContradicts(w.votersBooks[peer], book) {
			w.warn("not serving: this disk and another sequencer's hold two different histories; "+
				"keep a copy of each, and see Disaster in docs/operating.md", "sequencer", peer)
			return false
		}
	}
	return true
}

// logContradicts reports whether the log yields another book than a voter has at the same entry. A book that was given
// up does not count. Such a book is from before an override, or reached that entry at an earlier time.
func (w *witnesses) logContradicts(voters protocol.Decided, at protocol.BookTime) bool {
	if voters.Index < w.keeper.decided.Index || voters.Term>>eraShift < w.Replica.Last().Term>>eraShift {
		return false
	}
	contradicts := func(own bookEnd) bool { return own.Differs(voters) && own.openBlocks <= at.OpenBlocks }
	if voters.Index == w.keeper.decided.Index {
		return contradicts(w.keeper.bookEnd())
	}
	return slices.ContainsFunc(w.triedLog(), contradicts)
}

// logEnd returns where the book would stand after the whole log.
func (w *witnesses) logEnd() bookEnd {
	tried := w.triedLog()
	return tried[len(tried)-1]
}

// triedLog is tryUndecided, which it repeats only if the log has changed.
func (w *witnesses) triedLog() []bookEnd {
	if last := w.Replica.Last(); w.tried == nil || w.triedUpTo != last {
		w.tried, w.triedUpTo = w.keeper.tryUndecided(), last
	}
	return w.tried
}

// fallsShort reports whether a witness knows of a promise beyond a book's end, or of one whose basis is lost, and logs
// a warning if so. To serve would give that promise's number away again, unless an override is still to come.
func (w *witnesses) fallsShort(end bookEnd, lacksBasis bool) bool {
	holdsAll := w.highestKnown() < end.Next && !lacksBasis
	if holdsAll || w.isInEraAfter(end.overriddenIn) {
		return false
	}
	w.warn("not serving: others know a later promise; if no other sequencer leads, restore the newest disk or use keelhaul admin override",
		"known", w.highestKnown(), "own", end.Next-1, "logEndsEarly", lacksBasis)
	return true
}

// tryUndecided decides the rest of the log on a draft of the book, and returns where the draft stood at first and after
// each entry. The book itself must stay as it is, because those entries may not be committed, and a better log may
// replace them.
func (k *bookkeeper) tryUndecided() []bookEnd {
	tried := []bookEnd{k.bookEnd()}
	trial := &bookkeeper{environment: k.environment, book: k.book.Draft()}
	trial.listener = afterEachEntry(func() { tried = append(tried, trial.bookEnd()) })
	for _, held := range k.held {
		entry := *held.Entry
		entry.Windows, entry.Stale = held.windowSource.Windows, held.windowSource.Stale
		copied := &heldEntry{at: held.at, Entry: &entry}
		copied.windowSource = copied
		trial.held = append(trial.held, copied)
	}
	for at, data := range k.Replica.Unapplied() {
		trial.hold(at, data, proposal{})
	}
	trial.decideThrough(math.MaxUint64)
	return tried
}

// afterEachEntry is the decisionListener of a draft.
type afterEachEntry func()

func (afterEachEntry) frameDecided(raftlog.EntryID, loggedFrame, *admission.Decisions) {}
func (f afterEachEntry) entryDecided(raftlog.EntryID, *admission.Entry)                { f() }
