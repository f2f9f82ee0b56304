package book

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// The methods in this file are the fields and queries of admission.Book that have the same names.

func (v *View) Rules() admission.Rules         { return v.state.Book.Rules }
func (v *View) NextSequence() promise.Sequence { return v.state.Book.NextSequence }
func (v *View) Fence() promise.Sequence        { return v.state.Book.Fence }
func (v *View) Recorded() promise.Sequence     { return v.state.Book.Recorded }
func (v *View) Height() uint64                 { return v.state.Book.Height }
func (v *View) Escrow() uint256.Int            { return v.state.Book.Escrow }

// The whole book.

func (v *View) Genesis() *genesis.Genesis   { return v.state.Book.Genesis() }
func (v *View) Archive() *admission.Archive { return v.state.Book.Archive() }
func (v *View) OpenPromises(earlier *admission.OpenPromises) *admission.OpenPromises {
	return v.state.Book.OpenPromises(earlier)
}
func (v *View) Accounts() int64                       { return v.state.Book.Accounts() }
func (v *View) BytesPerSecond() uint64                { return v.state.Book.BytesPerSecond() }
func (v *View) Busy() bool                            { return v.state.Book.Busy() }
func (v *View) Waiting() (count int, anyIsReady bool) { return v.state.Book.Waiting() }
func (v *View) Reserved() uint256.Int                 { return v.state.Book.Reserved() }
func (v *View) Work() admission.Work                  { return v.state.Book.Work() }
func (v *View) Outstanding(unixMs int64) uint64       { return v.state.Book.Outstanding(unixMs) }
func (v *View) HasExpiryIn(e *admission.Entry, fromMs, toMs uint64, leads ...admission.ClockLead) bool {
	return v.state.Book.HasExpiryIn(e, fromMs, toMs, leads...)
}

// One chain.

func (v *View) Final(chain int) promise.BlockNumber       { return v.state.Book.Final(chain) }
func (v *View) FirstOpen(chain int) promise.BlockNumber   { return v.state.Book.FirstOpen(chain) }
func (v *View) WindowStart(chain int) promise.BlockNumber { return v.state.Book.WindowStart(chain) }
func (v *View) Paused(chain int) bool                     { return v.state.Book.Paused(chain) }
func (v *View) Exhausted(chain int) bool                  { return v.state.Book.Exhausted(chain) }
func (v *View) BudgetUse(chain int) admission.BudgetUse   { return v.state.Book.BudgetUse(chain) }
func (v *View) AccountsOn(chain int) uint64               { return v.state.Book.AccountsOn(chain) }
func (v *View) CommitCursor(chain int) protocol.Cursor    { return v.state.Book.CommitCursor(chain) }
func (v *View) Slot(chain int, window *admission.BlockWindow) protocol.OpenSlot {
	return v.state.Book.Slot(chain, window)
}
func (v *View) Backlog(chain int, after protocol.Cursor) (legs, bytes uint64) {
	return v.state.Book.Backlog(chain, after)
}
func (v *View) Legs(chain int, after protocol.Cursor, maxBytes int) *protocol.Legs {
	return v.state.Book.Legs(chain, after, maxBytes)
}
func (v *View) SendersAwaitingCredits(chain int) []common.Address {
	return v.state.Book.SendersAwaitingCredits(chain)
}
func (v *View) AccountsWanted(chain int) (next protocol.WantAccounts, isWanted bool) {
	return v.state.Book.AccountsWanted(chain)
}

// What settlement gets and gives.

func (v *View) LastStatement() promise.Sequence       { return v.state.Book.LastStatement() }
func (v *View) Unrecorded() admission.StatementRuns   { return v.state.Book.Unrecorded() }
func (v *View) AwaitsJump(next promise.Sequence) bool { return v.state.Book.AwaitsJump(next) }
func (v *View) HasPassedSkippedBlocks() bool          { return v.state.Book.HasPassedSkippedBlocks() }
func (v *View) Statements(from promise.Sequence, maxBytes int) *protocol.Statements {
	return v.state.Book.Statements(from, maxBytes)
}
func (v *View) StatusForLog(m *protocol.SettlementStatus) *admission.SettlementStatus {
	return v.state.Book.StatusForLog(m)
}
