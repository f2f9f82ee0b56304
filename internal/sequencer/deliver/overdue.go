package deliver

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxOverdueMessages bounds one answer to a relay. It is about a second of the busiest chain's legs.
const maxOverdueMessages = 8

var errNoLegs = errors.New("this sequencer has not caught up, or does not know the chain")

// Overdue returns the legs that a relay may take to a chain; see package legrelay, which has checked the question's Key.
func (ls *Streams) Overdue(now time.Time, want *protocol.WantOverdueLegs) (*protocol.OverdueLegs, error) {
	rules := ls.book.Genesis()
	chain := rules.ChainByID(want.ChainID)
	if chain < 0 || !ls.mayStream() {
		return nil, errNoLegs
	}
	m := &protocol.OverdueLegs{End: want.From, Closed: max(ls.book.FirstOpen(chain), 1) - 1}
	if afterFinal := (protocol.Cursor{Block: ls.book.Final(chain) + 1}); m.End.Compare(afterFinal) < 0 {
		m.End = afterFinal // The book has dropped the legs of final blocks.
	}
	for legs := ls.nextLegs(chain, m.End); legs != nil; legs = ls.nextLegs(chain, m.End) {
		isSecret := len(want.Key) == 0 && legs.Block > rules.BlockAt(chain, now.UnixMilli())
		if isSecret || len(m.Legs) == maxOverdueMessages {
			m.Closed = min(m.Closed, legs.Block-1)
			break
		}
		m.Legs, m.End = append(m.Legs, *legs), legs.End()
	}
	return m, nil
}
