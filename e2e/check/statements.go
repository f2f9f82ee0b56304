package main

import (
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// This file records and judges the two ways of finding promises: by their beneficiary, and by a leg's hash (G54).

// A Statement is the answer of keelhaul_getStatement about Beneficiary, with the rows of all its pages.
type Statement struct {
	Beneficiary common.Address
	Pruned      bool
	FromMs      number
	Closing     *hexutil.Big
	Rows        []StatementRow
	Next        any
}

// A StatementRow is a promise, or a change of the balance.
type StatementRow struct {
	Promise       *struct{ Sequence number } `json:",omitempty"`
	Status        string                     `json:",omitempty"`
	Credit, Debit *hexutil.Big               `json:",omitempty"`
}

// readStatement records an address's whole statement.
func (r *recorder) readStatement(ctx context.Context, urls []string, address common.Address) error {
	const method = "keelhaul_getStatement"
	whole, err := await[Statement](ctx, urls, method, map[string]any{"beneficiary": address})
	for err == nil && whole.Next != nil {
		var page Statement
		page, err = await[Statement](ctx, urls, method, map[string]any{"beneficiary": address, "cursor": whole.Next})
		whole.Rows, whole.Next = append(whole.Rows, page.Rows...), page.Next
	}
	if err == nil {
		whole.Beneficiary = address
		r.locked(func() { r.recording.Statements = append(r.recording.Statements, whole) })
	}
	return err
}

// checkStatements checks that a statement closes with the ledger's balance, and lists each promise of its period once,
// with the right verdict. Unless it is pruned, it must also add up from nothing.
func (j *judge) checkStatements() {
	balances := map[common.Address]*big.Int{}
	for _, p := range j.Payments {
		balances[p.Address] = p.Paid.ToInt()
	}
	promises := map[common.Address][]*requestHistory{}
	for _, h := range j.promised {
		promises[j.beneficiary(h)] = append(promises[j.beneficiary(h)], h)
	}
	for _, s := range j.Statements {
		sum, listed := new(big.Int), map[number]string{}
		for _, row := range s.Rows {
			if row.Promise != nil {
				_, isRepeated := listed[row.Promise.Sequence]
				j.expect(promisesFound, !isRepeated, "a statement lists promise %d twice", row.Promise.Sequence)
				listed[row.Promise.Sequence] = row.Status
			}
			if row.Credit != nil {
				sum.Add(sum, row.Credit.ToInt())
			}
			if row.Debit != nil {
				sum.Sub(sum, row.Debit.ToInt())
			}
		}
		closing, balance := s.Closing.ToInt(), balances[s.Beneficiary]
		addsUp := balance != nil && closing.Cmp(balance) == 0 && (s.Pruned || sum.Cmp(closing) == 0)
		j.expect(promisesFound, addsUp, "the statement of %s comes to %v and closes with %v, and the balance is %v",
			s.Beneficiary, sum, closing, balance)
		for _, h := range promises[s.Beneficiary] {
			status, isListed := listed[h.receipt.Promise.Sequence]
			isPruned := s.Pruned && !isListed && h.sent.UnixMilli() <= int64(s.FromMs)
			j.expect(promisesFound, status == h.verdict || isPruned,
				"promise %d is %s, and its statement says %q", h.receipt.Promise.Sequence, h.verdict, status)
		}
	}
}

// checkLookups checks that a leg's hash finds its promise once the client has the receipt, and never at a stage that
// contradicts the verdict.
func (j *judge) checkLookups() {
	denied := 0
	for _, h := range j.promised {
		for _, call := range h.calls {
			findsNothing := call.outcome() == "pruned" || call.outcome() == "null"
			if call.Method != methodLookup || !call.isDecided() {
				continue
			}
			if findsNothing && j.mayBePruned(h, call) {
				if call.outcome() == "null" {
					denied++
				}
				continue
			}
			var found struct {
				Stage   string
				Receipt Receipt
			}
			_ = json.Unmarshal(call.Result, &found) // An answer that cannot be read has no promise's hash.
			hash, _ := promiseHash(&found.Receipt)
			isWrongStage := slices.Contains(map[string][]string{"honored": {"broken", "paid"}, "broken": {"final"}}[h.verdict], found.Stage)
			j.expect(promisesFound, hash == h.promiseHash && !isWrongStage,
				"promise %d, received at %s, is %s, and at %s its leg's hash found %s %.100s", h.receipt.Promise.Sequence,
				timeOfDay(h.received), h.verdict, timeOfDay(call.Answered), call.outcome(), call.Result)
		}
	}
	if denied > 0 {
		j.addFigure("expected failure, bug 143: %d look-ups of pruned promises got null", denied)
	}
}
