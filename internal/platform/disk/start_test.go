package disk_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func TestWhatTheReleaseBeforeHasPrunedIsNoHole(t *testing.T) {
	fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
	log := openSmall(t, fsys, options)
	appendNumbered(t, log, 14)
	succeed(t, log.Sync())
	fsys = fsys.Restart()
	succeed(t, openSmall(t, fsys, disk.Options{KeepHoles: true}).Prune(8))
	if first := openSmall(t, fsys.Restart(), options).First(); first != 8 {
		t.Errorf("the log begins at %d, and was pruned up to 8", first)
	}
}
