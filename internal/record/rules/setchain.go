package rules

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// changeNoticeMs is how long after a change a chain's blocks show it.
const changeNoticeMs = 3000

// setChain returns the rules with other parameters for a chain, as changed in a block of the given time.
//
// The time names the right block only for a chain that keeps up. One that is stopped may yet leave a gap, which would put
// that block hours away. So the change holds at the latest from the first block that cannot have been promised yet.
func (s *State) setChain(chain int, gasLimit uint64, feeRecipient common.Address, timeMs int64) (*genesis.Genesis, error) {
	g := s.genesis
	if s.setsChainsByTime() {
		return s.setChainByTime(chain, gasLimit, feeRecipient, timeMs)
	}
	final := s.Chains[chain].Final.Header.Number
	last := g.LastBeforeChange(chain, timeMs, max(changeNoticeMs, int64(protocol.NoticeMs(g))))
	last = min(max(last, final), protocol.LastPromisable(g, chain, final))
	next, err := g.SetChain(chain, gasLimit, feeRecipient, last)
	if err != nil {
		return nil, err
	}
	periods := next.Chains[chain].Earlier
	for i := range periods { // No earlier change may outlast this one.
		periods[i].Last = min(periods[i].Last, last)
	}
	return next, nil
}
