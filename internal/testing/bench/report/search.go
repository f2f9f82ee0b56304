package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	minReceiptShare = 0.999
	maxToSealMs     = 1750
	// A search ends when a rate has failed that is at most this many times the highest that held.
	resolution = 1.05
)

// A Search looks for the highest rate that holds a p99, and keeps the curve of latency against load.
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

// Next returns the rate to try, or zero at the end. A quarter of start, half and all of it give the curve its foot.
// Then the highest rate that held is doubled until that fails, and the interval is halved.
func (s *Search) Next(start float64) float64 {
	if done := len(s.Trials); done < 3 {
		return start / float64(int(4)>>done)
	}
	above := slices.IndexFunc(s.Trials, func(t Trial) bool { return t.Rate > s.Highest })
	if above < 0 {
		return 2 * s.Highest
	}
	if failed := s.Trials[above].Rate; s.Highest > 0 && failed > max(s.Highest*resolution, s.Highest+2) {
		return math.Round((s.Highest + failed) / 2)
	}
	return 0
}

// Add judges a run.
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
	p99, broken := r.LatencyMs["worstWindowP99"], r.Broken+r.Others.Broken
	need(len(r.Violations) == 0, "the audit is not clean")
	need(broken == 0, "%d broken", broken)
	need(p99 < s.P99Ms, "a p99 of %.1f ms", p99)
	need(r.Receipts > 0 && float64(r.Receipts) >= minReceiptShare*float64(r.Offered), "%d receipts for %d requests", r.Receipts, r.Offered)
	need(r.ToSealMs["p50"] < maxToSealMs, "%.0f ms to the seal", r.ToSealMs["p50"])
	if len(t.Failures) == 0 {
		s.Highest = max(s.Highest, t.Rate)
	}
	s.Trials = append(s.Trials, t)
	slices.SortFunc(s.Trials, func(a, b Trial) int { return cmp.Compare(a.Rate, b.Rate) })
}

// Verdict says that the trial held, or why not.
func (t Trial) Verdict() string { return cmp.Or(strings.Join(t.Failures, "; "), "held") }

// Conclusion says what was found.
func (s *Search) Conclusion() string {
	if s.Highest == 0 {
		return fmt.Sprintf("No rate held, with a p99 under %g ms.", s.P99Ms)
	}
	return fmt.Sprintf("The highest rate that held, with a p99 under %g ms, is %.0f a second.", s.P99Ms, s.Highest)
}
