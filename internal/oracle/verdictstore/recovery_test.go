package verdictstore

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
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
