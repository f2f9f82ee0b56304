package whole

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const canBeFound rule = "a promise is found by any leg's hash, and is once in its beneficiary's statement (G54)"

var stageOrder = map[string]int{"promised": 1, "included": 2, "final": 3, "broken": 3}

// lookUpHashes asks the gateways about the legs of the users' receipts, all through the faults.
func (r *readers) lookUpHashes(ctx context.Context) {
	began := r.now()
	stages := map[common.Hash]string{} // the latest, by the promise's hash
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, rand.N(readPause)) {
		answered := slices.DeleteFunc(slices.Clone(r.promises.requests), func(q *request) bool {
			return len(q.receipts) == 0 || q.sent < began
		})
		if len(answered) == 0 {
			continue
		}
		q := anyOf(answered[len(answered)-1], anyOf(answered...))
		held := &q.receipts[0].Promise
		var status *struct {
			Stage   string
			Receipt json.RawMessage
			Legs    []string
		}
		leg := anyOf(held.Legs...)
		url := r.walletURL(leg.ChainID)
		if r.promises.wasOverriddenSince(q.sent) ||
			r.lookUp(r.nodeOfChain(leg.ChainID), url, &status, "keelhaul_getTransactionStatus", leg.TxHash) != nil ||
			r.promises.wasOverriddenSince(q.sent) {
			continue
		}
		var found promise.Promise
		if status != nil {
			r.judge.counts["a transaction's stage: "+status.Stage]++
			check(found.FromJSON(fastjson.MustParseBytes(status.Receipt).Get("promise")))
			r.checkIfSigned(status.Receipt, r.now()-q.sent)
			if status.Stage == "broken" && slices.ContainsFunc(status.Legs, func(fate string) bool { return fate != "missed" }) {
				r.judge.violate(canBeFound, "promise %d is called broken, and its legs %v", found.Sequence, status.Legs)
			}
			if status.Stage == "paid" { // The verdict is the same, and only the legs differ.
				status.Stage = "broken"
			}
			if before := stages[found.Hash()]; before != status.Stage && stageOrder[before] >= stageOrder[status.Stage] {
				r.judge.violate(canBeFound, "promise %d was %s, and then %s", found.Sequence, before, status.Stage)
			}
			stages[found.Hash()] = status.Stage
		}
		mayBePruned := status == nil && r.now()-q.sent > r.Tuning.RetainFor
		if found.Sequence <= held.Sequence && found.Hash() != held.Hash() && !mayBePruned {
			r.judge.violate(canBeFound, "a leg of promise %d leads to %+v", held.Sequence, found)
		}
	}
}

// checkIfSigned verifies a receipt that a look-up has given, unless it has only its promise.
func (r *readers) checkIfSigned(text json.RawMessage, age time.Duration) {
	isSigned := fastjson.Exists(text, "signature")
	if age > archiveAge {
		r.judge.counts[fmt.Sprint("an old promise is found with its signature: ", isSigned)]++
	}
	if !isSigned {
		return
	}
	var receipt promise.Receipt
	check(receipt.UnmarshalJSON(text))
	if err := receipt.Verify(r.Genesis.Domain(), slices.Concat(r.Genesis.Signers, r.promises.addedSigners)); err != nil {
		r.judge.violate(canBeFound, "promise %d is found as an %v", receipt.Promise.Sequence, err)
	}
}

// judgeStatements compares each beneficiary's statement with the verdicts. The client checks that it adds up.
func (w *world) judgeStatements(final *outcome) {
	want := map[common.Address]map[common.Hash]string{}
	var beneficiaries []common.Address
	for _, p := range final.promises {
		if want[p.Beneficiary] == nil {
			want[p.Beneficiary], beneficiaries = map[common.Hash]string{}, append(beneficiaries, p.Beneficiary)
		}
		want[p.Beneficiary][p.Hash()] = p.verdict.Status
	}
	for _, beneficiary := range beneficiaries {
		var s *client.Statement
		gateway := anyOf(w.of(config.Gateway)...)
		w.insist(canBeFound, gateway, "a statement", func() (err error) {
			s, err = client.NewRecord(gateway.URL()).Statement(context.Background(), beneficiary, time.Time{})
			return err
		})
		if s == nil || s.Pruned {
			continue
		}
		unlisted := want[beneficiary]
		for _, row := range s.Rows {
			if w.judge.counts["a statement's row: "+row.Kind]++; row.Promise == nil {
				continue
			}
			if verdict := unlisted[row.Promise.Hash()]; verdict != string(row.Status) {
				w.judge.violate(canBeFound, "a statement calls promise %d %s, and not %q", row.Sequence, row.Status, verdict)
			}
			delete(unlisted, row.Promise.Hash())
		}
		if len(unlisted) > 0 || s.Opening.Sign() != 0 {
			w.judge.violate(canBeFound, "%s's statement lacks %d promises, and opens with %v wei", beneficiary, len(unlisted), s.Opening)
		}
	}
}
