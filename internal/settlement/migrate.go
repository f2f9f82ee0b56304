package settlement

import (
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A resumption is an entry with which commit 818bb0a moved every Machine to the end of a record that was ahead of
// the log. No leader proposes one, but a log of that version must still replay.
type resumption struct {
	Height uint64
	Next   promise.Sequence
	Chains []chainEnd
}

// resume gives up the open block, which the record has, and opens the one after the record's end.
func (m *Machine) resume(r *resumption) {
	s := m.state
	s.Height, s.Open, s.Hashes, s.Chains = r.Height, record.Body{First: r.Next}, 0, r.Chains
	m.install(s)
}
