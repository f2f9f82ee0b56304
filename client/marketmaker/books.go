package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/url"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

// A holding is an address on one chain.
type holding struct {
	chain   string
	address common.Address
}

// books has the balance of each holding, in wei.
type books map[holding]*big.Int

func (b books) add(chain string, address common.Address, amount *big.Int) {
	balance := b[holding{chain, address}]
	balance.Add(balance, amount)
}

func (m *maker) dial(chain string) (*ethclient.Client, error) {
	endpoint, err := url.JoinPath(m.gateway, "chain", chain)
	if err != nil {
		return nil, err
	}
	return ethclient.Dial(endpoint)
}

// readBalances asks both chains what the maker and its pool have.
func (m *maker) readBalances(ctx context.Context) (books, error) {
	shown := books{}
	for _, chain := range []string{"ferrow", "quay"} {
		node, err := m.dial(chain)
		for _, address := range []common.Address{m.hot.address, m.treasury.address, m.pool} {
			if err == nil {
				shown[holding{chain, address}], err = node.BalanceAt(ctx, address, nil)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return shown, nil
}

// spendPenalties moves the treasury's penalties to Quay. It then sends all that the treasury has there to the hot account.
func (m *maker) spendPenalties(ctx context.Context, b books) error {
	owed := new(big.Int)
	for _, t := range m.trades {
		if t.verdict.Status == client.Broken {
			owed.Add(owed, cover)
		}
	}
	if owed.Sign() == 0 {
		return nil
	}
	payout, err := m.Payout(ctx, m.treasury.key, client.PayoutOptions{Chain: "quay", Amount: owed})
	if err == nil {
		_, err = m.WaitForPayout(ctx, payout)
	}
	if err != nil {
		return err
	}
	b.add("quay", m.treasury.address, owed)

	quay, _ := m.Network().Chain("quay")
	all := new(big.Int).Sub(b[holding{"quay", m.treasury.address}], new(big.Int).SetUint64(params.TxGas*quay.BaseFee))
	sweep := client.Call{Chain: "quay", To: m.hot.address, Value: all, Tip: new(big.Int)}
	for pipeline := m.Pipeline(ctx, m.treasury.key); ; time.Sleep(pause) {
		t, err := m.settle(ctx, m.treasury.address, pipeline.Send(client.Options{}, sweep))
		if isPassing(err) {
			continue
		} else if err == nil {
			t.verdict, err = m.WaitVerdict(ctx, t.receipt)
		}
		if err != nil {
			return err
		}
		m.trades = append(m.trades, t)
		if hasLanded, err := m.hasLanded(ctx, t, 0); hasLanded || err != nil {
			fmt.Println("collected", owed, "wei of penalties, and spent them")
			return err
		}
	}
}

// hasLanded reports whether a leg of a judged trade is in a block. One that has missed its deadline may land late.
func (m *maker) hasLanded(ctx context.Context, t *trade, i int) (bool, error) {
	if !slices.Contains(t.verdict.MissedLegs, i) {
		return true, nil
	}
	leg := t.receipt.Promise.Legs[i]
	node, err := m.dial(m.chainOf(leg))
	for latest := uint64(0); err == nil && latest < uint64(leg.BlockNumber); time.Sleep(pause) {
		latest, err = node.BlockNumber(ctx)
	}
	if err == nil {
		_, err = node.TransactionReceipt(ctx, leg.TxHash)
	}
	if errors.Is(err, ethereum.NotFound) {
		return false, nil
	}
	return err == nil, err
}

func (m *maker) chainOf(leg promise.Leg) string {
	chain, _ := m.Network().ChainByID(leg.ChainID)
	return chain.Name
}

// reconcile enters every leg that has landed into the books, and compares them with the chains and the statement.
func (m *maker) reconcile(ctx context.Context, b books) error {
	paid, uncollected := new(big.Int), new(big.Int)
	for _, t := range m.trades {
		paid.Add(paid, t.verdict.Paid)
		if t.from == m.treasury.address { // This promise came after the payout.
			uncollected.Add(uncollected, t.verdict.Paid)
		}
		for i, tx := range t.txs {
			hasLanded, err := m.hasLanded(ctx, t, i)
			if err != nil {
				return err
			}
			if chain := m.chainOf(t.receipt.Promise.Legs[i]); hasLanded {
				b.add(chain, t.from, new(big.Int).Neg(tx.Cost())) // A pipeline's fee cap is the price that it pays.
				b.add(chain, *tx.To(), tx.Value())
			}
		}
	}
	shown, err := m.readBalances(ctx)
	if err != nil {
		return err
	}
	if !maps.EqualFunc(b, shown, func(x, y *big.Int) bool { return x.Cmp(y) == 0 }) {
		return fmt.Errorf("the books have %v, and the chains %v", b, shown)
	}
	statement, err := m.Statement(ctx, m.treasury.address, m.Network().GenesisTime)
	if err != nil {
		return err
	}
	credited := new(big.Int).Set(statement.Opening)
	for _, row := range statement.Rows {
		credited.Add(credited, row.Credit)
	}
	if credited.Cmp(paid) != 0 || statement.Closing.Cmp(uncollected) != 0 {
		return fmt.Errorf("the verdicts paid %s wei, but the statement credits %s, and closes with %s", paid, credited, statement.Closing)
	}
	fmt.Println(len(m.trades), "promises reconcile to the wei")
	return nil
}
