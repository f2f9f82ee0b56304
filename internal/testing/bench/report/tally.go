package report

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	second = history.Time(time.Second / time.Microsecond)
	// windowLength is the length of the windows whose worst p99 is reported.
	windowLength = 10 * second
	// recoveredMs is the p99 latency under which a second counts as recovered from a fault.
	recoveredMs = 15
)

// A tally fills in the part of a report that comes from the requests alone.
type tally struct {
	run    *history.Run
	report *Report

	latency, lateness, toSeal   Histogram
	receipts, bundles, refusals Histogram
	results                     Histogram
	phases                      []Histogram
	alone                       map[*Chain]*Histogram // of the receipts with one leg
	seconds, windows            []Histogram           // by scheduled time; windows count from the first measured phase
	measured                    []span                // the measured phases
	faults                      []faultTally
	calm                        Histogram
	epoch                       promise.Epoch // the highest that a receipt has shown
	lastReceipt                 history.Time
	// lacksCapacity holds the senders whose last refusal, those for a gap in their nonces aside, was for lack of capacity.
	lacksCapacity map[uint32]bool
}

type span struct{ from, to history.Time }

func (s span) overlap(other span) history.Time {
	return min(s.to, other.to).Since(max(s.from, other.from))
}

func (s span) has(at history.Time) bool { return s.from <= at && at < s.to }

func newTally(run *history.Run, r *Report) *tally {
	w := run.Workload
	end := history.TimeOf(w.Duration())
	t := &tally{run: run, report: r, phases: make([]Histogram, len(w.Phases)), measured: measuredSpans(w)}
	t.seconds = make([]Histogram, end/second+1)
	t.windows = make([]Histogram, end/windowLength+1)
	t.alone, t.lacksCapacity = map[*Chain]*Histogram{}, map[uint32]bool{}
	r.Counts = newCounts()
	r.Noise = map[string]*Counts{}
	t.faults = newFaultTallies(run, r)
	for range t.seconds {
		r.Seconds = append(r.Seconds, Second{Counts: newCounts()})
	}
	for i := range w.Phases {
		phase := Phase{
			Measured: w.Phases[i].Measured(),
			From:     w.Begins(i).Seconds(),
			To:       w.Begins(i + 1).Seconds(),
			Counts:   newCounts(),
		}
		for _, chain := range run.Genesis.Chains {
			phase.Chains = append(phase.Chains, Chain{Name: chain.Name})
		}
		r.Phases = append(r.Phases, phase)
	}
	return t
}

// measuredSpans returns the measured phases, with neighbours joined.
func measuredSpans(w *workload.Workload) (spans []span) {
	for i := range w.Phases {
		if !w.Phases[i].Measured() {
			continue
		}
		if i == 0 || !w.Phases[i-1].Measured() {
			spans = append(spans, span{from: history.TimeOf(w.Begins(i))})
		}
		spans[len(spans)-1].to = history.TimeOf(w.Begins(i + 1))
	}
	return spans
}

func newCounts() Counts { return Counts{Refused: map[string]uint64{}} }

func (c *Counts) add(r *history.Request) {
	c.Offered++
	switch r.Outcome {
	case history.Promised:
		c.Receipts++
	case history.Refused:
		c.Refused[r.Refusal.String()]++
	default:
		c.Unanswered++
	}
}

// add counts a request. Requests must be added in the order in which they ended.
func (t *tally) add(r *history.Request) {
	if r.Kind != workload.Valid {
		if t.report.Noise[r.Kind.String()] == nil {
			t.report.Noise[r.Kind.String()] = new(newCounts())
		}
		t.report.Noise[r.Kind.String()].add(r)
		return
	}
	index := t.run.Workload.PhaseAt(r.Scheduled.Duration())
	phase := &t.report.Phases[index]
	phase.add(r)
	latency := r.Latency
	if t.isNeedlessRefusal(r) {
		latency = history.TimeOf(history.Timeout)
		if phase.Measured {
			t.report.NeedlessRefusals++
		}
	}
	t.report.Seconds[r.Scheduled/second].add(r)
	if phase.Measured {
		t.report.add(r)
		t.lateness.Add(r.Lateness)
	}
	if !r.AsksResults {
		t.addLatency(r, index, latency)
	} else if phase.Measured {
		t.addResults(r)
	}
	switch r.Outcome {
	case history.Promised:
		t.addReceipt(r, phase)
	case history.Refused:
		if phase.Measured {
			t.refusals.Add(r.Latency)
		}
		for i := range r.Legs {
			phase.Chains[r.Legs[i].Chain].LegsRefused++
		}
		if t.isOutwaited(r) {
			t.report.Seconds[r.Scheduled/second].Outwaited++
		}
	}
}

// isOutwaited reports whether a request that accepts only the next blocks got unavailable after one of them had closed.
func (t *tally) isOutwaited(r *history.Request) bool {
	const cutoffMs = 320 // A block closes this long before its seal, at the shipped tuning.
	return r.NextBlockOnly && r.Refusal == refusal.Unavailable && slices.ContainsFunc(r.Legs, func(leg history.Leg) bool {
		closedAt := func(at history.Time) promise.BlockNumber {
			return t.run.Genesis.BlockAt(int(leg.Chain), t.run.StartMs+at.Duration().Milliseconds()+cutoffMs)
		}
		return closedAt(r.Done()) > closedAt(r.Scheduled)
	})
}

// addLatency counts how long a request of the phase with that index has waited for its answer.
func (t *tally) addLatency(r *history.Request, index int, latency history.Time) {
	t.phases[index].Add(latency)
	t.seconds[r.Scheduled/second].Add(latency)
	isMeasured := t.report.Phases[index].Measured
	isCalm := isMeasured
	for i := range t.faults {
		isCalm = !t.faults[i].add(r.Scheduled, latency) && isCalm
	}
	if isCalm {
		t.calm.Add(latency)
	}
	if isMeasured {
		t.latency.Add(latency)
		t.windows[r.Scheduled.Since(t.measured[0].from)/windowLength].Add(latency)
	}
}

// addResults is addLatency for a measured request that has asked for results.
func (t *tally) addResults(r *history.Request) {
	if r.HasResults {
		t.results.Add(r.Latency)
	} else {
		t.results.Add(history.TimeOf(history.Timeout))
		t.report.WithoutResults++
	}
}

// isNeedlessRefusal reports whether a valid request was refused although the network had room for it. Admission must
// refuse what does not fit, and then the sender's later nonces too.
func (t *tally) isNeedlessRefusal(r *history.Request) bool {
	if r.Outcome != history.Refused {
		return false
	}
	if r.Refusal != refusal.NonceTooHigh {
		t.lacksCapacity[r.Sender] = r.Refusal.Kind() == refusal.NoCapacity
	}
	return !t.lacksCapacity[r.Sender]
}

func (t *tally) addReceipt(r *history.Request, phase *Phase) {
	var lastSeal history.Time
	for i := range r.Legs {
		phase.Chains[r.Legs[i].Chain].LegsPromised++
		lastSeal = max(lastSeal, t.run.Seal(&r.Legs[i]))
	}
	if len(r.Legs) == 1 {
		chain := &phase.Chains[r.Legs[0].Chain]
		if t.alone[chain] == nil {
			t.alone[chain] = new(Histogram)
		}
		t.alone[chain].Add(r.Latency)
	} else if phase.Measured {
		t.bundles.Add(r.Latency)
	}
	if phase.Measured {
		t.receipts.Add(r.Latency)
		t.toSeal.Add(lastSeal.Since(r.Scheduled))
	}
	hasNewEpoch := t.epoch != 0 && r.Receipt.Epoch > t.epoch
	t.epoch = max(t.epoch, r.Receipt.Epoch)
	for i := range t.faults {
		t.faults[i].addReceipt(r.Done(), lastSeal, hasNewEpoch)
	}
	t.report.Seconds[min(int(r.Done()/second), len(t.seconds)-1)].Arrived++
	t.endGap(r.Done())
}

// endGap ends the current gap between receipts, and counts it against the measured phases and the faults that it
// overlaps.
func (t *tally) endGap(at history.Time) {
	gap := span{t.lastReceipt, max(t.lastReceipt, at)}
	t.lastReceipt = gap.to
	began := &t.report.Seconds[min(int(gap.from/second), len(t.seconds)-1)]
	began.GapMs = max(began.GapMs, ms(gap.to-gap.from))
	for _, measured := range t.measured {
		t.report.LongestGapMs = max(t.report.LongestGapMs, ms(gap.overlap(measured)))
	}
	for i := range t.faults {
		t.faults[i].addGap(gap)
	}
}

// finish computes the percentiles and the rates, once every request has been added.
func (t *tally) finish() {
	r := t.report
	t.endGap(history.TimeOf(t.run.Workload.Duration()))
	var measured history.Time
	for _, s := range t.measured {
		measured += s.to - s.from
	}
	if measured > 0 {
		r.ReceiptsPerSecond = float64(r.Receipts) / measured.Duration().Seconds()
	}
	r.LatencyMs = t.latency.percentiles()
	r.ResultLatencyMs = t.results.percentiles()
	r.LatenessMs = t.lateness.percentiles()
	r.ReceiptLatencyMs, r.BundleLatencyMs = t.receipts.percentiles(), t.bundles.percentiles()
	r.RefusalLatencyMs = t.refusals.percentiles()
	r.ToSealMs = map[string]float64{"p50": t.toSeal.Ms(0.5), "p99": t.toSeal.Ms(0.99)}
	for i := range t.windows {
		r.LatencyMs["worstWindowP99"] = max(r.LatencyMs["worstWindowP99"], t.windows[i].Ms(0.99))
	}
	for i := range t.phases {
		r.Phases[i].LatencyMs = t.phases[i].percentiles()
	}
	for chain, latency := range t.alone {
		chain.LatencyMs = latency.percentiles()
	}
	r.Seconds = r.Seconds[:len(r.Seconds)-1] // The last second is not a whole one.
	for i := range r.Seconds {
		r.Seconds[i].LatencyMs = t.seconds[i].percentiles()
	}
	r.CalmLatencyMs = t.calm.percentiles()
	for i := range t.faults {
		t.faults[i].finish(t.seconds)
	}
}
