package epochs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Guarantees: G42.
func TestOnlyTheNewestLogsThatOverridesHaveLeftAreKept(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"log", "state-3", "signatures", "era-2/log", "era-9/log", "era-10/log"} {
		if err := os.MkdirAll(filepath.Join(dir, name), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for i, want := range [][]string{
		{"era-10", "era-2", "era-9", "log", "signatures", "state-3"},
		{"era-10", "era-2", "era-9", "signatures"},
		{"era-10", "era-9", "signatures"},
	} {
		if err := PruneLogs(dir, 3-i); err != nil {
			t.Fatal(err)
		}
		left, err := disk.ListDirs(disk.OS, dir)
		if !slices.EqualFunc(left, want, func(path, name string) bool { return filepath.Base(path) == name }) {
			t.Errorf("with %d old logs, %v are left, want %v; error: %v", 3-i, left, want, err)
		}
	}
}
