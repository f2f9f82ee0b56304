package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func TestAFoundedLogReportsTheLossOfItsEntryOrItsCheckpoint(t *testing.T) {
	for dir, isLoss := range map[string]bool{"data/log": true, "data/state-0/heads": true, "data/state-0/copies": false} {
		fsys := memfs.New()
		foundErr := FoundFiles(fsys, "data", []byte("state"))
		paths, err := disk.ListOn(fsys, dir, ".log")
		if err := errors.Join(foundErr, err); err != nil {
			t.Fatal(err)
		}
		f, err := fsys.OpenFile(paths[0], os.O_WRONLY)
		if err := errors.Join(err, f.Truncate(0), f.Close()); err != nil {
			t.Fatal(err)
		}
		isReported := false
		files, _, err := OpenFiles(fsys, "data", Options{LogBytes: 1 << 20, OnLoss: func() error { isReported = true; return nil }})
		if err != nil || files.Close() != nil || isReported != isLoss {
			t.Errorf("with %s emptied, a loss is reported: %t (%v)", dir, isReported, err)
		}
	}
}
