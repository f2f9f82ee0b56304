// Package payments defines what a chain's block pays at its seal, after its transactions: the payouts from the ledger,
// and the shares of the fees. The block's header holds them, so the chain, the record and the book derive the same
// credits from the header alone. internal/record/transit/README.md is the specification.
package payments

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// Nobody has a key for these addresses, so their balances are out of circulation.
var (
	// FeeVault is the coinbase of an EVM chain. Each block pays out as much as the vault has gained before it.
	FeeVault = genesis.FeeVault
	// DepositVault receives the ether that moves from a chain to the ledger.
	DepositVault = genesis.DepositVault
)

// IsReserved reports whether ether that is paid to an address could not be spent.
func IsReserved(address common.Address) bool {
	return address == common.Address{} || slices.Contains(genesis.Reserved, address)
}

// DestroysEther reports whether a transaction that is no deposit pays an address from which nobody would get the ether back.
func DestroysEther(g *genesis.Genesis, c *genesis.Chain, tx *ethtx.Tx) bool {
	switch {
	case !IsReserved(tx.To) || tx.Creation || tx.Value.IsZero():
		return false
	case tx.To == FeeVault:
		return !c.IsEVM() // There it is the coinbase, and the next block shares what it gets.
	}
	return tx.To != common.Address{} || !g.HasFreeEther() // Tests often pay the zero address.
}

// Payer returns the account whose nonce counts the credits in a chain's table. It can never get a promise, which that
// count would break.
func Payer(c *genesis.Chain) common.Address {
	if c.IsEVM() {
		return genesis.Filler
	}
	return FeeVault
}

// MaxPayouts is the most payouts that one block credits.
const MaxPayouts = 64

// MaxAmount bounds one payout, and the fees of one block. It is 2^90 wei, or 1.2 billion ether, which an Ethereum
// withdrawal can hold.
var MaxAmount = uint256.Int{0, 1 << 26}

// Payments are those of one block. Their RLP is a part of its header.
type Payments struct {
	// PayoutCount and FeesTotal sum Payouts and Fees over this block and all earlier ones.
	PayoutCount uint64
	FeesTotal   uint256.Int
	// Fees is what the fee recipient and the operator share.
	Fees    uint256.Int
	Payouts []promise.Payout
	// Withdrawals has the block's signed transactions of which IsWithdrawal holds. An EVM chain lists none, since the record has
	// all of its transactions.
	Withdrawals [][]byte `rlp:"optional"`
	// Operator, unless it is zero, gets the operator's share in place of the genesis' Operator.
	Operator common.Address `rlp:"optional"`
}

// Next returns the payments of the block after p's, which shares as much of fees as the chain can pay exactly.
func (p *Payments) Next(c *genesis.Chain, fees uint256.Int, payouts []promise.Payout) *Payments {
	if fees.Gt(&MaxAmount) {
		fees = MaxAmount
	}
	next := &Payments{PayoutCount: p.PayoutCount + uint64(len(payouts)), Fees: shareable(c, fees), Payouts: payouts}
	next.FeesTotal.Add(&p.FeesTotal, &next.Fees)
	return next
}

// shareable rounds fees down, so that both halves are amounts that the chain can pay.
func shareable(c *genesis.Chain, fees uint256.Int) uint256.Int {
	if c.IsEVM() {
		fees.Sub(&fees, new(uint256.Int).Mod(&fees, uint256.NewInt(2*params.GWei)))
	}
	return fees
}

// Encode returns the payments as a header holds them.
func (p *Payments) Encode() genesis.EncodedPayments {
	encoded, _ := rlp.EncodeToBytes(p) // No field can fail to encode.
	return genesis.EncodedPayments(encoded)
}

// Decode reverses Encode. A header without payments, or with malformed ones, pays nothing.
func Decode(encoded genesis.EncodedPayments) *Payments {
	p := new(Payments)
	if encoded == "" || rlp.DecodeBytes([]byte(encoded), p) != nil {
		return new(Payments)
	}
	return p
}

// Check returns an error unless a header of that chain may hold these payments.
func Check(c *genesis.Chain, encoded genesis.EncodedPayments) error {
	if encoded == "" {
		return nil
	}
	var p Payments
	if err := rlp.DecodeBytes([]byte(encoded), &p); err != nil {
		return fmt.Errorf("its payments are malformed: %w", err)
	}
	if len(p.Payouts) > MaxPayouts || p.Fees.Gt(&MaxAmount) || p.Fees != shareable(c, p.Fees) {
		return errors.New("its payments are out of range")
	}
	isTooLong := func(raw []byte) bool { return len(raw) > maxWithdrawalBytes || c.IsEVM() }
	if len(p.Withdrawals) > MaxWithdrawals || slices.ContainsFunc(p.Withdrawals, isTooLong) {
		return errors.New("its withdrawals are out of range")
	}
	for i := range p.Payouts {
		if err := CheckPayout(c, &p.Payouts[i]); err != nil {
			return err
		}
	}
	return nil
}

// CheckPayout returns an error unless a chain can credit a payout.
func CheckPayout(c *genesis.Chain, p *promise.Payout) error {
	switch {
	case p.Amount.IsZero() || p.Amount.Gt(&MaxAmount):
		return errors.New("a payout is above zero, and at most 2^90 wei")
	case c.IsEVM() && !new(uint256.Int).Mod(&p.Amount, uint256.NewInt(params.GWei)).IsZero():
		return fmt.Errorf("a payout to the EVM chain %s is a whole number of gwei, and %s wei is not", c.Name, p.Amount.Dec())
	case IsReserved(p.To):
		return fmt.Errorf("nobody could spend a payout to %s", p.To)
	}
	return nil
}

// Credits returns who gets what. The fee recipient gets the chain's share of the fees, and the operator the rest, or all if the
// chain has no recipient. Fees buy penalties, which the operator pays. So if the recipient got nearly all of its own fees back,
// it could bet on outages for nothing; see journal/money.md.
func (p *Payments) Credits(c *genesis.Chain, feeRecipient, operator common.Address) (credits evm.Credits) {
	add := func(to common.Address, amount *uint256.Int) {
		if !amount.IsZero() {
			credits = credits.Append(to, amount)
		}
	}
	for i := range p.Payouts {
		add(p.Payouts[i].To, &p.Payouts[i].Amount)
	}
	var recipientShare uint256.Int
	if !IsReserved(feeRecipient) {
		recipientShare.MulDivOverflow(&p.Fees, uint256.NewInt(cmp.Or(c.FeeSharePercent, 50)), uint256.NewInt(100))
	}
	if c.IsEVM() && c.FeeSharePercent != 0 {
		recipientShare.Sub(&recipientShare, new(uint256.Int).Mod(&recipientShare, uint256.NewInt(params.GWei)))
	}
	add(feeRecipient, &recipientShare)
	add(cmp.Or(p.Operator, operator), new(uint256.Int).Sub(&p.Fees, &recipientShare))
	return credits
}
