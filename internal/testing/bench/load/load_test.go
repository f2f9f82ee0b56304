package load

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// newRun returns a run of workloads/smoke.json with these changes: 10 accounts, 4 connections, 150 requests a second,
// no hot senders or recipients, and a share of 0.1 for each kind of noise.
func newRun(t *testing.T, seconds float64) *history.Run {
	w, err := workload.Load("../../../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Accounts = 10
	w.Connections = 4
	w.Senders = nil
	w.Recipients = nil
	w.Noise = &workload.Noise{Duplicate: 0.1, Conflict: 0.1, Overspend: 0.1, Invalid: 0.1}
	w.Phases = []workload.Phase{{Seconds: seconds, Rate: 150}}
	return &history.Run{Genesis: genesis.Default(time.Now()), Workload: w, Shares: 1}
}

// play generates a run's load, starting now, and returns the requests in the order in which they ended.
func play(t *testing.T, run *history.Run, gateways ...string) []*history.Request {
	return playFrom(t, time.Now, run, gateways...)
}

// playFrom does what play does. Once the clients have connected, it calls start for the time at which the load starts.
func playFrom(t *testing.T, start func() time.Time, run *history.Run, gateways ...string) (ended []*history.Request) {
	g := New(run, gateways, "test")
	if err := g.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	run.StartMs = start().UnixMilli()
	go g.Run(t.Context())
	for r := range g.Ended() {
		ended = append(ended, r)
	}
	return ended
}

// countValid counts the requests of a run's workload that are not noise.
func countValid(run *history.Run) (count int) {
	for a := range run.Workload.Arrivals(run.Genesis) {
		if a.Kind == workload.Valid {
			count++
		}
	}
	return count
}

func TestEveryValidRequestIsPromisedOnceThroughNoiseAndGatewayFaults(t *testing.T) {
	endings := map[workload.Kind][]refusal.Reason{
		workload.Valid: {refusal.None}, workload.Duplicate: {refusal.None}, workload.Conflict: {refusal.NonceTooLow},
		workload.Overspend: {refusal.InsufficientFunds, refusal.NonceTooLow}, // NonceTooLow if the request is resent
		workload.Invalid:   {refusal.Malformed, refusal.BadSignature, refusal.NonceTooLow},
	}
	faults := map[string]gatewayFault{
		"none": none, "hang up": hangUp, "fall silent": fallSilent, "outcome unknown": answerUnknown,
	}
	for name, m := range faults {
		t.Run(name, func(t *testing.T) {
			run := newRun(t, 1.5)
			o := newFakeOperator(run.Genesis)
			kinds := map[workload.Kind]int{}
			resent := false
			for _, r := range play(t, run, o.gateway(t, m), o.gateway(t, none)) {
				answered := r.Outcome == history.Promised || r.Outcome == history.Refused
				if !slices.Contains(endings[r.Kind], r.Refusal) || !answered {
					t.Fatalf("a %s request ended as %+v", r.Kind, r)
				}
				kinds[r.Kind]++
				resent = resent || r.Attempts > 1
			}
			o.mu.Lock()
			defer o.mu.Unlock()
			want := countValid(run)
			promisedOnce := kinds[workload.Valid] == want && len(o.receipts) == want
			faultHadNoEffect := m != none && !resent
			if !promisedOnce || len(kinds) != len(endings) || faultHadNoEffect {
				t.Errorf("%d valid requests gave %d promises; ended: %v; resent: %v",
					want, len(o.receipts), kinds, resent)
			}
		})
	}
}

// TestNoDelayIsHidden checks that the latency of a request that is scheduled during a stall includes the rest of the
// stall, whether the gateway or the generator stalls.
func TestNoDelayIsHidden(t *testing.T) {
	const stall = 600 * time.Millisecond
	for culprit, begin := range map[string]func(*fakeOperator) time.Time{
		"gateway": func(o *fakeOperator) time.Time {
			o.mu.Lock()
			defer time.AfterFunc(stall, o.mu.Unlock)
			return time.Now()
		},
		"generator": func(*fakeOperator) time.Time { return time.Now().Add(-stall) },
	} {
		t.Run(culprit, func(t *testing.T) {
			run := newRun(t, 1)
			run.Workload.Noise = nil
			o := newFakeOperator(run.Genesis)
			var latency report.Histogram
			ended := playFrom(t, func() time.Time { return begin(o) }, run, o.gateway(t, none))
			for _, r := range ended {
				latency.Add(r.Latency)
				latenessHidden := culprit == "generator" && (r.Scheduled+r.Lateness).Duration() < stall
				if r.Done().Duration() < stall || latenessHidden {
					t.Fatalf("a request escaped the stall: %+v", r)
				}
			}
			if want := countValid(run); len(ended) != want || latency.Ms(0.99) < 500 {
				t.Errorf("%d of %d requests were made, with a p99 of %v ms", len(ended), want, latency.Ms(0.99))
			}
		})
	}
}

func TestAGatewayIsNotLeftForAnswersThatTheGeneratorHasYetToCheck(t *testing.T) {
	run := newRun(t, 0.5)
	g := New(run, []string{newFakeOperator(run.Genesis).gateway(t, none)}, "test")
	g.ended = make(chan *history.Request) // The checker then stops at its first answer.
	if err := g.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	run.StartMs = time.Now().UnixMilli()
	go g.Run(t.Context())
	time.Sleep(silenceTimeout.Duration() + 500*time.Millisecond)
	resent := 0
	for r := range g.Ended() {
		resent += int(r.Attempts) - 1
	}
	if resent != 0 {
		t.Errorf("%d requests were sent again", resent)
	}
}

func TestACheckerThatIsBehindEndsRequestsInTheOrderOfTheirAnswers(t *testing.T) {
	g := New(newRun(t, 0.1), []string{"http://gateway.invalid"}, "test")
	c := g.clients[0]
	results := []string{`"result":` + string(new(promise.Receipt).AppendJSON(nil)), `"error":{}`}
	var answers []answer
	for id, result := range results {
		c.wallet.add(&request{Request: &history.Request{Sender: uint32(id)}})
		text := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,%s}`, id, result)
		answers = append(answers, answer{client: c, arrived: history.Time(id) * proofSpacing, text: text})
	}
	c.checker.readAll(answers)
	if ended := len(g.ended); ended != 2 || (<-g.ended).Sender != 0 {
		t.Errorf("%d requests have ended, and the one with the earlier answer is not the first", ended)
	}
}

func TestADraftIsSignedAgainAfterARefusal(t *testing.T) {
	run := newRun(t, 1)
	o := newFakeOperator(run.Genesis)
	c := New(run, []string{""}, "test").clients[0]
	legs := []workload.Leg{{Transaction: &run.Workload.Transactions[0]}}
	c.signDrafts([]draft{c.draft(workload.Arrival{Serial: 1, Legs: legs}), c.draft(workload.Arrival{Serial: 2, Legs: legs})})
	c.prepare()
	c.wallet.refused(c.wallet.take(0), full)
	c.prepare()
	second := c.wallet.take(1)
	var call struct {
		Params [1]struct{ Txs []hexutil.Bytes }
	}
	if err := json.Unmarshal(second.message, &call); err != nil {
		t.Fatal(err)
	}
	if receipt, failure := o.admit(call.Params[0].Txs); failure != nil || receipt.Promise.RequestID != second.ID() {
		t.Errorf("the request after the refused one got %+v, %v", receipt, failure)
	}
}

func TestSharesSplitTheSenders(t *testing.T) {
	run := newRun(t, 0.5)
	gateway := newFakeOperator(run.Genesis).gateway(t, none)
	valid := 0
	for run.Shares = 3; run.Share < run.Shares; run.Share++ {
		for _, r := range play(t, run, gateway) {
			if r.Kind == workload.Valid && r.Outcome == history.Promised {
				valid++
			}
		}
	}
	if want := countValid(run); valid != want {
		t.Errorf("the shares got %d promises for %d requests", valid, want)
	}
}

func TestFalseReceiptsAreNotAccepted(t *testing.T) {
	tamper := func(change func(*promise.Promise)) func(*fakeOperator) {
		return func(o *fakeOperator) { o.tamper = change }
	}
	for name, spoil := range map[string]func(*fakeOperator){
		"request":     tamper(func(p *promise.Promise) { p.RequestID[0]++ }),
		"transaction": tamper(func(p *promise.Promise) { p.Legs[0].TxHash[0]++ }),
		"chain":       tamper(func(p *promise.Promise) { p.Legs[0].ChainID++ }),
		"beneficiary": tamper(func(p *promise.Promise) { p.Beneficiary[0]++ }),
		"penalty":     tamper(func(p *promise.Promise) { p.Penalty[0]-- }),
		"signer":      func(o *fakeOperator) { o.key, _ = crypto.GenerateKey() },
		"high s": func(o *fakeOperator) {
			o.forge = func(sig *promise.Signature) {
				new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(sig[32:64])).FillBytes(sig[32:64])
				sig[64] = 27 + 28 - sig[64]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := newRun(t, 0.1)
			o := newFakeOperator(run.Genesis)
			garbled := 0
			spoil(o)
			for _, r := range play(t, run, o.gateway(t, none)) {
				if r.Outcome == history.Garbled {
					garbled++
				}
			}
			if want := countValid(run); garbled != want {
				t.Errorf("%d of %d false receipts were noticed", garbled, want)
			}
		})
	}
}

func TestAddressesBelongToTheirKeys(t *testing.T) {
	keys := newKeyring("test", deriveBatchSize+2)
	for _, account := range []uint32{0, 1, deriveBatchSize - 1, deriveBatchSize, deriveBatchSize + 1} {
		scalar := keys.key(account)
		secret := scalar.Bytes()
		key, err := crypto.ToECDSA(secret[:])
		if err != nil || crypto.PubkeyToAddress(key.PublicKey) != keys.addresses[account] {
			t.Errorf("account %d has another address than its key (%v)", account, err)
		}
	}
}
