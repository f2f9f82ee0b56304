package settlement

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// A promise has no reserve until its statement is recorded, which waits for as long as the sequencers are down. So the
// leader holds back a withdrawal until it has every promise that was made before the sequencers saw the announcement.

// completeness is what a member knows of how much of the promise log it has. It is not replicated: a new leader asks
// again, and holds withdrawals meanwhile.
type completeness struct {
	// height is such that every promise that the member lacks is made with a settlement status of at least that height.
	height uint64
	// awaited is an end that the statements have yet to reach, or nil. Under load they never reach the newest end.
	awaited *protocol.PromiseLogEnd
}

// note takes a sequencer's answer. The argument next is the sequence number that the promise log needs next.
func (c *completeness) note(end *protocol.PromiseLogEnd, next promise.Sequence) {
	c.advance(next)
	if c.awaited == nil || end.Last <= c.awaited.Last {
		c.awaited = end
	}
}

// advance raises the height if the statements have reached the awaited end.
func (c *completeness) advance(next promise.Sequence) {
	if c.awaited != nil && c.awaited.Last < next {
		c.height, c.awaited = max(c.height, c.awaited.Height), nil
	}
}

// mustHoldWithdrawals reports whether the open block needs a record.Hold: a withdrawal that was announced after the
// height of completeness could be due in it.
func (m *Member) mustHoldWithdrawals() bool {
	m.completeness.advance(m.machine.next())
	openBlock := m.machine.Height + 1
	mayBeDue := openBlock > m.completeness.height+rules.LookbackBlocks(m.genesis)
	return mayBeDue && m.machine.writer.SettlementStatus().Withdrawing
}
