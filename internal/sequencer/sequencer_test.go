package sequencer

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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
}

func (h *recordingHost) Send(to string, message any) {
	if m, ok := message.(*protocol.Heartbeat); ok {
		h.oldestWaiting[to] = m.OldestWaiting
	}
}

func (h *recordingHost) Reply(r *Reply)   { h.answered = append(h.answered, r.Submit) }
func (*recordingHost) Gateways() []string { return []string{"a", "b"} }
func (*recordingHost) BeginLog(Log)       {}

func (*recordingHost) Anchor(last protocol.HighestSequence, _ bool) promise.Sequence {
	return last.Sequence
}

func (*recordingHost) Proposing(raftlog.EntryID, []byte, []*Check) {}
func (*recordingHost) SendLegs(string, *protocol.Legs)             {}
func (*recordingHost) Decided(raftlog.EntryID)                     {}
func (*recordingHost) Wake()                                       {}
func (h *recordingHost) Write(storage.Write)                       { h.writes++ }

// newRig returns a rig whose sequencer serves, with the default genesis and tuning and an empty escrow. The network has
// the sequencers "leader" and "follower" and the gateways "a" and "b", but "leader" is the only member of the Raft
// group. No chain has answered a Ping yet.
func newRig(t *testing.T) *rig {
	r := &rig{host: &recordingHost{oldestWaiting: map[string]protocol.FrameID{}}, now: time.Unix(1e9, 0)}
	network := &config.Network{Genesis: genesis.Default(r.now)}
	quiet := slog.New(slog.DiscardHandler)
	network.Tuning = config.DefaultTuning()
	network.Nodes = []config.Node{
		{Name: "leader", Role: config.Sequencer},
		{Name: "follower", Role: config.Sequencer},
		{Name: "a", Role: config.Gateway},
		{Name: "b", Role: config.Gateway},
	}
	r.Sequencer = New(network, "leader", Log{}, 1, r.host, quiet)
	c := raftlog.Config{
		Members:         []string{"leader"},
		Self:            "leader",
		ElectionTimeout: network.Tuning.Election,
		TolerableDelay:  TolerableDelay,
		CheckpointEvery: time.Hour,
		CheckpointBytes: 1 << 40,
		Log:             quiet,
	}
	var err error
	if r.Replica, err = raftlog.New(r.now, c, storage.Stored{}, r.host, r.Sequencer); err != nil {
		t.Fatal(err)
	}
	r.run(heartbeatInterval)
	for _, chain := range r.chains.links {
		r.Receive(r.now, chain.name, &protocol.HighestSequence{})
	}
	r.Receive(r.now, "follower", &protocol.HighestSequence{})
	r.Receive(r.now, "settlement", &protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()),
		Escrow:  new(uint256.Int),
		Eras:    protocol.Eras{Last: 1, Ticket: r.Replica.Trust().Incarnations},
		Chains:  make([]protocol.ChainFinality, len(r.chains.links)),
	})
	r.run(2 * silentChainWait)
	if !r.Serving() {
		t.Fatal("the sequencer does not serve")
	}
	return r
}

// run advances the clock by d, with a tick and a flush after each heartbeatInterval.
func (r *rig) run(d time.Duration) {
	for range d / heartbeatInterval {
		r.now = r.now.Add(heartbeatInterval)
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

// The chain pulls from the follower, and so answers its pings at once, however late the follower's log arrives.
func TestAFollowerThatTrailsCannotMakeAChainLookQuick(t *testing.T) {
	const delayMs = 2
	for _, c := range []struct {
		trails time.Duration
		open   bool
	}{{0, true}, {100 * time.Millisecond, true}, {600 * time.Millisecond, false}} {
		r := newRig(t)
		reached := r.keeper.book.NextSequence
		for range c.trails / heartbeatInterval {
			r.keeper.book.NextSequence++
			r.run(heartbeatInterval)
		}
		r.now = r.now.Add(heartbeatInterval) // The lag counts from the first heartbeat that saw the book move on.
		chainMs := uint64(r.now.UnixMilli())
		r.Receive(r.now, "follower", &protocol.ChainStatusReport{
			Next:   reached,
			Chains: []protocol.ChainStatus{{Known: true, DelayMs: delayMs, ArrivalMs: chainMs + delayMs}},
		})

		want := delayMs + millis(c.trails)
		if got := r.chains.links[0].bestStatus(r.now); got.DelayMs != want || got.ArrivalMs != chainMs+want {
			t.Errorf("%v behind: the delay is %d ms and legs arrive in %d; want %d",
				c.trails, got.DelayMs, got.ArrivalMs-chainMs, want)
		}
		if open := r.windows.blockWindow(0, 0).First > 0; open != c.open {
			t.Errorf("%v behind: the chain gets promises: %t", c.trails, open)
		}
	}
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

func TestANewSessionDropsOnlyThatGatewaysQueuedFrames(t *testing.T) {
	r := newRig(t)
	want := []*protocol.Submit{r.submit("a", 1, 1, 0, 1)}
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	r.submit("a", 1, 1, 1, 1)
	want = append(want, r.submit("b", 1, 1, 0, 1), r.submit("a", 2, 1, 0, 1))
	r.submit("a", 1, 1, 2, 1)
	want = append(want, r.submit("a", 1, 2, 0, 1), r.submit("a", 1, 2, 1, joinedFrameBytes))
	r.submit("a", 1, 1, 0, 1) // A late copy starts no session.
	r.run(time.Second)
	if !slices.Equal(r.host.answered, want) || r.intake.queuedBytes != 0 {
		t.Errorf("%d frames were answered and %d bytes are queued; want the %d that are not abandoned, in order",
			len(r.host.answered), r.intake.queuedBytes, len(want))
	}
}

func TestOnlyConsecutiveSmallFramesOfOneSessionAreJoined(t *testing.T) {
	r := newRig(t)
	r.submit("a", 1, 1, 0, 1)
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	first := r.submit("a", 1, 1, 1, 2)
	r.submit("b", 1, 1, 0, 4)
	r.submit("a", 2, 1, 0, 8)
	r.submit("a", 1, 1, 2, 16)
	r.submit("a", 1, 1, 3, joinedFrameBytes-17)
	r.submit("a", 1, 1, 4, 1)
	r.run(time.Second)

	type frame struct{ number, bytes int }
	var got []frame
	for _, m := range r.host.answered {
		got = append(got, frame{int(m.Frame), len(m.Requests)})
	}
	want := []frame{{0, 1}, {1, 18}, {0, 4}, {0, 8}, {3, joinedFrameBytes - 16}}
	if !slices.Equal(got, want) || len(first.Requests) != 2 {
		t.Errorf("the answered frames are %v, and not %v; a received frame has %d bytes",
			got, want, len(first.Requests))
	}
}

func TestAFullQueueStillMakesRoomForANewSessionAndLeavesNoHole(t *testing.T) {
	r := newRig(t)
	r.submit("a", 1, 1, 0, maxQueueBytes+1)
	r.submit("b", 1, 1, 0, 1) // The queue is full, so this frame is dropped.
	want := []*protocol.Submit{r.submit("a", 1, 2, 0, 1)}
	r.submit("b", 1, 1, 1, 1) // There is room now, but this frame would overtake frame 0.
	r.run(time.Second)
	want = append(want, r.submit("b", 1, 2, 0, 1))
	r.run(time.Second)
	if !slices.Equal(r.host.answered, want) {
		t.Errorf("%d frames were answered; want the first of each second session", len(r.host.answered))
	}
}

func TestEachGatewayIsSentItsOldestWaitingFrameUntilThatIsDecided(t *testing.T) {
	r := newRig(t)
	expect := func(a, b protocol.FrameID) {
		t.Helper()
		r.sendGatewayHeartbeats()
		if r.host.oldestWaiting["a"] != a || r.host.oldestWaiting["b"] != b {
			t.Fatalf("the oldest waiting frames are %v, want %v and %v", r.host.oldestWaiting, a, b)
		}
	}
	r.submit("a", 1, 1, 0, 1)
	r.run(time.Second)
	r.submit("a", 1, 1, 1, 1)
	r.Flush(r.now) // The last frame is now in the log, and waits for the disk.
	r.submit("a", 1, 1, 2, 1)
	expect(protocol.FrameID{Incarnation: 1, Session: 1, Frame: 1}, protocol.FrameID{})
	r.submit("b", 1, 3, 0, 1)
	r.submit("a", 1, 2, 0, 1)
	expect(protocol.FrameID{Incarnation: 1, Session: 2}, protocol.FrameID{Incarnation: 1, Session: 3})
	r.run(time.Second)
	expect(protocol.FrameID{}, protocol.FrameID{})
}

// FuzzAdminRequest checks that any admin request is answered exactly once, and crashes nothing. A request that a book
// cannot apply would be in the log of every replica.
func FuzzAdminRequest(f *testing.F) {
	for _, request := range []AdminRequest{
		{}, {Pause: &admission.Pause{Chain: 1, Paused: true}}, {Pause: &admission.Pause{Chain: 6}},
		{HandOver: true}, {HandOver: true, To: "nobody"}, {Override: &protocol.OverrideOrder{Replaces: 1<<64 - 1}},
	} {
		argument := protobuf.Encode(&request)
		f.Add(argument)
	}
	f.Fuzz(func(t *testing.T, argument []byte) {
		var request AdminRequest
		var err error
		fuzztest.LimitAllocations(t, argument, func() { err = protobuf.DecodeWhole(argument, &request) })
		if err != nil {
			return
		}
		r := newRig(t)
		done := make(chan error, 2)
		r.handleAdminRequest(&request, done)
		r.run(time.Second)
		held := protocol.Held{Basis: r.keeper.refusalBasis}
		r.Receive(r.now, "settlement", &protocol.SettlementStatus{Eras: protocol.Eras{Held: held}})
		r.run(time.Second)
		if len(done) != 1 {
			t.Fatalf("%+v was answered %d times", request, len(done))
		}
	})
}

// answerPings has the first chain, Ferrow, answer the newest Ping at once, and acknowledge the given legs.
func (r *rig) answerPings(held ...protocol.Cursor) {
	r.Receive(r.now, "ferrow", &protocol.Pong{
		Intent:  protocol.Staying,
		ID:      r.chains.links[0].nodes[0].nextPing - 1,
		ChainMs: uint64(r.now.UnixMilli()),
		Held:    held,
	})
}

// expectWindow checks whether the first chain's block window offers a block (open), and whether it is healthy.
func (r *rig) expectWindow(t *testing.T, when string, open, healthy bool) {
	t.Helper()
	if window := r.windows.blockWindow(0, 0); (window.First > 0) != open || window.Healthy != healthy {
		t.Fatalf("%s, the block window is %+v; want open %t, healthy %t", when, window, open, healthy)
	}
}

func TestAChainSellsLargePenaltiesOnlyWhileNobodyCanSeeTrouble(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	r.expectWindow(t, "after an answer", true, true)
	r.run(100 * time.Millisecond)
	r.expectWindow(t, "after 100 ms of silence", true, false)

	r.answerPings()
	r.Receive(r.now, "ferrow", &protocol.Disconnected{})
	r.expectWindow(t, "once its connection has closed", false, false)
	r.run(heartbeatInterval)
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli())}},
	})
	r.expectWindow(t, "once a follower has heard from it since", true, true)

	firstSeal := time.UnixMilli(r.network.Genesis.SealMs(0, 1))
	r.run(firstSeal.Add(2 * time.Second).Sub(r.now))
	r.answerPings()
	r.expectWindow(t, "when a block has waited 2 s for finality", true, true)
	r.run(heartbeatInterval)
	r.answerPings()
	r.expectWindow(t, "when it has waited longer", true, false)
}

func TestAResetOfTheLeadersLinkAloneClosesNoChain(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli())}},
	})
	r.expectWindow(t, "before the reset", true, true)
	r.Receive(r.now, "ferrow", &protocol.Disconnected{})
	r.expectWindow(t, "after the reset", true, true)
	r.Receive(r.now, "follower", &protocol.ChainStatusReport{
		Next:   1,
		Chains: []protocol.ChainStatus{{Known: true, ArrivalMs: uint64(r.now.UnixMilli()), Disconnected: true}},
	})
	r.expectWindow(t, "once the follower's connection has closed too", false, false)
}

func TestABurstClosesTheBlockEarlier(t *testing.T) {
	r := newRig(t)
	r.network.Tuning.ChainLegsPerSecond = 1
	r.Receive(r.now, "settlement", &protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()),
		Height:  1,
		Escrow:  genesis.Ether(1),
		Chains:  make([]protocol.ChainFinality, len(r.chains.links)),
	})
	r.answerPings()
	open := r.windows.blockWindow(0, 0).First

	var frame []byte
	for nonce := range uint64(2) {
		tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(r.network.Genesis.Chains[0].ChainID, nonce)))
		if err != nil {
			t.Fatal(err)
		}
		frame = protocol.AppendRequest(frame, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
	}
	r.Receive(r.now, "a", &protocol.Submit{
		Incarnation: 1,
		Session:     1,
		Epoch:       promise.Epoch(r.Replica.Term()),
		Requests:    frame,
	})
	r.run(2 * heartbeatInterval)
	if window := r.windows.blockWindow(0, 0); window.First != open+1 || window.Healthy {
		t.Fatalf("with a slot's work unacknowledged, the block window is %+v; block %d was open", window, open)
	}
	r.answerPings(protocol.Cursor{Block: open, Next: 2})
	if window := r.windows.blockWindow(0, 0); window.First != open || !window.Healthy {
		t.Fatalf("with every leg acknowledged, the block window is %+v; block %d was open", window, open)
	}
}

func TestTheSuggestedPriceStaysUpForHalfAMinute(t *testing.T) {
	var peak recentPeak
	start := time.Unix(1e9, 0)
	peak.observe(start, 100)
	during := peak.observe(start.Add(29*time.Second), 1)
	after := peak.observe(start.Add(30*time.Second), 1)
	if during != 100 || after != 1 {
		t.Fatalf("the peak is %d after 29 s, and %d after 30 s", during, after)
	}
}

func TestTheLogTakesRequestsNoFasterThanBlocksCould(t *testing.T) {
	r := newRig(t)
	const frameBytes, blockBytesPerSecond = 1_000_000, 6 * 20_000_000 / 2
	var frames uint64
	for range 4 * time.Second / heartbeatInterval {
		for r.intake.queuedBytes < 8*frameBytes {
			r.submit("a", 1, 1, frames, frameBytes)
			frames++
		}
		r.run(heartbeatInterval)
		for r.Replica.Position().Pending > 0 {
			r.flush()
		}
	}
	logged := len(r.host.answered) * frameBytes
	if logged < 4*blockBytesPerSecond || logged > 4.6*blockBytesPerSecond {
		t.Fatalf("in 4 s the log took %d bytes of refused requests", logged)
	}
}

func TestNothingIsSoldWhileSettlementMakesBlocksWithoutTheStatements(t *testing.T) {
	r := newRig(t)
	var height uint64
	endBlocks := func(count uint64, accepted promise.Sequence) {
		for range count {
			height++
			r.Receive(r.now, "settlement", &protocol.SettlementStatus{
				AskedMs: uint64(r.now.UnixMilli()),
				Height:  height, Accepted: accepted,
				Escrow: genesis.Ether(1), Chains: make([]protocol.ChainFinality, len(r.chains.links)),
			})
		}
		r.answerPings()
	}
	grace := r.network.Genesis.GraceBlocks
	endBlocks(grace, 0)
	tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(r.network.Genesis.Chains[0].ChainID, 0)))
	if err != nil {
		t.Fatal(err)
	}
	frame := protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
	r.Receive(r.now, "a", &protocol.Submit{Incarnation: 1, Session: 1, Epoch: r.intake.epoch, Requests: frame})
	r.run(4 * heartbeatInterval)

	for _, step := range []struct {
		blocks    uint64
		accepted  promise.Sequence
		accepting bool
	}{{grace / 2, 0, true}, {2, 0, false}, {1, 1, true}, {grace, 1, true}} {
		endBlocks(step.blocks, step.accepted)
		if got := r.openSlot(0).Accepting; got != step.accepting {
			t.Fatalf("at height %d, with %d statements accepted, requests are taken: %t", height, step.accepted, got)
		}
	}
}

func TestAnEntrySaysWhenTheAccountTablesAreFull(t *testing.T) {
	r := newRig(t)
	for limit, want := range map[int64]bool{0: true, 1: false} { // The book has no accounts.
		r.network.Tuning.MaxAccounts = limit
		if full := r.leadership.proposer.newEntry().AccountsFull; full != want {
			t.Errorf("with a limit of %d, the tables are full: %t", limit, full)
		}
	}
}

func TestAFloodOfRefusedRequestsDelaysNobody(t *testing.T) {
	r := newRig(t)
	knownbug.Expect(t, 43, func() error {
		for frame := range uint64(24) {
			r.submit("a", 1, 1, frame, 2<<20)
		}
		honest := r.submit("b", 1, 1, 0, 1)
		for range 100 { // The disk takes no time, so only the log's rate limit holds the frames back.
			r.flush()
		}
		began := r.now
		for !slices.Contains(r.host.answered, honest) && r.now.Sub(began) < time.Second {
			r.run(heartbeatInterval)
		}
		if waited := r.now.Sub(began); waited > 0 {
			return fmt.Errorf("a request waits %v behind a flood that pays no fee (G44)", waited)
		}
		return nil
	})
}
