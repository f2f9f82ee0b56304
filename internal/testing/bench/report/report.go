// Package report turns a history into the bench report of docs/api.md, and a summary for people. Every figure
// comes from the requests themselves, so the report of several load generators is as exact as that of one.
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
	ReceiptsPerSecond float64            `json:"receiptsPerSecond"`
	LatencyMs         map[string]float64 `json:"latencyMs"`
	LatenessMs        map[string]float64 `json:"latenessMs"`       // the part of the latency before a request was first written
	RefusalLatencyMs  map[string]float64 `json:"refusalLatencyMs"` // LatencyMs is of all requests, however they ended
	StolenCores       float64            `json:"stolenCores"`      // from a load generator's virtual machine, in the worst second
	ToSealMs          map[string]float64 `json:"toSealMs"`
	LongestGapMs      float64            `json:"longestGapMs"`
	Faults            []Fault            `json:"faults"`
	Stages            []Stage            `json:"stages"`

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

	// By role, summed over its nodes. Nodes has each node's own figures.
	Cores         map[string]float64 `json:"cores"`
	PeakMemoryMiB map[string]float64 `json:"peakMemoryMiB"`
	DiskMiB       map[string]float64 `json:"diskMiB"`
	WrittenMBps   map[string]float64 `json:"writtenMBps"`
	SentMBps      map[string]float64 `json:"sentMBps"` // only of roles whose nodes all have hosts of their own
	ReceivedMBps  map[string]float64 `json:"receivedMBps"`
	Nodes         map[string]*Usage  `json:"nodes"`

	Search *Search `json:"search,omitempty"` // that chose this run
}

// Counts says how requests ended. A garbled answer counts as none.
type Counts struct {
	Offered    uint64            `json:"offered"`
	Receipts   uint64            `json:"receipts"`
	Unanswered uint64            `json:"unanswered"`
	Refused    map[string]uint64 `json:"refused"`
}

// A Fault is one that was done, and what clients felt from then until the next.
type Fault struct {
	history.Fault
	Outstanding uint64  `json:"outstanding"` // promises that clients held, with a block still to seal
	GapMs       float64 `json:"gapMs"`
	// RecoveryMs lasts until the first whole second of the run with a p99 under 15 ms begins; null if none does.
	RecoveryMs *float64 `json:"recoveryMs"`
}

// Others counts the verdicts on promises that no client of the run holds: those of other clients, and those whose
// receipt never arrived.
type Others struct {
	Honored uint64 `json:"honored"`
	Broken  uint64 `json:"broken"`
}

// Misses counts the legs that missed on one chain, of promises that were asked for in a stretch of seconds.
type Misses struct {
	Chain        string `json:"chain"`
	From         int    `json:"from"`
	To           int    `json:"to"`
	Legs         int    `json:"legs"`
	PaidWithinMs uint64 `json:"paidWithinMs"` // of their seals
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
	Arrived   uint64             `json:"arrived"` // receipts that came in it, whenever they were asked for
}

// A Chain is one rollup in one phase. A block belongs to the phase in which its legs were, on average, asked for.
type Chain struct {
	Name         string  `json:"name"`
	LegsPromised uint64  `json:"legsPromised"`
	LegsRefused  uint64  `json:"legsRefused"`
	Blocks       int     `json:"blocks"`
	MeanFull     float64 `json:"meanFull"` // of the gas limit
	MedianFull   float64 `json:"medianFull"`
	MostFull     float64 `json:"mostFull"`
}

// Of audits and measures h, in one pass.
func Of(h history.History) *Report {
	r := &Report{Workload: h.Workload.Name, Seed: h.Workload.Seed, Rate: h.Workload.PeakRate()}
	t, requests := newTally(&h.Run, r), h.Requests
	h.Requests = func(yield func(*history.Request) bool) {
		for request := range requests {
			if t.add(request); !yield(request) {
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

func (r *Report) addVerdicts(run *history.Run, result *audit.Result) {
	r.Violations, r.LeaderChanges = result.Violations(), max(0, len(result.Epochs)-1)
	r.Honored, r.Broken, r.Paid = result.Own.Honored, result.Own.Broken, result.Own.Paid.Dec()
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
		name, firstReceiptAt := run.Genesis.Chains[miss.Chain].Name, result.FirstReceipt[miss].Duration().Seconds()
		if last := len(r.Misses) - 1; last < 0 || r.Misses[last].Chain != name || r.Misses[last].To != miss.Second {
			r.Misses = append(r.Misses, Misses{Chain: name, From: miss.Second, FirstReceiptAt: firstReceiptAt})
		}
		stretch := &r.Misses[len(r.Misses)-1]
		stretch.To, stretch.Legs = miss.Second+1, stretch.Legs+result.Misses[miss]
		stretch.FirstReceiptAt = min(stretch.FirstReceiptAt, firstReceiptAt)
		stretch.PaidWithinMs = max(stretch.PaidWithinMs, result.PaidWithin[miss])
	}
}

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
		chain.Blocks, chain.MedianFull, chain.MostFull = len(full), full[len(full)/2], full[len(full)-1]
		for _, fraction := range full {
			chain.MeanFull += fraction / float64(len(full))
		}
	}
}
