package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A scheduleRule is a condition on the evidence of a whole run.
type scheduleRule struct {
	// text begins with the numbers of the guarantees in docs/guarantees.md that the rule checks.
	text string
	// only names the schedules to which the rule applies. If it is empty, the rule applies to all schedules.
	only []string
	// check reports whether the rule held, with the figures that show it.
	check func(*evidence) (held bool, figures string)
	// checkerRules and auditRules take the place of check in a rule that only asks the two judges. The audit's rules
	// are named by the words with which they begin.
	checkerRules []rule
	auditRules   []string
}

var (
	onlyChanges = []string{"changes"}
	onlyFinal   = []string{"final"}
	onlyScripts = []string{"changes", "final"}
)

var scheduleRules = []scheduleRule{
	{text: "G7 receipts verify", checkerRules: []rule{validReceipts}, auditRules: []string{"every answer"}},
	{
		text:         "G1, G2 a promise is honored or judged broken",
		checkerRules: []rule{rightVerdicts},
		auditRules:   []string{"every promise is judged", "verdicts are right"},
	},
	{
		text:         "G1 a penalty is paid in full, once",
		checkerRules: []rule{paidOnce},
		auditRules:   []string{"a broken promise"},
	},
	{
		text:         "G3 transactions are included in promise order, at their positions",
		checkerRules: []rule{promiseOrder, includedAsPromised},
		auditRules:   []string{"positions on", "a leg that"},
	},
	{
		text:         "G4 nothing is promised twice",
		checkerRules: []rule{givenOnce, promiseOrder},
		auditRules:   []string{"no sequence", "no position", "epochs"},
	},
	{
		text:         "G6 a repeat gets the same promise",
		checkerRules: []rule{samePromise},
		auditRules:   []string{"the same request"},
	},
	{
		text:         "G9 nothing is overcommitted",
		checkerRules: []rule{capacity},
		auditRules:   []string{"no block", "no recipient", "conflicting", "nonces"},
	},
	{text: "G10 a refusal leaves no trace", checkerRules: []rule{noTrace}, auditRules: []string{"a refused"}},
	{text: "G11 the pending nonce counts every promise", checkerRules: []rule{pendingNonce}},
	{text: "G13 no penalty is sure to be paid (audit only)", auditRules: []string{"a sender is refused"}},
	{text: "G34 oracles agree", checkerRules: []rule{oraclesAgree}, auditRules: []string{"oracles agree"}},
	{text: "G34 a replay agrees with the oracles", check: replayAgrees},
	{text: "G35 what is final never changes", checkerRules: []rule{oneHistory}, auditRules: []string{"what is final"}},
	{text: "G48 a bound bundle is not hijacked", checkerRules: []rule{staysBound}},
	{text: "G36 collateral is conserved", checkerRules: []rule{conserved}, auditRules: []string{"units"}},
	{
		text:         "G17 a failover takes at most 3 s",
		checkerRules: []rule{shortGaps},
		auditRules:   []string{"receipts resume"},
	},
	{text: "G18, G28 one loss breaks nothing, within 500 ms", only: []string{"single"}, check: oneLossIsHarmless},
	{text: "G26 a chain's fault harms no other chain", only: []string{"combined"}, check: otherChainsAreUnharmed},
	{text: "G26 a lag of seconds breaks nothing", only: []string{"combined"}, check: lagBreaksNothing},
	{text: "G23 replicas catch up, sequencers within 6 s", check: replicasCatchUp},
	{text: "G23 no node dies unless it is killed", check: noNodeDies},
	{
		text:  "G22 service is back within 3 s of an outage",
		only:  []string{"outages", "restarts", "changes", "final"},
		check: outagesEnd,
	},
	{
		text:  "G18, G26 a loss after a restart breaks nothing else, within 500 ms",
		only:  []string{"restarts"},
		check: lossesAfterRestartsAreHarmless,
	},
	{
		text:  "G17 a majority that needs a follower 4 s behind serves within 3 s",
		only:  []string{"restarts"},
		check: laggingFollowerIsEnough,
	},
	{text: "G23 a restarted replica finds its log in net[1]", only: []string{"restarts"}, check: logsAreFound},
	{
		text:  "G23 restarted sequencers and wiped chains are back in time for the next fault",
		only:  []string{"restarts"},
		check: allAimedKillsHappened,
	},
	{text: "G26, G28, G30, G31 only a lone chain's fault breaks promises", only: onlyChanges, check: changesBreakNothing},
	{text: "G18, G20, G31 no change or single loss leaves a gap over 500 ms", only: onlyScripts, check: changesLeaveShortGaps},
	{text: "G30 a rolling restart refuses no request", only: onlyChanges, check: restartsRefuseNothing},
	{text: "G30, G31, G46 the whole script was carried out under load", only: onlyScripts, check: scriptWasPlayed},
	{text: "G46 only a chain that has left is unknown", only: onlyChanges, checkerRules: []rule{knownChains}},
	{
		text:         "G50 a payout is paid once, and can be spent",
		only:         onlyScripts,
		checkerRules: []rule{payoutsOnce, payoutsSpent},
	},
	{
		text:         "G51 ether is conserved",
		only:         onlyChanges,
		checkerRules: []rule{etherConserved, chainsConserve},
		auditRules:   []string{"a chain neither"},
	},
	{text: "G53 the stream has no holes", only: onlyScripts, checkerRules: []rule{wholeStream}},
	{text: "G54 promises are found, and statements add up", only: onlyScripts, checkerRules: []rule{promisesFound}},
	{text: "G22, G26, G28 only the halt of a whole chain breaks promises", only: onlyFinal, check: onlyTheHaltBreaks},
	{text: "G10, G12 a higher fee replaces a waiting request", only: onlyFinal, checkerRules: []rule{replacedOnce}},
	{text: "G50, G51 a withdrawal is credited once", only: onlyFinal, checkerRules: []rule{withdrawnOnce, etherConserved}},
	{text: "G11, G54 open promises are all listed", only: onlyFinal, checkerRules: []rule{openPromises}},
	{text: "G60 early results are final, or taken back", only: onlyFinal, checkerRules: []rule{earlyIsFinal, resultsStream}},
	{text: "G61 a tried leg succeeds", only: onlyFinal, checkerRules: []rule{triedSucceeds, revertIsTrue, evmLeavesTrace}},
	{text: "G41 p99 is under 15 ms in the 10 s before the faults", check: calmPhaseIsFast},
	{text: "every fault was injected, and neither judge found a violation", check: runIsComplete},
}

// evaluateCmd is the subcommand `check evaluate`.
type evaluateCmd struct {
	Out       string   `arg:"" help:"The directory that check play wrote."`
	Schedules []string `arg:"" optional:"" help:"The schedules to evaluate. The default is all of them."`
}

// Run checks the evidence of the schedules against every schedule rule.
func (c *evaluateCmd) Run() error {
	chosen, err := findSchedules(c.Schedules)
	if err != nil {
		return err
	}
	var runs []*evidence
	for _, s := range chosen {
		e, err := loadEvidence(filepath.Join(c.Out, s.name), s)
		if err != nil {
			return fmt.Errorf("the evidence of %s is incomplete: %w", s.name, err)
		}
		runs = append(runs, e)
	}
	if failed := evaluate(os.Stdout, runs); len(failed) > 0 {
		return fmt.Errorf("%d of the rules did not hold", len(failed))
	}
	return nil
}

// evaluate prints one line for each rule that applies to some run, and returns the texts of the rules that failed.
func evaluate(out io.Writer, runs []*evidence) (failed []string) {
	for _, r := range scheduleRules {
		check := r.check
		if check == nil {
			check = r.askJudges
		}
		result := "held  "
		var notes []string
		for _, e := range runs {
			if len(r.only) > 0 && !slices.Contains(r.only, e.name) {
				continue
			}
			held, figures := check(e)
			if !held {
				result = "FAILED"
				figures = "FAILED " + figures
			}
			notes = append(notes, e.name+" "+figures)
		}
		if len(notes) > 0 {
			fmt.Fprintf(out, "%s %s: %s\n", result, r.text, strings.Join(notes, "; "))
		}
		if result == "FAILED" {
			failed = append(failed, r.text)
		}
	}
	return failed
}

// askJudges requires that neither judge found a violation, and that the checker tested each of its rules at least once.
func (r scheduleRule) askJudges(e *evidence) (bool, string) {
	held := true
	for _, violation := range e.report.Violations {
		if hasAnyPrefix(violation, r.auditRules...) {
			held = false
		}
	}
	tests := 0
	for _, checkerRule := range r.checkerRules {
		tests += e.findings.tested[checkerRule]
		if e.findings.tested[checkerRule] == 0 || len(e.findings.violations[checkerRule]) > 0 {
			held = false
		}
	}
	return held, fmt.Sprintf("%d tests", tests)
}
