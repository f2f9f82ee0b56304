// Package report turns a history into the bench report of workloads/report.md, and into a summary for people. Every figure
// comes from the requests themselves, so the report of several load generators is as exact as that of one.
//
// report.go defines the report. tally.go and faults.go compute the figures that come from requests, and usage.go and stages.go those
// that come from the nodes' metrics. summary.go prints the text, and page.go and chart.go draw the HTML page. search.go
// searches for the highest rate that meets a latency target.
package report

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/audit"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A Report covers the measured phases and leaves noise out, unless a field says otherwise.
type Report struct {
	Workload string  `json:"workload"`
	Seed     int64   `json:"seed"`
	Rate     float64 `json:"rate"` // the workload's peak
	Counts
	ReceiptsPerSecond float64 `json:"receiptsPerSecond"`
	// NeedlessRefusals counts the refusals for which a lack of capacity is no reason.
	NeedlessRefusals uint64 `json:"needlessRefusals"`
	// LatencyMs covers all requests. One that is unanswered, or needlessly refused, counts as the timeout.
	LatencyMs map[string]float64 `json:"latencyMs"`
	// ReceiptLatencyMs covers the requests that got a receipt, and BundleLatencyMs those of them with several legs.
	ReceiptLatencyMs map[string]float64 `json:"receiptLatencyMs"`
	BundleLatencyMs  map[string]float64 `json:"bundleLatencyMs"`
	// ResultLatencyMs covers the requests that ask for results, which LatencyMs leaves out. WithoutResults counts those that were
	// refused, or lacked a result. Each counts as the timeout.
	ResultLatencyMs map[string]float64 `json:"resultLatencyMs"`
	WithoutResults  uint64             `json:"withoutResults"`
	// CalmLatencyMs is LatencyMs without the requests that were made during a fault, or in the settleTime after it.
	CalmLatencyMs map[string]float64 `json:"calmLatencyMs"`
	// LatenessMs is the part of the latency before a request was first written to a socket.
	LatenessMs map[string]float64 `json:"latenessMs"`
	// RefusalLatencyMs covers the refused requests alone.
	RefusalLatencyMs map[string]float64 `json:"refusalLatencyMs"`
	// StolenCores is the CPU that a load generator's virtual machine wanted and was not given, in the worst second.
	StolenCores  float64            `json:"stolenCores"`
	ToSealMs     map[string]float64 `json:"toSealMs"`
	LongestGapMs float64            `json:"longestGapMs"`
	Faults       []Fault            `json:"faults"`
	Stages       []Stage            `json:"stages"`
	Leader       Leader             `json:"leader"`

	// These cover the whole run.
	LeaderChanges int                `json:"leaderChanges"`
	Honored       uint64             `json:"honored"`
	Broken        uint64             `json:"broken"`
	Paid          string             `json:"paid"`
	Others        Others             `json:"others"`
	ToPaymentMs   map[string]float64 `json:"toPaymentMs"`
	Misses        []Misses           `json:"misses"`
	Noise         map[string]*Counts `json:"noise"`
	Phases        []Phase            `json:"phases"`
	Seconds       []Second           `json:"seconds"`
	Violations    []string           `json:"violations"`

	// These figures are by role, summed over the role's nodes. Nodes has each node's own figures.
	Cores         map[string]float64 `json:"cores"`
	PeakMemoryMiB map[string]float64 `json:"peakMemoryMiB"`
	DiskMiB       map[string]float64 `json:"diskMiB"`
	WrittenMBps   map[string]float64 `json:"writtenMBps"`
	SentMBps      map[string]float64 `json:"sentMBps"` // only for roles whose nodes have their own hosts
	ReceivedMBps  map[string]float64 `json:"receivedMBps"`
	Nodes         map[string]*Usage  `json:"nodes"`

	Search *Search `json:"search,omitempty"` // the search that chose this run, if any
}

// Counts says how requests ended. A request with a garbled answer counts as unanswered.
type Counts struct {
	Offered    uint64            `json:"offered"`
	Receipts   uint64            `json:"receipts"`
	Unanswered uint64            `json:"unanswered"`
	Refused    map[string]uint64 `json:"refused"`
}

// A Fault is an injected fault, and its effect on clients from then until the next fault.
type Fault struct {
	history.Fault
	Outstanding uint64  `json:"outstanding"` // promises that clients held, with a block still to seal
	GapMs       float64 `json:"gapMs"`
	// RecoveryMs is the time from the fault to the start of the first whole second with a p99 under 15 ms. It is null
	// if the run has no such second.
	RecoveryMs *float64 `json:"recoveryMs"`
	// BackMs is the time from the fault's end to the next receipt.
	BackMs *float64 `json:"backMs,omitempty"`
	// LeaderChanges counts the new epochs that receipts showed while the fault lasted.
	LeaderChanges int `json:"leaderChanges"`
	// SettledLatencyMs covers the requests from settleTime after the fault's start until its end.
	SettledLatencyMs map[string]float64 `json:"settledLatencyMs,omitempty"`
}

// Others counts the verdicts on promises that no client of the run holds: those of other clients, and those whose
// receipt never arrived.
type Others struct {
	Honored uint64 `json:"honored"`
	Broken  uint64 `json:"broken"`
}

// Misses counts the legs that missed their block on one chain, of the promises requested from second From until second
// To.
type Misses struct {
	Chain        string `json:"chain"`
	From         int    `json:"from"`
	To           int    `json:"to"`
	Legs         int    `json:"legs"`
	PaidWithinMs uint64 `json:"paidWithinMs"` // the longest time from a missed seal to its payment
	// FirstReceiptAt is when a client first held one of these receipts, in seconds of the run.
	FirstReceiptAt float64 `json:"firstReceiptAt"`
}

// A Phase covers the valid requests that were scheduled in it.
type Phase struct {
	Measured bool    `json:"measured"`
	From     float64 `json:"from"`
	To       float64 `json:"to"`
	Counts
	LatencyMs map[string]float64 `json:"latencyMs"`
	Chains    []Chain            `json:"chains"`
}

// A Second covers the valid requests that were scheduled in it.
type Second struct {
	Counts
	LatencyMs map[string]float64 `json:"latencyMs"`
	Arrived   uint64             `json:"arrived"` // receipts that arrived in this second, whenever requested
	GapMs     float64            `json:"gapMs"`   // the longest gap between receipts that began in this second
	// Outwaited counts the requests that got unavailable after their only block had closed.
	Outwaited uint64 `json:"outwaited"`
}

// A Chain holds one rollup's figures in one phase. A block belongs to the phase that contains the mean scheduled time
// of its legs.
type Chain struct {
	Name         string  `json:"name"`
	LegsPromised uint64  `json:"legsPromised"`
	LegsRefused  uint64  `json:"legsRefused"`
	Blocks       int     `json:"blocks"`
	MeanFull     float64 `json:"meanFull"` // as a fraction of the gas limit
	MedianFull   float64 `json:"medianFull"`
	MostFull     float64 `json:"mostFull"`
	// LatencyMs is that of the receipts whose only leg is on this chain.
	LatencyMs map[string]float64 `json:"latencyMs,omitempty"`
}

// Of audits and measures h in one pass, and returns the report.
func Of(h history.History) *Report {
	r := &Report{Workload: h.Workload.Name, Seed: h.Workload.Seed, Rate: h.Workload.PeakRate()}
	t := newTally(&h.Run, r)
	requests := h.Requests
	h.Requests = func(yield func(*history.Request) bool) {
		for request := range requests {
			t.add(request)
			if !yield(request) {
				return
			}
		}
	}
	result := audit.Check(&h)
	t.finish()
	r.addVerdicts(&h.Run, result)
	r.addBlocks(&h.Run, result.Blocks)
	r.addUsage(&h)
	return r
}

// JSON returns the text of the report's file.
func (r *Report) JSON() ([]byte, error) {
	text, err := json.MarshalIndent(r, "", "  ")
	return append(text, '\n'), err
}

// addVerdicts adds the audit's violations and verdicts. It joins a chain's misses in consecutive seconds into one item.
func (r *Report) addVerdicts(run *history.Run, result *audit.Result) {
	r.Violations = result.Violations()
	r.LeaderChanges = max(0, len(result.Epochs)-1)
	r.Honored = result.Own.Honored
	r.Broken = result.Own.Broken
	r.Paid = result.Own.Paid.Dec()
	r.Others = Others{result.All.Honored - r.Honored, result.All.Broken - r.Broken}
	var toPayment Histogram
	for waitMs, count := range result.ToPayment {
		for range count {
			toPayment.Add(history.TimeOf(time.Duration(waitMs) * time.Millisecond))
		}
	}
	r.ToPaymentMs = map[string]float64{"p50": toPayment.Ms(0.5), "max": toPayment.Ms(1)}

	r.Misses = []Misses{}
	for _, miss := range slices.SortedFunc(maps.Keys(result.Misses), audit.Miss.Compare) {
		name := run.Genesis.Chains[miss.Chain].Name
		firstReceiptAt := result.FirstReceipt[miss].Duration().Seconds()
		if last := len(r.Misses) - 1; last < 0 || r.Misses[last].Chain != name || r.Misses[last].To != miss.Second {
			r.Misses = append(r.Misses, Misses{Chain: name, From: miss.Second, FirstReceiptAt: firstReceiptAt})
		}
		period := &r.Misses[len(r.Misses)-1]
		period.To = miss.Second + 1
		period.Legs += result.Misses[miss]
		period.FirstReceiptAt = min(period.FirstReceiptAt, firstReceiptAt)
		period.PaidWithinMs = max(period.PaidWithinMs, result.PaidWithin[miss])
	}
}

// addBlocks adds how full each chain's blocks were in each phase.
func (r *Report) addBlocks(run *history.Run, blocks []audit.Fill) {
	fills := map[*Chain][]float64{}
	for _, b := range blocks {
		if asked := b.Asked.Duration(); asked > 0 && asked < run.Workload.Duration() {
			chain := &r.Phases[run.Workload.PhaseAt(asked)].Chains[b.Chain]
			fills[chain] = append(fills[chain], float64(b.GasUsed)/float64(run.Genesis.Chains[b.Chain].GasLimit))
		}
	}
	for chain, full := range fills {
		slices.Sort(full)
		chain.Blocks = len(full)
		chain.MedianFull = full[len(full)/2]
		chain.MostFull = full[len(full)-1]
		for _, fraction := range full {
			chain.MeanFull += fraction / float64(len(full))
		}
	}
}
