package verdictstore_test

import (
	"bytes"
	"context"
	"errors"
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

// awaitExcerpts lets a Store repair itself, with no peer that has any block, until it lacks no excerpt.
func awaitExcerpts(t *testing.T, g *rulestest.Game, f *Store, last promise.BlockNumber) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan error, 1)
	go func() { ended <- f.KeepRepairing(ctx, func() []store.Peer { return nil }) }()
	for lackedExcerpts(g, f, last) > 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	if must(t, <-ended); lackedExcerpts(g, f, last) > 0 {
		t.Fatalf("%d excerpts are lacking", lackedExcerpts(g, f, last))
	}
}

// Guarantees: G37, G48.
func TestAGapInAnArchiveEndsNoLateClaimOfAnEarlierBlock(t *testing.T) {
	t.Parallel()
	const awayAfter = 37
	g, dir := gameWithALegInEachBlock(t), t.TempDir()
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	member, mux := storetest.FilledStore(t, g, 1, g.Height), http.NewServeMux()
	member.ServeRecord(mux, network, func() bool { return true })
	lying := func(w http.ResponseWriter, _ *http.Request) { w.Write(bytes.Repeat([]byte{7}, 1<<16)) }
	for i, handler := range []http.Handler{http.HandlerFunc(lying), mux} {
		onlyRoots := http.NewServeMux()
		onlyRoots.Handle(api.RootsPath, handler)
		server := httptest.NewServer(onlyRoots)
		defer server.Close()
		node := config.Node{Name: "settlement-" + "12"[i:i+1], Role: config.Settlement, HTTP: strings.TrimPrefix(server.URL, "http://")}
		network.Nodes = append(network.Nodes, node)
	}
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
