package verdictstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

// gameWithALegInEachBlock returns a game whose settlement block n has block n of Ferrow, and its statement.
func gameWithALegInEachBlock(t *testing.T) *rulestest.Game {
	g := rulestest.SmallGame(t)
	for range 300 {
		g.AddStatement(g.Promise(0, g.Height+2, g.Leg(rulestest.Ferrow, g.Headers[rulestest.Ferrow].Number+1, 0, 1)))
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 500)...)
		g.EndBlock()
	}
	return g
}

// lackedExcerpts counts the excerpts of the blocks up to last that a Store does not give.
func lackedExcerpts(g *rulestest.Game, f *Store, last promise.BlockNumber) (lacked int) {
	for block := range last {
		for _, isStatement := range []bool{false, true} {
			subject := record.PositionOf(new(g.Leg(rulestest.Ferrow, block+1, 0, 1)))
			subject.Statement = isStatement
			if excerpt, err := f.Blocks().Excerpt(subject, g.Height); err != nil || !g.Tree.Has(excerpt) {
				lacked++
			}
		}
	}
	return lacked
}

// repairUntil lets a Store repair itself, with no peer that has any block, until a condition holds.
func repairUntil(t *testing.T, f *Store, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan error, 1)
	go func() { ended <- f.KeepRepairing(ctx, func() []store.Peer { return nil }) }()
	for !holds() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	if must(t, <-ended); !holds() {
		t.Fatal("the repair has not brought what is lacking")
	}
}

func awaitExcerpts(t *testing.T, g *rulestest.Game, f *Store, last promise.BlockNumber) {
	t.Helper()
	repairUntil(t, f, func() bool { return lackedExcerpts(g, f, last) == 0 })
}

// Guarantees: G37, G48.
func TestAGapInAnArchiveEndsNoLateClaimOfAnEarlierBlock(t *testing.T) {
	t.Parallel()
	const awayAfter = 37
	g, dir := gameWithALegInEachBlock(t), t.TempDir()
	member := storetest.FilledStore(t, g, 1, g.Height)
	lying := func(w http.ResponseWriter, _ *http.Request) { w.Write(bytes.Repeat([]byte{7}, 1<<16)) }
	network := networkOfRoots(t, g, http.HandlerFunc(lying), handlerOf(g, member))
	must(t, KeepForGood(disk.OS, dir))
	storetest.Fill(t, g, dir, 1, awayAfter)
	archive, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
	must(t, err)
	_, err = archive.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	if holes := archive.Blocks().Holes(); len(holes) != 1 || holes[0].Last < 128 || lackedExcerpts(g, archive, awayAfter) == 0 {
		t.Fatalf("the archive's holes are %v, and harm no excerpt", holes)
	}
	archive.ConsultMembers(network, "oracle-1")
	awaitExcerpts(t, g, archive, awayAfter)
	inGap := record.Subject{ChainID: record.PositionOf(new(g.Leg(rulestest.Ferrow, 1, 0, 1))).ChainID, BlockNumber: 100, Statement: true}
	if _, err := archive.Blocks().Excerpt(inGap, g.Height); !errors.Is(err, record.ErrDamaged) {
		t.Errorf("a statement in the gap gets the error %v, and another archive may have it", err)
	}
	must(t, archive.Close())

	withoutMembers := storetest.OpenStore(t, g, dir, 1)
	defer withoutMembers.Close()
	awaitExcerpts(t, g, withoutMembers, awayAfter)
}

func TestADamagedBlockThatNoNodeHasEndsNoLateClaimOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	g, dir := gameWithALegInEachBlock(t), t.TempDir()
	storetest.Fill(t, g, dir, 99, g.Height)
	storetest.DamageBlock(t, dir, g.Blocks[63])
	archive := storetest.OpenStore(t, g, dir, 99)
	defer archive.Close()
	if lackedExcerpts(g, archive, 63) == 0 {
		t.Fatal("the damage harms no excerpt")
	}
	awaitExcerpts(t, g, archive, 63)
}

func TestOnlyAnArchiveKeepsAllRoots(t *testing.T) {
	for keepsAll, want := range map[bool]int{true: 4, false: 2} {
		dir := filepath.Join(t.TempDir(), "roots")
		for _, first := range []uint64{1<<16 - 1, 34<<16 - 1} { // Each write spans two files.
			must(t, WriteRoots(dir, keepsAll, first, bytes.Repeat([]byte{1}, 2*32)))
		}
		if files, err := os.ReadDir(dir); err != nil || len(files) != want {
			t.Errorf("there are %d files, want %d; error: %v", len(files), want, err)
		}
	}
}

// networkOfRoots has a member for each handler, which serves only its roots.
func networkOfRoots(t *testing.T, g *rulestest.Game, handlers ...http.Handler) *config.Network {
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	for i, handler := range handlers {
		onlyRoots := http.NewServeMux()
		onlyRoots.Handle(api.RootsPath, handler)
		server := httptest.NewServer(onlyRoots)
		t.Cleanup(server.Close)
		node := config.Node{Name: fmt.Sprint("settlement-", i+1), Role: config.Settlement, HTTP: strings.TrimPrefix(server.URL, "http://")}
		network.Nodes = append(network.Nodes, node)
	}
	return network
}

func handlerOf(g *rulestest.Game, s *Store) http.Handler {
	mux := http.NewServeMux()
	s.ServeRecord(mux, &config.Network{Genesis: g.Config}, func() bool { return true })
	return mux
}

// ask returns what a handler answers to a request.
func ask(t *testing.T, handler http.Handler, uri string) []byte {
	server := httptest.NewServer(handler)
	defer server.Close()
	response, err := server.Client().Get(server.URL + uri)
	must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(t, err)
	return answer
}

// edited serves the roots of a handler after a change.
func edited(t *testing.T, handler http.Handler, edit func(roots []byte)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		roots := ask(t, handler, r.RequestURI)
		edit(roots)
		w.Write(roots)
	})
}

// archiveWithAGap returns an archive that has the blocks up to awayAfter, and then those that a pruning member has.
func archiveWithAGap(t *testing.T, g *rulestest.Game, network *config.Network, member *Store, awayAfter uint64) *Store {
	dir := t.TempDir()
	must(t, KeepForGood(disk.OS, dir))
	storetest.Fill(t, g, dir, 1, awayAfter)
	archive, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { archive.Close() })
	_, err = archive.Pull(t.Context(), sourceOf(member, intact), time.Minute)
	must(t, err)
	archive.ConsultMembers(network, "oracle-1")
	return archive
}

// Guarantees: G23, G37.
func TestMembersThatAreReplacedInTurnKeepTheRootsOfPrunedBlocks(t *testing.T) {
	t.Parallel()
	g := gameWithALegInEachBlock(t)
	member := storetest.FilledStore(t, g, 1, g.Height)
	rootsAt := func(s *Store) []byte { return ask(t, handlerOf(g, s), api.RootsPath+"?first=1&last=128") }
	want := rootsAt(member)
	for range 2 {
		successor := storetest.OpenStore(t, g, t.TempDir(), 1)
		defer successor.Close()
		_, err := successor.Pull(t.Context(), sourceOf(member, intact), time.Minute)
		if must(t, err); bytes.Equal(rootsAt(successor), want) {
			t.Fatal("the new disk has every block")
		}
		successor.ConsultMembers(networkOfRoots(t, g, handlerOf(g, member)), "settlement-9")
		repairUntil(t, successor, func() bool { return bytes.Equal(rootsAt(successor), want) })
		member = successor
	}
	awaitExcerpts(t, g, archiveWithAGap(t, g, networkOfRoots(t, g, handlerOf(g, member)), member, 37), 37)
}

// Guarantees: G23, G37.
func TestADamagedRootDoesNotSpreadToANewDisk(t *testing.T) {
	t.Parallel()
	g, dir := gameWithALegInEachBlock(t), t.TempDir()
	sound := storetest.FilledStore(t, g, 1, g.Height)
	rootsAt := func(s *Store) []byte { return ask(t, handlerOf(g, s), api.RootsPath+"?first=1&last=128") }
	want := rootsAt(sound)
	storetest.Fill(t, g, dir, 1, g.Height)
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*.roots"))
	file, err := os.ReadFile(paths[0])
	file[bytes.Index(file, want)+100] ^= 1
	must(t, errors.Join(err, os.WriteFile(paths[0], file, 0o600)))
	damaged, successor := storetest.OpenStore(t, g, dir, 1), storetest.OpenStore(t, g, t.TempDir(), 1)
	defer damaged.Close()
	defer successor.Close()
	_, err = successor.Pull(t.Context(), sourceOf(sound, intact), time.Minute)
	must(t, err)
	successor.ConsultMembers(networkOfRoots(t, g, handlerOf(g, damaged), handlerOf(g, sound)), "settlement-9")
	repairUntil(t, successor, func() bool { return bytes.HasSuffix(rootsAt(successor), want[128:]) })
	if !bytes.Equal(rootsAt(successor), want) {
		t.Error("the new disk has the damaged root")
	}
}

// Guarantees: G37.
func TestAGapIsBridgedThoughEveryMemberLacksOrHasDamagedSomeRoot(t *testing.T) {
	t.Parallel()
	g := gameWithALegInEachBlock(t)
	member := storetest.FilledStore(t, g, 1, g.Height)
	network := networkOfRoots(t, g,
		edited(t, handlerOf(g, member), func(roots []byte) { roots[0] ^= 1 }),
		edited(t, handlerOf(g, member), func(roots []byte) { roots[40] ^= 1 }),
		edited(t, handlerOf(g, member), func(roots []byte) { clear(roots[64:]) }))
	awaitExcerpts(t, g, archiveWithAGap(t, g, network, member, 37), 37)
}
