package geth_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// Guarantees: G24, G56.
func TestAnEngineThatHasLostItsListOfTablesSetsThoseAside(t *testing.T) {
	for _, lost := range []string{"MANIFEST-*", "marker.manifest.*"} {
		t.Run(lost, func(t *testing.T) {
			dir := t.TempDir()
			for range 2 { // The second start turns the database's log into a table.
				if err := startIn(t, dir).Stop(); err != nil {
					t.Fatal(err)
				}
			}
			files, _ := filepath.Glob(filepath.Join(dir, "geth", "chaindata", lost))
			for _, path := range files {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
			var condition engineapi.Condition
			if err := startIn(t, dir).Call(t.Context(), &condition, "eth_condition"); err != nil {
				t.Fatal(err)
			}
			if kept, _ := filepath.Glob(filepath.Join(dir, engineapi.AsideDir, "1", "*.sst")); condition.Damage == "" || len(kept) == 0 {
				t.Errorf("the engine names the damage %q, and has kept the tables %v", condition.Damage, kept)
			}
		})
	}
}
