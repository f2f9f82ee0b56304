package geth_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Guarantees: G56.
func TestAnEnginesDirectoryStaysItsChainsWhateverBefallsItsGenesisFile(t *testing.T) {
	own, other := []byte(`{"chainId": 1}`), []byte(`{"chainId": 3}`)
	for name, harm := range map[string]func(path string) error{
		"a flipped bit": func(path string) error { return os.WriteFile(path, other, 0o600) },
		"its loss":      os.Remove,
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, engineapi.GenesisFile)
		asRelease6LeftIt := errors.Join(os.WriteFile(path, own, 0o600), os.Mkdir(filepath.Join(dir, "geth"), 0o700))
		if isOwn, err := geth.IsEngineOf(disk.OS, dir, own); !isOwn || errors.Join(asRelease6LeftIt, err) != nil || geth.Prepare(dir, other) == nil {
			t.Fatalf("without a tag, the directory is its chain's: %t, %v, or another's too", isOwn, err)
		}
		if err := errors.Join(geth.Prepare(dir, own), harm(path)); err != nil {
			t.Fatal(err)
		}
		isOwn, _ := geth.IsEngineOf(disk.OS, dir, own)
		isOthers, _ := geth.IsEngineOf(disk.OS, dir, other)
		if !isOwn || isOthers || geth.Prepare(dir, other) == nil {
			t.Errorf("after %s, the directory is its chain's: %t, and another's: %t, or another chain can start there", name, isOwn, isOthers)
		}
		err := geth.Prepare(dir, own)
		if found, _ := os.ReadFile(path); err != nil || !bytes.Equal(found, own) {
			t.Errorf("after %s, a start ends with %v, and leaves %s", name, err, found)
		}
	}
}
