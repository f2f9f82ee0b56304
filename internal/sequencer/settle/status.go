package settle

import (
	"iter"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Leading() bool
	Unapplied() iter.Seq2[raftlog.EntryID, []byte]
	RaiseWatermark(to uint64)
}

// A View is what a replica knows of settlement. It also gives settlement the book's statements.
type View struct {
	replica   Replica
	book      *book.View
	eras      *epochs.View
	network   *config.Network
	inherited admission.StatementRuns // as in Log
	sender    protocol.Sender
	peers     func() []string // the names of the other sequencers
	warn      func(message string, args ...any)

	members      []string
	askedAt      time.Time
	status       *protocol.SettlementStatus // the newest, or nil before the first
	heightSeenAt time.Time                  // when the height of that status was first seen
	// statusAt is heightSeenAt, or the time of the latest question that was answered if that is earlier. An answer that
	// was long on its way says nothing of the blocks since the question.
	statusAt time.Time
	// directStatusAt is when this replica asked for the last status that it kept from settlement's leader itself.
	directStatusAt time.Time
	// awaited is a promise that the book held at some settlement height. It shows how long statements wait.
	awaited awaitedStatement

	// silentUntil stands in for the status' Unheard, which a member of release 6 leaves out. It is the first block that is
	// sure to have heard the sequencers since their last long silence.
	silentUntil uint64
	contact     contact

	rollback  rollbackCheck
	questions protocol.ProofQuestions
	// heightInLog is the highest settlement block that the log had when the replica started, or nil until it is needed.
	heightInLog *uint64
}

// NewView returns the view of a replica that has no status yet.
func NewView(
	replica Replica, book *book.View, eras *epochs.View, network *config.Network,
	inherited admission.StatementRuns, sender protocol.Sender, peers func() []string,
	warn func(message string, args ...any),
) *View {
	return &View{
		replica: replica, book: book, eras: eras, network: network, inherited: inherited, sender: sender,
		peers: peers, warn: warn, members: network.CurrentTopology().Names(config.Settlement), contact: contact{memberAt: map[string]time.Time{}},
	}
}

// Status returns the newest status, or nil before the first.
func (v *View) Status() *protocol.SettlementStatus { return v.status }

// StatusAt returns the time at which that status is known to have been the newest.
func (v *View) StatusAt() time.Time { return v.statusAt }

// FollowTopology makes the replica ask new members too.
func (v *View) FollowTopology(t *config.Topology) {
	v.members = t.NamesAfter(config.Settlement, v.members)
}

// AskIfDue asks for the status in each timing.SlowHeartbeatInterval, and more often while something waits for the answer.
func (v *View) AskIfDue(now time.Time) {
	waited := now.Sub(v.askedAt)
	if waited < timing.HeartbeatInterval {
		return
	}
	if request := v.eras.Request(); request != nil || waited >= timing.SlowHeartbeatInterval {
		v.askedAt = now
		v.Ask(now, request)
	}
}

// Ask asks every settlement member for what has become final since the book's final blocks. request may be nil.
func (v *View) Ask(now time.Time, request *protocol.EraRequest) {
	want := &protocol.WantSettlementStatus{
		Eras:         request,
		Seen:         v.HighestSeen(),
		ViaFollowers: now.Sub(v.directStatusAt) >= protocol.RelayAfter,
		SentMs:       uint64(now.UnixMilli()),
		WithProof:    v.rollback.known != nil,
	}
	for i := range v.network.Current().Chains {
		want.Final = append(want.Final, v.finalInBook(i))
	}
	v.questions.Note(now, want)
	for _, member := range v.members {
		v.sender.Send(member, want)
	}
}

// HandleStatus handles an answer that came from settlement's leader itself.
func (v *View) HandleStatus(now time.Time, status *protocol.SettlementStatus) {
	v.ShareStatus(now, status)
	if now.Sub(status.AskedAt(now)) <= longestRoundTrip {
		v.contact.leaderAt = now
		v.shareContact(now)
	}
	if v.status == status {
		v.directStatusAt = status.AskedAt(now)
	}
}

// ShareStatus keeps a settlement member's answer. A status that has news is relayed to the other replicas,
// so the leader needs no connection to settlement (G20).
func (v *View) ShareStatus(now time.Time, status *protocol.SettlementStatus) {
	v.checkForRollback(now, status)
	askedAt := status.AskedAt(now)
	hasNews := v.KeepStatus(now, status, askedAt)
	if !hasNews {
		return
	}
	for _, peer := range v.peers() {
		v.sender.Send(peer, &protocol.RelayedSettlementStatus{Status: status, AgeMs: timing.Millis(now.Sub(askedAt))})
	}
}

// KeepStatus keeps a status if this book can use the status, and reports whether its height is new, or
// more recent than was known, or its Eras have news.
func (v *View) KeepStatus(now time.Time, status *protocol.SettlementStatus, askedAt time.Time) (hasNews bool) {
	hasNews = v.eras.Hear(status)
	isOlder := extentOf(status).lacks(v.knownExtent())
	// The entry that has the status must also have its list of chains, which comes in another message.
	g := v.network.Current()
	hasUnknownChains := status.RegistryVersion > g.RegistryVersion || len(status.Chains) > len(g.Chains)
	if isOlder || hasUnknownChains || !hasValidVoids(status) {
		return hasNews
	}
	for i := range status.Chains {
		if status.Chains[i].After > v.finalInBook(i) {
			return hasNews // The status was made for a book that is ahead, and omits inclusions that this book needs.
		}
	}
	if v.status == nil || status.Height > v.status.Height {
		v.heightSeenAt, hasNews = now, true
	}
	if at := slices.MinFunc([]time.Time{askedAt, v.heightSeenAt}, time.Time.Compare); at.After(v.statusAt) {
		v.statusAt, hasNews = at, true
	}
	v.status, v.rollback = status, rollbackCheck{}
	v.replica.RaiseWatermark(uint64(max(status.Accepted, status.Recorded)))
	if !v.awaitsStatement() {
		v.awaited = awaitedStatement{sequence: v.book.LastStatement(), since: status.Height}
	}
	return hasNews
}

// finalInBook returns a chain's last final block in the book, which may have yet to add the chain.
func (v *View) finalInBook(chain int) promise.BlockNumber {
	if chain >= len(v.book.Genesis().Chains) {
		return 0
	}
	return v.book.Final(chain)
}

// Height returns that of the newest status, or 0.
func (v *View) Height() uint64 {
	if v.status == nil {
		return 0
	}
	return v.status.Height
}

// Knows reports whether there is a status that has a chain.
func (v *View) Knows(chain int) bool {
	return v.status != nil && chain < len(v.status.Chains)
}

// hasValidVoids reports whether the void positions of each block ascend, and lie within the block. The book relies on
// that. A status that broke it would be in the log of every replica, and would stop each of them at every start.
func hasValidVoids(status *protocol.SettlementStatus) bool {
	for _, chain := range status.Chains {
		for _, inclusion := range chain.Inclusions {
			var least promise.Position
			for _, position := range inclusion.Voids {
				if position < least || position >= inclusion.End {
					return false
				}
				least = position + 1
			}
		}
	}
	return true
}

// An awaitedStatement is the book's last promise at the time when the settlement height was since.
type awaitedStatement struct {
	sequence promise.Sequence
	since    uint64
}

// awaitsStatement reports whether settlement has yet to accept the awaited statement.
func (v *View) awaitsStatement() bool { return v.awaited.sequence > v.status.Accepted }

// IsStale reports whether no promise may be sold, because the settlement status is too old to set deadlines
// by, because settlement has lost final blocks, or because it makes blocks without the statements.
// A promise has no reserve and no verdict until its statement is recorded.
func (v *View) IsStale(now time.Time) bool {
	if v.status == nil || v.rollback.isProven || now.Sub(v.statusAt) > v.HalfGrace() {
		return true
	}
	return v.awaitsStatement() && v.status.Height > v.awaited.since+v.network.Genesis.GraceBlocks/2
}

// BookCountsOnLostEscrow reports whether the book's own settlement status is stale, and the escrow has shrunk since, by
// penalties or a withdrawal. After a long stall, the book decides the held entries before it gets a newer status.
func (v *View) BookCountsOnLostEscrow() bool {
	isStale := v.status != nil && v.status.Height > v.book.Height()+v.network.Genesis.GraceBlocks/2
	escrow := v.book.Escrow()
	return isStale && v.status.Escrow.Lt(&escrow)
}

// LastOpenable returns the last block at which a block window can open a chain until more of its blocks are final.
func (v *View) LastOpenable(chain int) promise.BlockNumber {
	return protocol.LastOpenable(v.network.Current(), chain, v.status.Chains[chain].Final)
}

// HalfGrace returns half of the time from a block's seal to the deadline of its promises. New promises stop once a
// delay has used up that half, so that the promises already made have the other half left.
func (v *View) HalfGrace() time.Duration {
	g := v.network.Genesis
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond / 2
}
