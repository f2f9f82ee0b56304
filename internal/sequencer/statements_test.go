package sequencer

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAQuestionAheadOfSettlementsLogGetsNoJump(t *testing.T) {
	c := newCluster(t)
	for _, r := range c.replicas {
		r.Book().Fence = 1000
		c.inFlight = nil
		r.settlement.SendStatements("settlement", &protocol.WantStatements{From: 5, IsAhead: true})
		if len(c.inFlight) > 0 {
			t.Errorf("%s answered %+v", r.name, c.inFlight[0].message)
		}
		r.settlement.SendStatements("settlement", &protocol.WantStatements{From: 5})
		answer := c.inFlight[0].message.(*protocol.Statements)
		if !answer.Jump || answer.First != 1000 || answer.FromLeader != (r == c.leader()) {
			t.Errorf("%s answered %+v", r.name, answer)
		}
	}
}
