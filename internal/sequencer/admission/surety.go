package admission

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A surety caps the penalties of a chain whose guarantor repays them. See transit.Surety. Its zero value caps nothing.
type surety struct {
	IsPledged bool
	// Amount is from the latest settlement status.
	Amount uint256.Int
	// Owed sums the lost penalties that Amount may still include, since a verdict can wait for a bundle's other legs. It is
	// cleared after OwedFor more settlement blocks of good health.
	Owed    uint256.Int
	OwedFor uint64
}

// update takes the amount from a settlement status, which is nil if the chain has no surety.
func (s *surety) update(amount *uint256.Int) {
	if amount != nil {
		s.IsPledged, s.Amount = true, *amount
	}
}

// limit lowers what is available to what the surety covers beside the open penalties.
func (s *surety) limit(available, open *exposure) {
	left := minus(minus(minus(s.Amount, &s.Owed), &open.Ordinary), &open.Large)
	available.Ordinary, available.Large = least(available.Ordinary, left), least(available.Large, left)
}

func (s *surety) lose(g *genesis.Genesis, lost *exposure) {
	if s.IsPledged {
		s.Owed.Add(&s.Owed, &lost.Ordinary).Add(&s.Owed, &lost.Large)
		s.OwedFor = 2*g.GraceBlocks + uint64(2*genesis.MaxBlocksAhead*g.SlotMs/g.SettlementBlockMs) // beyond any deadline
	}
}

// passBlock counts a settlement block of good health.
func (s *surety) passBlock() {
	if s.OwedFor = max(s.OwedFor, 1) - 1; s.OwedFor == 0 {
		s.Owed.Clear()
	}
}
