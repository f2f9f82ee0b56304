package whole

import (
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// On a public network no ether comes from nowhere. A banker pays the deposits, payouts fund an added chain, and the
// balances of a removed one go to the ledger. publicjudge.go adds it all up.

// isPublicSeed reports whether a seed plays a public network. The period is prime to the number of scripts.
func isPublicSeed(seed uint64) bool { return seed%3 == 1 }

// These are the balances on each founding chain, and what a user gets on an added one.
const userEther, bankerEther, newcomerEther = 1000, 2 * suretyEther, 1

// makePublic gives ether only to the users and the banker, as keelhaul init does with --alloc.
func makePublic(g *genesis.Genesis) {
	g.Testing, g.InitialBalance = false, new(uint256.Int)
	g.Alloc = map[common.Address]*uint256.Int{newUser(bankerIndex).address: genesis.Ether(bankerEther)}
	for i := range bankerIndex {
		g.Alloc[newUser(i).address] = genesis.Ether(userEther)
	}
}

// orderDeposit runs keelhaul collateral deposit, and returns who has paid.
func (w *world) orderDeposit(ether uint64, flags ...string) common.Address {
	arguments := append([]string{"collateral", "deposit", fmt.Sprint(ether)}, flags...)
	if !w.isPublic {
		w.order(arguments...)
		return w.operator()
	}
	banker, began := w.users.banker, w.now()
	w.order(append(arguments, "--key", hex.EncodeToString(crypto.FromECDSA(banker.key)))...)
	for _, t := range w.transits() {
		for _, d := range t.Deposits {
			tx := new(types.Transaction)
			check(tx.UnmarshalBinary(d.Tx))
			payer := must(types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx))
			if payer == banker.address && tx.Nonce() == banker.nonces[uint64(t.ChainID)] {
				r := w.users.newRequest(banker, tx)
				r.sent, r.isFromWallet, r.hadNoAnswer = began, true, true
				banker.pass(r)
			}
		}
	}
	return banker.address
}

// fundNewcomer gives every user ether on an added chain. It comes from penalties, since a withdrawal would take too long.
func (w *world) fundNewcomer(chain *node) {
	member, amount := w.of(config.Settlement)[0], genesis.Ether(newcomerEther)
	w.judge.counts["public chains funded by payouts"]++
	var payouts sync.WaitGroup
	for i, u := range w.users.all {
		sponsor := newUser(bankerIndex + 1 + i)
		w.money.sponsors = append(w.money.sponsors, sponsor.address)
		payouts.Go(func() {
			w.claimHidden(promise.Sequence(1+i), sponsor.address, amount)
			payout := promise.Payout{Account: sponsor.address, ChainID: chain.chainID(), To: u.address, Amount: *amount}
			check(payout.Sign(w.Genesis.Domain(), sponsor.key))
			w.insist(paidOutOnce, member, "a payout", func() error { return call(member.URL(), nil, "keelhaul_payout", payout) })
			w.expectSpendable(chain, u.address, amount.ToBig())
		})
	}
	payouts.Wait()
}

// holders returns all who send transactions.
func (w *world) holders() []*user { return append(slices.Clone(w.users.all), w.users.banker) }

// firstBalance returns what a holder had on a chain before any transaction.
func (w *world) firstBalance(chain *node, u *user) *big.Int {
	switch {
	case !w.isPublic:
		return w.Genesis.InitialBalance.ToBig()
	case chain.ChainName() != newcomer:
		return w.founding().Alloc[u.address].ToBig()
	case u == w.users.banker:
		return new(big.Int)
	}
	return genesis.Ether(newcomerEther).ToBig()
}
