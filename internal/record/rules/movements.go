package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// movements returns BlockVerdicts.Movements, from the ledger's entries of the block.
func (a *blockApplier) movements(entries []ledger.Entry) (movements []record.Movement) {
	if a.listsNoMovements() {
		return nil
	}
	penalties, payouts := a.verdicts.AllMovements(), a.payouts
	for _, entry := range entries {
		m := record.Movement{Entry: entry}
		switch {
		case !m.ChangesBalance():
			continue
		case len(penalties) > 0 && penalties[0].Entry == entry:
			m.Sequence, penalties = penalties[0].Sequence, penalties[1:]
		case len(payouts) > 0 && entry.Cause == ledger.PaidOut && payouts[0].Account == entry.Account:
			m.ChainID, m.To, payouts = payouts[0].ChainID, payouts[0].To, payouts[1:]
		}
		movements = append(movements, m)
	}
	// The ledger has only the last balances, so the earlier ones are found by undoing the movements.
	before := map[common.Address]uint256.Int{}
	for i, m := range slices.Backward(movements) {
		balance, hasLater := before[m.Account]
		if !hasLater {
			balance = a.Ledger.Balance(m.Account)
		}
		if movements[i].Balance = balance; m.IsDebit() {
			before[m.Account] = *balance.Add(&balance, &m.Amount)
		} else {
			before[m.Account] = *balance.Sub(&balance, &m.Amount)
		}
	}
	return movements
}
