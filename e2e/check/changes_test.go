package main

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/testing/audit"
)

const tallisHasEnded = `msg="a node has ended; its argv" node=tallis how="exit status 0"` + "\n"

// addPassingScript adds a short script to made-up evidence, with all the misses and gaps that it excuses.
func addPassingScript(e *evidence) {
	e.facts.Aimed = []aimedFault{
		{fault: fault{doRestart, "gateway-1", 30, 2}}, {fault: fault{doRestart, "tallis", 40, 2}},
		{fault: fault{"kill", standbyChain, 100, 3}}, {fault: fault{"kill", "ferrow", 120, 3}},
		{fault: fault{"remove-chain", "skerry", 140, 3}}, {fault: fault{"kill", "sequencers", 200, 1}},
	}
	e.benchOutput = tallisHasEnded
	e.report.Misses = []miss{{"quay", 17, 18, 0}, {"ferrow", 119, 120, 0}}
	e.report.Seconds[199].GapMs = 4000
	e.findings.gaps = append(e.findings.gaps, gapAt(199.9, 4000))
	e.recording.End = at(208)
	e.recording.Network.Chains = []Chain{{Name: "tallis", ChainID: 7, SlotMs: 2000}, {Name: "quay", SlotMs: 2000}}
	e.recording.Network.GenesisTimeMs = number(at(0).UnixMilli())
	leg, _ := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(7)}).MarshalBinary()
	e.recording.Requests = []Request{{Txs: []hexutil.Bytes{leg}, MaxBlocksAhead: 1}}
	e.report.Seconds[41] = benchSecond{Refused: map[string]int{"unavailable": 25}, Outwaited: 25}
	e.findings.gaps = append(e.findings.gaps, gapAt(41, 500), gapAt(50, 500))
	tooLate := refusedAt(40.5, "unavailable")
	tooLate.Answered = at(41.7)
	e.recording.Calls = []Call{refusedAt(31, "nonce_too_low"), refusedAt(33, "unavailable"), tooLate}
}

func refusedAt(second float64, reason string) Call {
	return Call{Method: methodPromise, Sent: at(second), Refusal: refusalFor(reason)}
}

// extendedJudgeRules continues judgeRules, for the schedule "changes".
var extendedJudgeRules = []judgeRule{
	{"G46 ", []rule{knownChains}, nil},
	{"G50 ", []rule{payoutsOnce, payoutsSpent}, nil},
	{"G51 ", []rule{etherConserved, chainsConserve}, []audit.Rule{audit.ChainsConserve}},
	{"G53 ", []rule{wholeStream}, nil},
	{"G54 ", []rule{promisesFound}, nil},
}

// finalJudgeRules continues judgeRules, for the schedule "final".
var finalJudgeRules = []judgeRule{
	{"G10, G12 ", []rule{replacedOnce}, nil},
	{"G50, G51 ", []rule{withdrawnOnce, etherConserved}, nil},
	{"G11, G54 ", []rule{openPromises}, nil},
	{"G60 ", []rule{earlyIsFinal, resultsStream}, nil},
	{"G61 ", []rule{triedSucceeds, revertIsTrue, evmLeavesTrace}, nil},
}

// addPassingFinal is addPassingScript for the schedule "final".
func addPassingFinal(e *evidence) {
	e.facts.Aimed = []aimedFault{
		{fault: fault{"kill", "ferrow", 30, 3}}, {fault: fault{"kill", haltedChain + ",standby", 60, 40}},
		{fault: fault{"kill", "sequencers", 200, 1}},
	}
	e.report.Misses, e.report.Broken, e.replay.Broken = []miss{{haltedChain, 53, 61, 0}}, 1, 1
	e.recording.End = at(208)
}

var failingChanges = []ruleEdits{
	{"G22, G26, G28 ", "final", []evidenceEdit{
		addMiss(miss{"ferrow", 30, 31, 0}),
		addMiss(miss{haltedChain, 52, 53, 0}),
		addRecorderMiss(miss{haltedChain, 199, 200, 0}),
		{"the halt breaks nothing", func(e *evidence) { e.report.Broken = 0 }},
	}},
	{"G18, G20, G31 ", "final", []evidenceEdit{addGap(61, 501)}},
	{"G26, G28, G30, G31 ", "changes", []evidenceEdit{
		addMiss(miss{"tallis", 40, 41, 0}),
		addMiss(miss{standbyChain, 100, 101, 0}),
		addMiss(miss{"tallis", 198, 199, 0}),
		addMiss(miss{"tallis", 199, 201, 0}),
		addMiss(miss{"tallis", 201, 202, 0}),
		addRecorderMiss(miss{"skerry", 140, 141, 0}),
	}},
	{"G18, G20, G31 ", "changes", []evidenceEdit{
		{"a restart leaves a long gap", func(e *evidence) { e.report.Seconds[41].GapMs = 500.1 }},
		{"the last act leaves a long gap", func(e *evidence) { e.report.Seconds[198].GapMs = 500.1 }},
		addGap(31, 501),
		addGap(41, 501),
		addGap(120, 501),
		{"no gap was measured", func(e *evidence) { e.report.Seconds = nil }},
	}},
	{"G22 ", "changes", []evidenceEdit{addGap(200, 4001)}},
	{"G30 a rolling", "changes", []evidenceEdit{
		{"a request is refused", func(e *evidence) { e.recording.Calls[0] = refusedAt(41, "chain_lagging") }},
		{"a request is refused while its block is open", func(e *evidence) { e.recording.Calls[2].Answered = at(41.6) }},
		{"the bench is refused for a gateway", func(e *evidence) { e.report.Seconds[30] = e.report.Seconds[41] }},
		{"the bench is refused for later blocks too", func(e *evidence) { e.report.Seconds[41].Refused["unavailable"]++ }},
		{"a request for another chain is refused", func(e *evidence) { e.facts.Aimed[1].Target = "quay" }},
		{"no request is sent", func(e *evidence) { e.recording.Calls = nil }},
	}},
	{"G30, G31, G46 ", "changes", []evidenceEdit{
		{"the script stops early", func(e *evidence) { e.facts.Aimed = e.facts.Aimed[:5] }},
		{"the load stops early", func(e *evidence) { e.recording.End = at(207) }},
	}},
	{"G23 no node dies", "changes", []evidenceEdit{
		{"a node ends twice for one restart", func(e *evidence) { e.benchOutput += tallisHasEnded }},
		{"a node ends with an error", func(e *evidence) { e.benchOutput = nodeEndedText + ` node=tallis how="exit status 1"` }},
	}},
}
