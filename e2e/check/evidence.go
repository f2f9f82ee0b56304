package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// evidence is all that `check play` left of one schedule's run.
type evidence struct {
	name        string // is the schedule's name
	workload    workload
	facts       runFacts
	report      benchReport
	replay      replayResult
	benchOutput string
	logs        map[string]string // holds each node's log, by the node's name

	recording      *Recording
	findings       *findings // are the results of judging the recording
	recorderMisses []miss    // has one item for each missed leg of the recorder's promises
}

// A benchReport is the part of the bench's report that the schedule rules read. workloads/report.md describes the report.
type benchReport struct {
	// Violations are the audit's findings. Each begins with the text of the audit's rule.
	Violations []string `json:"violations"`
	Honored    int      `json:"honored"`
	Broken     int      `json:"broken"`
	// Others counts the promises that no client of the bench holds, which include the recorder's.
	Others struct {
		Broken int `json:"broken"`
	} `json:"others"`
	Unanswered   int           `json:"unanswered"`
	LongestGapMs float64       `json:"longestGapMs"`
	Misses       []miss        `json:"misses"`
	Faults       []benchFault  `json:"faults"`
	Phases       []benchPhase  `json:"phases"`
	Seconds      []benchSecond `json:"seconds"`
}

// A benchSecond holds the bench's figures for one second of the load.
type benchSecond struct {
	GapMs float64 `json:"gapMs"` // is the longest gap between receipts that began in it
	// Outwaited counts those that got unavailable after their only block had closed.
	Outwaited int            `json:"outwaited"`
	Refused   map[string]int `json:"refused"` // counts its valid requests by the reason for their refusal
}

// A miss stands for the legs that missed their blocks on one chain, among the requests that were first sent between two
// seconds of the load.
type miss struct {
	Chain string  `json:"chain"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	// PaidWithinMs is the longest wait from a missed seal to its payment. Only the bench measures it.
	PaidWithinMs float64 `json:"paidWithinMs"`
}

// A benchFault is a fault that the bench injected, with the longest gap between receipts that followed it.
type benchFault struct {
	At    float64 `json:"at"`
	GapMs float64 `json:"gapMs"`
}

// A benchPhase holds the bench's figures for one phase of the workload.
type benchPhase struct {
	Offered   float64 `json:"offered"`
	Receipts  float64 `json:"receipts"`
	LatencyMs struct {
		P99 float64 `json:"p99"`
	} `json:"latencyMs"`
}

// A replayResult is the output of `keelhaul replay --json`.
type replayResult struct {
	SettlementBlock uint64      `json:"settlementBlock"`
	Digest          common.Hash `json:"digest"`
	Broken          int         `json:"broken"`
}

// loadEvidence reads the evidence of one schedule from its directory, and judges the recording. A missing file or a
// missing JSON field is an error.
func loadEvidence(dir string, s schedule) (*evidence, error) {
	e := &evidence{name: s.name}
	var workloadErr, logsErr, recordingErr error
	e.workload, _, workloadErr = s.readWorkload()
	e.logs, logsErr = readLogs(filepath.Join(dir, logsDirectory))
	e.recording, recordingErr = loadRecording(filepath.Join(dir, recordingFile))
	benchOutput, benchErr := os.ReadFile(filepath.Join(dir, benchOutputFile))
	e.benchOutput = string(benchOutput)
	err := errors.Join(workloadErr, logsErr, recordingErr, benchErr,
		readComplete(filepath.Join(dir, factsFile), &e.facts),
		readComplete(filepath.Join(dir, benchReportFile), &e.report),
		readComplete(filepath.Join(dir, replayFile), &e.replay))
	if err != nil {
		return nil, err
	}
	e.findings = judgeRecording(e.recording, Faults{Outages: s.outages})
	if s.isPublic {
		var evm EVMRecording
		text, err := os.ReadFile(filepath.Join(dir, evmRecordingFile))
		if err := errors.Join(err, json.Unmarshal(text, &evm)); err != nil {
			return nil, err
		}
		found := judgeEVM(&evm)
		fmt.Print(found)
		e.findings.merge(found)
	}
	e.recorderMisses, err = e.findRecorderMisses()
	return e, err
}

// readLogs returns the text of each file in dir, by the file's name without its extension.
func readLogs(dir string) (map[string]string, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	logs := map[string]string{}
	for _, file := range files {
		text, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		logs[strings.TrimSuffix(file.Name(), filepath.Ext(file.Name()))] = string(text)
	}
	return logs, nil
}

// secondOf converts a time to seconds from the start of the load.
func (e *evidence) secondOf(t time.Time) float64 {
	return float64(t.UnixMicro())/1e6 - e.facts.Start
}

// findRecorderMisses lists the missed legs of the recorder's promises in the way in which the bench reports its own: by
// the whole second in which the request was first sent.
func (e *evidence) findRecorderMisses() (misses []miss, err error) {
	chainNames := map[number]string{}
	for _, chain := range e.recording.Network.Chains {
		chainNames[chain.ChainID] = chain.Name
	}
	missedLegs := map[number][]number{} // The key is a sequence number.
	for _, oracle := range slices.Sorted(maps.Keys(e.recording.Verdicts)) {
		for _, block := range e.recording.Verdicts[oracle] {
			for _, broken := range block.Broken {
				missedLegs[broken.Sequence] = broken.MissedLegs
			}
		}
	}
	firstSent := map[int]time.Time{}
	lastReceipt := map[int]json.RawMessage{}
	for _, call := range e.recording.Calls {
		sent, isKnown := firstSent[call.Request]
		isEarliest := !isKnown || call.Sent.Before(sent)
		if call.Method == methodPromise && isEarliest {
			firstSent[call.Request] = call.Sent
		}
		if call.asksForReceipt() && call.outcome() == outcomeReceipt {
			lastReceipt[call.Request] = call.Result
		}
	}
	for _, request := range slices.Sorted(maps.Keys(lastReceipt)) {
		var receipt Receipt
		if err := json.Unmarshal(lastReceipt[request], &receipt); err != nil {
			return nil, fmt.Errorf("the receipt of request %d: %w", request, err)
		}
		second := math.Trunc(e.secondOf(firstSent[request]))
		for _, leg := range missedLegs[receipt.Promise.Sequence] {
			if leg >= number(len(receipt.Promise.Legs)) {
				return nil, fmt.Errorf("promise %d has no leg %d", receipt.Promise.Sequence, leg)
			}
			chain := chainNames[receipt.Promise.Legs[leg].ChainID]
			misses = append(misses, miss{Chain: chain, From: second, To: second + 1})
		}
	}
	return misses, nil
}

// readComplete reads a JSON file with decodeComplete.
func readComplete(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeComplete(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// decodeComplete decodes JSON, and fails if a field of the destination is absent or null in the text. Without that
// check, a field that the bench has renamed would be read as zero, and zero passes most limits.
func decodeComplete(text []byte, into any) error {
	if err := json.Unmarshal(text, into); err != nil {
		return err
	}
	encoded, err := json.Marshal(into)
	if err != nil {
		return err
	}
	var want, got any
	if err := errors.Join(json.Unmarshal(encoded, &want), json.Unmarshal(text, &got)); err != nil {
		return err
	}
	return requireFields("$", want, got)
}

// requireFields returns an error unless the JSON value got has every field that want has, at any depth.
func requireFields(path string, want, got any) (err error) {
	if got == nil {
		return fmt.Errorf("%s is missing", path)
	}
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name := range want {
			err = errors.Join(err, requireFields(path+"."+name, want[name], fields[name]))
		}
	case []any:
		items, _ := got.([]any)
		for i, item := range items {
			err = errors.Join(err, requireFields(fmt.Sprintf("%s[%d]", path, i), want[i], item))
		}
	}
	return err
}
