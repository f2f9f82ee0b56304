package main

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestResultsAndTrialsHoldThroughFaults has a chain with a standby lose its leader, an engine, a node and then all power.
// Guarantees under load: G60, G61.
func TestResultsAndTrialsHoldThroughFaults(t *testing.T) {
	t.Parallel()
	harness.LinkGeth(t, harness.Binary)
	key := newKey()
	network := harness.Start(t, devnet.Options{EVM: []string{"quay"}, Standbys: true, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):][:1]
		g.Alloc = map[common.Address]*uint256.Int{crypto.PubkeyToAddress(key.PublicKey): genesis.Ether(100)}
	}})
	r, err := newEVMRecorder(t.Context(), []string{network.Gateway(0), network.Gateway(1)}, key, 4)
	must(t, err)
	sending, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error, 1)
	go func() { done <- r.run(sending) }()
	awaitCounts := func() {
		goal := r.lastCount(r.Chains[0]) + 80
		harness.Eventually(t, "the stream shows further counts", func() error {
			if r.lastCount(r.Chains[0]) < goal {
				return errors.New("too few have come")
			}
			return nil
		})
	}
	for _, fault := range []devnet.Fault{
		{Do: "kill", Target: "leader"}, {Do: "kill", Target: devnet.EngineName("quay")}, {Do: "kill", Target: "quay"}, {Do: "power", Target: "all"},
	} {
		awaitCounts()
		_, undo, err := network.Inject(t.Context(), fault)
		must(t, err)
		if fault.Target != "all" {
			awaitCounts()
		}
		must(t, undo(t.Context()))
	}
	awaitCounts()
	stop()
	must(t, <-done)
	f := judgeEVM(&r.EVMRecording)
	if t.Log(f); len(f.violations) > 0 {
		t.Fatal("the network broke its guarantees")
	}

	text, err := json.Marshal(&r.EVMRecording)
	must(t, err)
	for name, d := range evmDoctorings {
		doctored := new(EVMRecording)
		must(t, json.Unmarshal(text, doctored))
		if d.edit(doctored, doctored.Chains[0]); len(judgeEVM(doctored).violations[d.rule]) == 0 {
			t.Errorf("%s: no violation of %q", name, d.rule)
		}
	}
}

// editReceipts edits every final receipt of a chain.
func editReceipts(c *EVMChain, edit func(*Result)) {
	for _, receipts := range c.Blocks {
		for i := range receipts {
			edit(&receipts[i])
		}
	}
}

// refuseAll turns every receipt into a refusal.
func refuseAll(r *EVMRecording, _ *EVMChain) {
	for _, request := range r.Requests {
		for i := range request.Calls {
			request.Calls[i].Result, request.Calls[i].Refusal, request.MustSucceed = nil, refusalFor("would_revert"), true
		}
	}
}

// revertWithoutRivals lets every leg revert with mustSucceed true, so that none has counted.
func revertWithoutRivals(r *EVMRecording, c *EVMChain) {
	editReceipts(c, func(r *Result) { r.Status, r.Logs = 0, nil })
	for _, request := range r.Requests {
		request.MustSucceed = true
	}
}

func firstWithResults(c *EVMChain) int {
	return slices.IndexFunc(c.Updates, func(u Update) bool { return len(u.Results) > 0 })
}

var evmDoctorings = map[string]struct {
	rule rule
	edit func(*EVMRecording, *EVMChain)
}{
	"the gas changes":       {earlyIsFinal, func(_ *EVMRecording, c *EVMChain) { editReceipts(c, func(r *Result) { r.GasUsed++ }) }},
	"a change is not told":  {resultsStream, func(_ *EVMRecording, c *EVMChain) { c.Updates[firstWithResults(c)].Results[0].Result.Status ^= 1 }},
	"a result is skipped":   {resultsStream, func(_ *EVMRecording, c *EVMChain) { c.Updates[firstWithResults(c)].Results = nil }},
	"a result comes twice":  {resultsStream, func(_ *EVMRecording, c *EVMChain) { c.Updates = append(c.Updates, c.Updates[firstWithResults(c)]) }},
	"a final one goes back": {resultsStream, func(_ *EVMRecording, c *EVMChain) { c.Updates = append(c.Updates, Update{RemovedFrom: c.First}) }},
	"a tried leg reverts":   {triedSucceeds, func(_ *EVMRecording, c *EVMChain) { editReceipts(c, func(r *Result) { r.Status = 0 }) }},
	"nobody has raced it":   {triedSucceeds, revertWithoutRivals},
	"a good leg is refused": {revertIsTrue, refuseAll},
	"a refused leg lands":   {evmLeavesTrace, refuseAll},
}
