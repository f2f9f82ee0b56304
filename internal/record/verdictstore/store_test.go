package verdictstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// bulkyGame returns a random game followed by blocks of 32 kB, which a Store with the least retention must prune.
func bulkyGame(t *testing.T) *rulestest.Game {
	g := rulestest.PlayedGame(t, 40)
	g.Seal(rulestest.Quay, 7)
	for g.Height < 130 {
		g.AddStatement(g.Promise(1, g.Height+4, g.Leg(rulestest.Ferrow, g.Headers[rulestest.Ferrow].Number+2, 0, 1)))
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	return g
}

func openStore(t *testing.T, g *rulestest.Game, dir string, retainMiB int64) *Store {
	t.Helper()
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	network.Tuning.RetainMiB = retainMiB
	f, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
	must(t, err)
	return f
}

// fill leaves in dir a Store that has the game's blocks up to height.
func fill(t *testing.T, g *rulestest.Game, dir string, retainMiB int64, height uint64) {
	f := openStore(t, g, dir, retainMiB)
	for _, b := range g.Blocks[f.Head().Height:height] {
		must(t, f.Add(b))
	}
	must(t, f.Close())
}

// sourceOf returns a Source that reads a Store's record stream, and passes the bytes through corrupt.
func sourceOf(f *Store, corrupt func([]byte) []byte) Source {
	return func(_ context.Context, from uint64, read func(*bufio.Reader) error) error {
		var stream bytes.Buffer
		if err := f.WriteStream(&stream, from); err != nil {
			return err
		}
		return read(bufio.NewReader(bytes.NewReader(corrupt(stream.Bytes()))))
	}
}

func intact(b []byte) []byte    { return b }
func truncated(b []byte) []byte { return b[:len(b)/2] }

func flipped(b []byte) []byte {
	b[len(b)/2] ^= 1
	return b
}

// corruptFile flips one bit in a file that matches the pattern, and returns that file's path.
func corruptFile(t *testing.T, pattern string) string {
	paths, _ := filepath.Glob(pattern)
	path := paths[len(paths)*2/3]
	content, err := os.ReadFile(path)
	must(t, err)
	content[min(len(content)/2, 1000)] ^= 1
	must(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o644)))
	return path
}

func TestAnyDiskCatchesUpWithAPrunedMember(t *testing.T) {
	g, memberDir := bulkyGame(t), t.TempDir()
	fill(t, g, memberDir, 1, g.Height)
	member := openStore(t, g, memberDir, 1)
	defer member.Close()
	if first, _ := member.blocks.Range(); first < 40 || member.Head().Digest != g.Digest {
		t.Fatalf("the member starts at block %d, and ends at %d", first, member.Head().Height)
	}
	for name, prepare := range map[string]func(dir string){
		"empty":  func(string) {},
		"old":    func(dir string) { fill(t, g, dir, 1, 10) },
		"recent": func(dir string) { fill(t, g, dir, 1, 120) },
		"damaged blocks": func(dir string) {
			fill(t, g, dir, 1, g.Height)
			corruptFile(t, filepath.Join(dir, recordDir, "*.log"))
		},
		"damaged checkpoint": func(dir string) {
			fill(t, g, dir, 1, g.Height)
			corruptFile(t, filepath.Join(dir, checkpointFile))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			prepare(dir)
			f := openStore(t, g, dir, 1)
			if _, err := f.Check(t.Context(), g.OperatorTxOf(record.DepositBond, 1, rulestest.Alice)); !errors.Is(
				err,
				refusal.Unavailable,
			) {
				t.Fatalf("before catching up it answers %v", err)
			}
			for _, corrupt := range []func([]byte) []byte{flipped, truncated} {
				_, err := f.Pull(t.Context(), sourceOf(member, corrupt), time.Minute)
				h := f.Head()
				wrongDigest := h.Height > 0 && h.Digest != g.Verdicts[h.Height-1].Digest
				if err == nil || errors.Is(err, ErrDisk) || wrongDigest {
					t.Fatalf("a corrupt stream gave %v, and left it at block %d", err, h.Height)
				}
			}
			_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
			must(t, errors.Join(err, f.Close()))
			f = openStore(t, g, dir, 1)
			defer f.Close()
			if !bytes.Equal(f.state.Checkpoint(), g.Checkpoint()) {
				t.Fatalf("it came to block %d with digest %s, want %d and %s",
					f.state.Height, f.state.Digest, g.Height, g.Digest)
			}
		})
	}
}

func TestVerdictsGoOnWhileACheckpointWaitsForTheDisk(t *testing.T) {
	g, dir := bulkyGame(t), t.TempDir()
	f := openStore(t, g, dir, 1)
	// The checkpoint's file is a pipe, and opening a pipe for writing blocks until the pipe has a reader.
	recycled := filepath.Join(dir, checkpointFile+disk.RecycledSuffix)
	must(t, syscall.Mkfifo(recycled, 0o644))
	added := make(chan error, 1)
	go func() {
		var err error
		for _, b := range g.Blocks[:2*checkpointEvery] {
			err = errors.Join(err, f.Add(b))
		}
		added <- err
	}()
	select {
	case err := <-added:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatalf("the store stalls at block %d", f.Head().Height)
	}
	reader, err := os.OpenFile(recycled, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	must(t, err)
	defer reader.Close()
	if f.Close() == nil {
		t.Error("a checkpoint cannot be written to a pipe, but the error was lost")
	}
}

func TestAChainsNewestBlockOutlivesPruning(t *testing.T) {
	g, dir := bulkyGame(t), t.TempDir()
	fill(t, g, dir, 1, g.Height)
	f := openStore(t, g, dir, 1)
	defer f.Close()
	f.SetReady(true)
	for chain, wantMany := range []bool{rulestest.Ferrow: true, rulestest.Quay: false} {
		var got []*record.Rollup
		must(t, f.Rollups(chain, 1, math.MaxUint64, func(r *record.Rollup) error {
			if len(got) > 0 && r.Header.ParentHash != got[len(got)-1].Header.Hash(g.Config) {
				t.Fatalf("block %d does not follow the one before", r.Header.Number)
			}
			got = append(got, r)
			return nil
		}))
		endsWithNewest := len(got) > 0 && got[len(got)-1].Header == g.Headers[chain] && got[len(got)-1].Count() > 0
		gotMany := len(got) > 1
		if !endsWithNewest || gotMany != wantMany {
			t.Fatalf("chain %d gave %d blocks, which do not end with its newest", chain, len(got))
		}
	}
}

func TestReplayGivesTheLiveDigest(t *testing.T) {
	g, short, long, archive := bulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	members := []string{short, long, filepath.Join(short, "wiped")}
	replay := func(archive string, to, wantFrom uint64) {
		t.Helper()
		state, from, err := Replay{g.Config, members, archive, to}.Run(t.Context())
		must(t, err)
		to = min(to, g.Height)
		if state.Height != to || state.Digest != g.Verdicts[to-1].Digest || from != wantFrom {
			t.Fatalf("replayed blocks %d to %d with digest %s; want %d to %d with %s",
				from, state.Height, state.Digest, wantFrom, to, g.Verdicts[to-1].Digest)
		}
	}
	fill(t, g, short, 1, 20)
	for _, height := range []uint64{35, 60, 100} {
		fill(t, g, long, 1, height)
		_, err := Archive(t.Context(), members, archive)
		must(t, err)
		if height == 35 {
			replay("", 30, 0)
		}
	}
	fill(t, g, long, 1, g.Height)
	replay("", math.MaxUint64, 106)
	replay(archive, math.MaxUint64, 0)
	replay(archive, 50, 0)
	if _, _, err := (Replay{g.Config, members, "", 50}).Run(t.Context()); err == nil {
		t.Fatal("a pruned block was replayed without an archive")
	}
	damaged := corruptFile(t, filepath.Join(archive, "*.blocks"))
	if _, _, err := (Replay{g.Config, members, archive, math.MaxUint64}).Run(t.Context()); err == nil ||
		!strings.Contains(err.Error(), damaged) {
		t.Fatalf("the error does not name the damaged file: %v", err)
	}
}

var must = rulestest.Must
