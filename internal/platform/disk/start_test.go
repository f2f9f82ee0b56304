package disk_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestWhatTheReleaseBeforeHasPrunedIsNoHole(t *testing.T) {
	knownbug.Expect(t, 1775, func() error {
		fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
		log := openSmall(t, fsys, options)
		appendNumbered(t, log, 14)
		succeed(t, log.Sync())
		fsys = fsys.Restart()
		succeed(t, openSmall(t, fsys, disk.Options{KeepHoles: true}).Prune(8))
		if first := openSmall(t, fsys.Restart(), options).First(); first != 8 {
			return fmt.Errorf("the log begins at %d, and was pruned up to 8", first)
		}
		return nil
	})
}
