// Package storetest makes records on disks, and damages them, for tests.
package storetest

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

var must = rulestest.Must

// BulkyGame returns a random game followed by blocks of 32 kB, which a Store with the least retention must prune.
func BulkyGame(t *testing.T) *rulestest.Game {
	g := rulestest.PlayedGame(t, 40)
	g.Seal(rulestest.Quay, 7)
	for g.Height < 130 {
		g.AddStatement(g.Promise(1, g.Height+4, g.Leg(rulestest.Ferrow, g.Headers[rulestest.Ferrow].Number+2, 0, 1)))
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	return g
}

func OpenStore(t *testing.T, g *rulestest.Game, dir string, retainMiB int64) *verdictstore.Store {
	t.Helper()
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	network.Tuning.RetainMiB = retainMiB
	f, err := verdictstore.Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
	must(t, err)
	return f
}

// Fill leaves in dir a Store that has the game's blocks up to height.
func Fill(t *testing.T, g *rulestest.Game, dir string, retainMiB int64, height uint64) {
	f := OpenStore(t, g, dir, retainMiB)
	for _, b := range g.Blocks[f.Head().Height:height] {
		must(t, f.Add(b))
	}
	must(t, f.Close())
}

// CorruptFile flips one bit in a file that matches the pattern, and returns that file's path.
func CorruptFile(t *testing.T, pattern string) string {
	paths, _ := filepath.Glob(pattern)
	path := paths[len(paths)*2/3]
	content, err := os.ReadFile(path)
	must(t, err)
	content[min(len(content)/2, 1000)] ^= 1
	must(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o644)))
	return path
}

// FilesIn returns the content of each regular file under dir, by its path.
func FilesIn(t *testing.T, dir string) map[string]string {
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

// LongGame returns a BulkyGame that goes on until even a Store that retains 2 MiB has pruned its first blocks.
func LongGame(t *testing.T) *rulestest.Game {
	g := BulkyGame(t)
	for g.Height < 200 {
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, 1000)...)
		g.EndBlock()
	}
	return g
}

// FilledStore returns an open Store, in a new directory, that has the game's blocks up to height.
func FilledStore(t *testing.T, g *rulestest.Game, retainMiB int64, height uint64) *verdictstore.Store {
	dir := t.TempDir()
	Fill(t, g, dir, retainMiB, height)
	f := OpenStore(t, g, dir, retainMiB)
	t.Cleanup(func() { f.Close() })
	return f
}

// LostStore returns a Store that holds two blocks of another history than the game's.
func LostStore(t *testing.T, g *rulestest.Game) *verdictstore.Store {
	lost := rulestest.NewGame(t, g.Config, t.TempDir())
	lost.EndBlock(lost.OperatorTxOf(record.DepositBond, 7, common.Address{}))
	lost.EndBlock()
	return FilledStore(t, lost, 99, lost.Height)
}

// DamageBlock flips one bit of a block in a data directory, in place.
func DamageBlock(t *testing.T, dir string, b *record.Block) {
	for path, content := range FilesIn(t, filepath.Join(dir, verdictstore.RecordDir)) {
		if at := strings.Index(content, string(b.Bytes[:80])); at >= 0 {
			damaged := []byte(content)
			damaged[at+20] ^= 1
			must(t, os.WriteFile(path, damaged, 0o644))
		}
	}
}

// ShortGame returns a game that ends with promises open, claimed and in conflict, and its blocks as chunks.
func ShortGame(f *testing.F) (g *rulestest.Game, chunks []byte) {
	g = rulestest.NewGame(f, rulestest.SmallGenesis(), f.TempDir())
	logged := g.AddStatement(g.Promise(10, 4, g.Leg(rulestest.Ferrow, 2, 0, 1)))
	hidden := g.Promise(5000, 2, g.Leg(rulestest.Ferrow, 2, 0, 2))
	g.Seal(rulestest.Ferrow, 1, 0)
	g.EndBlock(g.ConflictOf(logged, hidden))
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 5, rulestest.Alice))
	var out bytes.Buffer
	for _, b := range g.Blocks {
		must(f, record.WriteChunk(&out, b.Bytes))
	}
	return g, out.Bytes()
}
