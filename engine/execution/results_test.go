package execution

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/promise"
)

// result returns what the engine says of a block's leg: "unknown", "none", or the JSON of its result.
func (r *rig) result(b engineapi.Block, position int) string {
	leg := promise.Leg{BlockNumber: promise.BlockNumber(b.Number), Position: promise.Position(position)}
	leg.TxHash = crypto.Keccak256Hash(b.Legs[position].Raw)
	var results []api.EarlyResult
	want(r.t, "the error", r.Results([]promise.Leg{leg}, &results), nil)
	switch {
	case !results[0].IsKnown:
		return "unknown"
	case results[0].Result == nil:
		return "none"
	}
	return string(results[0].Result)
}

func (r *rig) hasResult(b engineapi.Block, position int) bool { return r.result(b, position)[0] == '{' }

func TestNoResultRestsOnAForecast(t *testing.T) {
	for name, code := range map[string]string{"BLOCKHASH": storeParentsHash, "the history": storeFromHistory} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first, _ := r.run(code)
			one, before := r.block(1, first), r.call(&bob, "")
			guess, _ := r.run(code)
			two := r.block(2, before, guess, r.call(&bob, ""))
			known := func() string {
				return fmt.Sprint(r.hasResult(one, 0), r.hasResult(two, 0), r.hasResult(two, 1), r.hasResult(two, 2))
			}
			for certain, wanted := range []string{"false false false false", "true false false false", "true true false false"} {
				r.certain = certain
				r.feed(one, two)
				want(t, "which results are known", known(), wanted)
			}
			r.seal(one)
			r.feed(two)
			want(t, "which results are known after the seal", known(), "true true true true")
		})
	}
}

func TestAResultSaysWhatALegHasDone(t *testing.T) {
	r := newRig(t)
	r.certain = 1
	const reverting = "6308c379a060e01b5f52" + "6020600452" + "6002602452" + "616e6f60f01b604452" + "60645ffd" // Error("no")
	var legs []engineapi.Leg
	for _, code := range []string{"60075f5fa1", reverting, "5b5f56"} {
		leg, _ := r.run(code)
		legs = append(legs, leg)
	}
	one := r.block(1, legs...)
	r.feed(one)
	read := func(position int) (result api.LegResult) {
		want(t, "the error", json.Unmarshal([]byte(r.result(one, position)), &result), nil)
		return result
	}
	want(t, "the topic", read(0).Logs[0].Topics[0][31], 7)
	want(t, "the contract", *read(0).ContractAddress, crypto.CreateAddress(alice, 0))
	want(t, "the reason", read(1).Error, "execution reverted: no")
	want(t, "the size of its data", len(read(1).RevertData), 100)
	want(t, "the failure", read(2).Error, "out of gas")
	want(t, "the result of another transaction", r.result(r.block(1, legs[1]), 0), "none")

	early := r.result(one, 1)
	r.seal(one)
	for position, receipt := range r.judge.GetReceiptsByHash(r.judge.CurrentBlock().Hash()) {
		want(t, "the status", uint64(read(position).Status), receipt.Status)
		want(t, "the gas", uint64(read(position).GasUsed), receipt.GasUsed)
	}
	for number := uint64(2); number <= keptBlocks+1; number++ {
		r.feed(r.block(number))
		want(t, "the result after its seal", r.result(one, 1), early)
		r.seal(r.block(number))
	}
	want(t, "an old result", r.result(one, 1), "none")
}

func TestALegWithVeryLongLogsGetsNoResult(t *testing.T) {
	r := newRig(t)
	r.certain = 1
	leg, _ := r.run("6190005fa0")
	r.feed(r.block(1, leg))
	want(t, "the result", r.result(r.block(1, leg), 0), "none")
}

func TestALegWithManySmallLogsGetsItsResult(t *testing.T) {
	r := newRig(t)
	r.certain = 1
	for count, isGiven := range map[int]bool{170: true, 190: false} {
		leg, _ := r.run(fmt.Sprintf("60%02x", count) + "5b805f5fa1" + "6001900380600257")
		b := r.block(r.head()+1, leg)
		r.feed(b)
		result := r.result(b, 0)
		want(t, "whether it has a result within the bound", result != "none" && len(result) <= api.MaxResultBytes, isGiven)
		r.seal(b)
	}
}
