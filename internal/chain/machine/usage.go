package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// A blockUsage describes a block for /status. Of the legs of an unsealed block, it reveals only their number and size.
type blockUsage struct {
	Number promise.BlockNumber `json:"number"`
	Legs   int                 `json:"legs"`
	// Full is the used share of the block's gas limit or of its byte limit, whichever share is larger.
	Full float64 `json:"full"`
}

// blockUsages describes the newest sealed blocks and all unsealed blocks.
func (s *State) blockUsages() (usages []blockUsage) {
	const maxSealed = 2 * keptBehindFinal
	rules := s.parameters()
	for _, b := range slices.Concat(s.sealed[max(0, len(s.sealed)-maxSealed):], s.unsealed) {
		gasShare := float64(b.Header.GasUsed) / float64(rules.GasLimit)
		byteShare := float64(b.bytes) / float64(rules.ByteLimit())
		usages = append(usages, blockUsage{b.Header.Number, len(b.Hashes), max(gasShare, byteShare)})
	}
	return usages
}
