package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// sendAccounts answers a sequencer that imports the chain's accounts after an override. It stays silent unless the
// block is final and no later block holds a leg. So two answers differ only by the payments of final blocks, which the
// book learns from settlement.
func (c *Chain) sendAccounts(sequencer string, want *protocol.WantAccounts) {
	s := c.State()
	if s == nil || s.final < want.Block || len(s.HeldAfter(want.Block)) > 0 {
		return
	}
	final := s.sealed[:s.final-s.sealed[0].Header.Number+1]
	answer := &protocol.Accounts{Wanted: *want}
	for _, b := range slices.Backward(final) {
		if answer.AsOf = b.Header.Number; len(b.transfers) > 0 {
			break
		}
	}
	s.withoutBlocks(s.sealed[len(final):], func() {
		answer.Total = uint64(s.accounts.Rows())
		answer.Chunk, answer.NextRow = s.accounts.Chunk(want.Row, protocol.AccountsRows)
	})
	c.net.Send(sequencer, answer)
}
