package chain

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"math/big"
	"slices"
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
	slot = 2 * time.Second
	tick = 5 * time.Millisecond
	fee  = 21_000 * 1e9
)

var (
	genesisTime = time.UnixMilli(1_800_000_000_000)
	alice, bob  = user(1), user(2)
	carol       = common.Address{0xca}
)

type wallet struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func user(n byte) wallet {
	key, _ := crypto.ToECDSA(common.Hash{31: n}.Bytes())
	return wallet{key, crypto.PubkeyToAddress(key.PublicKey)}
}

// pay returns a transfer of 7 wei to carol on the first chain, with any edits.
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

func hashOf(raw []byte) common.Hash { return crypto.Keccak256Hash(raw) }

type sent struct {
	to      string
	message any
}

// A rig is the world around one chain: its clock, its network, and a disk that syncs when told to.
type rig struct {
	*Chain
	t       testing.TB
	genesis *genesis.Genesis
	now     time.Time
	outbox  []sent

	records [][]byte
	synced  func()
	target  *Target
	rebuilt func(*State)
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

func (r *rig) Rebuild(target Target, done func(*State)) { r.target, r.rebuilt = &target, done }

// newRig returns a chain that has just started, on an empty disk, at the genesis.
func newRig(t testing.TB) *rig {
	r := &rig{t: t, genesis: genesis.Default(genesisTime), now: genesisTime}
	topology := &config.Topology{Nodes: []config.Node{
		{Name: "a", Role: config.Sequencer}, {Name: "b", Role: config.Sequencer}, {Name: "c", Role: config.Sequencer},
		{Name: "l1", Role: config.Settlement},
	}}
	r.Chain = New(topology, NewState(r.genesis, 0), r, r)
	return r
}

// newReadyRig returns a chain that is sealing, and pulls from b, while a leads. The leader was heard last, and has
// sent no legs yet.
func newReadyRig(t testing.TB) *rig {
	r := newRig(t)
	r.view(0, 0)
	r.now = r.now.Add(tick)
	r.ping("b", protocol.Cursor{})
	r.ping("c", protocol.Cursor{})
	r.run(tick)
	r.ping("a", protocol.Cursor{})
	if !r.Ready() || r.feed.source.name != "b" {
		t.Fatalf("the chain is %s and pulls from %s", r.phase, r.feed.source.name)
	}
	r.outbox = nil
	return r
}

func (r *rig) deliver(from string, message any) {
	r.Receive(r.now, from, message)
	r.Flush(r.now)
}

func (r *rig) ping(from string, mark protocol.Cursor) {
	r.deliver(from, &protocol.Ping{ID: uint64(r.now.UnixMilli()), SentMs: uint64(r.now.UnixMilli()), CommitCursor: mark, Leading: from == "a"})
}

func (r *rig) pingAll(mark protocol.Cursor) {
	for _, name := range []string{"a", "b", "c"} {
		r.ping(name, mark)
	}
}

func (r *rig) legs(block promise.BlockNumber, first promise.Position, txs ...[]byte) {
	r.deliver("b", &protocol.Legs{After: protocol.Cursor{}, Block: block, First: first, Sequence: promise.Sequence(100*block + promise.BlockNumber(first)), Txs: txs})
}

// view shows the chain's own block as final.
func (r *rig) view(final, accepted promise.BlockNumber) {
	r.foreignView(final, r.state.block(final).hash, accepted)
}

func (r *rig) foreignView(final promise.BlockNumber, hash common.Hash, accepted promise.BlockNumber) {
	r.deliver("l1", &protocol.SettlementStatus{Chains: []protocol.ChainFinality{{Final: final, FinalHash: hash, Accepted: accepted}}})
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(tick)
		r.Tick(r.now)
		r.Flush(r.now)
	}
}

// seal runs until the next block is sealed and durable.
func (r *rig) seal() *block {
	for next := r.sealed() + 1; r.sealed() < next; {
		r.run(tick)
	}
	r.synced()
	return r.state.head()
}

func (r *rig) sealed() promise.BlockNumber { return r.state.head().Header.Number }

func (r *rig) restore(checkpoint []byte) (*State, error) {
	if checkpoint == nil {
		return Restore(r.genesis, 0, nil, r)
	}
	return Restore(r.genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint)), r)
}

// drain returns the messages of one type that were sent since the last drain, and to whom.
func drain[M any](r *rig) (to []string, messages []*M) {
	for _, s := range r.outbox {
		if m, ok := s.message.(*M); ok {
			to, messages = append(to, s.to), append(messages, m)
		}
	}
	r.outbox = nil
	return to, messages
}

// pulls describes the Pulls since the last drain, such as "stop b, pull c".
func (r *rig) pulls() (story string) {
	to, pulls := drain[protocol.PullLegs](r)
	for i, pull := range pulls {
		story += map[bool]string{true: ", stop ", false: ", pull "}[pull.Stop] + to[i]
	}
	return story[min(2, len(story)):]
}

func want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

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
