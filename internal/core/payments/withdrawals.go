package payments

import (
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// MaxWithdrawals is the most withdrawals that one block gets promises for, and that count in it.
	MaxWithdrawals = 128
	// maxWithdrawalBytes leaves room for a bundle's binding. The header of a simulated chain repeats each withdrawal.
	maxWithdrawalBytes = 512
	// maxBalanceBits is the size of the book's balances.
	maxBalanceBits = 128
)

// IsWithdrawal reports whether a transaction takes its value from a chain to its sender's balance in the ledger. That counts
// once the transaction is in a block, so it must not be able to fail.
func IsWithdrawal(c *genesis.Chain, tx *ethtx.Tx) bool {
	if tx.To != DepositVault || string(tx.Data()) != promise.WithdrawalData || len(tx.Raw) > maxWithdrawalBytes {
		return false
	}
	return !tx.Value.IsZero() && tx.Value.BitLen() <= maxBalanceBits && (!c.GuardsVault || tx.GasForCode() >= evm.VaultGas)
}
