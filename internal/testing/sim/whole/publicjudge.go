package whole

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// judgeExit executes the blocks of the chain that has left a public network, and notes what the ledger must have got for
// each holder. judgeLedger checks that. The operator's fees and the payouts to that chain are checked here.
func (w *world) judgeExit(final *outcome) {
	if !w.isPublic || len(w.departed) == 0 || final.lacksBlocks() {
		return
	}
	w.judge.counts["public chains emptied into the ledger"]++
	chain := w.departed[0]
	accounts := w.execute(chain, final)
	operators := new(big.Int)
	for _, f := range accounts.fees {
		operators.Add(operators, f.share(accounts.balances))
	}
	got := new(big.Int)
	for _, operator := range w.operators() {
		got.Add(got, w.awarded(operator))
	}
	if got.Cmp(operators) != 0 {
		w.judge.violate(conservation, "the operator had %v in fees on %s, and has got %v", operators, chain, got)
	}
	for _, o := range w.money.orders {
		if o.ChainID == chain.chainID() {
			w.judgeLastOrder(o)
		}
	}
	w.money.returned = accounts.balances
}

// judgeLastOrder checks a payout to a chain that has left. One that came too late has gone back to its account.
func (w *world) judgeLastOrder(o *order) {
	got := w.awarded(o.To)
	if got.Sign() != 0 && (o.Amount.CmpBig(got) != 0 || (o.acceptedAt == never && !o.hadNoAnswer)) {
		w.judge.violate(paidOutOnce, "payout %d of %s, of %s, has brought its recipient %v", o.Nonce, o.Account, o.Amount.Dec(), got)
	}
	w.money.returnedPayouts.Add(&w.money.returnedPayouts, got)
}

// judgeSum adds up every wei of a public network, from the balances of all addresses that the story has used.
func (w *world) judgeSum() {
	if !w.isPublic {
		return
	}
	w.judge.counts["public networks added up"]++
	addresses := slices.Concat(w.money.sponsors, w.operators(), []common.Address{w.money.hidden.Promise.Beneficiary})
	for _, u := range w.holders() {
		addresses = append(addresses, u.address)
	}
	oracle := w.of(config.Oracle)[0]
	var c struct{ Escrow, Bond hexutil.Big }
	w.insist(conservation, oracle, "the collateral", func() error { return call(oracle.URL(), &c, "keelhaul_collateral") })
	sum := new(big.Int).Add(c.Escrow.ToInt(), c.Bond.ToInt())
	sum.Add(sum, &w.money.returnedPayouts)
	for _, address := range addresses {
		account := w.settledAccount(address)
		sum.Add(sum, account.Balance.ToInt())
	}
	for _, t := range w.transits() {
		held := new(big.Int)
		if uint64(t.ChainID) != w.leavingID {
			held = w.heldOn(w.nodeOfChain(uint64(t.ChainID)), addresses)
		}
		held.Add(held, amountIn(&w.money.withdrawn.uncredited, uint64(t.ChainID)))
		if held.Cmp(t.Supply.ToInt()) != 0 {
			w.judge.violate(conservation, "the accounts of chain %d have %v, and its supply is %v", t.ChainID, held, t.Supply.ToInt())
		}
		sum.Add(sum, held).Add(sum, t.Surety.ToInt())
	}
	g := w.founding()
	missing := new(big.Int).Add(g.Escrow.ToBig(), g.Bond.ToBig())
	for _, balance := range g.Alloc {
		missing.Add(missing, new(big.Int).Mul(balance.ToBig(), big.NewInt(int64(w.foundingChains))))
	}
	if missing.Sub(missing, sum); missing.Sign() != 0 {
		w.judge.violate(conservation, "the network has %v wei less than it began with", missing)
	}
}

// heldOn returns what some addresses, and the recipients of the payouts to a chain, have there.
func (w *world) heldOn(chain *node, addresses []common.Address) *big.Int {
	held := new(big.Int)
	for _, address := range addresses {
		held.Add(held, w.gainOf(anyOf(chain.twins()...), address))
	}
	for _, o := range w.money.orders {
		if o.ChainID == chain.chainID() {
			held.Add(held, w.gainOf(chain, o.To))
		}
	}
	return held
}
