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

// A Rule is something that must always hold.
type Rule string

// The rules.
const (
	Durable       Rule = "nothing is applied or signed before a majority has fsynced it"
	OneLog        Rule = "replicas apply the same entry at each index"
	SameBook      Rule = "replicas hold the same book at each index"
	ValidReceipt  Rule = "a receipt verifies, and answers its request"
	SamePromise   Rule = "the same request gets the same promise"
	NoTrace       Rule = "a refused request was not admitted"
	Unique        Rule = "no sequence number or position is promised twice"
	InOrder       Rule = "sequence numbers have no gaps, and epochs and positions rise with them"
	SoundBlocks   Rule = "final blocks hold only promised transactions that can execute, within their gas"
	SameRecord    Rule = "every node has the same record, and reaches the same verdicts"
	HonoredOrPaid Rule = "every promise is judged once, rightly, and paid in full if it broke"
	Conserved     Rule = "units are conserved, and the escrow covers every penalty"
	Seamless      Rule = "a single sequencer's fault breaks no promise, and delays no answer beyond 500 ms"
	OnlyTime      Rule = "a stall or a pause breaks no promise while the leader lives"
	Binding       Rule = "the death of sequencers breaks only promises that were in flight and unsigned"
	Resumes       Rule = "receipts flow again within 1 s of a stall's end"
	Liveness      Rule = "once the faults have healed, everything recovers"
	NoCrash       Rule = "no node panics, or stops of itself"
)

// A Violation is a rule that did not hold.
type Violation struct {
	Rule   Rule
	Detail string
}

func (w *world) violate(rule Rule, format string, args ...any) {
	if !slices.ContainsFunc(w.violations, func(v Violation) bool { return v.Rule == rule }) {
		detail := fmt.Sprintf(format, args...)
		w.violations = append(w.violations, Violation{rule, fmt.Sprintf("at %d ms, %s", w.now, detail)})
		w.logger.Error(string(rule), "detail", detail)
	}
}

// A judge sees everything, and shares no judging code with the nodes. This file has its view of the replicated logs.
type judge struct {
	*world
	holders map[logPoint]uint64 // a bit for each node that ever had the entry on its disk
	terms   map[logIndex]uint64
	books   map[bookPoint]bookSummary
	// fingerprints are those of whole books. knownBooks has the same, and forgets none.
	fingerprints map[bookPoint]common.Hash
	knownBooks   map[common.Hash]bool

	promises   map[common.Hash]*promised
	bySequence map[promise.Sequence]*promised
	byPosition map[position]*promised
	record     []ruled        // from block 1
	final      [][]finalBlock // by chain, from block 0

	signatures   map[promise.Sequence]signature // the first of each promise, by sequence number
	deaths       []death
	newestServed millis // when the newest request that has a receipt began

	disasterAt   millis // the date of the operator's decision
	overriddenAt millis // in a disaster, what began before this may have been lost
}

type logPoint struct {
	role config.Role
	raftlog.EntryID
}

// An override gives up the end of the log, and may put a deposed leader's in its place. So what replicas apply in
// its terms is compared apart from what they applied before.
type logIndex struct {
	role       config.Role
	overridden bool
	index      uint64
}

// A later entry may place an earlier one anew, so books too are compared apart once an override has changed the log's end.
type bookPoint struct {
	overridden bool
	raftlog.EntryID
}

// A bookSummary is cheap enough to compare at every entry. Whole books are compared at every bookEvery-th.
type bookSummary struct {
	next     promise.Sequence
	reserved uint256.Int
	marks    [maxChains]protocol.Cursor
}

const bookEvery = 32

func newJudge(w *world) *judge {
	j := &judge{
		world: w, holders: map[logPoint]uint64{}, terms: map[logIndex]uint64{},
		books: map[bookPoint]bookSummary{}, fingerprints: map[bookPoint]common.Hash{}, knownBooks: map[common.Hash]bool{},
		promises: map[common.Hash]*promised{}, bySequence: map[promise.Sequence]*promised{}, byPosition: map[position]*promised{},
		signatures: map[promise.Sequence]signature{},
	}
	for chain := range w.Genesis.Chains {
		j.final = append(j.final, []finalBlock{{RollupBlock: protocol.RollupBlock{Header: protocol.GenesisHeader(w.Genesis, chain)}}})
	}
	if w.script == disaster {
		j.overriddenAt = math.MaxInt
	}
	return j
}

// agree reports whether value is the first for its key, or the same as the first.
func agree[K, V comparable](seen map[K]V, key K, value V) bool {
	first, ok := seen[key]
	if !ok {
		seen[key] = value
	}
	return !ok || first == value
}

func (j *judge) stored(r *replica, p raftlog.EntryID) { j.holders[logPoint{r.Role, p}] |= 1 << r.index }

func (j *judge) durable(r *replica, does string) {
	p := r.log.Applied()
	if disks := bits.OnesCount64(j.holders[logPoint{r.Role, p}]); 2*disks < len(r.log.Members) {
		j.violate(Durable, "%s %s entry %v, which is on %d disks", r.Name, does, p, disks)
	}
}

// step also catches the entries that no machine is given: those of elections and restarts.
func (j *judge) step() {
	for _, s := range j.sequencers {
		j.applied(s.replica)
	}
	for _, m := range j.members {
		j.applied(m.replica)
	}
}

func (j *judge) applied(r *replica) {
	// An override raises the term at once, but a replay goes on by the word of the last leader until there is another.
	if r.log.Leader() != "" {
		r.overridden = r.inOverridesTerm()
	}
	p := r.log.Applied()
	if p == r.judged || p.Index == 0 {
		return
	}
	r.judged = p
	j.durable(r, "applies")
	if key := (logIndex{r.Role, r.overridden, p.Index}); !agree(j.terms, key, p.Term) {
		j.violate(OneLog, "%s applies entry %v, where another replica had term %d", r.Name, p, j.terms[key])
	}
}

func (j *judge) compareBook(s *sequencerNode, at raftlog.EntryID) {
	p, book := bookPoint{s.overridden, at}, s.core.Book()
	summary := bookSummary{next: book.NextSequence, reserved: book.Reserved()}
	for chain := range j.chains {
		summary.marks[chain] = book.CommitCursor(chain)
	}
	if !agree(j.books, p, summary) {
		j.violate(SameBook, "after entry %v, %s has %v, and another replica had %v", p, s.Name, summary, j.books[p])
	}
	if p.Index%bookEvery == 0 {
		j.compareWholeBook(s, at)
	}
}

func (j *judge) compareWholeBook(s *sequencerNode, at raftlog.EntryID) {
	fingerprint := s.core.Book().Fingerprint()
	j.knownBooks[fingerprint] = true
	if !agree(j.fingerprints, bookPoint{s.overridden, at}, fingerprint) {
		j.violate(SameBook, "%s's book at %v differs from another replica's", s.Name, at)
	}
}

// forgetLog is for the loss of every sequencer's disk, after which even terms may be used again.
func (j *judge) forgetLog() {
	clear(j.terms)
	clear(j.books)
	clear(j.fingerprints)
}
