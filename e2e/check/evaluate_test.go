package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/testing/audit"
)

// loadStart is when the load starts in the evidence that these tests make up.
var loadStart = time.Unix(1_800_000_000, 0).UTC()

// at returns the time that is the given number of seconds after the start of the load.
func at(second float64) time.Time { return loadStart.Add(time.Duration(second * float64(time.Second))) }

// startLine returns the line that a replica logs when it starts as suspect.
func startLine(second float64, next int) string {
	const format = "time=%s level=INFO msg=\"log loaded, and suspect until caught up\" next=%d\n"
	return fmt.Sprintf(format, at(second).Format(time.RFC3339Nano), next)
}

// trustLine returns the line that a replica logs when it becomes trusted.
func trustLine(second float64) string {
	return "time=" + at(second).Format(time.RFC3339Nano) + " level=INFO msg=\"caught up, and trusted from here on\"\n"
}

// gapAt returns a gap of ms milliseconds, at the given number of seconds after the start of the load.
func gapAt(second float64, ms time.Duration) gap { return gap{at(second), ms * time.Millisecond} }

// passingEvidence makes up a run of a schedule that passes every rule, with its figures at the very limits.
func passingEvidence(t *testing.T, name string) *evidence {
	found, err := findSchedules([]string{name})
	must(t, err)
	w, _, err := found[0].readWorkload()
	must(t, err)
	f := newFindings()
	for _, c := range slices.Concat(judgeRules, extendedJudgeRules, finalJudgeRules) {
		for _, r := range c.checker {
			f.tested[r] = 1
		}
	}
	f.gaps = []gap{gapAt(20, 500)}
	lastBlock := []BlockVerdicts{{SettlementBlock: 9, Digest: common.Hash{9}}}
	e := &evidence{
		name:      name,
		workload:  w,
		facts:     runFacts{Start: float64(loadStart.Unix())},
		report:    benchReport{LongestGapMs: 500, Phases: []benchPhase{{}, {Offered: 400_000, Receipts: 399_600}}},
		replay:    replayResult{SettlementBlock: 9, Digest: common.Hash{9}},
		recording: &Recording{Verdicts: map[string][]BlockVerdicts{"a": lastBlock, "b": slices.Clone(lastBlock)}},
		findings:  &f,
		logs: map[string]string{
			"sequencer-1":  startLine(0, 0) + trustLine(1) + startLine(30, 7) + trustLine(36) + trustLine(90),
			"settlement-1": startLine(0, 0) + trustLine(1) + startLine(30, 7) + trustLine(90),
			"quay":         "level=WARN msg=\"no panic: only a warning\"\n",
		},
	}
	e.report.Phases[1].LatencyMs.P99 = 14.99
	e.report.Seconds = slices.Repeat([]benchSecond{{GapMs: 500, Refused: map[string]int{}}}, 300)
	for _, timed := range w.Faults {
		e.report.Faults = append(e.report.Faults, benchFault{At: timed.At})
	}
	e.facts.Aimed = []aimedFault{
		{fault: fault{"kill", "leader", 18, 1}}, {fault: fault{"kill", "leader", 19, 1}},
		{fault: fault{"kill", "ferrow", 48, 1}}, {fault: fault{"kill", "quay", 62, 1}},
	}
	switch name {
	case "combined": // quay lags from 16.3 s to 24.3 s, and ferrow is down from 48 s to 51 s.
		e.report.Misses = []miss{{"ferrow", 41, 42, 9000}, {"quay", 24.5, 25, 9000}}
		e.recorderMisses = []miss{{"ferrow", 51, 52, 0}}
	case "outages":
		e.report.LongestGapMs = 8000
		f.gaps = append(f.gaps, gapAt(106.3, 4000))
	case "restarts": // Only the aimed fault excuses the first miss, and only the outage excuses the second.
		e.report.Misses = []miss{{"ferrow", 49, 50, 0}, {"tallis", 76, 77, 0}}
		f.gaps = append(f.gaps, gapAt(82.3, 4000), gapAt(132, 3000))
	case "changes":
		addPassingScript(e)
	case "final":
		addPassingFinal(e)
	}
	return e
}

type judgeRule struct {
	rule    string
	checker []rule
	audit   []audit.Rule
}

// judgeRules lists each schedule rule that asks the two judges, by the start of its text, with the rules of the checker
// and of the audit whose violation must fail it. It repeats scheduleRules on purpose, with the audit's own constants,
// so that a reworded rule of the audit fails this test.
var judgeRules = []judgeRule{
	{"G7 ", []rule{validReceipts}, []audit.Rule{audit.ValidAnswers}},
	{"G1, G2 ", []rule{rightVerdicts}, []audit.Rule{audit.JudgedOnce, audit.RightVerdict}},
	{"G1 ", []rule{paidOnce}, []audit.Rule{audit.PaidInFull}},
	{"G3 ", []rule{promiseOrder, includedAsPromised}, []audit.Rule{audit.PromiseOrder, audit.NoCarryOver}},
	{"G4 ", []rule{givenOnce, promiseOrder}, []audit.Rule{
		audit.UniqueSequence, audit.UniquePosition, audit.RisingEpochs,
	}},
	{"G6 ", []rule{samePromise}, []audit.Rule{audit.SamePromise}},
	{"G9 ", []rule{capacity}, []audit.Rule{
		audit.Capacity, audit.RecipientShare, audit.NoiseRefused, audit.ContiguousNonces,
	}},
	{"G10 ", []rule{noTrace}, []audit.Rule{audit.RefusalLeavesNoTrace}},
	{"G11 ", []rule{pendingNonce}, nil},
	{"G13 ", nil, []audit.Rule{audit.NoSurePenalty}},
	{"G34 oracles", []rule{oraclesAgree}, []audit.Rule{audit.OraclesAgree}},
	{"G48 ", []rule{staysBound}, nil},
	{"G35 ", []rule{oneHistory}, []audit.Rule{audit.Finality}},
	{"G36 ", []rule{conserved}, []audit.Rule{audit.Conservation}},
	{"G17 a failover", []rule{shortGaps}, []audit.Rule{audit.FailoverGap}},
}

// An evidenceEdit turns the passing evidence of a schedule into evidence that must fail a rule.
type evidenceEdit struct {
	name string
	edit func(e *evidence)
}

// addGap returns an edit that adds a gap to the recorder's findings.
func addGap(second float64, ms time.Duration) evidenceEdit {
	name := fmt.Sprintf("the recorder sees a gap of %d ms at %v s", ms, second)
	return evidenceEdit{name, func(e *evidence) { e.findings.gaps = append(e.findings.gaps, gapAt(second, ms)) }}
}

// addMiss returns an edit that adds a miss to the bench's report.
func addMiss(m miss) evidenceEdit {
	name := fmt.Sprintf("the bench has the miss %v", m)
	return evidenceEdit{name, func(e *evidence) { e.report.Misses = append(e.report.Misses, m) }}
}

// addRecorderMiss returns an edit that adds a miss to those that the recorder saw.
func addRecorderMiss(m miss) evidenceEdit {
	name := fmt.Sprintf("the recorder has the miss %v", m)
	return evidenceEdit{name, func(e *evidence) { e.recorderMisses = append(e.recorderMisses, m) }}
}

// addToLog returns an edit that appends lines to a node's text log.
func addToLog(node, lines string) evidenceEdit {
	return evidenceEdit{node + " logs " + lines, func(e *evidence) { e.logs[node] += lines }}
}

// ruleEdits holds edits for one schedule rule, which is named by the start of its text.
type ruleEdits struct {
	rule, schedule string
	edits          []evidenceEdit
}

var failingEdits = []ruleEdits{
	{"G34 a replay", "single", []evidenceEdit{
		{"the replay has another digest", func(e *evidence) { e.replay.Digest[1]++ }},
		{"one oracle has another digest", func(e *evidence) { e.recording.Verdicts["b"][0].Digest[1]++ }},
		{"no oracle showed the block", func(e *evidence) { e.replay.SettlementBlock++ }},
		{"the replay counts another broken promise", func(e *evidence) { e.replay.Broken++ }},
	}},
	{"G18, G28 ", "single", []evidenceEdit{
		{"a promise of the bench breaks", func(e *evidence) { e.report.Broken++ }},
		{"another client's promise breaks", func(e *evidence) { e.report.Others.Broken++ }},
		{"a request is unanswered", func(e *evidence) { e.report.Unanswered++ }},
		{"the bench sees a long gap", func(e *evidence) { e.report.LongestGapMs = 500.1 }},
		addGap(50, 501),
	}},
	{"G26 a chain's fault", "combined", []evidenceEdit{
		addMiss(miss{"otterby", 17, 18, 0}),
		addMiss(miss{"ferrow", 40, 41, 0}),
		addRecorderMiss(miss{"ferrow", 52, 53, 0}),
	}},
	{"G26 a lag", "combined", []evidenceEdit{
		addMiss(miss{"quay", 24, 25, 5001}),
	}},
	{"G23 replicas catch up", "single", []evidenceEdit{
		addToLog("sequencer-1", startLine(100, 7)+trustLine(106.1)),
		addToLog("sequencer-1", startLine(100, 7)+startLine(101, 7)+trustLine(102)),
		addToLog("settlement-1", startLine(100, 7)),
		{"no sequencer has a log", func(e *evidence) { delete(e.logs, "sequencer-1") }},
	}},
	{"G23 no node dies", "single", []evidenceEdit{
		addToLog("quay", "panic: x"),
		addToLog("quay", "fatal error: x"),
		addToLog("quay", "keelhaul: error: x"),
		{"the bench sees a node end", func(e *evidence) { e.benchOutput = `msg="a node has ended; its argv"` }},
	}},
	{"G22 ", "outages", []evidenceEdit{
		{"the bench sees a long gap", func(e *evidence) { e.report.LongestGapMs = 8001 }},
		addGap(50, 3001),
	}},
	{"G22 ", "restarts", []evidenceEdit{addGap(82.3, 4001)}},
	{"G18, G26 ", "restarts", []evidenceEdit{
		addGap(77.9, 501),
		{"the bench sees a long gap", func(e *evidence) { e.report.Faults[0].GapMs = 501 }},
		addMiss(miss{"tallis", 75, 76, 0}),
		addRecorderMiss(miss{"ferrow", 50, 51, 0}),
	}},
	{"G17 a majority", "restarts", []evidenceEdit{
		addGap(127, 3001),
		addGap(145.9, 3001),
		{"the bench sees a long gap", func(e *evidence) { e.report.Faults[len(e.report.Faults)-1].GapMs = 3001 }},
		{"no gap was measured", func(e *evidence) {
			e.report.Faults = nil
			e.findings.gaps = nil
		}},
	}},
	{"G23 a restarted replica", "restarts", []evidenceEdit{
		addToLog("settlement-1", startLine(100, 0)+trustLine(101)),
		addToLog("sequencer-2", startLine(0, 0)+trustLine(1)), // This replica never restarts.
	}},
	{"G23 restarted sequencers", "restarts", []evidenceEdit{
		{"the leader is killed only once", func(e *evidence) { e.facts.Aimed = e.facts.Aimed[1:] }},
		{"quay is not killed", func(e *evidence) { e.facts.Aimed = e.facts.Aimed[:3] }},
	}},
	{"G41 ", "single", []evidenceEdit{
		{"p99 is 15 ms", func(e *evidence) { e.report.Phases[1].LatencyMs.P99 = 15 }},
		{"too few requests get receipts", func(e *evidence) { e.report.Phases[1].Receipts-- }},
		{"too few requests are offered", func(e *evidence) { e.report.Phases[1].Offered = 390_390 }},
		{"the phase is missing", func(e *evidence) { e.report.Phases = e.report.Phases[:1] }},
	}},
	{"every fault", "single", []evidenceEdit{
		{"a timed fault is missing", func(e *evidence) { e.report.Faults = e.report.Faults[1:] }},
		{"no aimed fault happens", func(e *evidence) { e.facts.Aimed = nil }},
		{"an aimed fault fails", func(e *evidence) { e.facts.Aimed[3].Exit = 1 }},
		{"the bench fails", func(e *evidence) { e.facts.BenchExit = 1 }},
		{"the recorder fails", func(e *evidence) { e.facts.RecorderExit = 1 }},
		{"the replay never runs", func(e *evidence) { e.facts.ReplayExit = notRun }},
		{"the audit lacks evidence", func(e *evidence) { e.report.Violations = []string{string(audit.Evidence)} }},
		{"the recording is incomplete", func(e *evidence) { e.findings.expect(completeRecording, false, "") }},
	}},
}

// judgeRuleEdits returns, for each of the rules, edits in which a judge finds a violation or the checker tests
// nothing.
func judgeRuleEdits(rules []judgeRule, schedules []schedule) (all []ruleEdits) {
	for _, c := range rules {
		var edits []evidenceEdit
		for _, r := range c.checker {
			edits = append(edits,
				evidenceEdit{"violated: " + string(r), func(e *evidence) { e.findings.expect(r, false, "") }},
				evidenceEdit{"untested: " + string(r), func(e *evidence) { delete(e.findings.tested, r) }})
		}
		for _, r := range c.audit {
			violate := func(e *evidence) { e.report.Violations = []string{string(r) + ": 7 more"} }
			edits = append(edits, evidenceEdit{"violated in the audit: " + string(r), violate})
		}
		for _, s := range schedules {
			all = append(all, ruleEdits{c.rule, s.name, edits})
		}
	}
	return all
}

func TestEvidenceAtTheLimitsPasses(t *testing.T) {
	for _, s := range schedules {
		if failed := evaluate(io.Discard, []*evidence{passingEvidence(t, s.name)}); len(failed) > 0 {
			t.Errorf("%s fails %q", s.name, failed)
		}
	}
}

func TestDoctoredEvidenceFailsEachScheduleRule(t *testing.T) {
	covered := map[string]bool{}
	scripts, err := findSchedules(onlyScripts)
	must(t, err)
	ofJudges := slices.Concat(judgeRuleEdits(judgeRules, schedules), judgeRuleEdits(extendedJudgeRules, scripts[:1]),
		judgeRuleEdits(finalJudgeRules, scripts[1:]))
	for _, c := range slices.Concat(failingEdits, failingChanges, ofJudges) {
		for _, edit := range c.edits {
			e := passingEvidence(t, c.schedule)
			edit.edit(e)
			// A passing run follows the doctored one, to show that it does not hide the failure.
			failed := evaluate(io.Discard, []*evidence{e, passingEvidence(t, c.schedule)})
			i := slices.IndexFunc(failed, func(text string) bool { return strings.HasPrefix(text, c.rule) })
			if i < 0 {
				t.Errorf("in %s, %s: the rule %q held", c.schedule, edit.name, c.rule)
				continue
			}
			covered[failed[i]] = true
		}
	}
	for _, r := range scheduleRules {
		if !covered[r.text] {
			t.Errorf("no edit fails the rule %q", r.text)
		}
	}
}

func TestTheRecordersMissesAreDatedByTheFirstAttempt(t *testing.T) {
	const receipt = `{"promise": {"sequence": "0x5", "legs": [{"chainId": "0x1"}, {"chainId": "0x2"}]}}`
	broken := []BrokenPromise{{Sequence: 5, MissedLegs: []number{1}}, {Sequence: 6, MissedLegs: []number{0}}}
	e := passingEvidence(t, "combined")
	e.recording = &Recording{
		Network:  Network{Chains: []Chain{{Name: "ferrow", ChainID: 1}, {Name: "quay", ChainID: 2}}},
		Verdicts: map[string][]BlockVerdicts{"a": {{Broken: broken}}},
		Calls: []Call{
			{Method: methodPromise, Sent: at(14)},
			{Method: methodPromise, Sent: at(12.9)},
			{Method: methodReceipt, Sent: at(15), Result: []byte(receipt)},
			{Method: methodReceipt, Sent: at(90), Result: []byte("null")},
		},
	}
	misses, err := e.findRecorderMisses()
	must(t, err)
	if want := []miss{{"quay", 12, 13, 0}}; !slices.Equal(misses, want) {
		t.Errorf("the misses are %v, want %v", misses, want)
	}
}

func TestMissingEvidenceIsAnError(t *testing.T) {
	write := func() string {
		dir := t.TempDir()
		e := passingEvidence(t, "combined")
		e.report.Violations = []string{}
		e.facts.Recycling = []string{}
		e.facts.Aimed = []aimedFault{}
		must(t, writeJSON(filepath.Join(dir, factsFile), e.facts))
		must(t, writeJSON(filepath.Join(dir, benchReportFile), e.report))
		must(t, writeJSON(filepath.Join(dir, replayFile), e.replay))
		must(t, e.recording.save(filepath.Join(dir, recordingFile)))
		must(t, os.WriteFile(filepath.Join(dir, benchOutputFile), nil, 0o666))
		must(t, os.Mkdir(filepath.Join(dir, logsDirectory), 0o777))
		_, err := loadEvidence(dir, schedules[0])
		must(t, err)
		return dir
	}
	files := []string{factsFile, benchReportFile, replayFile, recordingFile, benchOutputFile, logsDirectory}
	for _, name := range files {
		dir := write()
		must(t, os.Remove(filepath.Join(dir, name)))
		if _, err := loadEvidence(dir, schedules[0]); err == nil {
			t.Errorf("evidence without %s is accepted", name)
		}
	}
	for _, field := range []string{"violations", "unanswered", "paidWithinMs", "p99"} {
		dir := write()
		path := filepath.Join(dir, benchReportFile)
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), field, "renamed")), 0o666))
		if _, err := loadEvidence(dir, schedules[0]); err == nil {
			t.Errorf("a report without %s is accepted", field)
		}
	}
}
