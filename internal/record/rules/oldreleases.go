package rules

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// This file is frozen. It has what the rules of releases 1 to 4 did differently for chains, claims and splits. No network serves
// under those any more, but old records must replay to their digests, and be upgraded. Every condition here is false from release 5 on.

// hasFixedChains reports whether no chain can join, change, leave or have a gap.
func (s *State) hasFixedChains() bool { return s.Release() < genesis.Release2 }

// ignoresSplits reports whether no split is judged.
func (s *State) ignoresSplits() bool { return s.Release() < genesis.Release3 }

// listsNoMovements reports whether a block's verdicts leave out record.BlockVerdicts.Movements.
func (s *State) listsNoMovements() bool { return s.Release() < genesis.Release3 }

// hasOnlyShortWindows reports whether every receipt lapses with its claim window, and every split a look-back after its block.
func (s *State) hasOnlyShortWindows() bool { return s.Release() < genesis.Release5 }

// blamesChainsForAll reports whether a surety repays even a promise that the operator has hidden or lost, or a predecessor has made.
func (s *State) blamesChainsForAll() bool { return s.Release() < genesis.Release5 }

// forgivesSplits reports whether a surety owes nothing for the splits that it cannot repay.
func (s *State) forgivesSplits() bool { return s.Release() < genesis.Release5 }

// setsChainsByTime reports whether setChainByTime takes the place of setChain.
func (s *State) setsChainsByTime() bool { return s.Release() < genesis.Release5 }

func (s *State) setChainByTime(chain int, gasLimit uint64, feeRecipient common.Address, timeMs int64) (*genesis.Genesis, error) {
	return s.genesis.SetChain(chain, gasLimit, feeRecipient, s.genesis.LastBeforeChange(chain, timeMs, changeNoticeMs))
}

// checkEndOfRelease3 returns a refusal if release 3 is in force and cannot end, because a chain lacks the surety without which
// release 4 sells no promise there.
func (s *State) checkEndOfRelease3() error {
	if s.Release() != genesis.Release3 {
		return nil
	}
	for chain, c := range s.genesis.Running {
		if err := s.Transit.CheckRecipient(s.genesis, chain, c.FeeRecipient); err != nil && c.IsOpen() {
			return refusal.Malformed.Saying("release 4 cannot start: %v", err)
		}
	}
	return nil
}
