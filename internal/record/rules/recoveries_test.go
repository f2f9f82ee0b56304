package rules_test

import (
	"flag"
	"fmt"
	"maps"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

var economies = flag.Uint64("economies", 300, "how many seeds TestEveryWeiKeepsItsOwnerThroughRecoveries plays")

func TestEveryWeiKeepsItsOwnerThroughRecoveries(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := newEconomy(t, seed)
			for range 2 {
				e.play(e.IntN(10))
				backup := e.backUp()
				e.play(e.IntN(25))
				e.lose(backup)
				if e.IntN(4) == 0 {
					e.recoverFrom(e.Checkpoint())
				}
				e.repeatAll()
				e.checkHolders()
			}
			e.play(10)
		})
	}
}

func (e *economy) play(steps int) {
	for range steps {
		e.step()
		e.checkSum()
		e.checkHolders()
	}
}

func (e *economy) backUp() []byte {
	e.t.Log("a backup is made")
	e.claims, e.withdrawals = nil, nil
	for _, h := range e.holders {
		h.recent = earnings{prepaid: weiOf(e.Transit.Account(h.address).Prepaid)}
	}
	return e.Checkpoint()
}

// recoverFrom starts a successor from a backup of the record, and the chains as they are now. It returns what is left of the
// balances that were lost with the record, less the payouts to them since the backup, which may be advances themselves.
func (e *economy) recoverFrom(backup []byte) (ownerless int64) {
	var err error
	e.State, err = rules.Restore(e.Config, backup)
	must(e.t, err)
	next, remains := e.Rules().Refounded(), e.Remains(1e9, rules.ChainRemains{})
	remains.Chains = nil
	var heads []genesis.Head
	var unlisted []int
	for chain, c := range e.chains {
		s := &transit.Survivor{Head: e.Headers[chain], Headers: c.headers, WasRemoved: c.isRemoved}
		s.Transfers = c.transfersBeyond(weiOf(e.Transit.Chains[chain].Deposited))
		s.Account = func(a common.Address) (uint64, uint256.Int) { return uint64(len(c.transfers)), c.balances[a] }
		if c.isListed {
			s.Balances = maps.All(c.balances)
		}
		if e.Rules().Chains[chain].HasLeft() {
			s = nil
		} else if c.isRemoved {
			next.Chains[chain].ClosedAt, next.Chains[chain].RemovedAt = e.Height+1, e.Height+1
			if !c.isListed {
				unlisted, ownerless = append(unlisted, chain), ownerless+weiOf(e.Transit.Chains[chain].PaidIn)
			}
		}
		final := e.Chains[chain].Final.Header.Number
		remains.Chains = append(remains.Chains, rules.ChainRemains{Shared: final, Head: e.Headers[chain].Number, Survivor: s})
		heads = append(heads, genesis.Head(e.Headers[chain]))
	}
	e.Game = e.SuccessorFrom(e.t, *next, remains, heads)
	e.EndBlock()
	e.t.Log("a successor begins")
	restart(e.t, e.Game)
	e.checkSum()
	for _, chain := range unlisted {
		ownerless += weiOf(e.Transit.Unreturned(e.Rules(), chain)) - weiOf(e.Transit.Chains[chain].PaidIn)
	}
	return ownerless
}

// transfersBeyond returns the deposits that follow the first ones with that sum.
func (c *modelChain) transfersBeyond(wei int64) []transit.Transfer {
	rest := c.transfers
	for ; wei > 0 && len(rest) > 0; rest = rest[1:] {
		wei -= weiOf(rest[0].Amount)
	}
	return rest
}

// lose loses the record since a backup, and widens each holder's bounds by what no disk proves.
func (e *economy) lose(backup []byte) {
	for _, h := range e.holders {
		h.recent.left = weiOf(e.Ledger.Balance(h.address)) + e.awaits(h)
	}
	ownerless := e.recoverFrom(backup)
	for _, h := range e.holders {
		r := h.recent
		// What nothing brings back is gone, unless it was paid out (bug 1599). And a payout may be put down to another
		// source than it had (bugs 1597, 2005, 2085 and 2146).
		atRisk := r.left + weiOf(e.Transit.Account(h.address).Unfunded())
		if ownerless > 0 { // Lost balances have paid for the new advances, which therefore take no claim.
			safe := r.claimable
			if r.paidTo[guaranteed] == 0 || e.Transit.Chains[guaranteed].Surety == nil { // Nor do they take what is refundable.
				safe = max(safe, r.refundable)
			}
			atRisk -= max(0, safe-r.prepaid)
		}
		h.least -= min(r.late+r.unlisted+r.prepaid, max(0, atRisk))
		h.most += r.charged
		if r.hasOwnerless { // Lost balances may have paid for what is then claimed again (bug 2081).
			h.most += r.claimable
			h.most += min(r.refundable, r.paidOn) // No disk says that it was paid on (bugs 2142 and 2143).
		}
	}
}

// repeatAll sends every claim, withdrawal and payout again.
func (e *economy) repeatAll() {
	for _, i := range e.Perm(len(e.claims)) {
		e.EndBlock(e.claims[i], e.claims[i])
		e.checkSum()
	}
	for _, wei := range e.withdrawals {
		e.EndBlock(e.OperatorTxOf(record.Withdraw, wei, common.Address{}))
	}
	for _, c := range e.chains {
		for _, a := range c.payouts {
			for _, h := range e.holders {
				if h.address == a.Payout.Account {
					must(e.t, a.Payout.Sign(e.Config.Domain(), h.key))
				}
			}
			wantCheck(e.Game, a, true, nil)
		}
	}
	restart(e.t, e.Game)
	e.checkSum()
}

// has adds up a holder's ether on the chains, in the ledger and in a surety, less what it must still settle.
func (e *economy) has(h *holder) int64 {
	wei := weiOf(e.Ledger.Balance(h.address)) - weiOf(e.Transit.Account(h.address).Unfunded())
	for chain, c := range e.chains {
		if !c.isRemoved {
			wei += weiOf(c.balances[h.address])
		}
		for _, owed := range e.Transit.Chains[chain].Owed {
			if owed.Address == h.address {
				wei += weiOf(owed.Balance)
			}
		}
	}
	if h == e.bob() {
		wei += e.surety()
	}
	return wei
}

// checkSum adds up all ether, from the chains' own balances.
func (e *economy) checkSum() {
	sum := weiOf(e.Ledger.Escrow) + weiOf(e.Ledger.Bond)
	for _, h := range e.holders {
		sum += e.has(h)
	}
	for chain, c := range e.chains {
		given, inVault := e.Transit.Chains[chain], weiOf(c.balances[payments.DepositVault])
		if c.isRemoved && !c.isListed {
			sum += 500 + weiOf(given.PaidIn) - inVault - weiOf(given.Exit.Returned)
		}
		if given.Surety != nil { // A deposit out of an advance stays in the vault (bug 1555).
			sum += inVault - weiOf(given.Deposited)
		}
	}
	if sum != e.total {
		e.t.Fatalf("%d wei exist, and not %d", sum, e.total)
	}
}

// checkHolders checks that each holder has or is owed an amount within its bounds, and allows it no other from now on.
func (e *economy) checkHolders() {
	for _, h := range e.holders {
		wei := e.has(h) + e.awaits(h)
		if wei < h.least {
			e.t.Fatalf("%.2x has lost %d wei, with %+v", h.address[:], h.least-wei, h.recent)
		} else if wei > h.most {
			e.t.Fatalf("%.2x has gained %d wei, with %+v", h.address[:], wei-h.most, h.recent)
		}
		h.least, h.most = wei, wei
	}
}

// awaits returns what the collateral has yet to pay a holder.
func (e *economy) awaits(h *holder) (wei int64) {
	for _, debt := range e.Ledger.Debts {
		if debt.Beneficiary == h.address {
			wei += weiOf(debt.Amount)
		}
	}
	if h == e.operator() {
		wei += weiOf(e.Ledger.Announced)
	}
	return wei
}

// Bob's ether goes from a chain whose balances are lost to one that is removed next, and on to Ferrow.
func TestLostBalancesPayForEtherThatHasMovedTwice(t *testing.T) {
	for paid, want := range map[[2]int64]int64{{0, 0}: 800, {0, 800}: 200, {0, 600}: 300, {0, 100}: 700, {100, 700}: 200} {
		e := newEconomy(t, 1)
		backup := e.backUp()
		e.remove(rulestest.Quay, false)
		e.payOut(e.bob(), ferrow, paid[0])
		e.payOut(e.bob(), guaranteed, 300)
		e.remove(guaranteed, true)
		e.payOut(e.bob(), ferrow, paid[1])
		e.lose(backup)
		if left := weiOf(e.Ledger.Balance(rulestest.Bob)); left != want {
			t.Errorf("with payouts of %v before and after, Bob has %d wei left", paid, left)
		}
	}
}

func TestAnAdvanceTakesNoBalanceOfAChainThatWasRemovedLater(t *testing.T) {
	e := newEconomy(t, 1)
	backup := e.backUp()
	e.remove(rulestest.Quay, false)
	e.payOut(e.bob(), ferrow, 500)
	for range 50 {
		e.Seal(guaranteed)
	}
	e.remove(guaranteed, true)
	e.lose(backup)
	knownbug.Expect(t, 2146, func() error {
		if left := weiOf(e.Ledger.Balance(rulestest.Bob)); left != 500 {
			return fmt.Errorf("the advance has left %d of 500 wei", left)
		}
		return nil
	})
}

func TestAChainThatSealsOnAfterItsRemovalReturnsNoBalanceTwice(t *testing.T) {
	e := newEconomy(t, 1)
	backup := e.backUp()
	e.remove(rulestest.Quay, false)
	e.remove(guaranteed, true)
	e.payOut(e.bob(), ferrow, 700)
	for range 50 {
		e.Seal(guaranteed)
	}
	e.lose(backup)
	if left := weiOf(e.Transit.Unreturned(e.Rules(), rulestest.Quay)); left != 300 {
		t.Errorf("lost balances have paid %d wei, and only 200 are proven", 500-left)
	}
}

// Bob's balance comes back in part at first, because another's advance on that chain is open. He had paid all of it on.
func TestABalanceThatComesBackLateRepaysItsPrepaidPayout(t *testing.T) {
	e := newEconomy(t, 2)
	backup, other := e.backUp(), e.holders[2]
	for other.recent.claimable == 0 {
		e.breakPromise(other, ferrow)
	}
	e.payOut(other, guaranteed, other.recent.claimable)
	e.chains[guaranteed].add(other.address, -other.recent.claimable)
	e.chains[guaranteed].add(rulestest.Bob, other.recent.claimable)
	e.remove(guaranteed, true)
	e.payOut(e.bob(), ferrow, 500+other.recent.claimable)
	e.lose(backup)
	e.repeatAll()
	wantBob(t, e.Game, 0, transit.Credited)
}
