package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Quay answers with a chunk that announces a further one, of a table that never ends.
func TestAChainCannotFillTheSequencersByAnImport(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.scenario = disaster
	s.expect("request alice chains=(ferrow)", "promise 1,")
	s.do("kill sequencer-3")
	s.restartFrom(s.sequencers[0].diskCopies[0], s.sequencers[1].diskCopies[0])
	asked := map[protocol.WantAccounts]*sequencerNode{}
	for _, node := range s.sequencers {
		node.filterMessage = func(message any) any {
			if want, imports := message.(*protocol.WantAccounts); imports {
				asked[*want] = node
				if want.Row > 0 {
					t.Errorf("the leader asks for row %d", want.Row)
				}
				return nil
			}
			return message
		}
	}
	s.overrideFirst(2)
	s.runFor(reopening)
	if len(asked) == 0 {
		t.Fatal("no import has begun")
	}
	for want, node := range asked {
		chunk, _ := accounts.New(s.Genesis.Funding()).Chunk(0, protocol.AccountsRows)
		node.core.Receive(node.clock(), "quay", &protocol.Accounts{Wanted: want, Chunk: chunk, NextRow: 1, Total: 1 << 40})
	}
	s.runFor(1000)
}
