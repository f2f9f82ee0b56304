package damage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

func openQuietly(dir string) (*pebble.DB, error) {
	return pebble.Open(dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}, MemTableSize: 32 << 10, FormatMajorVersion: pebble.FormatMinSupported})
}

// inMemory gives a test a file system in memory, in place of the host's.
func inMemory(t *testing.T) *vfs.MemFS {
	files, before := vfs.NewCrashableMem(), vfs.Default
	vfs.Default = files
	t.Cleanup(func() { vfs.Default = before })
	return files
}

func keyOf(write int) []byte { return fmt.Appendf(nil, "%06d", write) }

// hasHole reports whether the database opens with some key, but without an earlier one.
func hasHole(dir string) bool {
	db, err := openQuietly(dir)
	if err != nil {
		return false
	}
	defer db.Close()
	keys := must(db.NewIter(nil))
	defer keys.Close()
	for write, isValid := 0, keys.First(); isValid; write, isValid = write+1, keys.Next() {
		if !slices.Equal(keys.Key(), keyOf(write)) {
			return true
		}
	}
	return false
}

// Guarantees: G24.
func TestNoDamageToTheManifestLeavesAHoleUnnoticed(t *testing.T) {
	sound := filepath.Join(t.TempDir(), "sound")
	db := must(openQuietly(sound))
	for write := range 4 {
		if err := db.Set(keyOf(write), nil, pebble.Sync); err != nil || (write < 3 && db.Flush() != nil) {
			t.Fatal("a write has failed", err)
		}
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
	name := filepath.Base(slices.Max(must(filepath.Glob(filepath.Join(sound, "MANIFEST-*")))))
	whole, holes := must(os.ReadFile(filepath.Join(sound, name))), 0
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for how, content := range map[string][]byte{"flipped": flipped, "cut": whole[:at]} {
			dir := t.TempDir()
			if err := errors.Join(os.CopyFS(dir, os.DirFS(sound)), os.WriteFile(filepath.Join(dir, name), content, 0o600)); err != nil {
				t.Fatal(err)
			}
			if err := CheckForHoles(dir); hasHole(dir) {
				if holes++; !errors.Is(err, ErrCorrupt) {
					t.Errorf("with the manifest %s at byte %d, the database has a hole, and the check ends with %v", how, at, err)
				}
			}
		}
	}
	if holes == 0 {
		t.Error("no damage has left a hole")
	}
}

// Guarantees: G56.
func TestNoPowerCutOrRestartIsTakenForAHole(t *testing.T) {
	files, random, write := inMemory(t), rand.New(rand.NewPCG(1, 2)), 0
	for life := range 200 {
		if err := CheckForHoles("db"); err != nil {
			t.Fatalf("before life %d: %v", life, err)
		}
		db := must(openQuietly("db"))
		for range random.IntN(3) * random.IntN(100) {
			options := &pebble.WriteOptions{Sync: random.IntN(20) == 0}
			if err := errors.Join(db.Set(keyOf(write), make([]byte, 1000), options), db.LogData(nil, options)); err != nil {
				t.Fatal(err)
			}
			write++
		}
		afterCut := files.CrashClone(vfs.CrashCloneCfg{})
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
		if random.IntN(2) == 0 {
			files, vfs.Default = afterCut, afterCut
		}
	}
}

// Guarantees: G24.
func TestNoLostLogLeavesAHoleUnnoticed(t *testing.T) {
	for name, isCompacted := range map[string]bool{"while the manifest is older": false, "after a compaction": true} {
		t.Run(name, func(t *testing.T) {
			sound := filepath.Join(t.TempDir(), "sound")
			db := must(pebble.Open(sound, &pebble.Options{MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatMinSupported}))
			err := errors.Join(db.Set(keyOf(0), nil, pebble.Sync), db.Flush())
			for write := 1; write < 60; write++ { // The first tables in memory are small, and each has a log.
				err = errors.Join(err, db.Set(keyOf(write), make([]byte, 64<<10), pebble.NoSync))
			}
			if isCompacted {
				err = errors.Join(err, db.Compact(t.Context(), keyOf(0), append(keyOf(0), 0), false))
			}
			if err := errors.Join(err, db.Close(), CheckForHoles(sound)); err != nil {
				t.Fatal(err)
			}
			holes := 0
			for _, log := range must(filepath.Glob(filepath.Join(sound, "*.log"))) {
				for how, lose := range map[string]func(string) error{"deleted": os.Remove, "emptied": func(path string) error { return os.Truncate(path, 0) }} {
					dir := t.TempDir()
					if err := errors.Join(os.CopyFS(dir, os.DirFS(sound)), lose(filepath.Join(dir, filepath.Base(log)))); err != nil {
						t.Fatal(err)
					}
					if err := CheckForHoles(dir); hasHole(dir) {
						if holes++; !errors.Is(err, ErrCorrupt) {
							t.Errorf("with %s %s, the database has a hole, and the check ends with %v", filepath.Base(log), how, err)
						}
					}
				}
			}
			if holes < 4 {
				t.Errorf("only %d losses have left a hole", holes)
			}
		})
	}
}
