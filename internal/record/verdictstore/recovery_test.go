package verdictstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// filesIn returns the content of each regular file under dir, by its path.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestADiskThatIsNotUnderstoodIsRefusedAndLeftAlone(t *testing.T) {
	g := bulkyGame(t)
	for name, prepare := range map[string]func(dir string){
		"blocks of another version": func(dir string) {
			blocks, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{})
			must(t, err)
			b := *g.Blocks[0]
			b.Bytes = slices.Concat([]byte{record.Version + 1}, b.Bytes[1:])
			must(t, errors.Join(blocks.Append(&b, new(record.BlockVerdicts)), blocks.Close()))
		},
		"a checkpoint of another version": func(dir string) {
			fill(t, g, dir, 1, g.Height)
			must(t, disk.WriteFile(filepath.Join(dir, checkpointFile), func(w io.Writer) error {
				checkpoint := g.Checkpoint()
				checkpoint[0]++
				_, err := w.Write(checkpoint)
				return err
			}))
		},
		"a checkpoint that cannot be opened": func(dir string) {
			fill(t, g, dir, 1, g.Height)
			path := filepath.Join(dir, checkpointFile)
			must(t, errors.Join(os.Remove(path), os.Symlink(path, path)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			prepare(dir)
			before := filesIn(t, dir)
			network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
			_, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
			if unchanged := maps.Equal(before, filesIn(t, dir)); err == nil || !unchanged {
				t.Fatalf("Open gave %v; the files are unchanged: %v", err, unchanged)
			}
		})
	}
}

func TestAChainsBlocksAreSentWithOneReadOfEachSettlementBlock(t *testing.T) {
	const overdue = 500
	g, dir := rulestest.NewGame(t, rulestest.SmallGenesis(), t.TempDir()), t.TempDir()
	for range overdue {
		g.Seal(rulestest.Quay)
	}
	g.EndBlock()
	fill(t, g, dir, 1, g.Height)
	f := openStore(t, g, dir, 1)
	defer f.Close()
	f.SetReady(true)
	sent := 0
	allocations := testing.AllocsPerRun(1, func() {
		sent = 0
		must(t, f.Rollups(rulestest.Quay, 1, overdue, func(*record.Rollup) error { sent++; return nil }))
	})
	if sent != overdue || allocations > 50*overdue {
		t.Fatalf("sent %d blocks with %.0f allocations", sent, allocations)
	}
}

// longGame returns a bulkyGame that goes on until even a Store that retains 2 MiB has pruned its first blocks.
func longGame(t *testing.T) *rulestest.Game {
	g := bulkyGame(t)
	for g.Height < 200 {
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	return g
}

// filledStore returns an open Store, in a new directory, that has the game's blocks up to height.
func filledStore(t *testing.T, g *rulestest.Game, retainMiB int64, height uint64) *Store {
	dir := t.TempDir()
	fill(t, g, dir, retainMiB, height)
	f := openStore(t, g, dir, retainMiB)
	t.Cleanup(func() { f.Close() })
	return f
}

func wantRange(t *testing.T, f *Store, wantFirst, wantLast uint64) {
	t.Helper()
	if first, last := f.blocks.Range(); first != wantFirst || last != wantLast {
		t.Fatalf("it holds blocks %d to %d, want %d to %d", first, last, wantFirst, wantLast)
	}
}

func TestANewDiskGetsAllThatItsSourceHolds(t *testing.T) {
	g := longGame(t)
	member, f := filledStore(t, g, 3, g.Height), filledStore(t, g, 3, 0)
	_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	first, _ := member.blocks.Range()
	wantRange(t, f, first, g.Height)
}

func TestOwnBlocksAreNotGivenUpWhileAnotherSourceContinuesThem(t *testing.T) {
	g := longGame(t)
	short, whole := sourceOf(filledStore(t, g, 1, g.Height), intact), sourceOf(filledStore(t, g, 99, g.Height), intact)
	f := filledStore(t, g, 99, 20)
	if _, err := f.Pull(t.Context(), short, time.Minute, whole); err == nil {
		t.Error("the shorter record was taken")
	}
	_, err := f.Pull(t.Context(), whole, time.Minute, short)
	must(t, err)
	wantRange(t, f, 1, g.Height)
}

// lostStore returns a Store that holds two blocks of another history than the game's.
func lostStore(t *testing.T, g *rulestest.Game) *Store {
	lost := rulestest.NewGame(t, g.Config, t.TempDir())
	lost.EndBlock(lost.OperatorTxOf(record.DepositBond, 7, common.Address{}))
	lost.EndBlock()
	return filledStore(t, lost, 99, lost.Height)
}

func TestReplayAndArchiveRefuseDisksOfTwoHistories(t *testing.T) {
	g := rulestest.PlayedGame(t, 10)
	longer, shorter := filledStore(t, g, 99, g.Height).dir, lostStore(t, g).dir
	for _, dirs := range [][]string{{longer, shorter}, {shorter, longer}} {
		_, _, replayErr := Replay{g.Config, dirs, "", math.MaxUint64}.Run(t.Context())
		added, archiveErr := Archive(t.Context(), dirs, t.TempDir())
		if replayErr == nil || archiveErr == nil || len(added) > 0 {
			t.Errorf("replay ends with %v, and archive with %v after adding %v", replayErr, archiveErr, added)
		}
	}
}

func TestALostHistoryIsNotGivenUpForACheckpoint(t *testing.T) {
	g := longGame(t)
	short, whole := sourceOf(filledStore(t, g, 1, g.Height), intact), sourceOf(filledStore(t, g, 99, g.Height), intact)
	f := lostStore(t, g)
	for _, source := range []Source{whole, short} {
		if _, err := f.Pull(t.Context(), source, time.Minute); !errors.Is(err, ErrOtherRecord) {
			t.Errorf("Pull ends with %v", err)
		}
		wantRange(t, f, 1, 2)
	}

	// A Store that was marked by mistake takes checkpoints again, once a source has continued its blocks.
	f = filledStore(t, g, 99, 1)
	f.MarkContradicted(f.Head())
	for _, source := range []Source{sourceOf(filledStore(t, g, 99, 2), intact), short} {
		_, err := f.Pull(t.Context(), source, time.Minute)
		must(t, err)
	}
}

func TestALostHistoryIsKeptByANodeThatStartsAfterTheOthersHavePruned(t *testing.T) {
	g := longGame(t)
	f := lostStore(t, g)
	lost := f.Head()
	_, err := f.Pull(t.Context(), sourceOf(filledStore(t, g, 1, g.Height), intact), time.Minute)
	must(t, err)
	wantSetAside(t, f, lost.Digest)
}

// The second history is the one that the Store took from a source that claimed to have pruned the first.
func TestEveryRecordThatIsGivenUpIsSetAsideWithItsCheckpoint(t *testing.T) {
	g := longGame(t)
	for g.Height < 400 {
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	f := lostStore(t, g)
	var digests []common.Hash
	for _, height := range []uint64{200, 400} {
		digests = append(digests, f.Head().Digest)
		source := filledStore(t, g, 1, height)
		must(t, source.forgetFingerprints()) // Like a source of another history, it cannot confirm the Store's blocks.
		_, err := f.Pull(t.Context(), sourceOf(source, intact), time.Minute)
		must(t, err)
	}
	wantSetAside(t, f, digests...)
}

func TestARecordThatHalfOfTheMembersConfirmIsNotSetAside(t *testing.T) {
	g := longGame(t)
	member := sourceOf(filledStore(t, g, 1, g.Height), intact)
	down := func(context.Context, uint64, func(*bufio.Reader) error) error { return errors.New("down") }
	f := filledStore(t, g, 1, 20)
	_, err := f.Pull(t.Context(), member, time.Minute, member, down)
	must(t, err)
	wantSetAside(t, f)

	f = filledStore(t, g, 1, 20)
	own := f.Head()
	_, err = f.Pull(t.Context(), member, time.Minute, down, down)
	must(t, err)
	wantSetAside(t, f, own.Digest)
}

func TestARecordIsComparedWithAnotherThatEndsAtAPrunedBlock(t *testing.T) {
	g := longGame(t)
	pruned, old, other := filledStore(t, g, 1, g.Height), filledStore(t, g, 1, 2), lostStore(t, g)
	empty := filledStore(t, g, 1, 0)
	mayContinue := func(candidate, voter *Store) bool {
		return candidate.MayContinue(voter.Describe(candidate.Head().Height))
	}
	if mayContinue(pruned, other) || mayContinue(other, pruned) || !pruned.Contradicts(2, other.Head().Hash) {
		t.Error("two histories pass for one")
	}
	if !mayContinue(pruned, old) || !mayContinue(old, pruned) || pruned.Contradicts(2, old.Head().Hash) {
		t.Error("one history passes for two")
	}
	if !mayContinue(pruned, empty) || !mayContinue(empty, pruned) {
		t.Error("an empty record contradicts another")
	}
	must(t, pruned.forgetFingerprints())
	if mayContinue(other, pruned) || !mayContinue(pruned, old) {
		t.Error("without fingerprints, the record that ends later is not the only one that may go on")
	}
}

func TestAMemberRemembersTheChainsBlocksThatItHasPruned(t *testing.T) {
	g := longGame(t)
	member := filledStore(t, g, 1, g.Height)
	member.SetReady(true)
	var wanted, got []protocol.RollupFingerprint
	for _, b := range g.Blocks {
		for _, r := range b.Rollups {
			if r.Header.ChainID == g.Config.Chains[rulestest.Ferrow].ChainID {
				fingerprint := protocol.Fingerprint(r.Header.Hash(g.Config))
				wanted = append(wanted, protocol.RollupFingerprint{Number: r.Header.Number, Fingerprint: fingerprint})
			}
		}
	}
	must(t, member.RollupFingerprints(rulestest.Ferrow, 0, math.MaxUint32, func(f protocol.RollupFingerprint) error {
		got = append(got, f)
		return nil
	}))
	if first, _ := member.blocks.Range(); first == 1 || !slices.Equal(got, wanted) {
		t.Errorf("its record starts at block %d, and it remembers %v, want %v", first, got, wanted)
	}
}

func TestAWrongFingerprintContradictsNothing(t *testing.T) {
	g := longGame(t)
	pruned, old := filledStore(t, g, 1, g.Height), filledStore(t, g, 1, 2)
	ring := pruned.recordRing()
	for name, spoil := range map[string]func(){
		"a bad bit": func() {
			content, err := os.ReadFile(ring.path)
			must(t, err)
			content[ring.offset(2)] ^= 1
			must(t, os.WriteFile(ring.path, content, 0o644))
		},
		"another block in its place": func() { must(t, ring.write(2+ring.size, pruned.Head().Hash)) },
	} {
		must(t, ring.write(2, old.Head().Hash))
		spoil()
		if old.Describe(2).Differs(pruned.Describe(2)) || !pruned.MayContinue(old.Describe(2)) {
			t.Errorf("with %s, one history passes for two", name)
		}
	}
}

func TestANodeCarriesOnWithoutItsFingerprints(t *testing.T) {
	g, dir := longGame(t), t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, fingerprintsDir, recordDir), 0o755)) // Not even root can write to that.
	fill(t, g, dir, 1, g.Height)
}

func TestANodeThatKeepsMoreThanTheMembersSetsItsRecordAside(t *testing.T) {
	g := longGame(t)
	member := sourceOf(filledStore(t, g, 1, g.Height), intact)
	f := filledStore(t, g, 1024, 20)
	own := f.Head()
	_, err := f.Pull(t.Context(), member, time.Minute, member, member)
	must(t, err)
	wantSetAside(t, f, own.Digest)
}

func TestARecordIsSetAsideIfTheMembersPrunedBeforeTheirLimitsWereRaised(t *testing.T) {
	g, dir := longGame(t), t.TempDir()
	fill(t, g, dir, 1, g.Height)
	raised := openStore(t, g, dir, 1024)
	defer raised.Close()
	f := filledStore(t, g, 1024, 20)
	own := f.Head()
	_, err := f.Pull(t.Context(), sourceOf(raised, intact), time.Minute)
	must(t, err)
	wantSetAside(t, f, own.Digest)
}

func TestTheBlocksOfARebuildThatBrokeOffAreNotSetAside(t *testing.T) {
	g := longGame(t)
	for g.Height < 400 {
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	f := filledStore(t, g, 1, 0)
	breaksOff := func(stream []byte) []byte { return stream[:len(stream)-1] }
	_, err := f.Pull(t.Context(), sourceOf(filledStore(t, g, 1, 200), breaksOff), time.Minute)
	if first, last := f.blocks.Range(); err == nil || last < first {
		t.Fatalf("it holds blocks %d to %d, and Pull gave %v", first, last, err)
	}
	_, err = f.Pull(t.Context(), sourceOf(filledStore(t, g, 1, 400), intact), time.Minute)
	must(t, err)
	wantSetAside(t, f)
}

func TestANodeThatHasGivenUpALostHistoryDoesNotConfirmIt(t *testing.T) {
	g := longGame(t)
	source := filledStore(t, g, 1, g.Height)
	for range 2 {
		f := lostStore(t, g)
		lost := f.Head()
		_, err := f.Pull(t.Context(), sourceOf(source, intact), time.Minute)
		must(t, err)
		wantSetAside(t, f, lost.Digest)
		source = f
	}
}

func TestNothingIsSetAsideAfterAnOutageInWhichTheMembersGotNewDisks(t *testing.T) {
	g := longGame(t)
	member, f := filledStore(t, g, 1, 0), filledStore(t, g, 1, 20)
	_, err := member.Pull(t.Context(), sourceOf(filledStore(t, g, 1, g.Height), intact), time.Minute)
	must(t, err)
	_, err = f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	dirs, err := disk.ListDirs(disk.OS, filepath.Join(f.dir, setAsideDir))
	must(t, err)
	knownbug.Expect(t, 272, func() error {
		if len(dirs) > 0 {
			return errors.New("blocks of the network's own history stay on the disk for good")
		}
		return nil
	})
}

// wantSetAside checks that the records which a Store has set aside can be replayed, and give these digests.
func wantSetAside(t *testing.T, f *Store, digests ...common.Hash) {
	t.Helper()
	dirs, err := disk.ListDirs(disk.OS, filepath.Join(f.dir, setAsideDir))
	must(t, errors.Join(err, RequireNetwork(f.genesis, dirs)))
	var got []common.Hash
	for _, dir := range dirs {
		state, _, err := Replay{f.genesis, []string{dir}, "", math.MaxUint64}.Run(t.Context())
		must(t, err)
		got = append(got, state.Digest)
	}
	if !slices.Equal(got, digests) {
		t.Fatalf("the records that were set aside have the digests %v, want %v", got, digests)
	}
}

func TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus(t *testing.T) {
	g, dir := longGame(t), t.TempDir()
	fill(t, g, dir, 8, g.Height)
	for range 2 {
		f := openStore(t, g, dir, 1)
		first, _ := f.blocks.Range()
		spare, err := disk.List(filepath.Join(dir, recordDir), disk.RecycledSuffix)
		must(t, errors.Join(err, f.Close()))
		if first < 100 || len(spare) > 0 || f.Head().Digest != g.Digest {
			t.Fatalf("it holds blocks %d to %d, and %d spare files", first, f.Head().Height, len(spare))
		}
	}
}

func TestBlocksOutliveTheirCheckpoint(t *testing.T) {
	g, dir := longGame(t), t.TempDir()
	fill(t, g, dir, 3, 190)
	corruptFile(t, filepath.Join(dir, checkpointFile))
	f := openStore(t, g, dir, 3)
	defer f.Close()
	first, _ := f.blocks.Range()
	wantRange(t, f, max(first, 2), 190)
	_, err := f.Pull(t.Context(), sourceOf(filledStore(t, g, 1, g.Height), intact), time.Minute)
	must(t, err)
	wantRange(t, f, first, g.Height)
}

func TestASourceWithADamagedOldBlockStillOffersTheLaterOnes(t *testing.T) {
	g := longGame(t)
	member, f := filledStore(t, g, 3, g.Height), filledStore(t, g, 3, 0)
	damageBlock(t, member.dir, g.Blocks[120])
	if _, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute); err == nil {
		t.Fatal("a damaged block was sent")
	}
	_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	wantRange(t, f, 122, g.Height)
}

// damageBlock flips one bit of a block in a data directory, in place.
func damageBlock(t *testing.T, dir string, b *record.Block) {
	for path, content := range filesIn(t, filepath.Join(dir, recordDir)) {
		if at := strings.Index(content, string(b.Bytes[:80])); at >= 0 {
			damaged := []byte(content)
			damaged[at+20] ^= 1
			must(t, os.WriteFile(path, damaged, 0o644))
		}
	}
}

func TestQueriesAreAnsweredWhileABlockWaitsForTheDisk(t *testing.T) {
	g := bulkyGame(t)
	f := filledStore(t, g, 99, 10)
	f.SetReady(true)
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
			err = f.withState(func(s *rules.State) error {
				height = s.Height
				_, _, err := f.blocks.BlockVerdicts(height)
				return err
			})
		}
		answered <- errors.Join(err, f.WriteStream(io.Discard, 1))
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

func TestAReaderOfAPrunedRecordHoldsUpNoBlockWhileTheAccountsAreSorted(t *testing.T) {
	g := bulkyGame(t)
	f := filledStore(t, g, 1, g.Height)
	accounts := make([]ledger.Account, 20_000)
	for i := range accounts {
		accounts[i].Address = common.BigToAddress(big.NewInt(int64(i)))
	}
	f.state.Ledger.Restore(accounts)
	var reader sync.WaitGroup
	defer reader.Wait()
	timeout, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader.Go(func() {
		for timeout.Err() == nil {
			_ = f.WriteStream(io.Discard, 1)
		}
	})
	stacks := make([]byte, 1<<20)
	for isSorting := false; !isSorting; time.Sleep(time.Millisecond) {
		f.mu.Lock() // as for a new block
		isSorting = bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("slices.SortFunc"))
		f.mu.Unlock()
		if timeout.Err() != nil {
			t.Fatal("the lock is never free during the sort")
		}
	}
}

func TestABlockWithAFarLaterTimeAgesNoOtherBlock(t *testing.T) {
	g, dir := bulkyGame(t), t.TempDir()
	f := openStore(t, g, dir, 16)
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
	g, dir := bulkyGame(t), t.TempDir()
	for height := uint64(7); height <= g.Height; height += 7 {
		fill(t, g, dir, 1, height)
		f := openStore(t, g, dir, 1)
		if judged := height - f.savedAt; judged >= 30 {
			t.Errorf("a start at block %d judges %d blocks again", height, judged)
		}
		must(t, f.Close())
	}
}
