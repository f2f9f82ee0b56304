package machine

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/promise"
)

// These methods answer clients' reads. They run on the event loop, unless they say otherwise.

// ReadableState returns the state, or nil if the chain has not caught up since it started.
func (c *Chain) ReadableState() *State {
	if !c.answersReads() {
		return nil
	}
	return c.state
}

// Syncing reports whether the chain is catching up or may be behind its twin, with its last sealed block and the
// last that it knows to exist.
func (c *Chain) Syncing(now time.Time) (current, highest promise.BlockNumber, isSyncing bool) {
	head := c.state.Head().Header.Number
	return head, max(head, c.finality.accepted), !c.Ready() || !c.answersReads() || c.mayTrailUnawares(now)
}

// Tip returns what wallets should add to the base fee. Any goroutine may call it.
func (c *Chain) Tip() uint64 { return c.suggestedTip.Load() }

// WantProof makes the chain ask for a proven settlement status. Any goroutine may call it.
func (c *Chain) WantProof() { c.proofWanted.Store(true) }

// TwinMayBeAhead reports whether a read needs JoinProof. Any goroutine may call it.
func (c *Chain) TwinMayBeAhead() bool { return c.twin.mayBeAhead.Load() }

// LastFinal returns the last block that is known to be final.
func (s *State) LastFinal() promise.BlockNumber { return s.final }

// LastShown returns the last block that clients may see.
func (s *State) LastShown() promise.BlockNumber { return s.shown }

// FirstInMemory returns the oldest block for which AccountAt answers.
func (s *State) FirstInMemory() promise.BlockNumber { return s.sealed[0].Header.Number }

// Account returns an account after all the legs that the state holds.
func (s *State) Account(address common.Address) accounts.Account { return s.accounts.Get(address) }

// Balances yields the balances after those legs, except for those that every address starts with.
func (s *State) Balances(yield func(common.Address, uint256.Int) bool) { s.accounts.Balances(yield) }

// Digest returns the digest of the accounts after those legs.
func (s *State) Digest() common.Hash { return s.accounts.Digest() }

// FinalGain adds up what all accounts have gained since the genesis, as of the last final block. That takes long.
func (s *State) FinalGain() (gain uint256.Int) {
	s.withoutBlocks(slices.Concat(s.sealed[s.final-s.FirstInMemory()+1:], s.unsealed), func() { gain = s.accounts.Gain() })
	return gain
}

// KnowsLatestPayment reports whether the state remembers a sender's latest final transaction.
func (s *State) KnowsLatestPayment(sender common.Address) bool {
	row, found := s.accounts.Row(&sender)
	return found && s.latest.get(row) != 0
}

// AccountAt returns a function that computes an account as it was after a block, or nil if that block is not in memory.
// The function undoes every later transfer, which is slow, so it is safe to call off the event loop.
func (s *State) AccountAt(address common.Address, number promise.BlockNumber) func() accounts.Account {
	if s.Block(number) == nil {
		return nil
	}
	account := s.accounts.Get(address)
	var later [][]Transfer
	for _, b := range slices.Concat(s.sealed[number-s.sealed[0].Header.Number+1:], s.unsealed) {
		later = append(later, b.transfers...)
	}
	return func() accounts.Account {
		a := account
		for _, transfers := range later {
			for i := range transfers {
				t := &transfers[i]
				if t.From == address {
					a.Nonce--
					a.Balance.Add(&a.Balance, widen(t.debit))
				}
				if t.To == address {
					a.Balance.Sub(&a.Balance, widen(t.value))
				}
			}
		}
		return a
	}
}
