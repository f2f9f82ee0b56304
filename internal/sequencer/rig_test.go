package sequencer

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A rig is a sequencer that leads a log of its own, and whose messages go nowhere. Behaviour that takes several
// replicas is tested with a cluster, and in package sim.
type rig struct {
	*Sequencer
	host *recordingHost
	now  time.Time
}

// A recordingHost records what a rig's sequencer sends. It has only the methods that such a sequencer calls.
type recordingHost struct {
	raftlog.Host
	writes        int
	answered      []*protocol.Submit
	oldestWaiting map[string]protocol.FrameID
	grant         protocol.Grant    // the last for the gateway a
	lastPing      map[string]uint64 // its ID, by node
}

func (h *recordingHost) Send(to string, message any) {
	switch m := message.(type) {
	case *protocol.Heartbeat:
		h.oldestWaiting[to] = m.OldestWaiting
		if to == "a" {
			h.grant = m.Grant
		}
	case *protocol.Ping:
		h.lastPing[to] = m.ID
	}
}

func (h *recordingHost) Reply(r *answer.Draft) {
	joined := *r.Submit
	joined.Requests = bytes.Join(r.Pieces, nil)
	h.answered = append(h.answered, &joined)
}

func (*recordingHost) Gateways() []string { return []string{"a", "b"} }

func (*recordingHost) BeginLog(epochs.Log) {}

func (*recordingHost) Proposing() {}

func (*recordingHost) SendLegs(string, *protocol.Legs) {}

func (*recordingHost) Decided(raftlog.EntryID) {}

func (*recordingHost) Wake() {}

func (h *recordingHost) Write(storage.Write) { h.writes++ }

func (*recordingHost) Check([][]byte) *intake.Check { return nil }

// newRig returns a rig whose sequencer serves, with the default genesis and tuning and an empty escrow. The network has
// the sequencers "leader" and "follower" and the gateways "a" and "b", but "leader" is the only member of the Raft
// group. No chain has answered a Ping yet.
func newRig(t *testing.T) *rig {
	host := &recordingHost{oldestWaiting: map[string]protocol.FrameID{}, lastPing: map[string]uint64{}}
	r := &rig{host: host, now: time.Unix(1e9, 0)}
	network := &config.Network{Genesis: genesis.Default(r.now)}
	quiet := slog.New(slog.DiscardHandler)
	network.Tuning = config.DefaultTuning()
	network.Nodes = []config.Node{
		{Name: "leader", Role: config.Sequencer},
		{Name: "follower", Role: config.Sequencer},
		{Name: "a", Role: config.Gateway},
		{Name: "b", Role: config.Gateway},
	}
	r.Sequencer = New(network, "leader", epochs.Log{}, 1, r.host, quiet)
	c := raftlog.Config{
		Members:         []string{"leader"},
		Self:            "leader",
		ElectionTimeout: network.Tuning.Election,
		CheckpointEvery: time.Hour,
		CheckpointBytes: 1 << 40,
		Log:             quiet,
	}
	replica, err := raftlog.New(r.now, c, storage.Stored{}, r.host, r.Sequencer)
	if err != nil {
		t.Fatal(err)
	}
	r.Attach(replica)
	r.run(timing.HeartbeatInterval)
	nothing := &protocol.HighestSequence{Ticket: r.Replica.Trust().Incarnations}
	for _, chain := range network.Genesis.Chains {
		r.Receive(r.now, chain.Name, nothing)
	}
	r.Receive(r.now, "follower", nothing)
	status := protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()),
		Escrow:  new(uint256.Int),
		Eras:    protocol.Eras{Last: 1, Ticket: r.Replica.Trust().Incarnations},
		Chains:  make([]protocol.ChainFinality, r.chains.Count()),
	}
	r.Receive(r.now, "settlement", new(status))
	r.run(timing.SilentChainWait)
	status.Eras.Held.Basis = r.log.FirstBasis()
	r.Receive(r.now, "settlement", &status)
	r.run(timing.SilentChainWait)
	if !r.Serving() {
		t.Fatal("the sequencer does not serve")
	}
	return r
}

// run advances the clock by d, with a tick and a flush after each timing.HeartbeatInterval.
func (r *rig) run(d time.Duration) {
	for range d / timing.HeartbeatInterval {
		r.now = r.now.Add(timing.HeartbeatInterval)
		r.Tick(r.now)
		r.flush()
	}
}

// flush lets the sequencer act, and the disk finish its writes.
func (r *rig) flush() {
	r.Flush(r.now)
	writes := r.host.writes
	r.host.writes = 0
	r.Replica.Synced(r.now, writes)
}

// submit sends a frame of that size, which the book will refuse as malformed.
func (r *rig) submit(gateway string, incarnation, session, frame uint64, size int) *protocol.Submit {
	m := &protocol.Submit{
		Incarnation: incarnation,
		Session:     session,
		Frame:       frame,
		Epoch:       promise.Epoch(r.Replica.Term()),
		Requests:    bytes.Repeat([]byte{0xff}, size),
	}
	r.Receive(r.now, gateway, m)
	return m
}

// answerPings has the first chain, Ferrow, answer the newest Ping at once, and acknowledge the given legs.
func (r *rig) answerPings(held ...protocol.Cursor) {
	r.Receive(r.now, "ferrow", &protocol.Pong{
		Intent:  protocol.Staying,
		ID:      r.host.lastPing["ferrow"],
		ChainMs: uint64(r.now.UnixMilli()),
		Held:    held,
	})
}

// expectWindow checks whether the first chain's block window offers a block (open), and whether it is healthy.
func (r *rig) expectWindow(t *testing.T, when string, open, healthy bool) {
	t.Helper()
	if window := r.window(0); (window.First > 0) != open || window.Healthy != healthy {
		t.Fatalf("%s, the block window is %+v; want open %t, healthy %t", when, window, open, healthy)
	}
}
