package main

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// extendedDoctorings lists the edits of what only an extended run records, and of the chains and the signers.
var extendedDoctorings = []doctoring{
	{"a retired key signs on", validReceipts, func(r *Recording) {
		for _, signer := range r.Network.Signers {
			r.Network.RetiredSigners = append(r.Network.RetiredSigners, RetiredSigner{signer, 1})
		}
	}},
	{"a chain that has not left is unknown", knownChains, func(r *Recording) {
		r.Calls = append(r.Calls, Call{Method: methodPromise, Answered: r.End, Refusal: refusalFor("unknown_chain")})
	}},
	{"a chain is unknown before it has left", knownChains, func(r *Recording) {
		r.Network.RemovedChains = r.Network.Chains
		request := find(r, methodPromise, "signature").Request
		call := Call{Request: request, Method: methodPromise, Sent: r.End, Refusal: refusalFor("unknown_chain")}
		r.Calls = append(r.Calls, call)
	}},
	{"a payout is never credited", payoutsOnce, func(r *Recording) {
		editHeaders(r, func(h *Header) { h.Payments = nil })
		r.Ledger = nil
	}},
	{"a payout is credited twice", payoutsOnce, func(r *Recording) {
		for _, blocks := range r.Settlement {
			for i, block := range blocks {
				blocks[i].RollupBlocks = slices.Repeat(block.RollupBlocks, 2)
			}
		}
	}},
	{"a forged payout is credited", payoutsOnce, func(r *Recording) { r.Payouts[finalSpend(r).Payout].Signature[0]++ }},
	{"a refused payout is credited", payoutsOnce, func(r *Recording) {
		for i := range r.PayoutCalls {
			r.PayoutCalls[i].Result, r.PayoutCalls[i].Refusal = nil, refusalFor("block_full")
		}
	}},
	{"a replay succeeds", payoutsOnce, func(r *Recording) {
		late := r.End.Add(collectTimeout)
		replay := Call{Request: finalSpend(r).Payout, Sent: late, Answered: late, Result: []byte(`"0x1"`)}
		r.PayoutCalls = append(r.PayoutCalls, replay)
	}},
	{"a credited payout is returned too", payoutsOnce, func(r *Recording) { showPayoutsAs(r, "returned") }},
	{"a credited payout stays pending", payoutsOnce, func(r *Recording) { showPayoutsAs(r, "pending") }},
	{"the ledger forgets a nonce", payoutsOnce, func(r *Recording) {
		for i := range r.Ledger {
			r.Ledger[i].Nonce = 0
		}
	}},
	{"a chain pays a payout twice", includedAsPromised, func(r *Recording) {
		p := r.Payouts[finalSpend(r).Payout]
		spent := r.Accounts[slices.IndexFunc(r.Accounts, func(a Account) bool { return a.Address == p.To })].Spent
		spent.Sub(spent, p.Amount.ToInt())
	}},
	{"a payee's account is not read", completeRecording, func(r *Recording) { r.Accounts = r.Accounts[:len(r.Accounts)-1] }},
	{"a final payout cannot be spent", payoutsSpent, func(r *Recording) {
		refused := Call{Request: finalSpend(r).Request, Method: methodPromise, Refusal: refusalFor("insufficient_funds")}
		r.Calls = append(r.Calls, refused)
	}},
	{"more than a payout is spent", payoutsSpent, func(r *Recording) { finalSpend(r).Kind = spendTooMuch }},
	{"no payout is spent", payoutsSpent, func(r *Recording) { r.Spends = nil }},
	{"the ledger makes a wei", etherConserved, func(r *Recording) { addWei(r.Ledger[0].Balance) }},
	{"a payout is not debited", etherConserved, func(r *Recording) { r.Ledger = nil }},
	{"a chain makes a wei", chainsConserve, func(r *Recording) {
		again := r.Supplies[len(r.Supplies)-1]
		again.Gain = (*hexutil.Big)(new(big.Int).Add(again.Gain.ToInt(), common.Big1))
		r.Supplies = append(r.Supplies, again)
	}},
	{"the stream skips promises", wholeStream, func(r *Recording) { r.Stream.Sequences = []number{0} }},
	{"the stream repeats itself", wholeStream, func(r *Recording) { r.Stream.Sequences = slices.Repeat(r.Stream.Sequences, 2) }},
	{"a hash finds nothing", promisesFound, func(r *Recording) { find(r, methodLookup, "stage").Result = []byte("null") }},
	{"a statement does not add up", promisesFound, func(r *Recording) {
		r.Statements[0].Rows = append(r.Statements[0].Rows, StatementRow{Credit: oneWei})
	}},
	{"a statement lacks its promises", promisesFound, func(r *Recording) {
		for i, s := range r.Statements {
			r.Statements[i].Rows = slices.DeleteFunc(s.Rows, func(row StatementRow) bool { return row.Promise != nil })
		}
	}},
}

// withFewCalls returns a recording without the calls that extendedDoctorings do not need, since receipts are slow to judge.
func withFewCalls(r *Recording) *Recording {
	needed := []int{
		finalSpend(r).Request, find(r, methodLookup, "stage").Request,
		find(r, methodPromise, `"`+r.Stream.ChainID.String()+`"`).Request,
	}
	few := *r
	few.Calls = slices.DeleteFunc(slices.Clone(r.Calls), func(c Call) bool { return !slices.Contains(needed, c.Request) })
	return &few
}

// refusalFor returns a refusal that is not temporary.
func refusalFor(reason string) *Refusal {
	refusal := &Refusal{Code: -32003}
	refusal.Data.Reason = reason
	return refusal
}

func (r *Recording) isFinalAndPromised(s Spend) bool {
	isReceipt := func(c Call) bool { return c.Request == s.Request && c.hasResult(methodPromise, "signature") }
	return s.Kind == spendFinal && slices.ContainsFunc(r.Calls, isReceipt)
}

// finalSpend returns the first spend of a final payout that was promised.
func finalSpend(r *Recording) *Spend {
	return &r.Spends[slices.IndexFunc(r.Spends, r.isFinalAndPromised)]
}

func addWei(amount *hexutil.Big) { amount.ToInt().Add(amount.ToInt(), common.Big1) }

// editHeaders edits every header, at every settlement member.
func editHeaders(r *Recording, edit func(*Header)) {
	for _, blocks := range r.Settlement {
		for _, block := range blocks {
			for i := range block.RollupBlocks {
				edit(&block.RollupBlocks[i])
			}
		}
	}
}

// showPayoutsAs gives every payout that status, in every reading of the ledger.
func showPayoutsAs(r *Recording, status string) {
	for _, ledger := range r.Ledger {
		for i := range ledger.Payouts {
			ledger.Payouts[i].Status = status
		}
	}
}

// featureDoctorings lists the edits of the withdrawals, the replacements and the open promises of a public network.
var featureDoctorings = []doctoring{
	{"a withdrawal is credited in part", withdrawnOnce, func(r *Recording) {
		for _, p := range r.Payments {
			p.Paid.ToInt().Sub(p.Paid.ToInt(), common.Big1)
		}
	}},
	{"a replaced request has a promise too", replacedOnce, func(r *Recording) {
		for i, replacement := range r.Replacements {
			r.Replacements[i].Waiting = replacement.Higher
			r.Requests[replacement.Higher].Blocks = []BlockRange{{}}
		}
	}},
	{"a replaced request gets another reason", replacedOnce, func(r *Recording) {
		for _, replacement := range r.Replacements {
			late := r.End.Add(collectTimeout)
			r.Calls = append(r.Calls, Call{Request: replacement.Waiting, Method: methodPromise, Sent: late, Answered: late, Refusal: refusalFor("too_early")})
		}
	}},
	{"an open promise is left out", openPromises, func(r *Recording) {
		for i, call := range r.Calls {
			if call.Method == methodOpen {
				r.Calls[i].Result = []byte(`{"receipts": []}`)
			}
		}
	}},
}
