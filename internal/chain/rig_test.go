package chain

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	slot = 2 * time.Second      // the slot of the default genesis
	tick = 5 * time.Millisecond // how far a rig's clock advances at once
	fee  = 21_000 * 1e9         // the fee of a transaction from wallet.pay, in wei

	restartWait = 15 * time.Second // half the grace period of the default genesis
)

var (
	genesisTime = time.UnixMilli(1_800_000_000_000)
	alice, bob  = user(1), user(2)
	carol       = common.Address{0xca}
)

// wallet is a private key and its Ethereum address.
type wallet struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

// user returns the wallet whose private key is the number n.
func user(n byte) wallet {
	key, _ := crypto.ToECDSA(common.Hash{31: n}.Bytes())
	return wallet{key, crypto.PubkeyToAddress(key.PublicKey)}
}

// pay returns a signed transfer of 7 wei to carol on the first chain. The edits are applied before signing.
func (w wallet) pay(nonce uint64, edits ...func(*types.DynamicFeeTx)) []byte {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(genesis.Default(genesisTime).Chains[0].ChainID), Nonce: nonce,
		To: &carol, Value: big.NewInt(7), Gas: 21_000, GasFeeCap: big.NewInt(1e9), GasTipCap: big.NewInt(1e9),
	}
	for _, edit := range edits {
		edit(tx)
	}
	raw, _ := types.MustSignNewTx(w.key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// hashOf returns the hash of an encoded transaction.
func hashOf(raw []byte) common.Hash { return crypto.Keccak256Hash(raw) }

// A sent is a message that the chain has sent.
type sent struct {
	to      string
	message any
}

// A rig runs one chain with a fake clock, network and disk. The rig is the chain's protocol.Sender, Store and Log.
type rig struct {
	*Chain
	t       testing.TB
	genesis *genesis.Genesis
	now     time.Time
	outbox  []sent
	due     *protocol.DuePayments // for each settlement status

	records [][]byte       // the log records that the chain has appended
	synced  func()         // the callback of the last Sync, which a test calls to complete the fsync
	target  *RebuildTarget // the target of the last Rebuild
	rebuilt func(*State)   // the callback of the last Rebuild
	failure error          // the argument of the last Fail
}

func (r *rig) Send(to string, message any) { r.outbox = append(r.outbox, sent{to, message}) }
func (r *rig) Sync(done func())            { r.synced = done }
func (r *rig) First() uint64               { return 0 }
func (r *rig) Next() uint64                { return uint64(len(r.records)) }

func (r *rig) Read(number uint64) ([]byte, error) { return r.records[number], nil }

func (r *rig) Append(record []byte) uint64 {
	r.records = append(r.records, slices.Clone(record))
	return r.Next() - 1
}

func (r *rig) Rebuild(target RebuildTarget, done func(*State)) { r.target, r.rebuilt = &target, done }

func (r *rig) Fail(err error) { r.failure = err }

// copied delivers a keeper's report that it has the chain's own blocks from first to last.
func (r *rig) copied(keeper string, first, last promise.BlockNumber) {
	r.deliver(keeper, &protocol.Copied{First: first, Last: last, Hash: r.state.block(last).hash})
}

// newRig returns a chain that has just started, on an empty disk, at the default genesis. The network has the
// sequencers a, b and c, and the settlement member l1.
func newRig(t testing.TB) *rig {
	r := &rig{t: t, genesis: genesis.Default(genesisTime), now: genesisTime}
	topology := &config.Topology{Nodes: []config.Node{
		{Name: "a", Role: config.Sequencer}, {Name: "b", Role: config.Sequencer}, {Name: "c", Role: config.Sequencer},
		{Name: "l1", Role: config.Settlement},
	}}
	r.Chain = New(topology, NewState(r.genesis, 0), r, r)
	return r
}

// newReadyRig returns a chain that is sealing and whose source is the follower b. The leader a was the last to send a
// Ping, and has sent no legs yet.
func newReadyRig(t testing.TB) *rig {
	r := newRig(t)
	r.settlementStatus(0, 0)
	r.now = r.now.Add(tick)
	r.ping("b", protocol.Cursor{})
	r.ping("c", protocol.Cursor{})
	r.run(tick)
	r.ping("a", protocol.Cursor{})
	if !r.Ready() || r.sources.source.name != "b" {
		t.Fatalf("the chain is %s and pulls from %s", r.phase, r.sources.source.name)
	}
	r.outbox = nil
	return r
}

// deliver passes a message to the chain, and lets the chain act on it. A proof counts as asked for.
func (r *rig) deliver(from string, message any) {
	if status, ok := message.(*protocol.SettlementStatus); ok && status.ProvenMs == uint64(r.now.UnixMilli()) {
		r.finality.questions.Note(r.now, &protocol.WantSettlementStatus{WithProof: true})
	}
	r.Receive(r.now, from, message)
	r.Flush(r.now)
}

// ping delivers a Ping from a sequencer. Sequencer a is the leader.
func (r *rig) ping(from string, commitCursor protocol.Cursor) {
	nowMs := uint64(r.now.UnixMilli())
	r.deliver(from, &protocol.Ping{
		ID: nowMs, SentMs: nowMs, CommitCursor: commitCursor, Leading: from == "a", Closed: r.lastClosed(),
	})
}

// lastClosed returns the last block that healthy sequencers would have closed by now.
func (r *rig) lastClosed() promise.BlockNumber {
	cutOff := r.genesis.BlockAt(0, r.now.Add(config.DefaultTuning().Cutoff).UnixMilli())
	return min(cutOff, protocol.LastOpenable(r.genesis, 0, r.state.final))
}

// pingAll delivers a Ping with the same commit cursor from each of the three sequencers.
func (r *rig) pingAll(commitCursor protocol.Cursor) {
	for _, name := range []string{"a", "b", "c"} {
		r.ping(name, commitCursor)
	}
}

// legs delivers legs from sequencer b, with the sequence number 100*block + first.
func (r *rig) legs(block promise.BlockNumber, first promise.Position, txs ...[]byte) {
	sequence := 100*promise.Sequence(block) + promise.Sequence(first)
	r.deliver("b", &protocol.Legs{After: protocol.Cursor{}, Block: block, First: first, Sequence: sequence, Txs: txs})
}

// settlementStatus delivers a settlement status in which the chain's own block is final.
func (r *rig) settlementStatus(final, accepted promise.BlockNumber) {
	r.settlementStatusWithHash(final, r.state.block(final).hash, accepted)
}

// settlementStatusWithHash delivers a settlement status whose final block has the given hash.
func (r *rig) settlementStatusWithHash(final promise.BlockNumber, hash common.Hash, accepted promise.BlockNumber) {
	chains := []protocol.ChainFinality{{Final: final, FinalHash: hash, Accepted: accepted, Due: r.due}}
	if b := r.state.block(accepted); b != nil {
		chains[0].AcceptedHash = b.hash
	}
	r.deliver("l1", &protocol.SettlementStatus{Chains: chains, AskedMs: uint64(r.now.UnixMilli())})
}

// run advances the clock by d, one tick at a time.
func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(tick)
		r.Tick(r.now)
		r.Flush(r.now)
	}
}

// seal takes the next block to be complete, and runs until it is sealed, durable and copied.
func (r *rig) seal() *block {
	for next := r.sealed() + 1; r.sealed() < next; {
		r.closedByLog = max(r.closedByLog, next)
		r.run(tick)
	}
	r.synced()
	r.copied("l1", 1, r.sealed())
	return r.state.head()
}

// sealed returns the number of the last sealed block.
func (r *rig) sealed() promise.BlockNumber { return r.state.head().Header.Number }

// restore builds a new state from a checkpoint, which may be nil, and the rig's log records.
func (r *rig) restore(checkpoint []byte) (*State, error) {
	if checkpoint == nil {
		return Restore(r.genesis, 0, nil, r)
	}
	return Restore(r.genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint)), r)
}

// drain empties the outbox, and returns the messages of type M in it and their recipients.
func drain[M any](r *rig) (to []string, messages []*M) {
	for _, s := range r.outbox {
		if m, ok := s.message.(*M); ok {
			to = append(to, s.to)
			messages = append(messages, m)
		}
	}
	r.outbox = nil
	return to, messages
}

// pulls describes the PullLegs messages since the last drain, for example as "stop b, pull c".
func (r *rig) pulls() string {
	to, pulls := drain[protocol.PullLegs](r)
	var steps []string
	for i, pull := range pulls {
		verb := "pull "
		if pull.Stop {
			verb = "stop "
		}
		steps = append(steps, verb+to[i])
	}
	return strings.Join(steps, ", ")
}

// want fails the test at once unless got equals want. The message names the value by what.
func want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// wantHashes checks that got lists the hashes of txs. A nil transaction stands for a void position.
func wantHashes(t testing.TB, got []common.Hash, txs ...[]byte) {
	t.Helper()
	want(t, "positions", len(got), len(txs))
	for i, raw := range txs {
		if raw == nil {
			want(t, "void position", got[i], common.Hash{})
		} else {
			want(t, "hash", got[i], hashOf(raw))
		}
	}
}
