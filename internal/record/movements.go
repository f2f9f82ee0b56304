package record

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// A Movement is one change of an account's balance in the ledger.
type Movement struct {
	ledger.Entry
	Balance  uint256.Int      // afterwards
	Sequence promise.Sequence // of the broken promise, for a penalty
	// ChainID and To say where a payout goes.
	ChainID uint64         `rlp:"optional"`
	To      common.Address `rlp:"optional"`
}

// ChangesBalance reports whether the entry concerns an account, and not only the collateral.
func (m *Movement) ChangesBalance() bool {
	switch m.Cause {
	case ledger.Burn, ledger.EscrowDeposit, ledger.BondDeposit:
		return false
	case ledger.Withdrawn:
		return m.Account != common.Address{}
	}
	return true
}

// IsDebit reports whether the amount leaves the balance.
func (m *Movement) IsDebit() bool { return m.Cause == ledger.PaidOut || m.Cause == ledger.Recouped }

// AllMovements returns Movements. For a block from before release 3 it returns only the penalties, without balances.
func (v *BlockVerdicts) AllMovements() (movements []Movement) {
	if len(v.Movements) > 0 {
		return v.Movements
	}
	for _, broken := range v.Broken {
		if !broken.Paid.IsZero() {
			entry := ledger.Entry{Cause: ledger.Penalty, Account: broken.Beneficiary, Amount: broken.Paid}
			movements = append(movements, Movement{Entry: entry, Sequence: broken.Sequence})
		}
	}
	return movements
}

// Claims yields the promises that the body's claims and conflicts name, whether or not those take effect.
func (b *Body) Claims(yield func(*promise.Promise) bool) {
	for _, encoded := range b.Actions {
		switch a, err := DecodeAction(encoded); {
		case err != nil:
		case a.Claim != nil && !yield(&a.Claim.Promise):
			return
		case a.Conflict != nil && !(yield(&a.Conflict.A.Promise) && yield(&a.Conflict.B.Promise)):
			return
		}
	}
}
