package settle

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// StatementBytes is about the most that one message of statements to settlement holds. Settlement takes one message
// for each commit, so 300,000 promises a second leave it 120 ms for each.
const StatementBytes = 4 << 20

// SendStatements answers a settlement member's request for the promise log, if there is anything to say.
func (v *View) SendStatements(member string, want *protocol.WantStatements) {
	if answer := v.statementsFor(want); answer != nil && !(answer.Jump && want.IsAhead) {
		answer.FromLeader = v.replica.Leading()
		v.sender.Send(member, answer)
	}
}

// statementsFor returns the answer to a request for the promise log, or nil.
func (v *View) statementsFor(want *protocol.WantStatements) *protocol.Statements {
	if v.book.OverridePending() || v.book.AwaitsJump(want.From) {
		return v.statementsBeforeJump(want)
	}
	answer := v.book.Statements(want.From, StatementBytes)
	if want.WithEnd {
		answer = cmp.Or(answer, new(protocol.Statements))
		answer.End = &protocol.PromiseLogEnd{Last: v.book.LastStatement(), Height: v.book.Height()}
	}
	if answer != nil {
		answer.Basis = v.book.Basis()
	}
	return answer
}

// statementsBeforeJump answers a promise log that has yet to skip to this log's first number. It gets what earlier
// logs had decided. The jump ends that for every disk, so it waits until the first chain is about to reopen.
func (v *View) statementsBeforeJump(want *protocol.WantStatements) *protocol.Statements {
	if inherited := v.inherited.From(want.From, StatementBytes); inherited != nil {
		return inherited
	}
	if book := v.book; book.HasPassedSkippedBlocks() {
		return &protocol.Statements{First: book.Fence(), Jump: true}
	}
	return nil
}
