package verdictstore_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

// damagedStore opens a Store that had all of the game's blocks, before some were damaged.
func damagedStore(t *testing.T, g *rulestest.Game, retainMiB int64, damaged ...uint64) *Store {
	dir := t.TempDir()
	storetest.Fill(t, g, dir, retainMiB, g.Height)
	for _, number := range damaged {
		storetest.DamageBlock(t, dir, g.Blocks[number-1])
	}
	f := storetest.OpenStore(t, g, dir, retainMiB)
	t.Cleanup(func() { f.Close() })
	return f
}

func peerOf(f *Store, corrupt func([]byte) []byte) []store.Peer {
	return []store.Peer{func(_ context.Context, want store.Span, read func(*bufio.Reader) error) error {
		var sent bytes.Buffer
		if err := f.Blocks().Send(&sent, want); err != nil {
			return err
		}
		return read(bufio.NewReader(bytes.NewReader(corrupt(sent.Bytes()))))
	}}
}

func wantState(t *testing.T, f *Store, g *rulestest.Game) {
	t.Helper()
	must(t, f.WithState(func(s *rules.State) error {
		if !bytes.Equal(s.Checkpoint(), g.Checkpoint()) {
			t.Errorf("it came to block %d with digest %s, want %d and %s", s.Height, s.Digest, g.Height, g.Digest)
		}
		return nil
	}))
}

func TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	f, other := damagedStore(t, g, 1, 170, 172, 190), damagedStore(t, g, 1, 171, 195)
	for _, corrupt := range []func([]byte) []byte{flipped, truncated} {
		if must(t, f.Repair(t.Context(), peerOf(other, corrupt))); f.Phase() != Repairing || other.Phase() != Repairing {
			t.Fatal("a record is whole without its true blocks")
		}
	}
	must(t, f.Repair(t.Context(), peerOf(other, intact)))
	must(t, other.Repair(t.Context(), peerOf(f, intact)))
	wantState(t, f, g)
	wantState(t, other, g)
}

// Guarantees: G23.
func TestABlockThatIsDamagedAtOtherBytesOnEveryMemberIsMended(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	block := g.Blocks[169].Bytes
	flip := func(at int) func([]byte) { return func(fromBlock []byte) { fromBlock[at] ^= 4 } }
	zero := func(at int) func([]byte) { return func(fromBlock []byte) { clear(fromBlock[at:][:4096]) } }
	inTheVerdicts := flip(len(block) + 5)
	for name, damages := range map[string][]func([]byte){
		"a bit in each of three":    {flip(100), flip(101), inTheVerdicts},
		"a bit in each of two":      {flip(100), inTheVerdicts},
		"a sector in each of three": {zero(1000), zero(9000), zero(20_000)},
		"a sector in each of two":   {zero(1000), zero(9000)},
	} {
		var stores []*Store
		for _, damage := range damages {
			dir := t.TempDir()
			storetest.Fill(t, g, dir, 1, g.Height)
			for path, content := range storetest.FilesIn(t, filepath.Join(dir, RecordDir)) {
				if stored := []byte(content); bytes.Contains(stored, block) {
					damage(stored[bytes.Index(stored, block):])
					must(t, os.WriteFile(path, stored, 0o644))
				}
			}
			stores = append(stores, storetest.OpenStore(t, g, dir, 1))
			defer stores[len(stores)-1].Close()
		}
		var peers []store.Peer
		for _, other := range stores[1:] {
			peers = append(peers, peerOf(other, intact)...)
		}
		if slices.ContainsFunc(stores, func(s *Store) bool { return s.Phase() != Repairing }) {
			t.Fatalf("%s: the damage stops nobody", name)
		}
		if must(t, stores[0].Repair(t.Context(), peers)); stores[0].Phase() != Whole {
			t.Fatalf("%s: the block is not mended", name)
		}
		wantState(t, stores[0], g)
	}
}

func TestARecentBlockThatNoMemberHasKeepsTheNodeDownAndNamesTheCommand(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	f, other := damagedStore(t, g, 1, 170), damagedStore(t, g, 1, 170)
	must(t, f.Repair(t.Context(), peerOf(other, intact)))
	_, err := f.Pull(t.Context(), sourceOf(other, intact), time.Minute)
	if err == nil || f.Phase() != Repairing || !bytes.Contains([]byte(f.Problem()), []byte("keelhaul recover")) {
		t.Fatalf("the store is %s, with the problem %q and the error %v", f.Phase(), f.Problem(), err)
	}
	if _, err := f.Blocks().Block(g.Height); err != nil {
		t.Errorf("a later block is gone too: %v", err)
	}
}

func TestANodeStillAnswersForBlocksBeforeDamageThatNoMemberHas(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	f := damagedStore(t, g, 1024, 3)
	wantState(t, f, g)
	for range 2 { // before and after a repair that fails
		for number, want := range map[uint64]error{2: nil, 3: refusal.Unavailable, 4: nil} {
			if _, _, err := f.Blocks().BlockVerdicts(number); !errors.Is(err, want) {
				t.Errorf("block %d gives %v, want %v", number, err, want)
			}
		}
		_, err := f.Blocks().Repair(t.Context(), f.Blocks().Holes(), peerOf(storetest.FilledStore(t, g, 1, g.Height), intact), nil)
		must(t, err)
	}
}

func TestABlockThatNoMemberHasKeepsNoEarlierOneFromItsRepair(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 120)
	f := storetest.FilledStore(t, g, 99, g.Height)
	for _, b := range g.Blocks[4:8] {
		storetest.DamageBlock(t, f.Dir(), b)
		if _, err := f.Blocks().Block(b.Number); !errors.Is(err, refusal.Unavailable) {
			t.Fatalf("the damaged block %d gives %v", b.Number, err)
		}
	}
	peer := peerOf(damagedStore(t, g, 99, 6, 8), intact)
	for range 3 {
		_, err := f.Blocks().Repair(t.Context(), f.Blocks().Holes(), peer, nil)
		must(t, err)
	}
	for number, want := range map[uint64]error{5: nil, 6: refusal.Unavailable, 7: nil, 8: refusal.Unavailable} {
		if _, err := f.Blocks().Block(number); !errors.Is(err, want) {
			t.Errorf("block %d gives %v, want %v", number, err, want)
		}
	}
}

func TestARestartedNodeCallsNoDamagedBlockPruned(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 120)
	f := damagedStore(t, g, 99, 5, 6, 7, 8)
	_, err := f.Blocks().Repair(t.Context(), f.Blocks().Holes(), peerOf(damagedStore(t, g, 99, 8), intact), nil)
	must(t, err)
	if !f.Blocks().IsLost(f.Blocks().Holes()) {
		t.Fatal("the repair has not given up")
	}
	for _, b := range g.Blocks[4:8] {
		_, err := f.Blocks().Block(b.Number)
		if !errors.Is(err, refusal.Unavailable) || !strings.Contains(err.Error(), "another node") {
			t.Errorf("block %d gives %v", b.Number, err)
		}
	}
	for _, b := range g.Blocks {
		for i := range promise.Sequence(b.Count) {
			p := b.Statement(b.First + i)
			if _, err := f.Verdict(g.State, p.Sequence, p.Hash()); errors.Is(err, refusal.Pruned) {
				t.Errorf("promise %d gives %v", p.Sequence, err)
			}
		}
	}
}

func TestAHoleChangesNoAnswerButByRefusingIt(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 120)
	var promises []*promise.Promise
	for _, b := range g.Blocks {
		for i := range promise.Sequence(b.Count) {
			promises = append(promises, b.Statement(b.First+i))
		}
		for _, encoded := range b.Actions {
			if a, err := record.DecodeAction(encoded); err == nil && a.Claim != nil {
				promises = append(promises, &a.Claim.Promise)
			}
		}
	}
	whole := storetest.FilledStore(t, g, 99, g.Height)
	must(t, whole.Sync())
	answeredBeforeHoles := 0
	for hole := uint64(1); hole < 60; hole++ {
		f := damagedStore(t, g, 99, hole)
		for _, p := range promises {
			want, err := g.Verdict(p.Sequence, p.Hash(), whole.Blocks())
			must(t, err)
			got, err := f.Verdict(g.State, p.Sequence, p.Hash())
			if err == nil && ((got == nil) != (want == nil) || (got != nil && *got != *want)) {
				t.Fatalf("without block %d, promise %d has the verdict %+v, want %+v", hole, p.Sequence, got, want)
			}
			if got != nil && got.JudgedAt < hole {
				answeredBeforeHoles++
			}
			wantRun, _, _ := whole.Blocks().Statements(p.Sequence, 1)
			if run, _, err := f.Blocks().Statements(p.Sequence, 1); err == nil && run.First != wantRun.First {
				t.Fatalf("without block %d, promise %d is followed by %d, want %d", hole, p.Sequence, run.First, wantRun.First)
			}
		}
	}
	if answeredBeforeHoles == 0 {
		t.Error("no verdict from before a hole was given")
	}
}

func TestDamageThatTheRulesMeetIsRepairedWithoutARestart(t *testing.T) {
	t.Parallel()
	g := rulestest.SmallGame(t)
	p := g.AddStatement(g.Promise(1, 10, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.EndBlocksUntil(9)
	f, peer := storetest.FilledStore(t, g, 99, g.Height), storetest.FilledStore(t, g, 99, g.Height)
	storetest.DamageBlock(t, f.Dir(), g.Blocks[0])
	g.EndBlock(g.ClaimOf(p)) // The rules look the statement up.
	if err := f.Add(g.Blocks[9]); !errors.Is(err, ErrRepairing) || f.Head().Height != 9 {
		t.Fatalf("at block %d, Add gives %v", f.Head().Height, err)
	}
	must(t, f.Repair(t.Context(), peerOf(peer, intact)))
	must(t, f.Add(g.Blocks[9]))
	wantState(t, f, g)
}

func TestANodeThatWasAwayKeepsItsOldBlocksUntilItPrunesThem(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	member := sourceOf(storetest.FilledStore(t, g, 1, 150), intact)
	for retainMiB, want := range map[int64]error{99: nil, 1: refusal.Pruned} {
		f := storetest.FilledStore(t, g, retainMiB, 20)
		_, err := f.Pull(t.Context(), member, time.Minute)
		must(t, err)
		for _, b := range g.Blocks[150:] {
			must(t, f.Add(b))
		}
		if _, err := f.Blocks().Block(20); !errors.Is(err, want) {
			t.Errorf("with %d MiB, the old block gives %v, want %v", retainMiB, err, want)
		}
		wantState(t, f, g)
	}
}

func TestAStoreThatHasSeenAForkKeepsItsBlocksAndStaysDown(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 10)
	f := storetest.LostStore(t, g)
	_, err := f.Pull(t.Context(), sourceOf(storetest.FilledStore(t, g, 99, g.Height), intact), time.Minute)
	if !errors.Is(err, ErrFork) || !errors.Is(err, ErrFatal) {
		t.Errorf("Pull ends with %v", err)
	}
	wantRange(t, f, 1, 2)
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	if _, err := Open(t.Context(), network, "oracle-1", f.Dir(), slog.New(slog.DiscardHandler)); !errors.Is(err, ErrFork) {
		t.Errorf("the next start ends with %v", err)
	}
}

func TestACreatedStoreNeedsTheLookBackAndMayHaveOlderGaps(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 80)
	for gap, isEnough := range map[uint64]bool{10: true, 79: false} {
		dir := t.TempDir()
		err := Create(disk.OS, dir, g.State, func(put func(*record.Block, *record.BlockVerdicts) error) (err error) {
			for i, b := range g.Blocks {
				if b.Number != gap && b.Number > 4 {
					err = errors.Join(err, put(b, g.Verdicts[i]))
				}
			}
			return err
		})
		if (err == nil) != isEnough {
			t.Fatalf("without block %d, Create gives %v", gap, err)
		}
		if isEnough {
			f := storetest.OpenStore(t, g, dir, 99)
			wantState(t, f, g)
			must(t, f.Close())
		}
	}
}

func TestAPrunedRecordThatLacksAnOldBlockStillGivesAState(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	wantState(t, damagedStore(t, g, 3, 120), g)
}

func TestBlocksWithoutAStateDoNotGiveWayToAShorterRecord(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	f, other, short := damagedStore(t, g, 1, 170), damagedStore(t, g, 1, 172), storetest.FilledStore(t, g, 1024, 20)
	if _, err := f.Pull(t.Context(), sourceOf(short, intact), time.Minute); err == nil {
		t.Error("a pull of the first 20 blocks succeeds")
	}
	must(t, f.Repair(t.Context(), peerOf(short, intact)))
	must(t, f.Repair(t.Context(), peerOf(other, intact)))
	wantState(t, f, g)
}

func TestDamageThatNobodyReadsIsFoundAndRepaired(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(40)
	f, peer := storetest.FilledStore(t, g, 99, g.Height), storetest.FilledStore(t, g, 99, g.Height)
	storetest.DamageBlock(t, f.Dir(), g.Blocks[2])
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sendOnce := func(ctx context.Context, want store.Span, read func(*bufio.Reader) error) error {
		defer cancel()
		return peerOf(peer, intact)[0](ctx, want, read)
	}
	must(t, f.KeepRepairing(ctx, func() []store.Peer { return []store.Peer{sendOnce} }))
	_, err := f.Blocks().Block(3)
	must(t, err)
}

func TestABlockOfTheRecordIsCalledLostOnlyWhileEveryMemberDeniesIt(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 120)
	silent := []store.Peer{func(context.Context, store.Span, func(*bufio.Reader) error) error { return io.ErrClosedPipe }}
	lacking := peerOf(damagedStore(t, g, 99, 5, 6, 7, 8), intact)
	for name, c := range map[string]struct {
		peers []store.Peer
		want  map[uint64]error
	}{
		"nobody has the hole": {lacking, map[uint64]error{5: refusal.Lost, 8: refusal.Lost}},
		"one has its start": {
			slices.Concat(lacking, peerOf(damagedStore(t, g, 99, 7, 8), intact)),
			map[uint64]error{6: refusal.Unavailable, 7: refusal.Lost, 8: refusal.Lost},
		},
		"one is silent": {slices.Concat(lacking, silent), map[uint64]error{5: refusal.Unavailable, 8: refusal.Unavailable}},
	} {
		f := damagedStore(t, g, 99, 5, 6, 7, 8)
		ctx, stop := context.WithCancel(t.Context())
		asked := 0
		must(t, f.KeepRepairing(ctx, func() []store.Peer {
			if asked++; asked == 2 { // The first is for the repair.
				time.AfterFunc(time.Second, stop)
			}
			return c.peers
		}))
		stop()
		for number, want := range c.want {
			if _, err := f.Blocks().Block(number); !errors.Is(err, want) {
				t.Errorf("if %s, block %d gives %v, want %v", name, number, err, want)
			}
		}
	}
}

// Guarantees: G1.
func TestAnOldHoleHidesNoPromiseThatALaterOverrideHasLost(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 60)
	lost := g.Promise(1, g.Height+3, g.Leg(rulestest.Ferrow, 999, 0, 1))
	g.Body.First += 1000
	g.EndBlock()
	if verdict, err := damagedStore(t, g, 99, 8).Verdict(g.State, lost.Sequence, lost.Hash()); verdict != nil || err != nil {
		t.Errorf("the promise has the verdict %+v, and the error %v; want it unknown", verdict, err)
	}
}
