package rules

import (
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
)

// checkRemoval returns a refusal if a RemoveChain has an Amount, and its chain has that much ether of the ledger's, or has it
// coming. A payout may enter the record after the operator has counted, and a closed chain never opens again.
func (s *State) checkRemoval(tx *record.OperatorTx) error {
	if tx.Kind != record.RemoveChain || tx.Amount.IsZero() || !s.ConservesEther() {
		return nil
	}
	chain := s.genesis.ChainByName(tx.Chain.Name)
	ether := s.Transit.Supply(s.genesis, chain)
	if ether.Add(&ether, new(s.Transit.Chains[chain].InFlight())).Lt(&tx.Amount) {
		return nil
	}
	return refusal.Malformed.Saying("%s has got payouts since its ether was counted, and stays open; count it again", tx.Chain.Name)
}
