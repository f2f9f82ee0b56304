package verdictstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// damagedStore opens a Store that had all of the game's blocks, before one of them was damaged.
func damagedStore(t *testing.T, g *rulestest.Game, damaged uint64) *Store {
	dir := t.TempDir()
	fill(t, g, dir, 1024, g.Height)
	damageBlock(t, dir, g.Blocks[damaged-1])
	return openStore(t, g, dir, 1024)
}

func pullFrom(t *testing.T, f, source *Store) {
	t.Helper()
	_, err := f.Pull(t.Context(), sourceOf(source, intact), time.Minute)
	must(t, err)
}

func TestBlocksBeyondDamageThatNoMemberHasAreSetAside(t *testing.T) {
	g := longGame(t)
	dir, member := t.TempDir(), filledStore(t, g, 1, g.Height)
	oldest, _ := member.blocks.Range()
	fill(t, g, dir, 1024, oldest-1)
	damageBlock(t, dir, g.Blocks[2])
	f := openStore(t, g, dir, 1024)
	defer f.Close()
	pullFrom(t, f, member)
	must(t, f.sortSalvage(t.Context()))
	dirs, _ := filepath.Glob(filepath.Join(f.dir, setAsideDir, "*"))
	must(t, RequireNetwork(g.Config, dirs))
	records := openMemberRecords(append(dirs, f.dir))
	defer records.close()
	if start := records.start(); start != 4 || f.hasSalvage() {
		t.Errorf("the disk has the blocks from %d on, want 4; the salvage is left: %t", start, f.hasSalvage())
	}
}

func TestBlocksBeyondDamageAreDeletedOnceTheyAreBack(t *testing.T) {
	g := longGame(t)
	f := damagedStore(t, g, 3)
	defer f.Close()
	pullFrom(t, f, filledStore(t, g, 1024, g.Height))
	must(t, f.sortSalvage(t.Context()))
	if _, err := os.Stat(filepath.Join(f.dir, setAsideDir)); err == nil || f.hasSalvage() {
		t.Error("a second copy of the blocks is left")
	}
}

func TestTwoRecordsWithDamageInDifferentBlocksGiveAWholeOne(t *testing.T) {
	g := longGame(t)
	f, other := damagedStore(t, g, 3), damagedStore(t, g, 100)
	defer f.Close()
	defer other.Close()
	pullFrom(t, f, other)
	wantRange(t, f, 1, g.Height)
}

// prunedAndDamaged is damagedStore for a record that has been pruned.
func prunedAndDamaged(t *testing.T, g *rulestest.Game, damaged uint64) *Store {
	return damagedWithin(t, g, 1, damaged)
}

func damagedWithin(t *testing.T, g *rulestest.Game, retainMiB int64, damaged uint64) *Store {
	dir := t.TempDir()
	fill(t, g, dir, retainMiB, g.Height)
	damageBlock(t, dir, g.Blocks[damaged-1])
	f := openStore(t, g, dir, retainMiB)
	t.Cleanup(func() { f.Close() })
	return f
}

// mend mends f from source, and passes the bytes through corrupt.
func mend(f, source *Store, corrupt func([]byte) []byte) error {
	return f.Mend(context.Background(), func(_ context.Context, span Span, read func(*bufio.Reader) error) error {
		var stream bytes.Buffer
		if err := source.WriteSpan(&stream, span); err != nil {
			return err
		}
		return read(bufio.NewReader(bytes.NewReader(corrupt(stream.Bytes()))))
	}, time.Minute)
}

func TestBlocksWithoutAStateDoNotGiveWayToAShorterRecord(t *testing.T) {
	g := longGame(t)
	f, other := prunedAndDamaged(t, g, 170), prunedAndDamaged(t, g, 172)
	if _, err := f.Pull(t.Context(), sourceOf(filledStore(t, g, 1024, 20), intact), time.Minute); !errors.Is(err, ErrShorterRecord) {
		t.Errorf("a pull of the first 20 blocks gives %v", err)
	}
	_ = mend(f, other, intact) // Only the result counts.
	if height := f.Head().Height; height != g.Height {
		t.Errorf("the record is at block %d, want %d", height, g.Height)
	}
}

func TestPrunedRecordsThatLackTheSameOldBlockStillGiveAState(t *testing.T) {
	g := longGame(t)
	oldest, _ := filledStore(t, g, 2, g.Height).blocks.Range()
	f, other := damagedWithin(t, g, 2, oldest+1), damagedWithin(t, g, 2, oldest+1)
	if err := mend(f, other, intact); err == nil {
		t.Fatal("the other record has the block")
	}
	must(t, f.SkipDamage(t.Context()))
	pullFrom(t, other, f)
	for _, mended := range []*Store{f, other} {
		wantRange(t, mended, oldest+2, g.Height)
		must(t, mended.sortSalvage(t.Context()))
		restarted := reopen(t, g, mended)
		aside, _ := filepath.Glob(filepath.Join(mended.dir, setAsideDir, fmt.Sprintf("%012d-*", oldest)))
		if restarted.Head().Digest != g.Digest || len(aside) != 1 {
			t.Errorf("a record is at block %d, and has set aside %v", restarted.Head().Height, aside)
		}
	}
}

// reopen opens a copy of a Store's directory, as after a crash.
func reopen(t *testing.T, g *rulestest.Game, f *Store) *Store {
	dir := t.TempDir()
	must(t, f.awaitSave())
	must(t, os.CopyFS(dir, os.DirFS(f.dir)))
	f = openStore(t, g, dir, f.tuning.RetainMiB)
	t.Cleanup(func() { f.Close() })
	return f
}

func TestPrunedRecordsThatLackTheSameRecentBlockStillGiveAState(t *testing.T) {
	g := longGame(t)
	f := prunedAndDamaged(t, g, 170)
	first, _ := f.blocks.Range()
	must(t, f.SkipDamage(t.Context()))
	wantRange(t, f, first, 169)
	knownbug.Expect(t, 442, func() error {
		if err := mend(f, prunedAndDamaged(t, g, 170), intact); f.Head().Height < g.Height {
			return fmt.Errorf("the record is at block %d: %w", f.Head().Height, err)
		}
		return nil
	})
}

// A rebuild or SkipDamage removes the checkpoint first, and may then break off.
func TestAMendedRecordStartsFromTheSalvagedCheckpoint(t *testing.T) {
	g := longGame(t)
	f := prunedAndDamaged(t, g, 170)
	must(t, os.Remove(filepath.Join(f.dir, checkpointFile)))
	must(t, mend(f, prunedAndDamaged(t, g, 172), intact))
	if restarted := reopen(t, g, f); f.Head().Digest != g.Digest || restarted.Head().Digest != g.Digest {
		t.Errorf("the record is at block %d, and after a restart at %d", f.Head().Height, restarted.Head().Height)
	}
}

func TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne(t *testing.T) {
	g := longGame(t)
	f, other := prunedAndDamaged(t, g, 170), prunedAndDamaged(t, g, 172)
	first, _ := f.blocks.Range()
	if first == 1 || f.Head().Height > 0 || other.Head().Height > 0 {
		t.Fatal("a record is not pruned, or still has its state")
	}
	for _, err := range []error{mend(other, f, intact), mend(f, other, flipped), mend(f, other, truncated)} {
		if err == nil || errors.Is(err, ErrDisk) {
			t.Errorf("without the true block, Mend ends with %v", err)
		}
	}
	wantRange(t, f, first, 169)

	must(t, mend(f, other, intact))
	pullFrom(t, other, f)
	for _, mended := range []*Store{f, other} {
		wantRange(t, mended, first, g.Height)
		if mended.Head().Digest != g.Digest {
			t.Errorf("a record is at block %d, with another digest", mended.Head().Height)
		}
	}
}

func TestDamageInBytesThatABlockRefersToStopsNoStart(t *testing.T) {
	g, dir, logDir := bulkyGame(t), t.TempDir(), t.TempDir()
	log, err := disk.Open(logDir, disk.Options{})
	must(t, err)
	defer log.Close()
	fill(t, g, dir, 1024, g.Height-2)
	f, b := openStore(t, g, dir, 1024), g.Blocks[g.Height-2]
	lent := recordstore.Copy{Length: len(b.Rollups[0].Hashes)}
	must(t, log.Append(lent.BytesIn(b)))
	lent.Location = log.Locate(0, nil, lent.BytesIn(b))
	must(t, errors.Join(f.Add(b, lent), f.Add(g.Blocks[g.Height-1]), f.Close()))
	paths, _ := filepath.Glob(filepath.Join(logDir, "*.log"))
	content, err := os.ReadFile(paths[0])
	must(t, err)
	content[1000] ^= 1
	must(t, os.WriteFile(paths[0], content, 0o644))

	f = openStore(t, g, dir, 1024)
	defer f.Close()
	wantRange(t, f, 1, g.Height-2)
	must(t, f.sortSalvage(t.Context()))
}

func TestANodeStillAnswersForBlocksBeyondDamageThatNoMemberHas(t *testing.T) {
	g := longGame(t)
	for _, hasCheckpoint := range []bool{true, false} {
		dir, member := t.TempDir(), filledStore(t, g, 1, g.Height)
		fill(t, g, dir, 1024, g.Height-5)
		damageBlock(t, dir, g.Blocks[2])
		if !hasCheckpoint {
			must(t, os.Remove(filepath.Join(dir, checkpointFile)))
		}
		f := openStore(t, g, dir, 1024)
		defer f.Close()
		pullFrom(t, f, member)
		pullFrom(t, f, member)
		must(t, f.sortSalvage(t.Context()))
		f = reopen(t, g, f)
		wantRange(t, f, 4, g.Height)
		if _, _, err := f.blocks.BlockVerdicts(4); err != nil || f.Head().Digest != g.Digest {
			t.Errorf("the state is at block %d, and block 4 gives %v", f.Head().Height, err)
		}
	}
}

func TestANodeStillAnswersForBlocksBeforeDamageThatNoMemberHas(t *testing.T) {
	g := longGame(t)
	f := damagedStore(t, g, 3)
	defer f.Close()
	pullFrom(t, f, filledStore(t, g, 1, g.Height))
	knownbug.Expect(t, 420, func() error {
		_, _, err := f.blocks.BlockVerdicts(2)
		return err
	})
}

// The two histories share their first 130 blocks, and the members have pruned the damaged one.
func TestTheBlocksOfALostHistoryBeyondDamageAreNeitherServedNorRemembered(t *testing.T) {
	g, lost := longGame(t), bulkyGame(t)
	for lost.Height < 190 {
		lost.EndBlock(lost.OperatorTxOf(record.DepositBond, 7, common.Address{}))
	}
	dir, member := t.TempDir(), filledStore(t, g, 1, g.Height)
	fill(t, lost, dir, 1024, lost.Height)
	damageBlock(t, dir, lost.Blocks[2])
	f := openStore(t, g, dir, 1)
	defer f.Close()
	pullFrom(t, f, member)
	oldest, _ := member.blocks.Range()
	wantRange(t, f, oldest, g.Height)
	if oldest <= 131 || f.Head().Digest != g.Digest || lost.Blocks[1].Hash != g.Blocks[1].Hash {
		t.Fatalf("the member starts at block %d, or the digests differ", oldest)
	}
	if f.Contradicts(131, g.Blocks[130].Hash) {
		t.Error("the lost block 131 is remembered")
	}
}

func TestTheSalvageStaysUntilTheRecordIsDurable(t *testing.T) {
	g := longGame(t)
	f := damagedStore(t, g, 3)
	defer f.Close()
	pullFrom(t, f, filledStore(t, g, 1024, g.Height))
	must(t, f.awaitSave())
	g.EndBlock()
	must(t, f.blocks.Reset(g.Height))
	must(t, f.blocks.Append(g.Blocks[g.Height-1], new(record.BlockVerdicts)))
	must(t, os.RemoveAll(filepath.Join(f.dir, recordDir))) // The directory can no longer be synced.
	if err := f.sortSalvage(t.Context()); err == nil || !f.hasSalvage() {
		t.Errorf("the salvage is gone, and the error is %v", err)
	}
}

func TestAStartNotesAgainTheFingerprintsThatAPowerCutHasTaken(t *testing.T) {
	g := longGame(t)
	f := filledStore(t, g, 1, g.Height)
	must(t, f.forgetFingerprints())
	f = reopen(t, g, f)
	for _, b := range g.Blocks[f.savedAt:] {
		if f.recordRing().read(b.Number) == 0 {
			t.Fatalf("block %d is not remembered", b.Number)
		}
	}
}

func TestTheSalvagedBlocksOfALostHistoryAreNotWaitedFor(t *testing.T) {
	g, lost := rulestest.SmallGame(t), rulestest.SmallGame(t)
	g.EndBlocksUntil(10)
	lost.EndBlocksUntil(5)
	lost.EndBlock(lost.OperatorTxOf(record.DepositBond, 7, common.Address{}))
	lost.EndBlocksUntil(100)
	f := damagedStore(t, lost, 3)
	defer f.Close()
	before := f.Reached()
	pullFrom(t, f, filledStore(t, g, 1024, g.Height))
	must(t, f.SkipDamage(t.Context()))
	if before != 100 || f.Reached() != 10 || f.Head().Hash != g.Hash {
		t.Errorf("it had reached block %d, and now %d, with the state at %d", before, f.Reached(), f.Head().Height)
	}
}

func TestANewStartBeyondDamageGoesOnAfterACrash(t *testing.T) {
	g := longGame(t)
	f := damagedStore(t, g, 3)
	defer f.Close()
	must(t, f.reset(4, false))
	must(t, f.readSalvage(func(b *record.Block, verdicts *record.BlockVerdicts) error {
		if b.Number > 20 {
			return nil
		}
		return f.blocks.Append(b, verdicts)
	}))
	restarted := reopen(t, g, f)
	pullFrom(t, restarted, filledStore(t, g, 1, g.Height))
	wantRange(t, restarted, 4, g.Height)
}

func TestAStoreWithoutAStateSaysWhereItsBlocksEnd(t *testing.T) {
	g := longGame(t)
	for f, want := range map[*Store]uint64{prunedAndDamaged(t, g, 170): 169, filledStore(t, g, 1, 5): 0} {
		if header := headerOf(t.Context(), sourceOf(f, intact), 1, time.Minute); header.Stored != want {
			t.Errorf("the header names block %d, want %d", header.Stored, want)
		}
	}
}
