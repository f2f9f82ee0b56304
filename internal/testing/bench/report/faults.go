package report

import (
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// settleTime is how long the network may take to work around a fault, or to get over it.
const settleTime = 3 * second

// A faultTally fills in what clients saw of one fault.
type faultTally struct {
	*Fault
	// lasts is the fault's own time, and affected the time until the next fault.
	lasts, affected span
	settled         Histogram
}

func newFaultTallies(run *history.Run, r *Report) []faultTally {
	end := history.TimeOf(run.Workload.Duration())
	r.Faults = make([]Fault, len(run.Faults))
	tallies := make([]faultTally, len(run.Faults))
	for i, fault := range run.Faults {
		r.Faults[i].Fault = fault
		whole := span{history.TimeOf(workload.Seconds(fault.At)), end}
		f := &tallies[i]
		*f = faultTally{Fault: &r.Faults[i], lasts: whole, affected: whole}
		if fault.For != nil {
			f.lasts.to = history.TimeOf(workload.Seconds(fault.At + *fault.For))
		}
		for _, other := range run.Faults {
			if other.At > fault.At {
				f.affected.to = min(f.affected.to, history.TimeOf(workload.Seconds(other.At)))
			}
		}
	}
	return tallies
}

// add counts the latency of a request, and reports whether the fault may have touched it.
func (f *faultTally) add(scheduled, latency history.Time) (isTouched bool) {
	if (span{f.lasts.from + settleTime, f.lasts.to}).has(scheduled) {
		f.settled.Add(latency)
	}
	return span{f.lasts.from, f.lasts.to + settleTime}.has(scheduled)
}

func (f *faultTally) addReceipt(arrived, lastSeal history.Time, hasNewEpoch bool) {
	if arrived <= f.lasts.from && f.lasts.from < lastSeal {
		f.Outstanding++
	}
	if hasNewEpoch && f.lasts.has(arrived) {
		f.LeaderChanges++
	}
	if f.For != nil && f.BackMs == nil && arrived >= f.lasts.to {
		f.BackMs = new(ms(arrived - f.lasts.to))
	}
}

func (f *faultTally) addGap(gap span) {
	if gap.overlap(f.affected) > 0 {
		f.GapMs = max(f.GapMs, ms(gap.to-gap.from))
	}
}

// finish takes the latencies of each second of the run.
func (f *faultTally) finish(seconds []Histogram) {
	if f.settled.count > 0 {
		f.SettledLatencyMs = f.settled.percentiles()
	}
	for i := (f.lasts.from + second - 1) / second; int(i) < len(seconds) && f.RecoveryMs == nil; i++ {
		if h := &seconds[i]; h.count > 0 && h.Ms(0.99) < recoveredMs {
			f.RecoveryMs = new(ms(i*second - f.lasts.from))
		}
	}
}
