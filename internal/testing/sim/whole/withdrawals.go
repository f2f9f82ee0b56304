package whole

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// withdrawalOdds says of how many legs one is a withdrawal.
const withdrawalOdds = 16

// withdrawn sums the users' withdrawals in final blocks.
type withdrawn struct {
	// credited is by account. inVault, and the part of it that is not credited, are by chain ID.
	credited            map[common.Address]*big.Int
	inVault, uncredited map[uint64]*big.Int
}

func isWithdrawal(tx *types.Transaction) bool {
	return *tx.To() == payments.DepositVault && string(tx.Data()) == promise.WithdrawalData
}

// amountIn returns a sum, which begins at zero.
func amountIn[K comparable](sums *map[K]*big.Int, key K) *big.Int {
	if *sums == nil {
		*sums = map[K]*big.Int{}
	}
	if (*sums)[key] == nil {
		(*sums)[key] = new(big.Int)
	}
	return (*sums)[key]
}

// judgeWithdrawals checks that the record lists each withdrawal of a final block once, and has credited all of it unless its
// promise is lost. awarded then checks that no account has got any more.
func (w *world) judgeWithdrawals(final *outcome) {
	oracle, sums, judged := w.of(config.Oracle)[0], &w.money.withdrawn, map[common.Hash]bool{}
	for _, r := range w.users.requests {
		for _, tx := range r.txs {
			id := tx.ChainId().Uint64()
			if !isWithdrawal(tx) || judged[tx.Hash()] {
				continue
			}
			judged[tx.Hash()] = true
			type item struct {
				TxHash           common.Hash
				Amount, Credited hexutil.Big
			}
			var listed struct{ Withdrawals []item }
			w.insist(conservation, oracle, "a withdrawal", func() error {
				return call(oracle.URL(), &listed, "keelhaul_getWithdrawals", hexutil.Uint64(id), r.sender.address, hexutil.Uint64(tx.Nonce()))
			})
			own := slices.DeleteFunc(listed.Withdrawals, func(i item) bool { return i.TxHash != tx.Hash() })
			hasLanded := final.blockOf(tx) >= 0
			if len(own) > 1 || (hasLanded != (len(own) == 1) && !final.lacksBlocks()) {
				w.judge.violate(conservation, "the record lists %d withdrawals for %s, and whether that has landed is %t", len(own), tx.Hash(), hasLanded)
			}
			if len(own) == 0 {
				continue
			}
			rest := new(big.Int).Sub(tx.Value(), own[0].Credited.ToInt())
			if rest.Sign() != 0 && !w.mayLackPromise(tx, r, final) {
				w.judge.violate(conservation, "of the withdrawal %s, %v wei are not credited", tx.Hash(), rest)
			}
			add := func(sum, amount *big.Int) { sum.Add(sum, amount) }
			add(amountIn(&sums.credited, r.sender.address), own[0].Credited.ToInt())
			add(amountIn(&sums.inVault, id), tx.Value())
			add(amountIn(&sums.uncredited, id), rest)
			w.judge.counts["withdrawals credited"] += 1 - rest.Sign()
		}
	}
}

// mayLackPromise reports whether an override has lost the promise of a withdrawal, and nobody had a receipt to claim it with.
func (w *world) mayLackPromise(tx *types.Transaction, r *request, final *outcome) bool {
	hasIt := func(leg promise.Leg) bool { return leg.TxHash == tx.Hash() && final.holds(leg) }
	isKnown := slices.ContainsFunc(final.promises, func(p *judgedPromise) bool { return slices.ContainsFunc(p.Legs, hasIt) })
	return !isKnown && w.users.wasOverriddenSince(r.sent)
}

// mayKeepOfWithdrawals sums an address's withdrawals that a successor may have undone. If it had paid one out already, it has that
// ether twice, and the escrow pays. Only the loss of every copy of final blocks allows that.
func (w *world) mayKeepOfWithdrawals(address common.Address, final *outcome) (wei uint64) {
	counted := map[common.Hash]bool{}
	for _, r := range w.users.requests {
		if r.sender.address != address || r.sent > w.succeededAt || !r.mayBeAdmitted() || r.mustBeRefused || !w.mostMembersHaveLostData() {
			continue
		}
		for _, tx := range r.txs {
			if !isWithdrawal(tx) || counted[tx.Hash()] || w.wasNeverUndone(tx, final) {
				continue
			}
			if id := tx.ChainId().Uint64(); id == w.leavingID || w.nodeOfChain(id).chainHasLostData() {
				counted[tx.Hash()] = true
				wei += tx.Value().Uint64()
			}
		}
	}
	return wei
}

// wasNeverUndone reports whether there was only one successor, and that has inherited the block of a transaction.
func (w *world) wasNeverUndone(tx *types.Transaction, final *outcome) bool {
	id, number := tx.ChainId().Uint64(), final.blockOf(tx)
	isAtOrAfter := func(head genesis.Head) bool { return head.ChainID == id && head.Number >= promise.BlockNumber(number) }
	return len(w.predecessors) == 1 && number >= 0 && slices.ContainsFunc(w.Genesis.Succession.Heads, isAtOrAfter)
}

// blockOf returns the number of the block that has a transaction, or -1.
func (o *outcome) blockOf(tx *types.Transaction) int {
	return slices.IndexFunc(o.blocks[tx.ChainId().Uint64()], func(b *chainBlock) bool { return b != nil && slices.Contains(b.Transactions, tx.Hash()) })
}
