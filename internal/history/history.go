// Package history is the evidence of a run: what clients sent and got back, and what the network said meanwhile.
// It records and never judges. A history is a set of streams, each in an order that lets a reader join them in
// bounded memory. It holds no transaction bodies.
package history

import (
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
	"github.com/keelhaul/keelhaul/internal/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// What clients keep to, and readers rely on.
const (
	// Timeout is when a client gives up on a request, counted from its scheduled time.
	Timeout = 10 * time.Second
	// MaxEcho is the longest that a duplicate or a conflict is scheduled after the request that it refers to.
	MaxEcho = 3 * time.Second
)

// A History is one run. A simulation can fill it from slices; Open fills it from disk.
type History struct {
	Run
	Requests   iter.Seq[*Request]    // of all clients, by Done
	Blocks     []iter.Seq[*Block]    // by chain; each by number
	Settlement iter.Seq[*Settlement] // by height
	Sightings  iter.Seq[*Sighting]   // by time
	Collateral iter.Seq[*Collateral]
	Balances   iter.Seq[*Balance]
	Usage      iter.Seq[*Usage]
}

// A Run describes the rest.
type Run struct {
	Genesis  *config.Genesis    `json:"genesis"`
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

// An Outcome is how a request ended.
type Outcome uint8

// The outcomes. Histories hold their values.
const (
	Unanswered Outcome = iota
	Promised           // with a receipt that the client verified
	Refused
	Garbled // an answer that was neither a documented refusal nor a valid receipt for this request
)

// A Request is one request and its end.
type Request struct {
	Kind      workload.Kind
	Sender    uint32
	Scheduled Time
	Lateness  Time // until the client first wrote it to a socket
	Latency   Time // until the client held the answer; Timeout if it never did
	Attempts  uint32
	Outcome   Outcome
	Refusal   refusal.Reason
	Problem   string // with Garbled
	Legs      []Leg
	Receipt   *Receipt `rlp:"nil"`
}

// Done returns when the request ended.
func (r *Request) Done() Time { return r.Scheduled + r.Latency }

// A Leg is one transaction, and with a receipt also its promised place.
type Leg struct {
	Chain     uint8 // index in the genesis
	Nonce     uint32
	Gas       uint32
	Bytes     uint32
	Recipient uint32
	Hash      common.Hash
	Position  uint32
	Block     uint64
}

// A Receipt holds what the legs do not already say of a promise.
type Receipt struct {
	Sequence, Epoch, Deadline uint64
	Penalty                   uint256.Int
	Beneficiary               common.Address
}

// ID returns the request's id. Clients use the zero salt.
func (r *Request) ID() common.Hash {
	hashes := make([]common.Hash, 0, promise.MaxLegs)
	for i := range r.Legs {
		hashes = append(hashes, r.Legs[i].Hash)
	}
	return promise.RequestID(hashes, common.Hash{})
}

// PromiseHash returns the hash of the promise that the request got.
func (r *Request) PromiseHash(g *config.Genesis) common.Hash {
	p := promise.Promise{
		Sequence: r.Receipt.Sequence, RequestID: r.ID(), Beneficiary: r.Receipt.Beneficiary,
		Penalty: r.Receipt.Penalty, Deadline: r.Receipt.Deadline,
	}
	for _, leg := range r.Legs {
		p.Legs = append(p.Legs, promise.Leg{ChainID: g.Chains[leg.Chain].ChainID, BlockNumber: leg.Block, Position: leg.Position, TxHash: leg.Hash})
	}
	return p.Hash()
}

// A Block is a final rollup block, as its own chain gave it.
type Block struct {
	Hash common.Hash
	protocol.RollupBlock
}

// A Settlement is one settlement block's header, from a member, with its verdicts, from an oracle.
type Settlement struct {
	Height           uint64
	Hash, ParentHash common.Hash
	TimeMs           uint64
	Final            []Final
	Digest           common.Hash
	Honored          []Range
	Broken           []Broken
	Lookups          []Lookup
}

// A Final is a rollup block that a settlement block makes final.
type Final struct {
	Chain  uint8
	Number uint64
	Hash   common.Hash
}

// A Range is Count sequence numbers from First.
type Range struct{ First, Count uint64 }

// Broken is the verdict on a broken promise.
type Broken struct {
	Sequence    uint64
	PromiseHash common.Hash
	Beneficiary common.Address
	Paid        uint256.Int
	MissedLegs  []uint64
}

// A Lookup is what keelhaul_getVerdict said of one of the block's promises, asked for by its hash.
type Lookup struct {
	Sequence   uint64
	Status     string
	Paid       uint256.Int
	MissedLegs []uint64
	Height     uint64
}

// A Subject is what a sighting is about.
type Subject uint8

// The subjects. Histories hold their values.
const (
	OracleDigest Subject = iota // Hash, after settlement block Number
	FinalBlock                  // Hash, of Chain's block Number, read again later
	Leader                      // of epoch Number
	Outage                      // so many nodes were down that nobody is owed a promise
)

// A Sighting is one thing that a node said when it was polled.
type Sighting struct {
	At      Time
	Subject Subject
	Node    string
	Chain   uint8
	Number  uint64
	Hash    common.Hash
}

// Collateral is the ledger after a settlement block.
type Collateral struct {
	Height                               uint64
	Escrow, Reserved, Bond, Burned, Debt uint256.Int
}

// A Balance is what an address had been paid when the run ended. A run's accounts are new, so they began with nothing.
type Balance struct {
	Address common.Address
	Paid    uint256.Int
}

// Usage is a sample of one process.
type Usage struct {
	At                     Time
	Node, Role             string
	MemoryBytes, DiskBytes uint64

	// These count from the process's start.
	CPU          Time
	WrittenBytes uint64 // to disk
	Buckets      []Bucket

	// These are its host's, and zero unless it is the only node there.
	SentBytes, ReceivedBytes uint64

	// Only of a load generator: the CPU time that its machine, if virtual, wanted and was not given.
	Stolen Time `rlp:"optional"`
}

// A Bucket counts the times that a stage took at most Within. A stage's buckets ascend to one without a bound.
type Bucket struct {
	Stage  uint8 // index in Stages
	Within Time  // zero for no bound
	Count  uint64
}

// Stages are the parts of a request's latency that nodes measure. Histories hold their indexes.
var Stages = []struct {
	Role         config.Role
	Name, Metric string
}{
	{config.Gateway, "decode", "keelhaul_gateway_decode_seconds"},
	{config.Gateway, "forward", "keelhaul_gateway_forward_seconds"},
	{config.Sequencer, "queue", "keelhaul_sequencer_queue_seconds"},
	{config.Sequencer, "replication", "keelhaul_sequencer_replication_seconds"},
	{config.Sequencer, "fsync", "keelhaul_log_fsync_seconds"},
	{config.Sequencer, "admission", "keelhaul_sequencer_admission_seconds"},
	{config.Sequencer, "signing", "keelhaul_sequencer_signing_seconds"},
	{config.Gateway, "reply", "keelhaul_gateway_reply_seconds"},
}
