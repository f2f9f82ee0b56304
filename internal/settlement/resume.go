package settlement

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Even the best log may end before the record does. Damage cuts a log, and a backup may have caught a block whose
// entries had been committed by the other members. Those blocks are final all the same. So a leader ends no block that
// a member has had. It fetches such blocks, and proposes an entry that moves every Machine to the end of its record.

// A resumption is the end of a record, as far as a Machine needs it.
type resumption struct {
	Height uint64
	Next   promise.Sequence
	Chains []chainEnd
}

// resumptionAt returns the end of the record that a writer's status describes.
func resumptionAt(status *protocol.SettlementStatus) *resumption {
	r := &resumption{Height: status.Height, Next: status.Recorded + 1}
	for _, chain := range status.Chains {
		r.Chains = append(r.Chains, chainEnd{Number: chain.Final, Hash: chain.FinalHash})
	}
	return r
}

// resume gives up the open block, which the record has, and opens the one after the record's end.
func (m *Machine) resume(r *resumption) {
	s := m.state
	s.Height, s.Open, s.Hashes, s.Chains = r.Height, record.Body{First: r.Next}, 0, r.Chains
	m.install(s)
}

// RequireHeight says that some member has had the blocks up to height. Until the Machine has come that far, the member
// is not ready, and as leader ends no block.
func (m *Member) RequireHeight(height uint64) { m.required = height }

// lacksFinalBlocks reports whether the Machine is before the height of RequireHeight.
func (m *Member) lacksFinalBlocks() bool { return m.machine.Height < m.required }
