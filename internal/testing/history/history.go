// Package history stores the evidence of a run: what clients sent and received, and what the network reported
// meanwhile. It records and never judges. A history is a set of streams, each in an order that lets a reader join them
// in bounded memory. It holds no transaction bodies.
//
// Items are encoded as RLP, so the order and the types of their fields are part of the format. request.go, network.go
// and usage.go define the items. write.go writes one load generator's history, and read.go merges the histories of all
// the load generators of a run.
package history

import (
	"iter"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// The load generator keeps to these limits, and the audit relies on them.
const (
	// Timeout is when a client gives up on a request, counted from its scheduled time.
	Timeout = 10 * time.Second
	// MaxEcho is the longest that a duplicate or a conflict is scheduled after the request that it refers to.
	MaxEcho = 3 * time.Second
)

// A History is one run. Open fills it from disk.
type History struct {
	Run
	Requests     iter.Seq[*Request]     // all clients' requests, in order of Done
	Blocks       []iter.Seq[*Block]     // one stream for each chain, in order of block number
	Settlement   iter.Seq[*Settlement]  // in order of height
	Observations iter.Seq[*Observation] // in order of time
	Collateral   iter.Seq[*Collateral]
	Balances     iter.Seq[*Balance]
	Usage        iter.Seq[*Usage]
}

// A Run describes the network, the workload and the faults of a run. A share is the part of the load that one load
// generator sends.
type Run struct {
	Genesis  *genesis.Genesis   `json:"genesis"`
	Workload *workload.Workload `json:"workload"`
	StartMs  int64              `json:"startMs"` // when the first phase begins, in Unix milliseconds
	Share    int                `json:"share"`   // counts from 0; share 0 also watches the network
	Shares   int                `json:"shares"`
	Faults   []Fault            `json:"faults"`
	// Registry has the record's chains at the end of the run. A Reader's Genesis has its changes to the genesis's chains.
	Registry *genesis.Registry `json:"registry,omitzero"`
	// Supplies are read at the end of the run, on a test network that has never burned fees.
	Supplies []Supply `json:"supplies,omitempty"`
	// SuppliesError says why some of them could not be read.
	SuppliesError string `json:"suppliesError,omitempty"`
}

// A Supply is what all accounts of a simulated chain's node have gained together, and what the ledger has paid to its chain.
type Supply struct {
	Node   string       `json:"node"`
	Gain   *uint256.Int `json:"gain"`
	PaidIn *uint256.Int `json:"paidIn"`
}

// A Fault is a fault of the workload that was injected, with the nodes that it hit.
type Fault struct {
	workload.Fault
	Nodes []string `json:"nodes"`
	// ReadyMs is the time from the restart until /readyz answers 200, on the slowest of the nodes that the fault
	// restarted. It is absent if no node was restarted, or if one did not become ready.
	ReadyMs *float64 `json:"readyMs,omitempty"`
}

// A Time is a number of microseconds: either since the first phase began, or between two moments.
type Time uint64

// TimeOf converts a duration. Moments before the start count as the start.
func TimeOf(d time.Duration) Time { return Time(max(0, d.Microseconds())) }

// Duration converts t to a time.Duration.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// Since returns the time from earlier to t, or zero if earlier is after t.
func (t Time) Since(earlier Time) Time { return t - min(t, earlier) }

// Start returns when the first phase begins, with a reading of the monotonic clock.
func (r *Run) Start() time.Time {
	now := time.Now()
	return now.Add(time.UnixMilli(r.StartMs).Sub(now))
}

// At converts Unix milliseconds to a Time. Moments before the start count as the start.
func (r *Run) At(unixMs int64) Time { return Time(max(0, unixMs-r.StartMs) * 1000) }

// Seal returns when a leg's block is due.
func (r *Run) Seal(leg *Leg) Time { return r.At(r.Genesis.SealMs(int(leg.Chain), leg.Block)) }
