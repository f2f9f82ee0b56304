package rules

import (
	"fmt"
	"math/big"

	"github.com/holiman/uint256"
)

// An etherCount checks that no block makes or destroys ether. No rule reads it, and no checkpoint holds it.
type etherCount struct {
	// expected is what transit.Sum must give. It is nil until the State has a Transit, and begins a block.
	expected *uint256.Int
	// unaccounted is by how much the sum last exceeded expected, modulo 2^256.
	unaccounted uint256.Int
}

// UnaccountedWei returns how much ether the blocks have made since the State was loaded, or destroyed if it is negative.
// Anything but zero is a bug in the rules.
func (s *State) UnaccountedWei() *big.Int { return signed(s.ether.unaccounted) }

func signed(n uint256.Int) *big.Int {
	if n.Sign() < 0 {
		return new(big.Int).Neg(n.Neg(&n).ToBig())
	}
	return n.ToBig()
}

// beginCount notes the sum that the next blocks must keep, unless it is known.
func (s *State) beginCount() {
	if s.ether.expected == nil && s.Transit != nil {
		s.ether.expected = new(s.Transit.Sum(s.genesis, s.Ledger))
	}
}

// noteNewEther expects the sum to rise by ether that the rules let come from nowhere.
func (s *State) noteNewEther(amount uint256.Int) {
	if expected := s.ether.expected; expected != nil {
		expected.Add(expected, &amount)
	}
}

// countEther compares the sum with what it must be.
func (s *State) countEther() {
	if s.ether.expected != nil {
		s.ether.unaccounted.Sub(new(s.Transit.Sum(s.genesis, s.Ledger)), s.ether.expected)
	}
}

// checkConserved returns an error if a recovery has changed the sum of all ether.
func checkConserved(before, after uint256.Int) error {
	if before == after {
		return nil
	}
	return fmt.Errorf("the successor's ether would differ from this network's by %s wei; keep all disks, and report this bug",
		signed(*after.Sub(&after, &before)))
}
