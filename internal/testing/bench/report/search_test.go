package report

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// goodRun returns the report of a run at the given rate that the search accepts.
func goodRun(rate float64) *Report {
	return &Report{
		Rate: rate, Counts: Counts{Offered: 1000, Receipts: 999},
		LatencyMs: map[string]float64{"worstWindowP99": 14.9}, ToSealMs: map[string]float64{"p50": 1749},
	}
}

func TestASearchStopsJustBelowTheHighestRateThatHolds(t *testing.T) {
	flaws := []func(*Report){
		func(r *Report) { r.LatencyMs["worstWindowP99"] = 15 },
		func(r *Report) { r.ToSealMs["p50"] = 1750 },
		func(r *Report) { r.Receipts-- },
		func(r *Report) { r.Counts = Counts{} },
		func(r *Report) { r.Broken++ },
		func(r *Report) { r.Others.Broken++ },
		func(r *Report) { r.Violations = []string{"lost"} },
	}
	rapid.Check(t, func(t *rapid.T) {
		limit := float64(rapid.IntRange(0, 100).Draw(t, "wall")) * 3001
		spoil := rapid.SampledFrom(flaws).Draw(t, "flaw")
		s := &Search{P99Ms: 15}
		for rate := s.Next(40_000); rate > 0; rate = s.Next(40_000) {
			r := goodRun(rate)
			if rate > limit {
				spoil(r)
			}
			s.Add(r)
			if len(s.Trials) > 11 {
				t.Fatalf("the search does not end: %v", s.Trials)
			}
		}
		stoppedEarly := limit >= 10_000 && s.Highest*resolution < limit
		if s.Highest > limit || stoppedEarly {
			t.Fatalf("found %v", s.Highest)
		}
	})
}

func TestThePageStandsAloneAndShowsTheRun(t *testing.T) {
	run, requests := stalledRun()
	r := &Report{Workload: "<script>", Search: &Search{P99Ms: 15}}
	r.Search.Add(goodRun(100))
	tally := newTally(run, r)
	for _, request := range requests[:len(requests)-200] { // which leaves a second without any
		tally.add(request)
	}
	tally.finish()
	page, err := r.HTML()
	if err != nil {
		t.Fatal(err)
	}
	if bad := regexp.MustCompile(`<script|src=|href=|NaN|Inf|ZgotmplZ`).Find(page); bad != nil {
		t.Errorf("the page has %s", bad)
	}
	const faultAt = "translate(605.9)" // 15.5 s of 22
	for _, want := range []string{faultAt, `c0">block_full`, `c1">unanswered`, "Latency against load"} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}
