package transit

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// A deposit is announced in the record before its transfer is sent, and takes effect when that is final. So no crash
// leaves ether in the vault that the ledger does not have.

// A Deposit is a transfer to payments.DepositVault, and what it is for.
type Deposit struct {
	TxHash common.Hash
	From   common.Address
	Nonce  uint64
	Amount uint256.Int
	// OperatorNonce is that of the operator transaction which has announced the deposit.
	OperatorNonce uint64
	// Block is the chain's block that has the transfer. It is 0 while that is awaited, and before release 6.
	Block promise.BlockNumber `rlp:"optional"`
	// Data is the transfer's, if the deposit IsUnannounced.
	Data Purpose `rlp:"optional"`
}

// noOperatorNonce is the OperatorNonce of a deposit that IsUnannounced.
const noOperatorNonce = math.MaxUint64

// IsUnannounced reports whether a successor has the deposit only from its chain, since its operator transaction is lost.
func (d *Deposit) IsUnannounced() bool { return d.OperatorNonce == noOperatorNonce }

// CheckDeposit returns the chain and the deposit of a signed transaction, if it would bring that amount to the ledger.
func (t *Transit) CheckDeposit(g *genesis.Genesis, release genesis.Release, raw []byte, amount *uint256.Int) (chain int, d Deposit, err error) {
	tx, err := ethtx.Decode(raw)
	if err != nil {
		return 0, d, errors.New("a deposit's funding is a signed transaction")
	}
	if chain = g.ChainByID(tx.ChainID); chain < 0 || !g.Chains[chain].IsOpen() {
		return 0, d, fmt.Errorf("no open chain has the ID %d", tx.ChainID)
	}
	if tx.To != payments.DepositVault || tx.Value != *amount {
		return 0, d, fmt.Errorf("a deposit's transaction pays exactly its amount to %s", payments.DepositVault)
	}
	if release >= genesis.Release6 && string(tx.Data()) == promise.WithdrawalData {
		return 0, d, errors.New("that transaction is its sender's withdrawal, and so funds no deposit")
	}
	// A deposit counts once its transaction is in a block, so that must not be able to fail.
	if g.Chains[chain].GuardsVault && tx.GasForCode() < evm.VaultGas {
		return 0, d, fmt.Errorf("a deposit's transaction on %s leaves at least %d gas for the vault's code", g.Chains[chain].Name, evm.VaultGas)
	}
	supply := t.Supply(g, chain)
	// An awaited deposit may be dead, since the record cannot see what else has used its nonce. And without an advance, a
	// chain's accounts cannot pay more than its supply anyway.
	countsAwaited := release < genesis.Release5 || !t.Chains[chain].Advanced.IsZero()
	for _, other := range t.Chains[chain].Awaited {
		if countsAwaited && (other.From != tx.From || other.Nonce != tx.Nonce) { // Only one transaction with a nonce can land.
			supply = excess(supply, other.Amount)
		}
	}
	if amount.Gt(&supply) {
		return 0, d, fmt.Errorf("all accounts of %s together can deposit only %s wei", g.Chains[chain].Name, supply.Dec())
	}
	if t.Chains[chain].RedeemsByAddress() {
		if own := t.Withdrawable(g, chain, tx.From); amount.Gt(&own) {
			return 0, d, fmt.Errorf("%s has its own ether, so %s can deposit only the %s wei that are left of the payouts to it",
				g.Chains[chain].Name, tx.From, own.Dec())
		}
	}
	return chain, Deposit{TxHash: tx.Hash, From: tx.From, Nonce: tx.Nonce, Amount: tx.Value}, nil
}

// AwaitedHashes returns protocol.SettlementStatus.Deposits. The book admits no other transfer to the vault.
func (t *Transit) AwaitedHashes() (hashes []byte) {
	for _, c := range t.Chains {
		for i := range c.Awaited {
			hashes = append(hashes, c.Awaited[i].TxHash[:]...)
		}
	}
	return hashes
}

// Supply returns the most ether that can be in circulation on a chain. On a test network, where every address has some,
// that is ledger.MaxAmount.
func (t *Transit) Supply(g *genesis.Genesis, chain int) uint256.Int {
	if funding := g.FundingOf(chain); !funding.Everyone.IsZero() {
		return ledger.MaxAmount
	}
	c := t.Chains[chain]
	given := excess(c.PaidIn, c.Advanced)
	given.Add(&given, new(Allocated(g, chain)))
	return excess(given, c.Deposited)
}

// Land returns the awaited deposits whose transfers are among the hashes of a chain's final block. Each amount is cut
// down to the chain's supply, and to what its payer can redeem.
func (t *Transit) Land(g *genesis.Genesis, chain int, block promise.BlockNumber, hashes []byte) (landed []Deposit) {
	c := t.Chains[chain]
	for hash := range slices.Chunk(hashes, common.HashLength) {
		if len(c.Awaited) == 0 {
			break
		}
		i := slices.IndexFunc(c.Awaited, func(d Deposit) bool { return bytes.Equal(d.TxHash[:], hash) })
		if i < 0 {
			continue
		}
		d := c.Awaited[i]
		d.Amount = least(d.Amount, t.Supply(g, chain))
		if c.Book != nil { // The payer's balance may be staged already, with this amount in it.
			d.Amount, d.Block = c.provide(d.From, least(d.Amount, t.Unreturned(g, chain))), block
		}
		c.Deposited.Add(&c.Deposited, &d.Amount)
		c.endAwaitedUpTo(&d)
		landed, c.Landed = append(landed, d), append(c.Landed, d)
	}
	return landed
}

// endAwaitedUpTo forgets a deposit that has landed, and those whose transfers can then land no more.
func (c *Chain) endAwaitedUpTo(d *Deposit) {
	c.Awaited = slices.DeleteFunc(c.Awaited, func(other Deposit) bool { return other.From == d.From && other.Nonce <= d.Nonce })
}
