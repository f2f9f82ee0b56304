package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// minReceiptShare is the fraction of its requests that must get a receipt for a trial to pass.
	minReceiptShare = 0.999
	// maxToSealMs bounds a trial's median time to the promised seal, which grows if requests spill into later blocks.
	maxToSealMs = 1750
	// resolution ends a search once a rate has failed that is at most this many times the highest rate that passed.
	resolution = 1.05
)

// A Search looks for the highest rate at which the p99 latency stays under P99Ms. Its trials form the curve of latency
// against load.
type Search struct {
	P99Ms   float64 `json:"p99Ms"`
	Highest float64 `json:"highest"` // zero if no rate held
	Trials  []Trial `json:"trials"`  // by rate
}

// A Trial is one run of a search.
type Trial struct {
	Rate              float64            `json:"rate"`
	ReceiptsPerSecond float64            `json:"receiptsPerSecond"`
	LatencyMs         map[string]float64 `json:"latencyMs"`
	LatenessMs        map[string]float64 `json:"latenessMs"`
	NodeCores         float64            `json:"nodeCores"`
	BenchCores        float64            `json:"benchCores"`
	Failures          []string           `json:"failures"`
}

// Next returns the rate to try, or zero at the end of the search. The first three rates are a quarter of start, half of
// start and start, which give the curve its low end. Then the highest rate that passed is doubled until a rate fails,
// and the interval between the two is bisected.
func (s *Search) Next(start float64) float64 {
	if done := len(s.Trials); done < 3 {
		return start / float64(int(4)>>done)
	}
	above := slices.IndexFunc(s.Trials, func(t Trial) bool { return t.Rate > s.Highest })
	if above < 0 {
		return 2 * s.Highest
	}
	failed := s.Trials[above].Rate
	if s.Highest > 0 && failed > max(s.Highest*resolution, s.Highest+2) {
		return math.Round((s.Highest + failed) / 2)
	}
	return 0
}

// Add records a run as a trial, with the reasons why it failed, if it did.
func (s *Search) Add(r *Report) {
	t := Trial{
		Rate: r.Rate, ReceiptsPerSecond: r.ReceiptsPerSecond, LatencyMs: r.LatencyMs, LatenessMs: r.LatenessMs,
		BenchCores: r.Cores["bench"], NodeCores: -r.Cores["bench"], Failures: []string{},
	}
	for _, cores := range r.Cores {
		t.NodeCores += cores
	}
	need := func(ok bool, format string, args ...any) {
		if !ok {
			t.Failures = append(t.Failures, fmt.Sprintf(format, args...))
		}
	}
	p99 := r.LatencyMs["worstWindowP99"]
	broken := r.Broken + r.Others.Broken
	need(len(r.Violations) == 0, "the audit is not clean")
	need(broken == 0, "%d broken", broken)
	need(p99 < s.P99Ms, "a p99 of %.1f ms", p99)
	need(r.Receipts > 0 && float64(r.Receipts) >= minReceiptShare*float64(r.Offered), "%d receipts for %d requests",
		r.Receipts, r.Offered)
	need(r.ToSealMs["p50"] < maxToSealMs, "%.0f ms to the seal", r.ToSealMs["p50"])
	if len(t.Failures) == 0 {
		s.Highest = max(s.Highest, t.Rate)
	}
	s.Trials = append(s.Trials, t)
	slices.SortFunc(s.Trials, func(a, b Trial) int { return cmp.Compare(a.Rate, b.Rate) })
}

// Verdict returns "held" if the trial passed, or else the reasons why it failed.
func (t Trial) Verdict() string { return cmp.Or(strings.Join(t.Failures, "; "), "held") }

// Conclusion states the result of the search in one sentence.
func (s *Search) Conclusion() string {
	if s.Highest == 0 {
		return fmt.Sprintf("No rate held, with a p99 under %g ms.", s.P99Ms)
	}
	return fmt.Sprintf("The highest rate that held, with a p99 under %g ms, is %.0f a second.", s.P99Ms, s.Highest)
}
