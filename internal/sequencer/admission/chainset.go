package admission

import "math/bits"

// A ChainSet is a set of chains' indexes. It lets work visit only the chains that need it.
type ChainSet [4]uint64

// Add adds a chain.
func (s *ChainSet) Add(chain int) { s[chain/64] |= 1 << (chain % 64) }

// Remove removes a chain.
func (s *ChainSet) Remove(chain int) { s[chain/64] &^= 1 << (chain % 64) }

// Has reports whether a chain is in the set.
func (s *ChainSet) Has(chain int) bool { return s[chain/64]&(1<<(chain%64)) != 0 }

// All yields the chains that are in the set now, in order.
func (s ChainSet) All(yield func(chain int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
