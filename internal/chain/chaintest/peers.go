package chaintest

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// A Tested is the chain that Peers talk to.
type Tested interface {
	Receive(now time.Time, from string, message any)
	Flush(now time.Time)
	Tick(now time.Time)
	// HashAt returns the hash of a sealed block, or zero if that is not in memory.
	HashAt(promise.BlockNumber) common.Hash
	FinalNumber() promise.BlockNumber
}

// Peers are a fake clock, network and disk for one chain. The network has the sequencers a, b and c, and the settlement
// member l1.
type Peers struct {
	T       testing.TB
	Genesis *genesis.Genesis
	Now     time.Time
	Outbox  []sent
	Due     *protocol.DuePayments // for each settlement status

	Records [][]byte // the log records that the chain has appended
	Synced  func()   // the callback of the last Sync, which a test calls to complete the fsync
	Failure error    // the argument of the last Fail

	chain Tested
}

// NewPeers returns the peers of a chain at the default genesis.
func NewPeers(t testing.TB, chain Tested) *Peers {
	return &Peers{T: t, Genesis: genesis.Default(GenesisTime), Now: GenesisTime, chain: chain}
}

// Topology lists the peers.
func (r *Peers) Topology() *config.Topology {
	return &config.Topology{Nodes: []config.Node{
		{Name: "a", Role: config.Sequencer}, {Name: "b", Role: config.Sequencer}, {Name: "c", Role: config.Sequencer},
		{Name: "l1", Role: config.Settlement},
	}}
}

// Greet makes a chain that has just started seal, with the follower b as its source. The leader a is the last to send a Ping.
func (r *Peers) Greet() {
	r.SettlementStatus(r.chain.FinalNumber(), r.chain.FinalNumber())
	r.Now = r.Now.Add(Tick)
	r.Ping("b", protocol.Cursor{})
	r.Ping("c", protocol.Cursor{})
	r.Run(Tick)
	r.Ping("a", protocol.Cursor{})
	r.Outbox = nil
}

// Deliver passes a message to the chain, and lets the chain act on it. A settlement status that does not say how far
// it announces covers every block.
func (r *Peers) Deliver(from string, message any) {
	status, _ := message.(*protocol.SettlementStatus)
	if relayed, isRelayed := message.(*protocol.RelayedSettlementStatus); isRelayed {
		status = relayed.Status
	}
	if status != nil && status.AnnouncedMs == 0 {
		status.AnnouncedMs = math.MaxInt64
	}
	r.chain.Receive(r.Now, from, message)
	r.chain.Flush(r.Now)
}

// A sent is a message that the chain has sent.
type sent struct {
	To      string
	Message any
}

func (r *Peers) Send(to string, message any) { r.Outbox = append(r.Outbox, sent{to, message}) }

func (r *Peers) Sync(done func()) { r.Synced = done }

func (r *Peers) First() uint64 { return 0 }

func (r *Peers) Next() uint64 { return uint64(len(r.Records)) }

func (r *Peers) Read(number uint64) ([]byte, error) { return r.Records[number], nil }

func (r *Peers) Append(record []byte) uint64 {
	r.Records = append(r.Records, slices.Clone(record))
	return r.Next() - 1
}

func (r *Peers) Fail(err error) { r.Failure = err }

// Copied delivers a keeper's report that it has the chain's own blocks from first to last.
func (r *Peers) Copied(keeper string, first, last promise.BlockNumber) {
	r.Deliver(keeper, &protocol.Copied{First: first, Last: last, Hash: r.chain.HashAt(last)})
}

// Ping delivers a Ping from a sequencer. Sequencer a is the leader.
func (r *Peers) Ping(from string, commitCursor protocol.Cursor) {
	nowMs := uint64(r.Now.UnixMilli())
	r.Deliver(from, &protocol.Ping{
		ID: nowMs, SentMs: nowMs, CommitCursor: commitCursor, Leading: from == "a", Closed: r.LastClosed(),
	})
}

// LastClosed returns the last block that healthy sequencers would have closed by now.
func (r *Peers) LastClosed() promise.BlockNumber {
	cutOff := r.Genesis.BlockAt(0, r.Now.Add(config.DefaultTuning().Cutoff).UnixMilli())
	return min(cutOff, protocol.LastOpenable(r.Genesis, 0, r.chain.FinalNumber()))
}

// PingAll delivers a Ping with the same commit cursor from each of the three sequencers.
func (r *Peers) PingAll(commitCursor protocol.Cursor) {
	for _, name := range []string{"a", "b", "c"} {
		r.Ping(name, commitCursor)
	}
}

// Legs delivers legs from sequencer b, with the sequence number 100*block + first.
func (r *Peers) Legs(block promise.BlockNumber, first promise.Position, txs ...[]byte) {
	sequence := 100*promise.Sequence(block) + promise.Sequence(first)
	r.Deliver("b", &protocol.Legs{After: protocol.Cursor{}, Block: block, First: first, Sequence: sequence, Txs: txs})
}

// SettlementStatus delivers a settlement status in which the chain's own block is final.
func (r *Peers) SettlementStatus(final, accepted promise.BlockNumber) {
	r.SettlementStatusWithHash(final, r.chain.HashAt(final), accepted)
}

// SettlementStatusWithHash delivers a settlement status whose final block has the given hash.
func (r *Peers) SettlementStatusWithHash(final promise.BlockNumber, hash common.Hash, accepted promise.BlockNumber) {
	chains := []protocol.ChainFinality{{Final: final, FinalHash: hash, Accepted: accepted, Due: r.Due}}
	chains[0].AcceptedHash = r.chain.HashAt(accepted)
	r.Deliver("l1", &protocol.SettlementStatus{Chains: chains, AskedMs: uint64(r.Now.UnixMilli())})
}

// Run advances the clock by d, one tick at a time.
func (r *Peers) Run(d time.Duration) {
	for end := r.Now.Add(d); r.Now.Before(end); {
		r.Now = r.Now.Add(Tick)
		r.chain.Tick(r.Now)
		r.chain.Flush(r.Now)
	}
}

// OrderPayout queues a payout that is due in a block.
func (r *Peers) OrderPayout(block promise.BlockNumber, to common.Address, amount *uint256.Int) {
	order := promise.Payout{Nonce: uint64(len(r.Due.Payouts)), To: to, Amount: *amount}
	r.Due.Payouts = append(r.Due.Payouts, protocol.DuePayout{Payout: order, DueMs: uint64(r.Genesis.SealMs(0, block))})
}

// Drain empties the outbox, and returns the messages of type M in it and their recipients.
func Drain[M any](r interface{ TakeOutbox() []sent }) (to []string, messages []*M) {
	for _, s := range r.TakeOutbox() {
		if m, ok := s.Message.(*M); ok {
			to = append(to, s.To)
			messages = append(messages, m)
		}
	}
	return to, messages
}

func (r *Peers) TakeOutbox() (all []sent) {
	all, r.Outbox = r.Outbox, nil
	return all
}
