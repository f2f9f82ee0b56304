package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A chain that waits for a block's legs must stop early enough for its engine and its disk. The deadlines include that time, so
// that the wait stays as long.

const (
	// mostSealingDivisor gives the part of a grace period that a deadline may add. Clients and the record accept a whole one, of
	// which a stale status can take half.
	mostSealingDivisor = 4
	// usualSaveMs is the longest save of legs that a chain's usual margin covers.
	usualSaveMs = 1000
	// slowSaveLifetime is for how long a disk counts as slow after a longer one.
	slowSaveLifetime = 10 * time.Second
)

// A slowSave is the longest wait for its disk that a chain has reported, since that turned slow.
type slowSave struct {
	waitMs uint64
	at     time.Time // of the last slow one
}

// blocksToSeal notes a chain's report, which may be nil, and returns how many settlement blocks its deadlines need beyond the usual.
func (s *slowSave) blocksToSeal(now time.Time, g *genesis.Genesis, chain int, saved *protocol.Saved) uint64 {
	if s.waitMs > 0 && now.Sub(s.at) > slowSaveLifetime {
		*s = slowSave{}
	}
	if saved != nil && saved.WaitMs > usualSaveMs {
		*s = slowSave{max(s.waitMs, min(saved.WaitMs, uint64(slowSaveLifetime.Milliseconds()))), now}
	}
	// A save is two fsyncs, and the chain sets four aside.
	blocks := 2 * (s.waitMs - min(s.waitMs, usualSaveMs)) / uint64(g.SettlementBlockMs)
	if c := &g.Chains[chain]; c.IsEVM() {
		blocks += g.BlocksToSeal(c.PeakGasLimit())
	}
	return min(blocks, g.GraceBlocks/mostSealingDivisor)
}
