package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// This file has the schedule rules of the scripts, which are in script.go and final.go.

// outageStart returns the second at which outageAct began. It is not a number if the script did not get so far.
func (e *evidence) outageStart() float64 {
	for _, aimed := range e.facts.Aimed {
		if aimed.Target == "sequencers" {
			return aimed.At
		}
	}
	return math.NaN()
}

// scriptWasPlayed requires that the script reached its last act, and that the load outlasted it.
func scriptWasPlayed(e *evidence) (bool, string) {
	end := e.secondOf(e.recording.End)
	return e.outageStart()+outageGapMs/1000 <= end, fmt.Sprintf("%d steps in %.0f s", len(e.facts.Aimed), end)
}

// changesBreakNothing requires that a fault of a chain without a standby excuses every missed leg. No restart and no order
// of the operator excuses one. Nor does the outage, since the blocks wait for the sequencers (G22).
func changesBreakNothing(e *evidence) (bool, string) {
	excuses := slices.Clone(e.workload.Faults)
	for _, aimed := range e.facts.Aimed {
		if aimed.Target != standbyChain && aimed.Do != doRestart && !strings.HasSuffix(aimed.Do, "-chain") {
			excuses = append(excuses, aimed.fault)
		}
	}
	unexcused := unexcusedMisses(e.allMisses(), excuses)
	return len(unexcused) == 0, fmt.Sprintf("%d broken; unexcused misses: %v", e.brokenPromises(), unexcused)
}

// changesLeaveShortGaps requires that no gap which ended before the outage exceeded singleLossGapMs.
func changesLeaveShortGaps(e *evidence) (bool, string) {
	var longest float64
	var tooLong []string
	for i, second := range e.report.Seconds {
		if float64(i+1)+singleLossGapMs/1000.0 > e.outageStart() {
			break
		}
		longest = max(longest, second.GapMs)
		if second.GapMs > singleLossGapMs {
			tooLong = append(tooLong, fmt.Sprintf("%.0f ms at %d s", second.GapMs, i))
		}
	}
	for _, g := range e.findings.gaps {
		from, to := e.secondOf(g.start), e.secondOf(g.start.Add(g.length))
		if g.length > singleLossGapMs*time.Millisecond && to < e.outageStart() {
			tooLong = append(tooLong, fmt.Sprintf("the recorder's %d ms at %.0f s", g.length.Milliseconds(), from))
		}
	}
	return longest > 0 && len(tooLong) == 0, fmt.Sprintf("gap %.0f ms; too long: %q", longest, tooLong)
}

// refusalsOfService are the reasons that blame the network. The others may be right for a sender whose leg has missed.
var refusalsOfService = []string{"unavailable", "overloaded", "chain_lagging", "unknown_chain"}

// restartsRefuseNothing requires that no request which was sent during a restart was refused for the state of
// the network. A request may get unavailable only if it waits for a pending payout, or its own terms end its wait.
func restartsRefuseNothing(e *evidence) (bool, string) {
	isEarly := map[int]bool{}
	for _, spend := range e.recording.Spends {
		isEarly[spend.Request] = spend.Kind == spendEarly
	}
	sent, refused := 0, map[string]int{}
	for _, call := range e.recording.Calls {
		if node := e.restartingAt(e.secondOf(call.Sent)); node != "" && call.Method == methodPromise {
			sent++
			hasWaitedInVain := call.outcome() == "unavailable" && (isEarly[call.Request] || e.hasLostItsBlocks(call, node))
			if slices.Contains(refusalsOfService, call.outcome()) && !hasWaitedInVain {
				refused[call.outcome()+" for "+node]++
			}
		}
	}
	for i, second := range e.report.Seconds {
		node := e.restartingAt(float64(i) + 0.5)
		for _, reason := range refusalsOfService {
			count := second.Refused[reason]
			if _, isChain := e.chainNamed(node); isChain && reason == "unavailable" {
				count -= second.Outwaited
			}
			if node != "" && count > 0 {
				refused["the bench's "+reason+" for "+node] += count
			}
		}
	}
	return sent > 0 && len(refused) == 0, fmt.Sprintf("%d requests; refused: %v", sent, refused)
}

// hasLostItsBlocks reports whether a call's request has a leg on a chain that is restarting, and names a maxBlocksAhead
// whose last block had closed on one of its chains before the answer.
func (e *evidence) hasLostItsBlocks(call Call, restarting string) bool {
	const cutoffMs = 320 // A block closes this long before its seal.
	request := e.recording.Requests[call.Request]
	isHeld, hasClosed := false, false
	for _, chain := range e.recording.Network.Chains {
		isOnChain := func(raw hexutil.Bytes) bool {
			var tx types.Transaction
			return tx.UnmarshalBinary(raw) == nil && uint64(chain.ChainID) == tx.ChainId().Uint64()
		}
		lastClosedAt := func(t time.Time) number {
			return (number(t.UnixMilli()) + cutoffMs - e.recording.Network.GenesisTimeMs - chain.OffsetMs) / chain.SlotMs
		}
		if slices.ContainsFunc(request.Txs, isOnChain) {
			isHeld = isHeld || chain.Name == restarting
			hasClosed = hasClosed || lastClosedAt(call.Answered) >= lastClosedAt(call.Sent)+request.MaxBlocksAhead
		}
	}
	return request.MaxBlocksAhead > 0 && isHeld && hasClosed
}

func (e *evidence) chainNamed(name string) (_ Chain, exists bool) {
	for _, c := range e.recording.Network.Chains {
		if c.Name == name {
			return c, true
		}
	}
	return Chain{}, false
}

// restartingAt returns the node that the operator was restarting at a second of the load, or the empty string.
func (e *evidence) restartingAt(second float64) string {
	for _, aimed := range e.facts.Aimed {
		if aimed.Do == doRestart && aimed.At <= second && second <= aimed.At+aimed.For {
			return aimed.Target
		}
	}
	return ""
}

// unaskedEnds counts the bench's warnings that a node has ended, less one clean exit for each of its restarts.
func (e *evidence) unaskedEnds() int {
	var warnings []string
	for line := range strings.Lines(e.benchOutput) {
		if strings.Contains(line, nodeEndedText) {
			warnings = append(warnings, line)
		}
	}
	for _, aimed := range e.facts.Aimed {
		cleanExit := fmt.Sprintf(`node=%s how="exit status 0"`, aimed.Target)
		i := slices.IndexFunc(warnings, func(line string) bool { return strings.Contains(line, cleanExit) })
		if aimed.Do == doRestart && i >= 0 {
			warnings = slices.Delete(warnings, i, i+1)
		}
	}
	return len(warnings)
}
