package verdictstore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestADiskThatIsNotUnderstoodIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	g := storetest.BulkyGame(t)
	for name, prepare := range map[string]func(dir string){
		"blocks of another version": func(dir string) {
			blocks, err := recordstore.Open(filepath.Join(dir, RecordDir), disk.Options{})
			must(t, err)
			b := *g.Blocks[0]
			b.Bytes = slices.Concat([]byte{record.LatestVersion + 1}, b.Bytes[1:])
			must(t, errors.Join(blocks.Append(&b, new(record.BlockVerdicts)), blocks.Close()))
		},
		"a checkpoint of another version": func(dir string) {
			storetest.Fill(t, g, dir, 1, 5)
			must(t, disk.WriteFile(filepath.Join(dir, "fold.checkpoint"), func(w io.Writer) error {
				checkpoint := g.Checkpoint()
				checkpoint[0] = record.LatestVersion + 1
				_, err := w.Write(checkpoint)
				return err
			}))
		},
		"a checkpoint that cannot be opened": func(dir string) {
			storetest.Fill(t, g, dir, 1, 5)
			path := filepath.Join(dir, "fold.checkpoint")
			must(t, os.Symlink(path, path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			prepare(dir)
			before := storetest.FilesIn(t, dir)
			network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
			_, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
			if unchanged := maps.Equal(before, storetest.FilesIn(t, dir)); err == nil || !unchanged {
				t.Fatalf("Open gave %v; the files are unchanged: %v", err, unchanged)
			}
		})
	}
}

func wantRange(t *testing.T, f *Store, wantFirst, wantLast uint64) {
	t.Helper()
	if first, last := f.Blocks().Range(); first != wantFirst || last != wantLast {
		t.Fatalf("it holds blocks %d to %d, want %d to %d", first, last, wantFirst, wantLast)
	}
}

func TestANewDiskGetsAllThatItsSourceHolds(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	member, f := storetest.FilledStore(t, g, 3, g.Height), storetest.FilledStore(t, g, 3, 0)
	_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	first, _ := member.Blocks().Range()
	wantRange(t, f, first, g.Height)
}

func TestOwnBlocksAreNotGivenUpWhileAnotherSourceContinuesThem(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	short, whole := sourceOf(storetest.FilledStore(t, g, 1, g.Height), intact), sourceOf(storetest.FilledStore(t, g, 99, g.Height), intact)
	f := storetest.FilledStore(t, g, 99, 20)
	if _, err := f.Pull(t.Context(), short, time.Minute, whole); err == nil {
		t.Error("the shorter record was taken")
	}
	_, err := f.Pull(t.Context(), whole, time.Minute, short)
	must(t, err)
	wantRange(t, f, 1, g.Height)
}

func TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus(t *testing.T) {
	t.Parallel()
	g, dir := storetest.LongGame(t), t.TempDir()
	storetest.Fill(t, g, dir, 8, g.Height)
	for range 2 {
		f := storetest.OpenStore(t, g, dir, 1)
		first, _ := f.Blocks().Range()
		spare, err := disk.List(filepath.Join(dir, RecordDir), disk.RecycledSuffix)
		must(t, errors.Join(err, f.Close()))
		if first < 100 || len(spare) > 0 || f.Head().Digest != g.Digest {
			t.Fatalf("it holds blocks %d to %d, and %d spare files", first, f.Head().Height, len(spare))
		}
	}
}

func TestBlocksOutliveTheirCheckpoint(t *testing.T) {
	t.Parallel()
	g, dir := storetest.LongGame(t), t.TempDir()
	storetest.Fill(t, g, dir, 3, 190)
	must(t, os.RemoveAll(filepath.Join(dir, CheckpointsDir)))
	f := storetest.OpenStore(t, g, dir, 3)
	defer f.Close()
	first, _ := f.Blocks().Range()
	wantRange(t, f, max(first, 2), 190)
	_, err := f.Pull(t.Context(), sourceOf(storetest.FilledStore(t, g, 1, g.Height), intact), time.Minute)
	must(t, err)
	wantRange(t, f, first, g.Height)
}

func TestASourceWithADamagedOldBlockStillOffersTheLaterOnes(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	member, f := storetest.FilledStore(t, g, 3, g.Height), storetest.FilledStore(t, g, 3, 0)
	storetest.DamageBlock(t, member.Dir(), g.Blocks[120])
	if _, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute); err == nil {
		t.Fatal("a damaged block was sent")
	}
	_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	wantRange(t, f, 122, g.Height)
}

func TestQueriesAreAnsweredWhileABlockWaitsForTheDisk(t *testing.T) {
	g := storetest.BulkyGame(t)
	f := storetest.FilledStore(t, g, 99, 10)
	stall, endStall := context.WithCancel(t.Context())
	disk.Stall(stall)
	var work sync.WaitGroup
	defer work.Wait()
	defer endStall()
	work.Go(func() { _ = f.Add(g.Blocks[10]) })
	answered := make(chan error, 1)
	work.Go(func() {
		var err error
		for height := uint64(0); height <= 10 && err == nil; runtime.Gosched() {
			err = f.WithState(func(s *rules.State) error {
				height = s.Height
				_, _, err := f.Blocks().BlockVerdicts(height)
				return err
			})
		}
		answered <- errors.Join(err, f.WriteStream(io.Discard, 1, true))
	})
	select {
	case err := <-answered:
		must(t, err)
	case <-time.After(20 * time.Second):
		t.Fatal("a query waits for the disk")
	}
	if f.Head().Height != 10 {
		t.Error("a block was published before it was stored")
	}
}

func TestAReaderOfAPrunedRecordHoldsUpNoBlockWhileTheAccountsAreEncoded(t *testing.T) {
	g := storetest.BulkyGame(t)
	f := storetest.FilledStore(t, g, 1, g.Height)
	accounts := make([]ledger.Account, 20_000)
	for i := range accounts {
		accounts[i].Address = common.BigToAddress(big.NewInt(int64(i)))
	}
	must(t, f.WithState(func(s *rules.State) error { s.Ledger.Restore(accounts); return nil }))
	var reader sync.WaitGroup
	defer reader.Wait()
	timeout, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader.Go(func() {
		for timeout.Err() == nil {
			_ = f.WriteStream(io.Discard, 1, true)
		}
	})
	stacks := make([]byte, 1<<20)
	for isEncoding := false; !isEncoding; time.Sleep(time.Millisecond) {
		f.Mutex().Lock() // as for a new block
		isEncoding = bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*State).Snapshot.func"))
		f.Mutex().Unlock()
		if timeout.Err() != nil {
			t.Fatal("the lock is never free during the encoding")
		}
	}
}

func TestABlockWithAFarLaterTimeAgesNoOtherBlock(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	f := storetest.OpenStore(t, g, dir, 16)
	for _, b := range g.Blocks {
		timeMs := b.TimeMs
		if b.Number > 100 {
			timeMs += uint64((8 * 24 * time.Hour).Milliseconds())
		}
		retimed, err := record.BuildBlock(b.Number, timeMs, f.Head().Hash, &b.Body)
		must(t, err)
		must(t, f.Add(retimed))
	}
	must(t, f.Close())
	wantRange(t, f, 1, g.Height)
}

// After a power cut, service waits until the members have judged these blocks again.
func TestAStartJudgesFewerThanThirtyBlocksAgain(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	for height := uint64(7); height <= g.Height; height += 7 {
		storetest.Fill(t, g, dir, 1, height)
		f := storetest.OpenStore(t, g, dir, 1)
		if judged := height - f.SavedAt(); judged >= 30 {
			t.Errorf("a start at block %d judges %d blocks again", height, judged)
		}
		must(t, f.Close())
	}
}

func TestABusyRecordWritesEachCheckpointSoonAfterItIsTaken(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	f := storetest.OpenStore(t, g, dir, 1)
	var saved []uint64
	for height := uint64(1); height <= 25; height++ {
		b, err := record.BuildBlock(height, height, f.Head().Hash, &record.Body{First: promise.Sequence(40_000 * height)})
		must(t, err)
		must(t, errors.Join(f.Add(b), f.AwaitSave()))
		if saved = append(saved, f.SavedAt()); height-f.SavedAt() > 10 {
			t.Errorf("a start at block %d judges %d blocks again", height, height-f.SavedAt())
		}
	}
	if saved = slices.Compact(saved); len(saved) > 4 {
		t.Errorf("checkpoints were written of the blocks %v", saved)
	}
}
