// Package history is the evidence of a run: what clients sent and got back, and what the network said meanwhile.
// It records and never judges. A history is a set of streams, each in an order that lets a reader join them in
// bounded memory. It holds no transaction bodies.
package history

import (
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// What clients keep to, and readers rely on.
const (
	// Timeout is when a client gives up on a request, counted from its scheduled time.
	Timeout = 10 * time.Second
	// MaxEcho is the longest that a duplicate or a conflict is scheduled after the request that it refers to.
	MaxEcho = 3 * time.Second
)

// A History is one run. Open fills it from disk.
type History struct {
	Run
	Requests   iter.Seq[*Request]     // of all clients, by Done
	Blocks     []iter.Seq[*Block]     // by chain; each by number
	Settlement iter.Seq[*Settlement]  // by height
	Sightings  iter.Seq[*Observation] // by time
	Collateral iter.Seq[*Collateral]
	Balances   iter.Seq[*Balance]
	Usage      iter.Seq[*Usage]
}

// A Run describes the rest.
type Run struct {
	Genesis  *genesis.Genesis   `json:"genesis"`
	Workload *workload.Workload `json:"workload"`
	StartMs  int64              `json:"startMs"` // of the first phase, in Unix milliseconds
	Share    int                `json:"share"`   // from 0; share 0 also watches the network
	Shares   int                `json:"shares"`
	Faults   []Fault            `json:"faults"`
}

// A Fault is one that was really done.
type Fault struct {
	workload.Fault
	Nodes []string `json:"nodes"`
	// ReadyMs lasts from the restart until /readyz answers 200, on the slowest of the nodes that the fault restarted.
	// It is absent if there were none, or if one did not get ready.
	ReadyMs *float64 `json:"readyMs,omitempty"`
}

// A Time is microseconds since the first phase began, or a span of them.
type Time uint64

// TimeOf converts a duration. Moments before the start count as the start.
func TimeOf(d time.Duration) Time { return Time(max(0, d.Microseconds())) }

// Duration converts t back.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// Since returns the span from earlier to t, or zero.
func (t Time) Since(earlier Time) Time { return t - min(t, earlier) }

// Start returns when the first phase begins, with a reading of the monotonic clock.
func (r *Run) Start() time.Time {
	now := time.Now()
	return now.Add(time.UnixMilli(r.StartMs).Sub(now))
}

// At converts Unix milliseconds.
func (r *Run) At(unixMs int64) Time { return Time(max(0, unixMs-r.StartMs) * 1000) }

// Seal returns when a leg's block is due.
func (r *Run) Seal(leg *Leg) Time { return r.At(r.Genesis.SealMs(int(leg.Chain), leg.Block)) }
