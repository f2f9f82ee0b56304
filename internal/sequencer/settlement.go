package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// statementBytes is about the most that one message of statements to settlement holds. Settlement takes one message
// for each commit, so 300,000 promises a second leave it 120 ms for each.
const statementBytes = 4 << 20

// A settlementView is what a replica knows of settlement. It also gives settlement the book's statements.
type settlementView struct {
	*environment
	keeper *bookkeeper
	eras   *eraView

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

	rollback  rollbackCheck
	questions protocol.ProofQuestions
	// heightInLog is the highest settlement block that the log had when the replica started, or nil until it is needed.
	heightInLog *uint64
}

// askIfDue asks for the status in each slowHeartbeatInterval, and more often while something waits for the answer.
func (v *settlementView) askIfDue() {
	waited := v.now.Sub(v.askedAt)
	if waited < heartbeatInterval {
		return
	}
	if request := v.eras.request(); request != nil || waited >= slowHeartbeatInterval {
		v.askedAt = v.now
		v.ask(request)
	}
}

// ask asks every settlement member for what has become final since the book's final blocks. request may be nil.
func (v *settlementView) ask(request *protocol.EraRequest) {
	want := &protocol.WantSettlementStatus{
		Eras:         request,
		Seen:         v.highestSeen(),
		ViaFollowers: v.now.Sub(v.directStatusAt) >= protocol.RelayAfter,
		SentMs:       uint64(v.now.UnixMilli()),
		WithProof:    v.rollback.known != nil,
	}
	for i := range v.network.Current().Chains {
		want.Final = append(want.Final, v.finalInBook(i))
	}
	v.questions.Note(v.now, want)
	for _, member := range v.members {
		v.host.Send(member, want)
	}
}

// sendStatements answers a settlement member's request for the promise log, if there is anything to say.
func (v *settlementView) sendStatements(member string, want *protocol.WantStatements) {
	if answer := v.statementsFor(want); answer != nil && !(answer.Jump && want.IsAhead) {
		answer.FromLeader = v.Replica.Leading()
		v.host.Send(member, answer)
	}
}

// statementsFor returns the answer to a request for the promise log, or nil.
func (v *settlementView) statementsFor(want *protocol.WantStatements) *protocol.Statements {
	if v.keeper.overridePending() || v.keeper.book.AwaitsJump(want.From) {
		return v.statementsBeforeJump(want)
	}
	answer := v.keeper.book.Statements(want.From, statementBytes)
	if want.WithEnd {
		answer = cmp.Or(answer, new(protocol.Statements))
		answer.End = &protocol.PromiseLogEnd{Last: v.keeper.book.LastStatement(), Height: v.keeper.book.Height}
	}
	if answer != nil {
		answer.Basis = v.keeper.basis
	}
	return answer
}

// handleStatus handles an answer that came from settlement's leader itself.
func (v *settlementView) handleStatus(status *protocol.SettlementStatus) {
	v.shareStatus(status)
	if v.status == status {
		v.directStatusAt = status.AskedAt(v.now)
	}
}

// shareStatus keeps a settlement member's answer. A status that has news is relayed to the other replicas,
// so the leader needs no connection to settlement (G20).
func (v *settlementView) shareStatus(status *protocol.SettlementStatus) {
	v.checkForRollback(status)
	askedAt := status.AskedAt(v.now)
	hasNews := v.keepStatus(status, askedAt)
	if !hasNews {
		return
	}
	for _, peer := range v.peers {
		v.host.Send(peer, &protocol.RelayedSettlementStatus{Status: status, AgeMs: millis(v.now.Sub(askedAt))})
	}
}

// keepStatus keeps a status if this book can use the status, and reports whether its height is new, or
// more recent than was known, or its Eras have news.
func (v *settlementView) keepStatus(status *protocol.SettlementStatus, askedAt time.Time) (hasNews bool) {
	hasNews = v.eras.hear(status)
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
		v.heightSeenAt, hasNews = v.now, true
	}
	if at := slices.MinFunc([]time.Time{askedAt, v.heightSeenAt}, time.Time.Compare); at.After(v.statusAt) {
		v.statusAt, hasNews = at, true
	}
	v.status, v.rollback = status, rollbackCheck{}
	v.Replica.RaiseWatermark(uint64(max(status.Accepted, status.Recorded)))
	if !v.awaitsStatement() {
		v.awaited = awaitedStatement{sequence: v.keeper.book.LastStatement(), since: status.Height}
	}
	return hasNews
}

// finalInBook returns a chain's last final block in the book, which may have yet to add the chain.
func (v *settlementView) finalInBook(chain int) promise.BlockNumber {
	if chain >= len(v.keeper.book.Genesis().Chains) {
		return 0
	}
	return v.keeper.book.Final(chain)
}

// height returns that of the newest status, or 0.
func (v *settlementView) height() uint64 {
	if v.status == nil {
		return 0
	}
	return v.status.Height
}

// knows reports whether there is a status that has a chain.
func (v *settlementView) knows(chain int) bool {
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
func (v *settlementView) awaitsStatement() bool { return v.awaited.sequence > v.status.Accepted }

// isStale reports whether no promise may be sold, because the settlement status is too old to set deadlines
// by, because settlement has lost final blocks, or because it makes blocks without the statements.
// A promise has no reserve and no verdict until its statement is recorded.
func (v *settlementView) isStale() bool {
	if v.rollback.isProven || v.now.Sub(v.statusAt) > v.halfGrace() {
		return true
	}
	return v.awaitsStatement() && v.status.Height > v.awaited.since+v.network.Genesis.GraceBlocks/2
}

// bookCountsOnLostEscrow reports whether the book's own settlement status is stale, and the escrow has shrunk since, by
// penalties or a withdrawal. After a long stall, the book decides the held entries before it gets a newer status.
func (v *settlementView) bookCountsOnLostEscrow() bool {
	isStale := v.status != nil && v.status.Height > v.keeper.book.Height+v.network.Genesis.GraceBlocks/2
	return isStale && v.status.Escrow.Lt(&v.keeper.book.Escrow)
}

// hasRecentStatus reports whether the settlement status is that of the newest block, or of the one before.
func (v *settlementView) hasRecentStatus() bool {
	blockTime := time.Duration(v.network.Genesis.SettlementBlockMs) * time.Millisecond
	return v.status != nil && elapsed(v.statusAt, v.now) < 2*blockTime
}
