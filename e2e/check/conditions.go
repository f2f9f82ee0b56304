package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file has the conditions of the schedule rules in evaluate.go.

// The limits of the schedule rules. When a run exceeds one, fix the system and leave the limit as it is.
const (
	// singleLossGapMs is the longest gap between receipts after the loss of one sequencer (G18).
	singleLossGapMs = 500
	// failoverGapMs is the longest gap between receipts in any failover (G17).
	failoverGapMs = 3000
	// afterOutageSeconds is how long a gap may go on once the last sequencer or settlement member is back (G22).
	afterOutageSeconds = 3
	// outageGapMs bounds the bench's longest gap, whose start is not known. The longest outage lasts 5 s.
	outageGapMs = (5 + afterOutageSeconds) * 1000
	// catchUpSeconds is the longest time from a sequencer's loading its log to its being trusted (G23).
	catchUpSeconds = 6
	// secondsBeforeFault is how far ahead a promise's block can be: three slots, and a second for the cut-off. A fault
	// on a chain can therefore break a promise that was requested so long before the fault (G26).
	secondsBeforeFault = 7
	// secondsAfterFault allows for the time that it takes to undo a fault. No later promise may break (G26).
	secondsAfterFault = 1
	// calmP99Ms bounds the p99 latency in the 10 s before the faults (G41). In that phase, calmServedShare of the
	// offered requests must get receipts, and that share must exceed calmReceipts of the nominal 400,000.
	calmP99Ms       = 15
	calmServedShare = 0.999
	calmReceipts    = 390_000
)

// replayAgrees requires that every oracle that showed the replay's last block had the replay's digest, that at least
// one oracle showed that block, and that the replay counts as many broken promises as the bench.
func replayAgrees(e *evidence) (bool, string) {
	var same, different int
	for _, blocks := range e.recording.Verdicts {
		for _, block := range blocks {
			if uint64(block.SettlementBlock) != e.replay.SettlementBlock {
				continue
			}
			if block.Digest == e.replay.Digest {
				same++
			} else {
				different++
			}
		}
	}
	held := same > 0 && different == 0 && e.replay.Broken == e.brokenPromises()
	return held, fmt.Sprintf("block %d, %d broken", e.replay.SettlementBlock, e.brokenPromises())
}

// oneLossIsHarmless requires that no promise broke, that every request was answered, and that no gap exceeded
// singleLossGapMs.
func oneLossIsHarmless(e *evidence) (bool, string) {
	gap := e.longestGapMs()
	held := e.brokenPromises() == 0 && gap <= singleLossGapMs && e.report.Unanswered == 0
	return held, fmt.Sprintf("%d broken, %d unanswered, gap %.0f ms", e.brokenPromises(), e.report.Unanswered, gap)
}

// otherChainsAreUnharmed requires that a fault in the workload excuses every leg that missed its block.
func otherChainsAreUnharmed(e *evidence) (bool, string) {
	unexcused := unexcusedMisses(e.allMisses(), e.workload.Faults)
	figures := fmt.Sprintf("%d of the recorder's legs missed; unexcused misses: %v", len(e.recorderMisses), unexcused)
	return len(unexcused) == 0, figures
}

// lagBreaksNothing requires that the workload's first fault, a lag far below the grace period, made no leg miss.
func lagBreaksNothing(e *evidence) (bool, string) {
	lag := e.workload.Faults[0]
	var misses []miss
	for _, m := range e.allMisses() {
		if m.Chain == lag.Target && m.From < lag.At+lag.For {
			misses = append(misses, m)
		}
	}
	return len(misses) == 0, fmt.Sprintf("misses: %v", misses)
}

// replicasCatchUp requires that every sequencer and settlement member became trusted after each of its starts. Only the
// sequencers have a time limit.
func replicasCatchUp(e *evidence) (bool, string) {
	var sequencerTimes []float64
	for node, log := range e.replicaLogs() {
		times, err := catchUpTimes(log)
		if err != nil {
			return false, fmt.Sprintf("%s: %v", node, err)
		}
		if strings.HasPrefix(node, "sequencer") {
			sequencerTimes = append(sequencerTimes, times...)
		}
	}
	if len(sequencerTimes) == 0 {
		return false, "no sequencer logged a start"
	}
	slowest := slices.Max(sequencerTimes)
	return slowest <= catchUpSeconds, fmt.Sprintf("slowest sequencer %.1f s", slowest)
}

// The patterns of the lines that the rules look for in the nodes' logs.
var (
	startOrTrustLine = regexp.MustCompile(`time=(\S+) .*msg="(log loaded|caught up)`)
	logEndLine       = regexp.MustCompile(`msg="log loaded.* next=(\d+)`)
	crashLine        = regexp.MustCompile(`(?m)^(panic:|fatal error:|keelhaul: error)`)
)

// nodeEndedText is part of the bench's warning that a node has ended although no fault killed it.
const nodeEndedText = "a node has ended"

// catchUpTimes returns the seconds, to a tenth, from each start in a replica's log until the replica was trusted. It
// fails if the replica was not trusted before its next start, or before the end of the log.
func catchUpTimes(log string) (seconds []float64, err error) {
	errNeverTrusted := errors.New("the replica was never trusted after one of its starts")
	var started time.Time // It is zero unless the replica is catching up.
	for _, line := range startOrTrustLine.FindAllStringSubmatch(log, -1) {
		at, err := time.Parse(time.RFC3339Nano, line[1])
		isStart := line[2] == "log loaded"
		isCatchingUp := !started.IsZero()
		switch {
		case err != nil:
			return nil, err
		case isStart && isCatchingUp:
			return nil, errNeverTrusted
		case isStart:
			started = at
		case isCatchingUp:
			seconds = append(seconds, math.Round(at.Sub(started).Seconds()*10)/10)
			started = time.Time{}
		}
	}
	if !started.IsZero() {
		return nil, errNeverTrusted
	}
	return seconds, nil
}

// noNodeDies requires that no node logged a crash, and that the bench saw no node end unasked.
func noNodeDies(e *evidence) (bool, string) {
	var crashed []string
	for _, node := range slices.Sorted(maps.Keys(e.logs)) {
		if crashLine.MatchString(e.logs[node]) {
			crashed = append(crashed, node)
		}
	}
	return len(crashed) == 0 && e.unaskedEnds() == 0, fmt.Sprint(crashed)
}

// outagesEnd requires that each of the recorder's gaps ended within afterOutageSeconds of its own start, or of the end
// of a fault on a replica during that gap. No gap may exceed outageGapMs.
func outagesEnd(e *evidence) (bool, string) {
	var slowest float64
	for _, g := range e.findings.gaps {
		start, end := e.secondOf(g.start), e.secondOf(g.start.Add(g.length))
		owedFrom := start
		for _, f := range e.allFaults() {
			if hasAnyPrefix(f.Target, "leader", "follower", "sequencer", "settlement") && f.At <= end {
				owedFrom = max(owedFrom, f.At+f.For)
			}
		}
		slowest = max(slowest, math.Round((end-owedFrom)*1000)/1000)
	}
	gap := e.longestGapMs()
	held := slowest <= afterOutageSeconds && gap <= outageGapMs
	return held, fmt.Sprintf("gap %.0f ms, and %.1f s after the replicas were back", gap, slowest)
}

// lossesAfterRestartsAreHarmless covers the first part of the schedule "restarts". In that part, no sequencer is lost
// while another is not ready, and ferrow and quay are the only chains with faults.
func lossesAfterRestartsAreHarmless(e *evidence) (bool, string) {
	const firstPartEnds, outageBegins = 78, 82.3
	early := slices.DeleteFunc(e.allMisses(), func(m miss) bool { return m.From >= outageBegins-secondsBeforeFault })
	unexcused := unexcusedMisses(early, e.allFaults())
	gap := e.longestGapMsBetween(0, firstPartEnds)
	held := gap <= singleLossGapMs && len(unexcused) == 0
	return held, fmt.Sprintf("gap %.0f ms; unexcused misses: %v", gap, unexcused)
}

// laggingFollowerIsEnough covers the last part of the schedule "restarts", in which a follower is paused for 4 s and
// the leader is killed just after that.
func laggingFollowerIsEnough(e *evidence) (bool, string) {
	gap := e.longestGapMsBetween(127, 146)
	return gap <= failoverGapMs, fmt.Sprintf("gap %.0f ms", gap)
}

// logsAreFound requires that every replica restarted, and loaded a log that was not empty at each start but its first.
// The schedule "restarts" harms no replica's disk, so an empty log means that the replica did not find its files.
func logsAreFound(e *evidence) (bool, string) {
	held := true
	restarts := 0
	for _, log := range e.replicaLogs() {
		starts := logEndLine.FindAllStringSubmatch(log, -1)
		if len(starts) < 2 {
			held = false
			continue
		}
		for _, start := range starts[1:] {
			restarts++
			held = held && start[1] != "0"
		}
	}
	return held && restarts > 0, fmt.Sprintf("%d restarts", restarts)
}

// allAimedKillsHappened requires each kill of killAfterRestarts, which skips a kill if a node is not back in time.
func allAimedKillsHappened(e *evidence) (bool, string) {
	var targets, figures []string
	for _, aimed := range e.facts.Aimed {
		targets = append(targets, aimed.Target)
		figures = append(figures, fmt.Sprintf("%s at %.1f s", aimed.Target, aimed.At))
	}
	return slices.Equal(targets, []string{"leader", "leader", "ferrow", "quay"}), strings.Join(figures, ", ")
}

// calmPhaseIsFast checks the workload's second phase, which follows the warm-up and has no faults.
func calmPhaseIsFast(e *evidence) (bool, string) {
	if len(e.report.Phases) < 2 {
		return false, "the report has no second phase"
	}
	calm := e.report.Phases[1]
	required := calmServedShare * calm.Offered
	held := calm.LatencyMs.P99 < calmP99Ms && calm.Receipts >= required && required > calmReceipts
	return held, fmt.Sprintf("p99 %.1f ms", calm.LatencyMs.P99)
}

// runIsComplete requires that the run was the test that its schedule describes. It also catches a violation of any rule
// of either judge that no other schedule rule names.
func runIsComplete(e *evidence) (bool, string) {
	aimedFailed := slices.ContainsFunc(e.facts.Aimed, func(f aimedFault) bool { return f.Exit != 0 })
	allInjected := len(e.report.Faults) == len(e.workload.Faults) && len(e.facts.Aimed) > 0 && !aimedFailed
	allSucceeded := cmp.Or(e.facts.BenchExit, e.facts.RecorderExit, e.facts.ReplayExit) == 0
	noViolations := len(e.report.Violations) == 0 && len(e.findings.violations) == 0
	return allInjected && allSucceeded && noViolations, fmt.Sprintf("%d promises", e.report.Honored+e.report.Broken)
}

// brokenPromises counts the broken promises of all clients.
func (e *evidence) brokenPromises() int { return e.report.Broken + e.report.Others.Broken }

// allFaults returns a new list of the timed and the aimed faults.
func (e *evidence) allFaults() []fault {
	faults := slices.Clone(e.workload.Faults)
	for _, aimed := range e.facts.Aimed {
		faults = append(faults, aimed.fault)
	}
	return faults
}

// allMisses returns a new list of the bench's and the recorder's misses.
func (e *evidence) allMisses() []miss { return slices.Concat(e.report.Misses, e.recorderMisses) }

// unexcusedMisses returns the misses that are not close in time to a fault on their own chain.
func unexcusedMisses(misses []miss, faults []fault) (unexcused []miss) {
	for _, m := range misses {
		isExcused := slices.ContainsFunc(faults, func(f fault) bool {
			return f.Target == m.Chain && f.At-secondsBeforeFault <= m.From && m.To <= f.At+f.For+secondsAfterFault
		})
		if !isExcused {
			unexcused = append(unexcused, m)
		}
	}
	return unexcused
}

// longestGapMs returns the longest gap between receipts that the bench or the recorder saw.
func (e *evidence) longestGapMs() float64 {
	longest := e.report.LongestGapMs
	for _, g := range e.findings.gaps {
		longest = max(longest, float64(g.length.Milliseconds()))
	}
	return longest
}

// longestGapMsBetween returns the longest of the recorder's gaps that began between two seconds of the load, and of the
// bench's gaps after the faults between those seconds. If there is no such gap, the evidence is missing, and the result
// is infinite so that every limit fails.
func (e *evidence) longestGapMsBetween(from, to float64) float64 {
	var gaps []float64
	for _, g := range e.findings.gaps {
		if at := e.secondOf(g.start); from <= at && at < to {
			gaps = append(gaps, float64(g.length.Milliseconds()))
		}
	}
	for _, f := range e.report.Faults {
		if from <= f.At && f.At < to {
			gaps = append(gaps, f.GapMs)
		}
	}
	if len(gaps) == 0 {
		return math.Inf(1)
	}
	return slices.Max(gaps)
}

// replicaLogs returns the logs of the nodes that run Raft, by the node's name.
func (e *evidence) replicaLogs() map[string]string {
	logs := maps.Clone(e.logs)
	maps.DeleteFunc(logs, func(node, _ string) bool { return !hasAnyPrefix(node, "sequencer", "settlement") })
	return logs
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}
