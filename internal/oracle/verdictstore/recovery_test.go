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
