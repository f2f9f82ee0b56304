package settlement

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// The log gives its blocks during a repair, which then brings block 1. No peer has the later ones.
func TestABlockOfTheLogIsKeptUntilTheRecordReachesIt(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(3 * verdictstore.MaxLag)
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	synctest.Test(t, func(t *testing.T) {
		store, err := verdictstore.Open(t.Context(), network, "settlement-1", t.TempDir(), slog.New(slog.DiscardHandler))
		must(t, err)
		defer store.Close()
		w := newBlockWriter(nil, store, nil, nil)
		w.fetching.Store(true)
		for _, b := range g.Blocks[1:] {
			w.WriteBlock(&PendingBlock{Number: b.Number, TimeMs: b.TimeMs, Body: b.Body})
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = w.run(ctx) }() // Only the result counts.
		defer func() { cancel(); <-w.stopped }()
		synctest.Wait()

		must(t, store.Add(g.Blocks[0]))
		time.Sleep(time.Minute)
		if head := w.Head(); head.Hash != g.Hash {
			t.Errorf("the record ends at block %d, want %d", head.Height, g.Height)
		}
	})
}

func TestOnlyTheNewestEarlyBlocksAreKept(t *testing.T) {
	var early earlyBlocks
	for number := range uint64(maxEarlyBlocks + 1) {
		early.keep(&PendingBlock{Number: number + 1})
	}
	if early.take(1) != nil || early.take(2) == nil || early.take(maxEarlyBlocks+2) != nil || len(early.byNumber) > 0 {
		t.Errorf("%d blocks are left", len(early.byNumber))
	}
}

func TestADamagedBlockIsGivenUpOnlyWhileNoRecordGrows(t *testing.T) {
	var s stall
	for fetch := range uint64(3 * maxFruitless) {
		if s.isLong("slow", 10+fetch/20, 99) || s.isLong("stuck", 20, 99) {
			t.Fatal("the block is given up while a peer's record grows")
		}
	}
	s = stall{}
	for fetch := 1; fetch <= maxFruitless; fetch++ {
		if isLong := s.isLong("stuck", 99, 99); isLong != (fetch == maxFruitless) {
			t.Fatalf("after %d fetches, the block is given up: %t", fetch, isLong)
		}
	}
}

// The leader waits for block 3, and its fetch from a disk with 10 blocks breaks off half way.
func TestAWaitingLeaderGoesOnOnlyFromTheEndOfADiskThatIsPutBack(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(10)
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	open := func() *verdictstore.Store {
		store, err := verdictstore.Open(t.Context(), network, "settlement-1", t.TempDir(), slog.New(slog.DiscardHandler))
		must(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	own, putBack := open(), open()
	for _, b := range g.Blocks {
		must(t, putBack.Add(b))
	}
	half := func(_ context.Context, from uint64, read func(*bufio.Reader) error) error {
		var stream bytes.Buffer
		must(t, putBack.WriteStream(&stream, from))
		stream.Truncate(stream.Len() / 2)
		return read(bufio.NewReader(&stream))
	}
	r := newRig()
	other := &voterCheck{member: newRig().Member, writer: newBlockWriter(nil, open(), nil, nil)}
	check := &voterCheck{
		member: r.Member, writer: newBlockWriter(nil, own, nil, []string{"other"}),
		send: func(_ string, message any) { other.Receive(r.now, "leader", message) },
	}
	check.require(r.now, 3)
	_, _ = own.Pull(t.Context(), half, time.Minute) // It fails, as it is meant to.
	r.status.Height = own.Head().Height
	check.requireOfferedBlocks(r.now)
	if r.advance(3*time.Second, nil); r.machine.Height < 3 || len(r.blocks) > 0 {
		t.Errorf("the leader is at block %d, and has ended %d blocks", r.machine.Height, len(r.blocks))
	}
	knownbug.Expect(t, 493, func() error {
		if other.member.required != r.required {
			return fmt.Errorf("this member waits for block %d, and another for block %d", r.required, other.member.required)
		}
		return nil
	})
}
