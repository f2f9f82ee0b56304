package sequencer

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
	"github.com/keelhaul/keelhaul/promise"
)

// clusterStep is how far a cluster's clock moves at once, and how long a message or an fsync takes.
const clusterStep = time.Millisecond

// A cluster is three sequencers on one clock, with disks that can stall. Its chains answer every Ping at once.
type cluster struct {
	pullsAfterEachTick bool // the first chain asks every replica for all its legs

	t        *testing.T
	network  *config.Network
	now      time.Time // has a monotonic reading, as the time of a real node has.
	replicas []*replica
	inFlight []envelope
	stalled  bool // no disk finishes a write

	loses       func(envelope) bool                      // says which messages are lost, if it is set
	onDelivered func(from string, m *protocol.Delivered) // must be set if a request awaits a delivery

	padding            int // the malformed bytes that propose appends to each frame
	resignationsToLose int
	writeTime          time.Duration // how long a disk takes for the writes that are waiting, if over clusterStep
	decisionTime       time.Duration // how long a leader takes to decide one entry
	legsTime           time.Duration // how long a leader takes to send one message of legs
	replyTime          time.Duration // how long a leader takes to pass on one reply

	voucher  *protocol.Voucher // the last that the first chain has got
	eras     protocol.Eras     // what settlement holds
	heldLegs []protocol.Cursor // the legs that the first chain holds; the other chains drop theirs
	outputs  []output
	replies  []*answer.Draft
	frames   uint64 // how many frames propose has submitted
	starts   uint64 // how many processes have started
}

// An envelope is a message in transit.
type envelope struct {
	from, to string
	message  any
}

// An output is legs or a reply, as a replica gave them to its host.
type output struct {
	at    time.Time
	legs  *protocol.Legs
	reply *answer.Draft
}

// A replica is a sequencer with its host, which has only the methods that these tests make it call.
type replica struct {
	raftlog.Host
	*Sequencer
	cluster  *cluster
	name     string
	writes   int // the disk writes that await their fsync
	syncing  int // the disk writes whose fsync is under way
	syncEnds time.Time
	dead     bool  // the replica neither runs nor receives messages
	busy     bool  // the replica is inside a call, so its messages wait
	slow     bool  // the replica's disk finishes no write
	failure  error // the reason for which the replica has stopped itself

	proposedAt time.Time
	readers    testReaders

	hardState storage.HardState // as last written
	anchor    storage.Anchor    // as last written
	keys      *witnesses.VoucherKeys
	lost      witness.Stop
	log       []*pb.Entry // as last written, from index 1 on
}

func (r *replica) Send(to string, message any) {
	r.cluster.inFlight = append(r.cluster.inFlight, envelope{r.name, to, message})
}

func (r *replica) SendLegs(chain string, legs *protocol.Legs) {
	r.cluster.outputs = append(r.cluster.outputs, output{at: r.cluster.now, legs: legs})
	r.Send(chain, legs)
	r.work(r.cluster.legsTime)
}

func (r *replica) Reply(reply *answer.Draft) {
	r.cluster.replies = append(r.cluster.replies, reply)
	r.cluster.outputs = append(r.cluster.outputs, output{at: r.cluster.now, reply: reply})
	r.work(r.cluster.replyTime)
}

func (r *replica) Write(w storage.Write) {
	r.writes++
	r.anchor = r.anchor.Plan([]storage.Write{w}, 0).Next
	if w.HardState != nil {
		r.hardState = *w.HardState
	}
	if len(w.Entries) > 0 {
		r.log = append(r.log[:w.Entries[0].GetIndex()-1], w.Entries...)
	}
}

func (r *replica) Fail(err error)   { r.failure = err }
func (*replica) Gateways() []string { return []string{"gateway"} }

func (r *replica) Check(frames [][]byte) *intake.Check { return r.cluster.check(frames) }

func (r *replica) Proposing() { r.proposedAt = r.cluster.now }

// window returns the block window that a sequencer would choose now, without a commit margin.
func (s *Sequencer) window(chain int) admission.BlockWindow {
	return s.windows.BlockWindow(s.now, chain, 0)
}

func (*replica) BeginLog(epochs.Log) {}
func (*replica) Wake()               {}

func (r *replica) Decided(raftlog.EntryID) { r.work(r.cluster.decisionTime) }

// work lets time pass within a leader's call. Meanwhile the other replicas run, and get what the leader has sent.
func (r *replica) work(d time.Duration) {
	if r.leadership != nil {
		r.busy = true
		r.cluster.run(d)
		r.busy = false
	}
}

// newCluster returns a cluster that serves, 100 ms after the first chain has sealed its first block. The sequencers are
// named a, b and c, and have the default genesis and tuning. The limits for checkpoints are so high that no test
// reaches them.
func newCluster(t *testing.T) *cluster { return newClusterOf(t, "a", "b", "c") }

func newClusterOf(t *testing.T, names ...string) *cluster {
	return newClusterWith(t, func(*genesis.Genesis) {}, names...)
}

func newClusterWith(t *testing.T, edit func(*genesis.Genesis), names ...string) *cluster {
	now := time.Now()
	c := &cluster{t: t, now: now.Add(-time.Duration(now.Nanosecond()))}
	c.network = &config.Network{Genesis: genesis.Default(c.now)}
	edit(c.network.Genesis)
	c.network.Tuning = config.DefaultTuning()
	c.network.Nodes = []config.Node{
		{Name: "gateway", Role: config.Gateway},
		{Name: "settlement", Role: config.Settlement},
	}
	for _, chain := range c.network.Genesis.Chains {
		c.network.Nodes = append(c.network.Nodes, config.Node{Name: chain.Name, Role: config.ChainRole})
	}
	for _, name := range names {
		c.network.Nodes = append(c.network.Nodes, config.Node{Name: name, Role: config.Sequencer})
	}
	for _, name := range names {
		keys := &witnesses.VoucherKeys{Own: witnesses.NewVoucherKey(crypto.Keccak256Hash([]byte(name)))}
		c.replicas = append(c.replicas, &replica{cluster: c, name: name, anchor: storage.Anchor{IsLost: true}, keys: keys})
	}
	for _, r := range c.replicas {
		c.start(r)
	}
	c.runUntil(c.seal(1).Add(100 * time.Millisecond))
	return c
}

// start runs a new process for a replica, on all that the replica has written so far.
func (c *cluster) start(r *replica) {
	*r = replica{cluster: c, name: r.name, hardState: r.hardState, log: r.log, anchor: r.anchor, keys: r.keys, lost: r.lost}
	seed := c.starts
	c.starts++
	quiet := slog.New(slog.DiscardHandler)
	r.Sequencer = New(c.network, r.name, epochs.Log{}, seed, r, quiet)
	r.voucherKeys, r.historyLost = r.keys, &r.lost
	settings := raftlog.Config{
		Self: r.name, ElectionTimeout: c.network.Tuning.Election, Seed: seed, Log: quiet,
		CheckpointEvery: time.Hour, CheckpointBytes: 1 << 40, MemoryBytes: 1 << 30,
	}
	for _, member := range c.replicas {
		settings.Members = append(settings.Members, member.name)
	}
	stored := storage.Stored{HardState: r.hardState, Anchor: new(r.anchor)}
	if len(r.log) > 0 {
		stored.First, stored.Next = 1, uint64(len(r.log))+1
		stored.Read = func(index uint64) (*pb.Entry, error) { return r.log[index-1], nil }
	}
	replica, err := raftlog.New(c.now, settings, stored, r, r.Sequencer)
	if err != nil {
		c.t.Fatal(err)
	}
	r.Attach(replica)
}

// seal returns when a block of the first chain seals.
func (c *cluster) seal(block promise.BlockNumber) time.Time {
	return time.UnixMilli(c.network.Genesis.SealMs(0, block))
}

// leader returns the replica that serves, and fails the test if there is none.
func (c *cluster) leader() *replica {
	c.t.Helper()
	for _, r := range c.replicas {
		if !r.dead && r.Serving() {
			return r
		}
	}
	c.t.Fatal("no sequencer serves")
	return nil
}

// run advances the cluster by d.
func (c *cluster) run(d time.Duration) { c.runUntil(c.now.Add(d)) }

// runUntil advances the cluster until its clock reaches end.
func (c *cluster) runUntil(end time.Time) {
	for c.now.Before(end) {
		c.step()
	}
}

// step advances the clock by clusterStep, and delivers the messages in transit. Each replica that is neither dead nor
// busy then gets a tick and, unless the disks are stalled, completes its writes.
func (c *cluster) step() {
	c.now = c.now.Add(clusterStep)
	envelopes := c.inFlight
	c.inFlight = nil
	for _, sent := range envelopes {
		c.deliver(sent)
	}
	for _, r := range c.replicas {
		if r.dead || r.busy {
			continue
		}
		if !c.stalled && !r.slow {
			r.advanceDisk()
		}
		r.Tick(c.now)
		if c.pullsAfterEachTick {
			r.Receive(c.now, "ferrow", &protocol.PullLegs{})
		}
		r.Flush(c.now)
	}
}

// advanceDisk begins an fsync of the waiting writes if none is under way, and ends one whose time is up.
func (r *replica) advanceDisk() {
	now := r.cluster.now
	if r.syncing == 0 {
		r.syncing, r.writes = r.writes, 0
		r.syncEnds = now.Add(r.cluster.writeTime)
	}
	if !now.Before(r.syncEnds) {
		count := r.syncing
		r.syncing = 0
		r.Replica.Synced(now, count)
	}
}

// deliver passes a message to its sequencer, or answers the message as a chain or settlement would.
func (c *cluster) deliver(sent envelope) {
	if c.loses != nil && c.loses(sent) {
		return
	}
	g := c.network.Genesis
	nowMs := c.now.UnixMilli()
	answer := func(message any) { c.inFlight = append(c.inFlight, envelope{sent.to, sent.from, message}) }
	switch m := sent.message.(type) {
	case *protocol.Legs:
		if g.ChainByName(sent.to) != 0 {
			return
		}
		if voucher := (&protocol.Voucher{Sequence: m.Sequence, Basis: m.Basis, Tag: m.VoucherTag}); voucher.IsAfter(c.voucher) {
			c.voucher = voucher
		}
		c.heldLegs = slices.DeleteFunc(c.heldLegs, func(held protocol.Cursor) bool { return held.Block == m.Block })
		c.heldLegs = append(c.heldLegs, protocol.Cursor{Block: m.Block, Next: m.First + promise.Position(len(m.Txs))})
	case *protocol.Delivered:
		c.onDelivered(sent.from, m)
	case *protocol.Ping:
		chain := g.ChainByName(sent.to)
		pong := &protocol.Pong{ID: m.ID, ChainMs: uint64(nowMs), Sealed: min(g.BlockAt(chain, nowMs), m.Closed), Intent: protocol.Staying}
		if chain == 0 {
			pong.Held = slices.Clone(c.heldLegs)
		}
		answer(pong)
	case *protocol.WantHighestSequence:
		if v := c.voucher; v != nil && g.ChainByName(sent.to) == 0 {
			answer(&protocol.HighestSequence{Ticket: m.Ticket, Sequence: v.Sequence, Basis: v.Basis, Voucher: v})
		} else if g.ChainByName(sent.to) >= 0 {
			answer(&protocol.HighestSequence{Ticket: m.Ticket})
		}
	case *protocol.Resigned:
		if c.resignationsToLose > 0 {
			c.resignationsToLose--
			return
		}
	case *protocol.WantSettlementStatus:
		if r := m.Eras; r != nil {
			c.eras = c.eras.Merge(protocol.Eras{Held: r.Held})
			if r.Ticket != 0 && r.Ticket != c.eras.Ticket {
				c.eras.Last, c.eras.Ticket = c.eras.Last+1, r.Ticket
			}
		}
		answer(&protocol.SettlementStatus{
			Eras:    c.eras,
			AskedMs: m.SentMs,
			Height:  1,
			Escrow:  genesis.Ether(100),
			Chains:  make([]protocol.ChainFinality, len(g.Chains)),
		})
	}
	for _, r := range c.replicas {
		if r.name == sent.to && r.busy {
			c.inFlight = append(c.inFlight, sent)
		} else if r.name == sent.to && !r.dead {
			r.Receive(c.now, sent.from, sent.message)
		}
	}
}

// propose has the leader put a transfer on the first chain in the log, and returns the block that is open.
func (c *cluster) propose() (open promise.BlockNumber) {
	c.t.Helper()
	return c.proposeOn(0, c.frames)
}

// proposeOn is like propose, for any chain and nonce.
func (c *cluster) proposeOn(chain int, nonce uint64) (open promise.BlockNumber) {
	c.t.Helper()
	c.submitOn(chain, nonce)
	leader := c.leader()
	if !leader.service.queue.IsEmpty() {
		c.t.Fatal("the leader has not proposed the frame")
	}
	return leader.window(chain).First
}

// submitOn gives the leader a frame with one transfer, which the leader may queue.
func (c *cluster) submitOn(chain int, nonce uint64) {
	c.t.Helper()
	tx := c.transfer(chain, nonce)
	leader := c.leader()
	frame := protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
	leader.Receive(c.now, "gateway", &protocol.Submit{
		Incarnation: 1,
		Session:     1,
		Frame:       c.frames,
		Epoch:       promise.Epoch(leader.Replica.Term()),
		Requests:    append(frame, bytes.Repeat([]byte{0xff}, c.padding)...),
	})
	c.frames++
	leader.Flush(c.now)
}

// promisedBlocks returns the block of each promise that a leader has passed on to be signed.
func (c *cluster) promisedBlocks() (blocks []promise.BlockNumber) {
	c.t.Helper()
	for _, o := range c.outputs {
		if o.reply == nil {
			continue
		}
		decision := o.reply.Decisions.List[0]
		if decision.Batch == nil {
			c.t.Fatalf("a request was refused: %v", decision.Refusal)
		}
		var p promise.Promise
		decision.Batch.Promise(0, &p)
		blocks = append(blocks, p.Legs[0].BlockNumber)
	}
	return blocks
}

// expectLegsIn checks that every request was placed in that block: in each living replica's book, and in all legs that
// were sent. The legs must have left before the block sealed.
func (c *cluster) expectLegsIn(block promise.BlockNumber) {
	c.t.Helper()
	want := protocol.Cursor{Block: block, Next: promise.Position(c.frames)}
	for _, r := range c.replicas {
		if cursor := r.book.CommitCursor(0); !r.dead && cursor != want {
			c.t.Errorf("the book of %s ends at %+v, want %+v", r.name, cursor, want)
		}
	}
	if !slices.Equal(c.heldLegs, []protocol.Cursor{want}) {
		c.t.Errorf("the chain was sent %+v, want only %+v", c.heldLegs, want)
	}
	for _, o := range c.outputs {
		if o.legs != nil && !o.at.Before(c.seal(o.legs.Block)) {
			c.t.Errorf("legs for block %d were sent %v after its seal", o.legs.Block, o.at.Sub(c.seal(o.legs.Block)))
		}
	}
}

// transfer returns the test sender's transfer on a chain.
func (c *cluster) transfer(chain int, nonce uint64) ethtx.Tx {
	return transferOn(c.t, c.network, chain, nonce)
}

func transferOn(t testing.TB, network *config.Network, chain int, nonce uint64) ethtx.Tx {
	tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(network.Genesis.Chains[chain].ChainID, nonce)))
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

func encodedRequest(tx ethtx.Tx) []byte {
	return protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 1})
}
