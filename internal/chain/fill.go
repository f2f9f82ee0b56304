package chain

import (
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// A fill is a block as /status shows it. It tells nothing of a leg that has not landed but that it exists.
type fill struct {
	Number promise.BlockNumber `json:"number"`
	Legs   int                 `json:"legs"`
	Full   float64             `json:"full"` // the share of its gas or of its bytes, whichever is larger
}

// fills describes the blocks in memory, the open ones included.
func (s *State) fills() (fills []fill) {
	rules := s.rules()
	for _, b := range slices.Concat(s.sealed[max(0, len(s.sealed)-2*keepFinal):], s.open) {
		gas, bytes := float64(b.Header.GasUsed)/float64(rules.GasLimit), float64(b.bytes)/float64(rules.ByteLimit())
		fills = append(fills, fill{b.Header.Number, len(b.Hashes), max(gas, bytes)})
	}
	return fills
}
