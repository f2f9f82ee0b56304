package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// This file accounts for every wei of a leaving chain's supply: it moves to its owner, the EVM has burned it, or it is a loss
// that the operator must allow.

// exitLosses sums the ether that would end with a chain, and says why.
type exitLosses struct {
	sum    uint256.Int
	causes []string
}

func (l *exitLosses) add(amount uint256.Int, cause string) {
	if !amount.IsZero() {
		l.sum.Add(&l.sum, &amount)
		l.causes = append(l.causes, fmt.Sprintf(cause, inEther(amount.ToBig())))
	}
}

// excess returns a - b, or zero if b is larger.
func excess[T uint256.Int | hexutil.U256](a, b T) (difference uint256.Int) {
	if x, y := uint256.Int(a), uint256.Int(b); x.Gt(&y) {
		difference.Sub(&x, &y)
	}
	return difference
}

// balances returns those of a chain at rest that have yet to move, unless that leaves more behind than the operator allows.
func (e *chainExit) balances(ctx context.Context, status *exitStatus) ([]ledger.Account, error) {
	return e.balancesWithin(ctx, status, uint256.Int(status.Supply), uint256.Int(status.Supply))
}

// balancesWithin is balances for a chain whose supply at the follower's block is only known to lie from least to most.
func (e *chainExit) balancesWithin(ctx context.Context, status *exitStatus, least, most uint256.Int) ([]ledger.Account, error) {
	var losses exitLosses
	if e.keepsState {
		outsideVault := excess(uint256.Int(status.Supply), uint256.Int(status.Withdrawing))
		if !e.chain(e.name).HasBroughtState() { // Otherwise the stray ether may be the chain's own, and no part of the supply.
			outsideVault = excess(outsideVault, uint256.Int(status.Stray))
		}
		losses.add(outsideVault, "the ledger would no longer redeem the %s that it has paid there, which their owners should withdraw")
		losses.add(excess(uint256.Int(status.Supply), outsideVault),
			"%s are in the deposit vault, and so with their owners on neither chain; let the withdrawals end, and run keelhaul collateral refund for any rest")
		if e.chain(e.name).IsOpen() { // Nobody can withdraw from a closed chain, and it still credits payouts.
			losses.add(uint256.Int(status.Pending), "%s are on their way there, and go back to their payers only if it credits no more")
		}
		return nil, e.checkLosses(&losses, e.chain(e.name).IsEVM())
	}
	if e.follower == nil {
		losses.add(uint256.Int(status.Supply), "no node of the chain is up to tell whose the %s are, so start one")
		hasHadEther := status.Supply != hexutil.U256{} || status.Deposited != hexutil.U256{}
		return nil, e.checkLosses(&losses, e.chain(e.name).IsEVM() && hasHadEther)
	}
	due, sum := (&transit.Exit{Last: status.ReturnedUpTo}).Due(e.follower.Balances)
	var inContracts uint256.Int
	for i := 0; e.chain(e.name).IsEVM() && i < len(due); i++ {
		owned, locked, err := e.evmBalance(ctx, due[i])
		if err != nil {
			return nil, err
		}
		inContracts.Add(&inContracts, &locked)
		sum.Sub(&sum, &due[i].Balance).Add(&sum, &owned)
		due[i].Balance = owned
	}
	unowned := excess(excess(excess(least, sum), inContracts), e.spentOnFees())
	unexplained := excess(unowned, uint256.Int(status.Stray))
	losses.add(inContracts, "contracts hold %s, which their users should take out")
	losses.add(excess(unowned, unexplained), "%s wait in the deposit vault for keelhaul collateral refund")
	losses.add(unexplained, "%s were burned, or are in contracts or at addresses for which no owner is known")
	losses.add(excess(sum, most), "the chain shows %s more than it was given, so all balances would be cut alike")
	for i := 0; sum.Gt(&most) && i < len(due); i++ {
		due[i].Balance.MulDivOverflow(&due[i].Balance, &most, &sum)
	}
	due = slices.DeleteFunc(due, func(a ledger.Account) bool { return a.Balance.IsZero() })
	return due, e.checkLosses(&losses, e.follower.MayHaveContracts)
}

// spentOnFees returns the base fees that an EVM chain has burned, and the tips that it has not shared. At rest, those are
// under 2 gwei.
func (e *chainExit) spentOnFees() (sum uint256.Int) {
	if head, _ := e.follower.Head(); e.chain(e.name).IsEVM() {
		sum.Mul(uint256.NewInt(e.follower.GasUsed), uint256.NewInt(genesis.EVMBaseFee))
		sum.Add(&sum, new(excess(e.follower.Account(payments.FeeVault).Balance, payments.Decode(head.Payments).FeesTotal)))
	}
	return sum
}

func (e *chainExit) checkLosses(losses *exitLosses, mayHaveContracts bool) (err error) {
	if losses.sum.Gt(&e.mayAbandon) {
		err = fmt.Errorf("%s ether on %s would be lost: %s; to give that up, add --abandon %[1]s",
			inEther(losses.sum.ToBig()), e.name, strings.Join(losses.causes, "; "))
	}
	if mayHaveContracts && !e.mayAbandonContracts {
		err = errors.Join(err, fmt.Errorf("any contracts on %s would end, with their tokens and all other state; "+
			"give their users notice, and then add --abandon-contracts", e.name))
	}
	return err
}

// evmBalance returns what an account of the follower really has. That is locked if it has code, since no key could pay it
// out of the ledger. The follower does not know what a contract has spent, and one that has destroyed itself has no code.
func (e *chainExit) evmBalance(ctx context.Context, a ledger.Account) (owned, locked uint256.Int, err error) {
	if e.follower.Account(a.Address).Nonce > 0 { // It has signed a transaction.
		return a.Balance, locked, nil
	}
	err = e.read(ctx, (*hexutil.U256)(&owned), "eth_getBalance", a.Address)
	// The figures of an open chain only decide whether it closes, and may be from after the follower's block.
	head, _ := e.follower.Head()
	mayHaveSigned := e.chain(e.name).IsOpen() && e.readAt > head.Number && owned.Lt(&a.Balance)
	var code hexutil.Bytes
	if err == nil && (!owned.IsZero() || mayHaveSigned) {
		err = e.read(ctx, &code, "eth_getCode", a.Address)
	}
	if len(code) > 0 {
		return uint256.Int{}, owned, err
	}
	var nonce hexutil.Uint64
	if err == nil && mayHaveSigned {
		err = e.read(ctx, &nonce, "eth_getTransactionCount", a.Address)
	}
	if nonce > 0 {
		return a.Balance, locked, err
	}
	if owned.Gt(&a.Balance) { // Only the follower's figure is checked against the record.
		owned = a.Balance
	}
	return owned, locked, err
}

// read asks the chain about an address, at the follower's block, or at a later final one once that is pruned. No balance of a chain
// at rest differs there. It tries one gateway after another for a while, since each limits the rate of calls.
func (e *chainExit) read(ctx context.Context, result any, method string, address common.Address) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	head, _ := e.follower.Head()
	for e.readAt = max(e.readAt, head.Number); ; {
		endpoint, _ := url.JoinPath(e.gateways[0], "chain", e.name) // follow has parsed the URL.
		attempt, endAttempt := context.WithTimeout(ctx, 10*time.Second)
		err := jsonrpc.Call(attempt, endpoint, result, method, address, hexutil.Uint64(e.readAt))
		var final struct{ Number hexutil.Uint64 }
		if errors.Is(err, refusal.Pruned) && jsonrpc.Call(attempt, endpoint, &final, "eth_getBlockByNumber", "finalized", false) == nil {
			e.readAt = max(e.readAt, promise.BlockNumber(final.Number))
		}
		if endAttempt(); err == nil || ctx.Err() != nil {
			return err
		}
		e.gateways = slices.Concat(e.gateways[1:], e.gateways[:1])
		rpcclient.Sleep(ctx, chainPollInterval)
	}
}
