package copies

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// The tests of package chain run keepers against a real chain's disk. These cover what such a chain never does.

// A source stands in for a chain. Each of its blocks has one transaction of legBytes.
type source struct {
	t        *testing.T
	genesis  *genesis.Genesis
	log      *disk.Log
	store    *blockstore.Store
	feed     *Feed
	head     protocol.Header
	payments genesis.EncodedPayments // those of the next block
	reported atomic.Pointer[protocol.Copied]
	saved    atomic.Pointer[protocol.Header] // the block of the checkpoint
}

const legBytes = 10 << 10

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSource(t *testing.T) *source {
	g := genesis.Default(time.UnixMilli(1_800_000_000_000))
	log, err := disk.Open(t.TempDir(), disk.Options{})
	check(t, err)
	s := &source{t: t, genesis: g, log: log, head: protocol.GenesisHeader(g, 0)}
	s.store = s.newStore()
	s.store.Follow(log, 0)
	s.feed = NewFeed(s.store)
	return s
}

func (s *source) newStore() *blockstore.Store {
	store := blockstore.New(s.genesis, s.t.TempDir(), blockstore.LogOptions(1<<20))
	s.t.Cleanup(func() { store.Close() })
	return store
}

func (s *source) seal() blockstore.ID {
	number := s.head.Number + 1
	raw := bytes.Repeat([]byte{byte(number)}, legBytes)
	leg := blockstore.Leg{Hash: crypto.Keccak256Hash(raw), Raw: raw}
	run := blockstore.Run{Start: protocol.Cursor{Block: number}, Legs: []blockstore.Leg{leg}}
	s.head = protocol.Header{
		ChainID: s.head.ChainID, Number: number, ParentHash: s.head.Hash(s.genesis),
		TxRoot: protocol.TxRoot([]common.Hash{leg.Hash}), Payments: s.payments,
	}
	check(s.t, errors.Join(s.log.Append(run.AppendTo(nil)), s.log.Append(blockstore.EncodeSeal(&s.head, 1))))
	return blockstore.ID{Number: number, Hash: s.head.Hash(s.genesis)}
}

func (s *source) Send(_ string, message any) { s.reported.Store(message.(*protocol.Copied)) }

func (s *source) fetch(ctx context.Context, _, name string, argument []byte, read func(*bufio.Reader) error) error {
	in, out := io.Pipe()
	defer in.Close()
	defer context.AfterFunc(ctx, func() { in.Close() })()
	go func() {
		switch name {
		case protocol.NewBlocks:
			out.CloseWithError(s.feed.Serve(ctx, argument, out))
		case protocol.OldBlocks:
			out.CloseWithError(ServeOldBlocks(s.store, argument, out))
		case protocol.BlockRemains:
			out.CloseWithError(ServeRemains(s.store, argument, out))
		case "nothing":
		default:
			out.CloseWithError(rlp.Encode(out, &checkpointHead{Final: *s.saved.Load()}))
		}
	}()
	return read(bufio.NewReader(in))
}

func TestAFullCopyReportsNoBlockUntilACheckpointMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource(t)
		k := NewKeeper(s.keeperConfig())
		k.slackBytes = 256 << 10
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- k.Run(ctx) }()
		defer func() {
			cancel()
			check(t, <-ended)
		}()

		p := Progress{Generation: 1}
		for range 200 { // The chain neither prunes nor saves a checkpoint.
			id := s.seal()
			p.Sealed = id.Number
			s.feed.Publish(p)
			time.Sleep(2 * upkeepInterval)
			if s.reported.Load().Last == id.Number {
				p.Final = id
			}
		}
		if size := k.store.Size(); p.Final.Number == p.Sealed || size > 1<<20+2*k.slackBytes+2*legBytes {
			t.Fatalf("the copy has %d bytes, and reports block %d of %d", size, p.Final.Number, p.Sealed)
		}
		if k.store.Current(1) == nil {
			t.Fatal("the copy has pruned a block that a rebuild needs")
		}

		for range 4 {
			last := s.store.Current(s.reported.Load().Last)
			s.saved.Store(&last.Header)
			p.Final, p.Checkpoint = last.ID(), last.Header.Number
			s.feed.Publish(p)
			time.Sleep(4 * upkeepInterval)
			if got := s.reported.Load(); got.First > p.Final.Number+1 {
				t.Fatalf("the keeper has skipped from block %d to %d", p.Final.Number, got.First)
			}
		}
		if got := s.reported.Load().Last; got != p.Sealed {
			t.Fatalf("the keeper has reached block %d of %d", got, p.Sealed)
		}
	})
}

func TestARepairTakesNoBlockThatDiffersFromItsHash(t *testing.T) {
	s := newSource(t)
	id := s.seal()
	var whole bytes.Buffer
	check(t, ServeOldBlocks(s.store, protobuf.Encode(&span{Last: id}), &whole))
	flip := func(at int) []byte {
		changed := bytes.Clone(whole.Bytes())
		changed[at] ^= 1
		return changed
	}
	for name, wrong := range map[string][]byte{
		"its number": flip(10), "a hash": flip(30), "a transaction": flip(legBytes / 2), "its header": flip(whole.Len() - 10),
		"its end": whole.Bytes()[:whole.Len()-1], "a length": binary.AppendUvarint(nil, 1<<40),
	} {
		t.Run(name, func(t *testing.T) {
			replies := map[string][]byte{"wrong": wrong, "right": whole.Bytes()}
			fetch := func(_ context.Context, from, _ string, _ []byte, read func(*bufio.Reader) error) error {
				return read(bufio.NewReader(bytes.NewReader(replies[from])))
			}
			store, rules := s.newStore(), &s.genesis.Chains[0]
			err := NewRepairer(store, rules, fetch, []string{"wrong"}).Repair(t.Context(), 0, id)
			if err == nil || IsDiskError(err) || store.Size() > 0 {
				t.Fatalf("the repair stored %d bytes, and returned %v", store.Size(), err)
			}
			check(t, NewRepairer(store, rules, fetch, []string{"wrong", "right"}).Repair(t.Context(), 0, id))
			if store.Find(id) == nil {
				t.Fatal("the next peer's block is missing")
			}
		})
	}
}
