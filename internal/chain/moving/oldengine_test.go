package moving

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
)

func TestNoChainLeavesWithADamagedEngine(t *testing.T) {
	g, from := genesis.Default(time.Now()), t.TempDir()
	g.Chains[0].UseEVM()
	for range 2 { // The second start turns the database's log into a table.
		if err := gethtest.Start(t, from, g, 0).Stop(); err != nil {
			t.Fatal(err)
		}
	}
	d := &Departure{Genesis: g, Program: gethtest.Program(t, geth.ProgramName)}
	if err := d.adoptEngine(t.Context(), from, filepath.Join(t.TempDir(), "engine")); err != nil {
		t.Fatal(err)
	}
	tables, _ := filepath.Glob(filepath.Join(from, databaseDir, "*.sst"))
	for _, path := range tables {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		content[len(content)/3] ^= 1
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := d.adoptEngine(t.Context(), from, filepath.Join(t.TempDir(), "engine")); err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("with %d damaged tables, the copy ends with %v", len(tables), err)
	}
}
