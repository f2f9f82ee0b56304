package main

import (
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
)

// This file defines what a recording holds about payouts, and judges it (G50).

// A Payout is the parameter of keelhaul_payout. No two payouts of a recording have the same To.
type Payout struct {
	Account   common.Address `json:"account"`
	Nonce     number         `json:"nonce"`
	ChainID   number         `json:"chainId"`
	To        common.Address `json:"to"`
	Amount    *hexutil.Big   `json:"amount"`
	Signature hexutil.Bytes  `json:"signature"`
}

// A LedgerAccount is the answer of keelhaul_getPayouts, to a question about Address that was asked at Asked or later.
type LedgerAccount struct {
	Address                common.Address
	Asked                  time.Time
	Balance, PaidOut       *hexutil.Big
	Nonce, SettlementBlock number
	Payouts                []PayoutStatus
}

// A PayoutStatus is what the ledger says of one payout.
type PayoutStatus struct {
	To          common.Address
	Status      string
	BlockNumber *number
}

// A Spend is a request that only a payout can cover. Its numbers are indexes into the recording's lists.
type Spend struct {
	Payout, Request int
	Kind            spendKind
}

type spendKind string

const (
	spendEarly   spendKind = "early"    // is sent while the payout may be pending, and may be refused
	spendFinal   spendKind = "final"    // is sent once the payout is final, and must not lack funds
	spendTooMuch spendKind = "too much" // costs one wei more than there is, and must not be promised
)

// A credit is a payout as a final block lists it.
type credit struct {
	block  blockID
	to     common.Address
	amount *big.Int
}

// finalCredits returns the payouts, of all clients, that the headers in the record list.
func (j *judge) finalCredits() (credits []credit) {
	for _, s := range j.settlementBlocks {
		for _, header := range s.RollupBlocks {
			if len(header.Payments) == 0 {
				continue
			}
			var payments struct {
				PayoutCount     uint64
				FeesTotal, Fees *big.Int
				Payouts         []struct {
					Account        common.Address
					Nonce, ChainID uint64
					To             common.Address
					Amount         *big.Int
					Signature      []byte
				}
				Later []rlp.RawValue `rlp:"tail"` // has the block's withdrawals, and the operator
			}
			err := rlp.DecodeBytes(header.Payments, &payments)
			j.expect(completeRecording, err == nil, "the payments of %+v: %v", header, err)
			for _, p := range payments.Payouts {
				credits = append(credits, credit{blockID{header.ChainID, header.Number}, p.To, p.Amount})
			}
		}
	}
	return credits
}

// A payoutHistory gathers all that the recording says about one payout.
type payoutHistory struct {
	Payout
	credits      []credit
	acknowledged time.Time // is when a node first said that the payout is in the record, or zero
	mayBeTaken   bool      // is true unless every call was refused for good
	isReturned   bool
}

// isTaken reports whether the payout has used its nonce.
func (h *payoutHistory) isTaken() bool { return len(h.credits) > 0 || h.isReturned }

// checkPayouts checks that each acknowledged payout was credited once or returned, and that no other moved anything.
// checkInclusions then finds the credits in the chains' balances.
func (j *judge) checkPayouts() {
	byPayee := map[common.Address]*payoutHistory{}
	byAccount := map[common.Address][]*payoutHistory{}
	for _, p := range j.Payouts {
		byPayee[p.To] = &payoutHistory{Payout: p}
		byAccount[p.Account] = append(byAccount[p.Account], byPayee[p.To])
	}
	for _, c := range j.credits {
		if h := byPayee[c.to]; h != nil {
			h.credits = append(h.credits, c)
		}
	}
	outcomes := j.checkPayoutAnswers(byPayee)
	j.checkPayoutStatuses(byPayee)
	var credited, returned int
	for _, p := range j.Payouts {
		h := byPayee[p.To]
		signer, _ := recoverSigner(p.digest(j.Network.Domain), p.Signature)
		switch {
		case !h.isTaken():
			j.expect(payoutsOnce, h.acknowledged.IsZero(), "%+v was acknowledged, and neither credited nor returned", p)
		case signer != p.Account || !h.mayBeTaken:
			j.expect(payoutsOnce, false, "%+v is forged or was only ever refused, and was taken", p)
		case h.isReturned: // A block that became final after its chain closed may list it, and that credits nothing.
			returned++
			j.expect(payoutsOnce, j.Network.hasLeft(p.ChainID), "%+v was returned, and its chain has not left", p)
		default:
			credited++
			c := h.credits[0]
			isRight := len(h.credits) == 1 && c.block.chainID == p.ChainID && c.amount.Cmp(p.Amount.ToInt()) == 0
			j.expect(payoutsOnce, isRight, "%+v was credited as %v", p, h.credits)
		}
	}
	j.checkLedgerAccounts(byAccount)
	if spent := j.checkSpends(); len(j.Payouts) > 0 {
		j.addFigure("%d payouts were signed, %d credited, %d spent and %d returned; answers: %v",
			len(j.Payouts), credited, spent, returned, outcomes)
	}
}

// checkPayoutAnswers checks that a replay gets already_known. It fills acknowledged and mayBeTaken, and counts the
// answers by their outcome.
func (j *judge) checkPayoutAnswers(byPayee map[common.Address]*payoutHistory) map[string]int {
	outcomes := map[string]int{}
	for _, call := range slices.SortedFunc(slices.Values(j.PayoutCalls), byAnswerTime) {
		h, outcome := byPayee[j.Payouts[call.Request].To], call.outcome()
		outcomes[outcome]++
		isKnown := outcome == "already_known"
		h.mayBeTaken = h.mayBeTaken || call.Refusal == nil || !call.isDecided()
		switch {
		case h.acknowledged.IsZero() && (outcome == outcomeReceipt || isKnown):
			h.acknowledged = call.Answered
		case !h.acknowledged.IsZero() && call.Sent.After(h.acknowledged) && call.isDecided():
			j.expect(payoutsOnce, isKnown, "a replay of %+v got %s from %s", h.Payout, outcome, call.URL)
		}
	}
	return outcomes
}

// checkPayoutStatuses checks that the ledger calls a payout credited exactly if a block that was final by then lists
// it, and names that block. It fills isReturned.
func (j *judge) checkPayoutStatuses(byPayee map[common.Address]*payoutHistory) {
	for _, ledger := range j.Ledger {
		for _, shown := range ledger.Payouts {
			h := byPayee[shown.To]
			if h == nil {
				j.expect(payoutsOnce, false, "%s has a payout to %s, which nobody signed", ledger.Address, shown.To)
				continue
			}
			if shown.Status == "returned" {
				h.isReturned = true
				continue
			}
			isRight := shown.Status == "pending"
			if len(h.credits) > 0 && j.finalizedIn[h.credits[0].block] <= ledger.SettlementBlock {
				isRight = shown.Status == "credited" && shown.BlockNumber != nil && *shown.BlockNumber == h.credits[0].block.number
			}
			j.expect(payoutsOnce, isRight, "%+v was credited as %v, and is %s at settlement block %d",
				h.Payout, h.credits, shown.Status, ledger.SettlementBlock)
		}
	}
}

// checkLedgerAccounts checks every reading of the ledger. Its nonce counts each payout that had been acknowledged, and
// each nonce below it was taken once. What has left the balance is what the chains were credited, and the rest of the
// penalties is still there (G51).
func (j *judge) checkLedgerAccounts(byAccount map[common.Address][]*payoutHistory) {
	lastNonces := map[common.Address]number{}
	for _, ledger := range j.Ledger {
		lastNonces[ledger.Address] = max(lastNonces[ledger.Address], ledger.Nonce)
		var nonces []number
		paidOut, isCurrent := new(big.Int), true
		for _, h := range byAccount[ledger.Address] {
			if h.Nonce >= ledger.Nonce {
				isCurrent = isCurrent && (h.acknowledged.IsZero() || h.acknowledged.After(ledger.Asked))
			} else if h.isTaken() {
				nonces = append(nonces, h.Nonce)
				isPending := func(p PayoutStatus) bool { return p.To == h.To && p.Status == "pending" }
				if !h.isReturned || slices.ContainsFunc(ledger.Payouts, isPending) {
					paidOut.Add(paidOut, h.Amount.ToInt())
				}
			}
		}
		slices.Sort(nonces)
		isEachOnce := len(nonces) == int(ledger.Nonce) && len(slices.Compact(slices.Clone(nonces))) == len(nonces)
		j.expect(payoutsOnce, isCurrent && isEachOnce, "%s has the nonce %d at %s, and payouts took %v; current: %t",
			ledger.Address, ledger.Nonce, timeOfDay(ledger.Asked), nonces, isCurrent)
		left := new(big.Int).Sub(j.creditsUpTo(ledger.Address, ledger.SettlementBlock), paidOut)
		j.expect(etherConserved, paidOut.Cmp(ledger.PaidOut.ToInt()) == 0 && left.Cmp(ledger.Balance.ToInt()) == 0,
			"at settlement block %d, %s has %v after payouts of %v, and not %v after %v", ledger.SettlementBlock,
			ledger.Address, ledger.Balance.ToInt(), ledger.PaidOut.ToInt(), left, paidOut)
	}
	for account, payouts := range byAccount {
		isUndebited := func(h *payoutHistory) bool { return h.isTaken() && h.Nonce >= lastNonces[account] }
		j.expect(etherConserved, !slices.ContainsFunc(payouts, isUndebited), "a payout of %s was never debited", account)
	}
}

// checkSpends checks that exactly the amount of a payout can be spent, and returns how many payouts were.
func (j *judge) checkSpends() (spent int) {
	for _, s := range j.Spends {
		h := j.requests[s.Request]
		lackedFunds := slices.ContainsFunc(h.calls, func(c Call) bool { return c.outcome() == "insufficient_funds" })
		switch s.Kind {
		case spendTooMuch:
			j.expect(payoutsSpent, h.receipt == nil, "request %d spends more than %+v", h.index, j.Payouts[s.Payout])
		case spendFinal:
			j.expect(payoutsSpent, !lackedFunds, "at %s, request %d could not spend %+v",
				timeOfDay(h.sent), h.index, j.Payouts[s.Payout])
		}
		if _, isIncluded := j.included[h.txs[0].Hash()]; isIncluded {
			spent++
		}
	}
	if len(j.Payouts) > 0 {
		j.expect(payoutsSpent, spent > 0, "none of %d payouts was spent", len(j.Payouts))
	}
	return spent
}
