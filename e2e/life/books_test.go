package life

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// This file has what users do, and the books in which the test works out the result. No balance comes from a node.

// A user signs transactions and payouts.
type user struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func newUser(name string) user {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name)))
	return user{key, crypto.PubkeyToAddress(key.PublicKey)}
}

// Only Alice starts with ether.
var alice, bob = newUser("alice"), newUser("bob")

// An account is an address in a place, which is a chain's name or ledger.
type account struct {
	place   string
	address common.Address
}

const ledger = "the ledger"

// The collateral has no address.
var escrow, bond = account{place: "the escrow"}, account{place: "the bond"}

// A held receipt has the verdict that it must get and keep.
type held struct {
	*promise.Receipt
	status client.Status
}

// The books say what the network owes its users.
type books struct {
	receipts []held
	balances map[account]*big.Int
	nonces   map[account]uint64
}

func (b *books) balance(a account) *big.Int {
	if b.balances[a] == nil {
		b.balances[a] = new(big.Int)
	}
	return b.balances[a]
}

func (b *books) add(a account, wei *big.Int) { b.balances[a] = new(big.Int).Add(b.balance(a), wei) }

func (b *books) move(from, to account, wei *big.Int) {
	b.add(from, new(big.Int).Neg(wei))
	b.add(to, wei)
}

func ether(n uint64) *big.Int { return genesis.Ether(n).ToBig() }

// try repeats a call that is safe to repeat until it succeeds.
func (l *life) try(what string, call func(context.Context) error) {
	l.t.Helper()
	harness.Eventually(l.t, what, func() error {
		ctx, cancel := context.WithTimeout(l.ctx, harness.Timeout)
		defer cancel()
		err := call(ctx)
		if errors.Is(err, errWrong) || errors.Is(err, promise.ErrInvalidReceipt) {
			l.t.Fatalf("waiting until %s: %v", what, err)
		}
		return err
	})
}

// trade has Alice and Bob pay each other on all chains, and leaves the promises open.
func (l *life) trade() {
	l.t.Helper()
	l.pay(alice, bob.address, big.NewInt(params.Ether/1000+1))
	l.pay(bob, alice.address, big.NewInt(int64(len(l.receipts))))
}

// pay gets one promise for a transfer on each chain.
func (l *life) pay(from user, to common.Address, wei *big.Int) {
	l.t.Helper()
	var txs []*types.Transaction
	for _, name := range l.chains {
		chain, isListed := l.client.Network().Chain(name)
		if !isListed {
			l.t.Fatalf("the network does not list %s", name)
		}
		sender, id, price := account{name, from.address}, new(big.Int).SetUint64(chain.ChainID), big.NewInt(params.GWei)
		txs = append(txs, types.MustSignNewTx(from.key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: l.nonces[sender], To: &to, Value: wei, Gas: params.TxGas, GasTipCap: price, GasFeeCap: price,
		}))
		l.nonces[sender]++
		l.move(sender, account{name, to}, wei)
		l.bookFee(sender, chain, params.TxGas)
	}
	l.promise(txs)
}

func (l *life) promise(txs []*types.Transaction) {
	l.t.Helper()
	l.try("a bundle is promised", func(ctx context.Context) error {
		receipt, err := l.client.Promise(ctx, txs, client.Options{})
		if err == nil {
			l.receipts = append(l.receipts, held{receipt, client.Honored})
		}
		return err
	})
}

// bookFee gives the operator a transfer's fee. An EVM chain burns its base fee, and pays as much of its vault's
// gain as has two halves of whole gwei.
func (l *life) bookFee(sender account, chain client.Chain, gas uint64) {
	fee, operator := big.NewInt(int64(gas*params.GWei)), account{chain.Name, l.operator}
	if !chain.EVM {
		l.move(sender, operator, fee)
		return
	}
	vault := account{chain.Name, genesis.FeeVault}
	const unit = 2 * params.GWei
	paidBefore := l.balance(vault).Int64() / unit
	l.add(sender, fee.Neg(fee))
	l.add(vault, big.NewInt(int64(gas*(params.GWei-genesis.EVMBaseFee))))
	l.add(operator, big.NewInt((l.balance(vault).Int64()/unit-paidBefore)*unit))
}

// withdraw has Alice take ether off every chain in one bundle. The result waits until the ledger has it.
func (l *life) withdraw() (wait func()) {
	l.t.Helper()
	const gas = 21_320
	var txs []*types.Transaction
	var withdrawals []client.Withdrawal
	for _, name := range l.chains {
		chain, _ := l.client.Network().Chain(name)
		sender, id, price, wei := account{name, alice.address}, new(big.Int).SetUint64(chain.ChainID), big.NewInt(params.GWei), big.NewInt(12_345)
		txs = append(txs, types.MustSignNewTx(alice.key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: l.nonces[sender], To: &promise.DepositVault, Value: wei, Data: []byte(promise.WithdrawalData),
			Gas: gas, GasTipCap: price, GasFeeCap: price,
		}))
		withdrawals = append(withdrawals, client.Withdrawal{Chain: name, Account: alice.address, Nonce: l.nonces[sender], Amount: wei})
		l.nonces[sender]++
		l.move(sender, account{name, promise.DepositVault}, wei)
		l.add(account{ledger, alice.address}, wei)
		l.bookFee(sender, chain, gas)
	}
	l.promise(txs)
	return func() {
		for _, w := range withdrawals {
			l.try("a withdrawal is credited", func(ctx context.Context) error {
				_, err := l.client.WaitForWithdrawal(ctx, w)
				return err
			})
		}
	}
}

// payOut moves an amount of a user's ether from the ledger to each of the chains, and waits until it can be spent.
func (l *life) payOut(from user, to common.Address, wei *big.Int, chains ...string) {
	l.t.Helper()
	payer, payouts := account{ledger, from.address}, make([]client.Payout, len(chains))
	for i, chain := range chains {
		options := client.PayoutOptions{Chain: chain, To: &to, Amount: wei, Nonce: new(l.nonces[payer])}
		l.try("a payout is in the record", func(ctx context.Context) (err error) {
			payouts[i], err = l.client.Payout(ctx, from.key, options)
			return err
		})
		l.nonces[payer]++
		l.move(payer, account{chain, to}, wei)
	}
	for _, payout := range payouts {
		l.try(fmt.Sprintf("%+v is credited", payout), func(ctx context.Context) error {
			_, err := l.client.WaitForPayout(ctx, payout)
			return err
		})
	}
}

// claimPenalty has Bob claim a promise that the operator has signed and hidden.
func (l *life) claimPenalty() {
	l.t.Helper()
	const emptyPosition = 1000
	l.trade()
	receipt := harness.HiddenLike(l.t, l.Dir, l.receipts[len(l.receipts)-1].Receipt, emptyPosition)
	l.try("a claim is in the record", func(ctx context.Context) error { return l.client.Claim(ctx, receipt) })
	l.receipts = append(l.receipts, held{receipt, client.Broken})
	l.move(escrow, account{ledger, bob.address}, receipt.Promise.Penalty.ToBig())
}
