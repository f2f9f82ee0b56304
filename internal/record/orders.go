package record

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// From release 6 on, an operator transaction may be signed as a promise.OperatorOrder. Its signature's v is then 27 or 28.

// actions has the Action of each kind's order. The texts are part of the record's format.
var actions = map[OperatorTxKind]string{
	DepositEscrow: "deposit to the escrow", DepositBond: "deposit to the bond", Withdraw: "withdraw collateral",
	AddSigner: "add signer", RetireSigner: "retire signer", StartRelease: "start release",
	AddChain: "add chain", SetChain: "set chain", RemoveChain: "remove chain", DepositSurety: "deposit to a surety",
	ReturnBalances: "return balances", Refund: "refund", SetOperator: "set operator", AllowWithdrawals: "allow withdrawals",
}

// StolenSigner is the Amount of a RetireSigner whose key must stop binding as soon as it can.
const StolenSigner = 1

// ChangesKeys reports whether operator transactions of a kind change the signers or the operator.
func (k OperatorTxKind) ChangesKeys() bool {
	return k == AddSigner || k == RetireSigner || k == SetOperator
}

// IsOrder reports whether tx is signed as an Order.
func (tx *OperatorTx) IsOrder() bool { return tx.Signature[64] > 1 }

// Order returns the typed data that stands for tx on a network.
func (tx *OperatorTx) Order(d promise.Domain) *promise.OperatorOrder {
	return &promise.OperatorOrder{
		Action: actions[tx.Kind], Nonce: tx.Nonce, KeyChange: tx.KeyChange, Account: tx.Signer, Amount: tx.Amount, Digest: tx.Digest(d.Salt),
	}
}

// OrderUnder is the Order that a command signs while a release is in force. A chain's team makes that of its surety, and the
// operator signs what it reads. So from release 7 on, its text names the chain.
func (tx *OperatorTx) OrderUnder(d promise.Domain, release genesis.Release) *promise.OperatorOrder {
	order := tx.Order(d)
	if release >= genesis.Release7 && tx.Kind == DepositSurety && tx.Chain != nil {
		order.Action = "deposit to the surety of " + tx.Chain.Name
	}
	return order
}

// Acceptance returns what the new operator of a SetOperator signs, which proves that somebody has that key.
func (tx *OperatorTx) Acceptance(d promise.Domain) *promise.OperatorOrder {
	order := tx.Order(d)
	order.Action = "accept the operator's role"
	return order
}

// IsFrom reports whether an address has signed tx, in any form that counts under a release.
func (tx *OperatorTx) IsFrom(d promise.Domain, release genesis.Release, operator common.Address) bool {
	if !tx.IsOrder() {
		return tx.KeyChange == 0 && tx.SignedBy(d.Salt, operator)
	}
	isSigned := func(order *promise.OperatorOrder) bool { return order.IsSignedBy(d, tx.Signature[:], operator) }
	return isSigned(tx.OrderUnder(d, release)) || (tx.Kind == DepositSurety && isSigned(tx.Order(d)))
}
