package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// This file has the schedule rules that apply only to the schedule "changes", whose script is in script.go.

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

// changesLeaveShortGaps requires that no gap which ended before the outage exceeded singleLossGapMs. It takes the
// bench's gaps. The recorder's would measure its own clients, which send nothing while a paused gateway or a restarting
// chain holds one of their requests.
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
	return longest > 0 && len(tooLong) == 0, fmt.Sprintf("gap %.0f ms; too long: %q", longest, tooLong)
}

// refusalsOfService are the reasons that blame the network. The others may be right for a sender whose leg has missed.
var refusalsOfService = []string{"unavailable", "overloaded", "chain_lagging", "unknown_chain"}

// restartsRefuseNothing requires that no request which the recorder sent during a restart was refused for the state of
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
			hasWaitedInVain := call.outcome() == "unavailable" && (isEarly[call.Request] || e.mayLoseItsBlocks(call, node))
			if slices.Contains(refusalsOfService, call.outcome()) && !hasWaitedInVain {
				refused[call.outcome()+" for "+node]++
			}
		}
	}
	return sent > 0 && len(refused) == 0, fmt.Sprintf("%d requests; refused: %v", sent, refused)
}

// mayLoseItsBlocks reports whether a call's request names maxBlocksAhead, and has a leg on a chain that is restarting.
func (e *evidence) mayLoseItsBlocks(call Call, restarting string) bool {
	request := e.recording.Requests[call.Request]
	return request.MaxBlocksAhead > 0 && slices.ContainsFunc(request.Txs, func(raw hexutil.Bytes) bool {
		var tx types.Transaction
		return tx.UnmarshalBinary(raw) == nil && slices.ContainsFunc(e.recording.Network.Chains, func(c Chain) bool {
			return c.Name == restarting && uint64(c.ChainID) == tx.ChainId().Uint64()
		})
	})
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
