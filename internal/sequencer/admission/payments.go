package admission

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A final block's credits are its payouts, its shares of the fees and, on an EVM chain, what its execution paid. They only
// add, so the book may count them at once, while the block's legs are still open.

// applyCredits adds the credits of a block that has just become final.
func (c *chain) applyCredits(credits evm.Credits) {
	for address, amount := range credits.All {
		// The chain's own table counts a credit in this way too, so that the two agree.
		c.accounts.Transfer(payments.Payer(c.Chain), address, new(uint256.Int), &amount)
	}
}

// applyEmptyBlock takes a final block that has credits, but no positions. An import goes on from its row: the accounts
// before that get the credits here, and the others come with them, since older chunks no longer count.
func (c *chain) applyEmptyBlock(inclusion *protocol.Inclusion) {
	c.applyCredits(inclusion.Credits)
	if c.Importing {
		c.ImportAfter = max(c.ImportAfter, inclusion.Block)
	}
}

// awaitsPayout reports whether payouts are on their way to an address, and bring it at least an amount. From Rules10 on, the
// credits of open legs count too.
func (b *Book) awaitsPayout(c *chain, address *common.Address, amount *uint256.Int) bool {
	sum, isPaid := c.arrivingPayouts(address)
	return !sum.Lt(amount) || isPaid && b.Rules >= Rules10 && c.awaitsCredits(address, sum.Sub(amount, &sum))
}

// arrivingPayouts returns the sum of the payouts that are on their way to an address, and whether there are any.
func (c *chain) arrivingPayouts(address *common.Address) (_ uint256.Int, isPaid bool) {
	if c.arrivingTo == nil {
		c.arrivingTo = map[common.Address]uint256.Int{}
		for to, arriving := range evm.Credits(c.Arriving).All {
			sum := c.arrivingTo[to]
			c.arrivingTo[to] = *sum.Add(&sum, &arriving)
		}
	}
	sum, isPaid := c.arrivingTo[*address]
	return sum, isPaid
}

// isDeposit reports whether a request only pays a deposit into the vault. Its penalty may be lowered to nothing, or else an escrow
// that has run dry could never be filled again. A bound leg keeps the floor, below which the record would pay it as a split.
// Before Rules12, a user's withdrawal counts too.
func (b *Book) isDeposit(r *protocol.Request) bool {
	if b.Rules < Rules8 || len(r.Txs) != 1 || r.Txs[0].To != payments.DepositVault || r.Txs[0].IsBound() {
		return false
	}
	return b.Rules < Rules12 || !b.isWithdrawal(b.chainOf(r, 0), &r.Txs[0])
}

// wouldDestroyEther reports whether a transaction pays an address from which nobody would ever get the ether back.
func (b *Book) wouldDestroyEther(c *chain, tx *ethtx.Tx) bool {
	if tx.To == payments.DepositVault {
		return b.Rules >= Rules9 && !b.isWithdrawal(c, tx) && !b.isAnnounced(tx)
	}
	return b.Rules >= Rules10 && payments.DestroysEther(b.genesis, c.Chain, tx)
}

// isAnnounced reports whether the record awaits a transaction as a deposit.
func (b *Book) isAnnounced(tx *ethtx.Tx) bool {
	for rest := b.Deposits; len(rest) >= common.HashLength; rest = rest[common.HashLength:] {
		if rest[:common.HashLength] == string(tx.Hash[:]) {
			return true
		}
	}
	return false
}

// importIfCreditsAreLost starts an import if settlement has forgotten credits that the book has yet to count.
func (c *chain) importIfCreditsAreLost(status *ChainFinality) {
	if status.CreditsAfter > c.Final {
		tail, _ := c.tail()
		c.importAfter(max(status.Final, tail))
	}
}

// StatusForLog returns what an entry is to hold of settlement's status. It leaves out the credits of a block that has more
// of them than its promised gas can cause, so a chain that lies cannot fill the log of all chains. It lowers the sureties
// as withholdSureties says. The book must have decided every entry whose legs were delivered.
func (b *Book) StatusForLog(m *protocol.SettlementStatus) *SettlementStatus {
	status := NewSettlementStatus(m)
	for i, c := range b.chains[:min(len(b.chains), len(status.Chains))] {
		inclusions := slices.Clone(status.Chains[i].Inclusions)
		for j := range inclusions {
			// The book has those of a final block already.
			if in := &inclusions[j]; in.Block <= c.Final || uint64(len(in.Credits)) > c.maxCreditBytes(in) {
				in.Credits = nil
			}
		}
		status.Chains[i].Inclusions = inclusions
	}
	b.withholdSureties(status)
	return status
}

// maxCreditBytes returns the most that the credits of an honest block take.
func (c *chain) maxCreditBytes(inclusion *protocol.Inclusion) uint64 {
	const forPayments = (payments.MaxPayouts + 2) * evm.MaxCreditBytes
	if b := c.block(inclusion.Block); b != nil && c.IsEVM() {
		return forPayments + b.used.gas/evm.MinGasPerCreditByte
	}
	return forPayments
}
