package sim

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/promise"
)

// A Rule is something that must always hold. Its text begins with the guarantees of docs/guarantees.md that it checks.
type Rule string

const (
	// Durable checks G5 against the simulated disks, which lose unsynced writes in a crash.
	Durable Rule = "G5: nothing is applied or signed before a majority has fsynced it"
	// OneLog checks Raft's safety, on which G4 rests. It fails if a replica votes before it has caught up (G23).
	OneLog Rule = "G4, G23: replicas apply the same entry at each index"
	// SameBook checks that the book is deterministic. Without that, G4 and G6 would not hold across a failover.
	SameBook Rule = "G4, G6: replicas hold the same book at each index"
	// ValidReceipt checks G7: the proof, the signature, the legs and the penalty.
	ValidReceipt Rule = "G7: a receipt verifies, and answers its request"
	// SamePromise checks G6, except for requests from before an override.
	SamePromise Rule = "G6: the same request gets the same promise"
	// NoTrace checks G10 for each request whose attempts were all refused.
	NoTrace Rule = "G10: a refused request was not admitted"
	// Unique checks G4 and, in a disaster, G33.
	Unique Rule = "G4, G33: no sequence number or position is promised twice"
	// InOrder checks the order of positions (G3), the fencing of epochs (G4) and the sequence numbers (G8).
	InOrder Rule = "G3, G4, G8: sequence numbers have no gaps, and epochs and positions rise with them"
	// SoundBlocks checks G3 and G9 by executing every final block again.
	SoundBlocks Rule = "G3, G9: final blocks hold only promised transactions that can execute, within their gas"
	// SameRecord checks G34 and G35 whenever a settlement member or an oracle applies a block.
	SameRecord Rule = "G34, G35: every node has the same record, and reaches the same verdicts"
	// HonoredOrPaid checks G1 and G2 against verdicts that the judge works out for itself.
	HonoredOrPaid Rule = "G1, G2: every promise is judged once, rightly, and paid in full if it broke"
	// Conserved checks G36 on each oracle's ledger at the end of a run.
	Conserved Rule = "G36: units are conserved, and the escrow covers every penalty"
	// SeamlessFailover checks G18 and, with five sequencers, G21. It applies only to the failovers scenario.
	SeamlessFailover Rule = "G18, G21: a single sequencer's fault breaks no promise, and delays no answer beyond 500 ms"
	// HarmlessStall checks G19. A simulated pause never falls inside the handling of an entry, so the exception that
	// G19 makes for pauses is not needed here.
	HarmlessStall Rule = "G19: a stall or a pause breaks no promise while the leader lives"
	// ReceiptsSurvive checks G22, and the limit of G19 for a leader that dies during a stall.
	ReceiptsSurvive Rule = "G19, G22: the death of sequencers breaks only promises that were in flight or undelivered"
	// Resumes checks the time limit of G19.
	Resumes Rule = "G19: receipts flow again within 1 s of a stall's end"
	// Liveness checks that every promise gets its verdict (G1), and that service returns after a failover (G17) and
	// after a restart on any disk (G23). Its time limit is recoveryTimeout, not the 3 s of G17.
	Liveness Rule = "G1, G17, G23: once the faults have healed, everything recovers"
	// NoCrash checks that a node can start on any disk (G23). It also reports every other panic.
	NoCrash Rule = "G23: no node panics, or stops by itself"
)

// A Violation is a rule that did not hold.
type Violation struct {
	Rule   Rule
	Detail string
}

// violate records a violation, unless the rule has been violated before in this run.
func (w *world) violate(rule Rule, format string, args ...any) {
	if !slices.ContainsFunc(w.violations, func(v Violation) bool { return v.Rule == rule }) {
		detail := fmt.Sprintf(format, args...)
		w.violations = append(w.violations, Violation{rule, fmt.Sprintf("at %d ms, %s", w.now, detail)})
		w.logger.Error(string(rule), "detail", detail)
	}
}

// A judge checks the rules. It sees the state of every node, and shares no judging code with the nodes.
type judge struct {
	*world
	// holders has, for each entry, a bit for each node that ever had the entry on its disk.
	holders map[logEntryKey]uint64
	// terms has the term of the entry that was first applied at each index.
	terms map[logIndexKey]uint64
	// lostUnseen has the indexes among those whose entries have gone without a trace.
	lostUnseen map[logIndexKey]bool
	// books has the first summary of a book that was seen after each entry.
	books map[raftlog.EntryID]bookSummary
	// fingerprints has the first fingerprint of a whole book that was seen after an entry.
	fingerprints map[raftlog.EntryID]common.Hash
	// knownBooks has every fingerprint that was ever seen. Unlike fingerprints, it survives forgetLog.
	knownBooks map[common.Hash]bool

	promises   map[common.Hash]*trackedPromise
	bySequence map[promise.Sequence]*trackedPromise
	byPosition map[position]*trackedPromise
	record     []judgedBlock  // record begins with block 1.
	final      [][]finalBlock // final has each chain's final blocks, beginning with block 0.

	signatures   map[promise.Sequence]signature // signatures has the first signature of each promise.
	deaths       []death
	pauses       []pausedDecision
	newestServed millis // newestServed is when the newest request that has a receipt began.

	overriddenAt millis // overriddenAt is the time before which a disaster may have lost a request.
	// The promises from lostFrom until lostUntil are those that the override found missing from the log.
	lostFrom, lostUntil promise.Sequence
}

// A logEntryKey identifies an entry of the sequencers' log or of settlement's.
type logEntryKey struct {
	role config.Role
	raftlog.EntryID
}

// A logIndexKey identifies an index of a log.
type logIndexKey struct {
	role  config.Role
	log   protocol.Era
	index uint64
}

// A bookSummary is a part of a book that is cheap enough to compare after every entry.
type bookSummary struct {
	next          promise.Sequence
	reserved      uint256.Int
	commitCursors [maxChains]protocol.Cursor
}

// bookEvery is the number of entries between comparisons of whole books.
const bookEvery = 32

func newJudge(w *world) *judge {
	j := &judge{
		world:        w,
		holders:      map[logEntryKey]uint64{},
		lostUnseen:   map[logIndexKey]bool{},
		terms:        map[logIndexKey]uint64{},
		books:        map[raftlog.EntryID]bookSummary{},
		fingerprints: map[raftlog.EntryID]common.Hash{},
		knownBooks:   map[common.Hash]bool{},
		promises:     map[common.Hash]*trackedPromise{},
		bySequence:   map[promise.Sequence]*trackedPromise{},
		byPosition:   map[position]*trackedPromise{},
		signatures:   map[promise.Sequence]signature{},
	}
	for chain := range w.Genesis.Chains {
		first := protocol.RollupBlock{Header: protocol.GenesisHeader(w.Genesis, chain)}
		j.final = append(j.final, []finalBlock{{RollupBlock: first}})
	}
	if w.scenario == disaster {
		j.overriddenAt = math.MaxInt
	}
	return j
}

// agree reports whether value equals the first value that was seen for key. If there was none, it stores value.
func agree[K, V comparable](seen map[K]V, key K, value V) bool {
	first, ok := seen[key]
	if !ok {
		seen[key] = value
	}
	return !ok || first == value
}

// stored records that an entry has reached a replica's disk.
func (j *judge) stored(r *replica, p raftlog.EntryID) {
	j.holders[logEntryKey{r.Role, p}] |= 1 << r.index
}

// durable checks Durable (G5) for the last entry that a replica applied. does is the verb for the violation's message.
func (j *judge) durable(r *replica, does string) {
	p := r.log.Position().Applied
	if disks := bits.OnesCount64(j.holders[logEntryKey{r.Role, p}]); 2*disks < len(r.log.Members) {
		j.violate(Durable, "%s %s entry %v, which is on %d disks", r.Name, does, p, disks)
	}
}

// step checks each replica's last applied entry once a millisecond. That also covers the entries that no state machine
// is given: those of elections and restarts.
func (j *judge) step() {
	for _, s := range j.sequencers {
		j.applied(s.replica)
	}
	for _, m := range j.members {
		j.applied(m.replica)
	}
}

// applied checks Durable (G5) and OneLog (G4, G23) for the last entry that a replica applied.
func (j *judge) applied(r *replica) {
	p := r.log.Position().Applied
	if p == r.lastChecked || p.Index == 0 {
		return
	}
	r.lastChecked = p
	j.durable(r, "applies")
	switch key := (logIndexKey{r.Role, r.disk.log.Era, p.Index}); {
	case agree(j.terms, key, p.Term):
		delete(j.lostUnseen, key) // The entry has survived after all.
	case j.lostUnseen[key]:
		j.counts["expected failure, bug 1608: an applied index is used again"]++
		j.terms[key], j.lostUnseen[key] = p.Term, false
	default:
		j.violate(OneLog, "%s applies entry %v, where another replica had term %d", r.Name, p, j.terms[key])
	}
}

// compareBook checks SameBook (G4, G6) after an entry: always by the summary, and sometimes by the whole book.
func (j *judge) compareBook(s *sequencerNode, at raftlog.EntryID) {
	book := s.core.Book()
	summary := bookSummary{next: book.NextSequence, reserved: book.Reserved()}
	for chain := range j.chains {
		summary.commitCursors[chain] = book.CommitCursor(chain)
	}
	if !agree(j.books, at, summary) {
		j.violate(SameBook, "after entry %v, %s has %v, and another replica had %v", at, s.Name, summary, j.books[at])
	}
	if at.Index%bookEvery == 0 {
		j.compareWholeBook(s, at)
	}
}

// compareWholeBook checks SameBook: the fingerprint of a sequencer's book must equal that of other replicas at the same
// entry.
func (j *judge) compareWholeBook(s *sequencerNode, at raftlog.EntryID) {
	fingerprint := s.core.Book().Fingerprint()
	j.knownBooks[fingerprint] = true
	if !agree(j.fingerprints, at, fingerprint) {
		j.violate(SameBook, "%s's book at %v differs from another replica's", s.Name, at)
	}
}

// noteUnseenEnd notes the sequencers' entries that follow that of the last signed promise, and that no survivor has.
// Nothing can show their loss, so the sequencers may use those indexes once more (bug 1608).
func (j *judge) noteUnseenEnd(survivors []*sequencerNode) {
	var lastSigned promise.Sequence
	for sequence := range j.signatures {
		lastSigned = max(lastSigned, sequence)
	}
	var lastSeen uint64 = math.MaxUint64
	for at, book := range j.books {
		if book.next > lastSigned {
			lastSeen = min(lastSeen, at.Index)
		}
	}
	for key, term := range j.terms {
		holders := j.holders[logEntryKey{key.role, raftlog.EntryID{Index: key.index, Term: term}}]
		survives := slices.ContainsFunc(survivors, func(s *sequencerNode) bool { return holders&(1<<s.index) != 0 })
		if key.role == config.Sequencer && key.index > lastSeen && !survives {
			j.lostUnseen[key] = true
		}
	}
}

// forgetLog forgets the entries and books seen so far. It is for the loss of every sequencer's disk, after which even
// terms may be used again.
func (j *judge) forgetLog() {
	clear(j.terms)
	clear(j.books)
	clear(j.fingerprints)
}
