package whole

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// settledAccount reads an account of the ledger once none of its payouts is pending.
func (w *world) settledAccount(address common.Address) (account ledgerAccount) {
	oracle := w.of(config.Oracle)[0]
	w.insist(paidOutOnce, oracle, "an end to the payouts", func() error {
		err := call(oracle.URL(), &account, "keelhaul_getPayouts", address)
		if slices.Contains(account.Payouts, struct{ Status string }{"pending"}) {
			err = errors.Join(err, errors.New("one is pending"))
		}
		return err
	})
	return account
}

// awarded returns all that the ledger has paid to an address, apart from its withdrawals, and its balance on a chain that has left.
func (w *world) awarded(address common.Address) *big.Int {
	account := w.settledAccount(address)
	sum := new(big.Int).Add(account.Balance.ToInt(), account.PaidOut.ToInt())
	sum.Sub(sum, amountIn(&w.money.withdrawn.credited, address))
	if returned := w.money.returned[address]; returned != nil {
		sum.Sub(sum, returned)
	}
	return sum
}

// gainOf returns what an address has on a chain beyond its initial balance.
func (w *world) gainOf(chain *node, address common.Address) *big.Int {
	balance := (*hexutil.Big)(w.Genesis.InitialBalance.ToBig())
	w.insist(rightAccounts, chain, "a balance", func() error { return call(chain.URL(), balance, "eth_getBalance", address, "latest") })
	return new(big.Int).Sub(balance.ToInt(), w.Genesis.InitialBalance.ToBig())
}

// A chainTransit is an item in the result of keelhaul_getTransit.
type chainTransit struct {
	ChainID                           hexutil.Uint64
	PaidIn, Deposited, Surety, Supply hexutil.Big
	Deposits                          []struct{ Tx hexutil.Bytes }
}

func (w *world) transits() (all []chainTransit) {
	member := w.of(config.Settlement)[0]
	w.insist(conservation, member, "what has moved", func() error { return call(member.URL(), &all, "keelhaul_getTransit") })
	return all
}

// judgeTransit checks that what has left the ledger is what the chains have got. It returns what the escrow should have
// gained by deposits from the chains and by a surety, less the penalties of hidden receipts.
func (w *world) judgeTransit(final *outcome) *big.Int {
	m, member := &w.money, w.of(config.Settlement)[0]
	isClaimed := w.succeededAt == 0 || call(member.URL(), nil, "keelhaul_claim", m.hidden) == nil
	paid := w.awarded(m.hidden.Promise.Beneficiary)
	if m.hidden.Promise.Penalty.CmpBig(paid) != 0 {
		w.judge.violateUnless(!isClaimed && paid.Sign() == 0 && w.mostMembersHaveLostData(), noCopyIsLeft, conservation,
			"the holder of a hidden receipt was paid %v", paid)
	}
	missing, gained := new(big.Int), new(big.Int).Neg(paid)
	for _, key := range w.payers() {
		account := w.settledAccount(crypto.PubkeyToAddress(key.PublicKey))
		missing.Add(missing, account.PaidOut.ToInt())
	}
	gained.Sub(gained, genesis.Ether(uint64(len(m.sponsors))*newcomerEther).ToBig())
	for _, t := range w.transits() {
		credited, deposited := t.PaidIn.ToInt(), new(big.Int).Add(t.Deposited.ToInt(), amountIn(&m.withdrawn.uncredited, uint64(t.ChainID)))
		if uint64(t.ChainID) != w.leavingID { // Only the record can speak for a chain that has left.
			chain := w.nodeOfChain(uint64(t.ChainID))
			credited, deposited = w.judgeOrders(chain), w.gainOf(chain, payments.DepositVault)
		} else if m.returned != nil {
			credited, deposited = &m.returnedPayouts, m.returned[payments.DepositVault]
		}
		missing.Sub(missing, credited)
		gained.Add(gained, deposited).Sub(gained, amountIn(&m.withdrawn.inVault, uint64(t.ChainID)))
		if m.guaranteed != nil && m.guaranteed.chainID() == uint64(t.ChainID) {
			gained.Add(gained, w.judgeSurety(final, t.Surety.ToInt()))
			if w.isPublic { // The surety is among the deposits.
				gained.Sub(gained, genesis.Ether(suretyEther).ToBig())
			}
		}
	}
	if missing.Sign() != 0 {
		w.judge.violate(paidOutOnce, "the ledger has paid out %v wei more than the chains have credited", missing)
	}
	return gained
}

// judgeSurety checks that a surety has repaid the penalties of its chain's misses and no others, and returns their sum.
// A promise that the operator has hidden or lost is not the chain's miss, nor is one from an outage of the sequencers.
func (w *world) judgeSurety(final *outcome, left *big.Int) *big.Int {
	repaid := new(big.Int).Sub(genesis.Ether(suretyEther).ToBig(), left)
	repaid.Sub(repaid, w.awarded(w.money.guarantor)) // That is what came back, if the chain has left.
	least, most, blocks := new(big.Int), new(big.Int), w.readLiveness()
	if last := uint64(len(blocks) - 1); blocks[last].heard <= w.money.pledgedBy {
		w.judge.violate(conservation, "up to block %d, the record has no sign of the sequencers since the surety came", last)
	}
	for _, p := range final.promises {
		isOnChain := func(i hexutil.Uint) bool { return p.Legs[i].ChainID == w.money.guaranteed.chainID() }
		if p.isPublished && slices.ContainsFunc(p.verdict.MissedLegs, isOnChain) {
			heard, isOutage := w.outageAt(p, blocks)
			if isOutage && heard >= w.money.pledgedBy { // Before that, nobody was listening for them.
				w.judge.counts[sparedByAnOutage]++
				if !w.mayHaveMetOutage(p) {
					w.judge.violate(conservation, "the record shows an outage around promise %d, and no fault explains it", p.Sequence)
				}
				continue
			}
			most.Add(most, p.Penalty.ToBig())
			if p.request.sent > w.money.pledgedAt && !isOutage {
				least.Add(least, p.Penalty.ToBig())
			}
		}
	}
	if repaid.Cmp(least) < 0 || repaid.Cmp(most) > 0 {
		w.judge.violate(conservation, "a surety has repaid %v, and its chain has cost %v to %v", repaid, least, most)
	}
	w.judge.counts["sureties that repaid penalties"] += repaid.Sign()
	return repaid
}

// judgeOrders checks each payout to a chain, and returns the sum of those that it has credited.
func (w *world) judgeOrders(chain *node) *big.Int {
	sum := new(big.Int)
	for _, o := range w.money.orders {
		if o.ChainID != chain.chainID() {
			continue
		}
		got := w.gainOf(anyOf(chain.twins()...), o.To)
		mayBeLost := o.acceptedAt <= w.succeededAt && w.mostMembersHaveLostData()
		if got.Sign() == 0 && mayBeLost {
			w.judge.expect(noCopyIsLeft, paidOutOnce, "a successor has undone payout %d of %s", o.Nonce, o.Account)
		}
		if got.Sign() == 0 && (o.acceptedAt == never || mayBeLost) {
			continue
		}
		if o.Amount.CmpBig(got) != 0 || (o.acceptedAt == never && !o.hadNoAnswer) {
			w.judge.violate(paidOutOnce, "%s has credited %v for payout %d of %s, of %s, which was accepted at %v",
				chain, got, o.Nonce, o.Account, o.Amount.Dec(), o.acceptedAt)
		}
		w.expectSpendable(chain, o.To, got.Add(got, w.Genesis.InitialBalance.ToBig()))
		sum.Add(sum, o.Amount.ToBig())
		w.judge.counts["payouts credited"]++
	}
	if w.isPublic { // Its chains do not add up their accounts, so judgeSum does.
		return sum
	}
	for _, twin := range chain.twins() {
		var supply struct{ Gain hexutil.Big }
		w.insist(conservation, twin, "accounts that add up", func() error {
			err := call(twin.URL(), &supply, "keelhaul_getSupply")
			// Earlier releases burned the fees, and judgeFees checks how many.
			if err == nil && supply.Gain.ToInt().Cmp(sum) != 0 {
				return fmt.Errorf("they have gained %v by payouts of %v", supply.Gain.ToInt(), sum)
			}
			return err
		})
	}
	return sum
}

// founding returns the genesis of the story's first network.
func (w *world) founding() *genesis.Genesis { return append(w.predecessors, w.Genesis)[0] }

// expectSpendable checks that the sequencers come to count exactly that balance.
func (w *world) expectSpendable(chain *node, address common.Address, want *big.Int) {
	w.insist(rightAccounts, chain, fmt.Sprintf("%s a pending balance of %v", address, want), func() error {
		var got hexutil.Big
		err := call(w.walletURL(chain.chainID()), &got, "eth_getBalance", address, "pending")
		if err == nil && got.ToInt().Cmp(want) != 0 {
			return fmt.Errorf("it is %v", got.ToInt())
		}
		return err
	})
}

// A fee is what one transaction has paid for its gas.
type fee struct {
	block *chainBlock
	tx    *types.Transaction
}

// share adds the fee recipient's half to its balance, and returns what is left for the operator.
func (f fee) share(balances map[common.Address]*big.Int) *big.Int {
	amount := new(big.Int).Sub(f.tx.Cost(), f.tx.Value())
	if recipient := balances[f.block.Miner]; recipient != nil {
		half := new(big.Int).Rsh(amount, 1)
		recipient.Add(recipient, half)
		amount.Sub(amount, half)
	}
	return amount
}

// judgeFees checks the operator's share of a chain's fees, and adds the fee recipients' shares to their balances.
func (w *world) judgeFees(chain *node, fees []fee, balances map[common.Address]*big.Int) {
	got, want := new(big.Int), new(big.Int)
	for i, operator := range w.operators() {
		gain := w.gainOf(chain, operator)
		got.Add(got, gain)
		w.judge.counts["chains that paid a later operator"] += min(i, gain.Sign())
		w.expectSpendable(chain, operator, gain.Add(gain, w.Genesis.InitialBalance.ToBig()))
	}
	for _, f := range fees {
		want.Add(want, f.share(balances))
	}
	if got.Cmp(want) != 0 {
		w.judge.violate(conservation, "the operator has got %v in fees at %s, and not %v", got, chain, want)
	}
}
