package chain

import "github.com/keelhaul/keelhaul/internal/core/protocol"

// sendAccounts answers a sequencer that imports the chain's accounts after an override. It stays silent unless the
// block is final and no later block holds a leg, so every answer describes the same accounts.
func (c *Chain) sendAccounts(sequencer string, want *protocol.WantAccounts) {
	s := c.State()
	if s == nil || s.final < want.Block || len(s.heldAfter(want.Block)) > 0 {
		return
	}
	answer := &protocol.Accounts{Wanted: *want, Total: uint64(s.accounts.Rows())}
	answer.Chunk, answer.NextRow = s.accounts.Chunk(want.Row, protocol.AccountsRows)
	c.net.Send(sequencer, answer)
}
