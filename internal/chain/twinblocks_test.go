package chain

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// This shows bug 4851.
func TestATrailingNodeFetchesWithoutPausesAndItsLastBlocksIntoMemory(t *testing.T) {
	for blocks, wantsFiles := range map[promise.BlockNumber]bool{1: false, 4: false, 5: true} {
		options := fetchedOptions(machine.FetchOrder{After: 10, Goal: blockstore.ID{Number: 10 + blocks}}, 1<<20)
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if cmp.Or(options.FS, disk.OS).Sleep(time.Second); time.Since(began) > 0 {
				t.Errorf("the writer of %d blocks pauses", blocks)
			}
		})
		dir := filepath.Join(t.TempDir(), fetchedDir)
		log, err := disk.Open(dir, options)
		if err == nil {
			err = log.Close()
		}
		if _, missing := os.Stat(dir); err != nil || (missing == nil) != wantsFiles {
			t.Errorf("%d blocks are on the disk: %t; error: %v", blocks, missing == nil, err)
		}
	}
}
