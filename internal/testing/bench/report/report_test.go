package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

func TestPercentilesAreCloseAndNeverTooLow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spans := rapid.SliceOfN(rapid.Uint64Range(0, 1e8), 1, 300).Draw(t, "spans")
		fraction := rapid.Float64Range(0.01, 1).Draw(t, "fraction")
		var h Histogram
		for _, span := range spans {
			h.Add(history.Time(span))
		}
		slices.Sort(spans)
		exact := ms(history.Time(spans[int(math.Ceil(fraction*float64(len(spans))))-1]))
		if got := h.Ms(fraction); got < exact || got > exact*1.004 {
			t.Fatalf("got %v, want %v", got, exact)
		}
	})
}

// stalledRun returns a run in which a hundred requests a second are answered in 2 ms. After 2 s of warm-up, one request
// is refused and one is lost. A fault at 15.5 s delays the answers until 16.7 s.
func stalledRun() (*history.Run, []*history.Request) {
	g := genesis.Default(time.UnixMilli(1e12))
	run := &history.Run{
		Genesis: g, StartMs: g.TimeMs, Faults: []history.Fault{{Fault: workload.Fault{At: 15.5}}},
		Workload: &workload.Workload{Phases: []workload.Phase{{Seconds: 2, Measure: new(false)}, {Seconds: 20}}},
	}
	var requests []*history.Request
	for at := history.Time(0); at < 22*second; at += second / 100 {
		r := &history.Request{Scheduled: at, Latency: 2000, Outcome: history.Promised, Receipt: new(history.Receipt), Legs: []history.Leg{{
			Block: promise.BlockNumber(at/(2*second)) + 1,
		}}}
		if at >= 155*second/10 {
			r.Latency = max(r.Latency, (167 * second / 10).Since(at))
		}
		requests = append(requests, r)
	}
	requests[0].Latency = 9 * second
	requests[300].Outcome = history.Refused
	requests[300].Refusal = refusal.BlockFull
	requests[400].Outcome = history.Unanswered
	requests[400].Latency = 10 * second
	requests = append(requests, &history.Request{
		Kind:      workload.Duplicate,
		Scheduled: 16 * second,
		Outcome:   history.Promised,
	})
	slices.SortStableFunc(requests, func(a, b *history.Request) int { return cmp.Compare(a.Done(), b.Done()) })
	return run, requests
}

func TestTheFiguresOfAKnownRun(t *testing.T) {
	run, requests := stalledRun()
	r := new(Report)
	tally := newTally(run, r)
	for _, request := range requests {
		tally.add(request)
	}
	tally.finish()
	totalsMatch := r.Offered == 2000 && r.Receipts == 1998 && r.Unanswered == 1
	if !totalsMatch || !maps.Equal(r.Refused, map[string]uint64{"block_full": 1}) {
		t.Errorf("counts are %+v", r.Counts)
	}
	fault := r.Faults[0]
	for what, c := range map[string][2]float64{
		"rate":           {r.ReceiptsPerSecond, 99.9},
		"p50":            {r.LatencyMs["p50"], 2},
		"p99":            {r.LatencyMs["p99"], 1010},
		"max":            {r.LatencyMs["max"], 10_000},
		"worst window":   {r.LatencyMs["worstWindowP99"], 1100},
		"to the seal":    {r.ToSealMs["p50"], 1000},
		"longest gap":    {r.LongestGapMs, 1208},
		"fault's gap":    {fault.GapMs, 1208},
		"outstanding":    {float64(fault.Outstanding), 150},
		"recovery":       {*fault.RecoveryMs, 1500},
		"stalled second": {r.Seconds[16].LatencyMs["p50"], 200},
		"its receipts":   {float64(r.Seconds[16].Arrived), 150},
		"duplicates":     {float64(r.Noise["duplicate"].Receipts), 1},
	} {
		if got, want := c[0], c[1]; got < want || got > want*1.004 {
			t.Errorf("%s is %v, want %v", what, got, want)
		}
	}
}

func TestANeedlessRefusalCountsAsAMiss(t *testing.T) {
	for name, c := range map[string]struct {
		reasons  []refusal.Reason
		needless uint64
	}{
		"a full block, and the gap that it leaves": {[]refusal.Reason{refusal.BlockFull, refusal.NonceTooHigh}, 0},
		"overload, and the gap that it leaves":     {[]refusal.Reason{refusal.Overloaded, refusal.NonceTooHigh}, 2},
		"an outage after a full block":             {[]refusal.Reason{refusal.BlockFull, refusal.Unavailable, refusal.NonceTooHigh}, 2},
		"a gap for no reason":                      {[]refusal.Reason{refusal.NonceTooHigh}, 1},
	} {
		run, _ := stalledRun()
		r := new(Report)
		tally := newTally(run, r)
		tally.add(&history.Request{Scheduled: 3 * second, Latency: 2000, Outcome: history.Promised, Receipt: new(history.Receipt), Legs: make([]history.Leg, 1)})
		tally.add(&history.Request{Scheduled: 3 * second, Latency: 3000, Outcome: history.Promised, Receipt: new(history.Receipt), Legs: make([]history.Leg, 2)})
		for _, reason := range c.reasons {
			tally.add(&history.Request{Scheduled: 3 * second, Latency: 100, Outcome: history.Refused, Refusal: reason})
		}
		tally.finish()
		worst := 3.0
		if c.needless > 0 {
			worst = 10_000
		}
		got := []float64{float64(r.NeedlessRefusals), r.LatencyMs["worstWindowP99"], r.Seconds[3].LatencyMs["p99"],
			r.ReceiptLatencyMs["max"], r.BundleLatencyMs["p50"], r.Phases[1].Chains[0].LatencyMs["max"], r.RefusalLatencyMs["max"]}
		if want := []float64{float64(c.needless), worst, worst, 3, 3, 2, 0.1}; !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

// A fault slows the answers from 5 s on, until the lead moves at 7 s. A second one stops them from 15 s to 17.5 s.
func TestOnlyARequestWhoseOneBlockHasClosedIsOutwaited(t *testing.T) {
	run, _ := stalledRun()
	r := new(Report)
	tally := newTally(run, r)
	for _, request := range []history.Request{ // The block closes at 1.68 s.
		{NextBlockOnly: true, Refusal: refusal.Unavailable, Latency: 679_000},
		{NextBlockOnly: true, Refusal: refusal.Unavailable, Latency: 680_000},
		{NextBlockOnly: true, Refusal: refusal.ChainLagging, Latency: second},
		{Refusal: refusal.Unavailable, Latency: second},
	} {
		request.Scheduled, request.Outcome, request.Legs = second, history.Refused, []history.Leg{{Chain: 3}}
		tally.add(&request)
	}
	if got := r.Seconds[1].Outwaited; got != 1 {
		t.Errorf("%d requests are outwaited, and not one", got)
	}
}

func TestEachFaultHasItsOwnFigures(t *testing.T) {
	run, _ := stalledRun()
	run.Faults = []history.Fault{{Fault: workload.Fault{At: 5, For: new(6.0)}}, {Fault: workload.Fault{At: 15, For: new(1.0)}}}
	r := new(Report)
	tally := newTally(run, r)
	for at := history.Time(0); at < 22*second; at += second / 10 {
		request := &history.Request{Scheduled: at, Latency: 200, Outcome: history.Promised, Receipt: &history.Receipt{Epoch: 1}}
		switch {
		case span{5 * second, 7 * second}.has(at):
			request.Latency = 50_000
		case span{7 * second, 11 * second}.has(at):
			request.Latency = 300
		case span{15 * second, 175 * second / 10}.has(at):
			request.Latency = 175*second/10 - at
		}
		if at >= 7*second {
			request.Receipt.Epoch++
		}
		tally.add(request)
	}
	tally.finish()
	slow, cut := r.Faults[0], r.Faults[1]
	got := []float64{r.CalmLatencyMs["max"], slow.SettledLatencyMs["max"], float64(slow.LeaderChanges), *slow.BackMs,
		float64(len(cut.SettledLatencyMs)), float64(cut.LeaderChanges), *cut.BackMs}
	if want := []float64{0.2, 0.3, 1, 0.2, 0, 0, 1500}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCoresSurviveARestart(t *testing.T) {
	run, _ := stalledRun()
	var samples []*history.Usage
	for at := range history.Time(30) {
		cpu := at * second / 2
		if at > 10 {
			cpu -= 5 * second
		}
		samples = append(samples, &history.Usage{
			At:          at * second,
			Node:        "a",
			Role:        "oracle",
			CPU:         cpu,
			MemoryBytes: uint64(at) << 20,
			Stolen:      at / 15 * 3 * second,
		})
	}
	r := new(Report)
	r.addUsage(&history.History{Run: *run, Usage: slices.Values(samples)})
	if math.Abs(r.Cores["oracle"]-0.5) > 1e-9 || r.PeakMemoryMiB["oracle"] != 29 || r.StolenCores != 3 {
		t.Errorf("cores %v, memory %v, stolen %v", r.Cores, r.PeakMemoryMiB, r.StolenCores)
	}
}

// In this test, a gateway decodes 1,000 requests a second: slowly in the warm-up, and then 98% within 1 ms and the rest
// within 2 ms. It restarts after 10 s, which its CPU time does not show. Its host's counters keep counting.
func TestStagesAndBytesLeaveOutTheWarmUpAndSurviveARestart(t *testing.T) {
	run, _ := stalledRun()
	var samples []*history.Usage
	for at := range uint64(30) {
		age := at
		good := at - min(at, 2)
		if at > 10 {
			age = at - 10
			good = at - 10
		}
		samples = append(samples, &history.Usage{
			At: history.Time(at) * second, Node: "a", Role: "gateway", SentBytes: (at + 1) * 3e6,
			Buckets: []history.Bucket{
				{Within: 1000, Count: 980 * good}, {Within: 2000, Count: 1000 * good},
				{Within: 9000, Count: 1000 * age}, {Count: 1000 * age},
			},
		}, &history.Usage{At: history.Time(at) * second, Node: "b", Role: "oracle", WrittenBytes: age * 2e6})
	}
	r := new(Report)
	r.addUsage(&history.History{Run: *run, Usage: slices.Values(samples)})
	if want := []Stage{{"gateway", "decode", 20_000, 0.51, 1.5, 1.95}}; !slices.Equal(r.Stages, want) {
		t.Errorf("the stages are %v, want %v", r.Stages, want)
	}
	if math.Abs(r.SentMBps["gateway"]-3) > 1e-9 || len(r.SentMBps) != 1 || math.Abs(r.WrittenMBps["oracle"]-2) > 1e-9 {
		t.Errorf("sent %v, written %v", r.SentMBps, r.WrittenMBps)
	}
}

func TestTheLeadersCostsLeaveOutTheFollowers(t *testing.T) {
	run, _ := stalledRun()
	var samples []*history.Usage
	for at := range history.Time(30) {
		samples = append(samples, &history.Usage{
			At: at * second, Node: "a", Requests: 1000 * uint64(at), PeerBytes: 2e6 * uint64(at),
			LoopBusy: 3000 * at, LinkBusy: 4000 * at,
		}, &history.Usage{At: at * second, Node: "b", PeerBytes: 1e6 * uint64(at), LoopBusy: 9000 * at})
	}
	r := new(Report)
	r.addUsage(&history.History{Run: *run, Usage: slices.Values(samples)})
	if want := (Leader{BytesOut: 2000, SerialMicros: 4}); r.Leader != want {
		t.Errorf("the leader's costs are %+v, want %+v", r.Leader, want)
	}
}
