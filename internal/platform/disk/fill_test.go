package disk_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func TestOnlyABusyLogFillsItsNextFileAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, recordBytes = 4 << 20, 64 << 10
		fsys, record := memfs.New(), bytes.Repeat([]byte{7}, recordBytes)
		options := disk.Options{FS: fsys, SegmentBytes: segmentBytes, Urgent: true, FillsAhead: true}
		l, err := disk.Open("/log", options)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		for _, step := range []struct{ records, spares int }{{120, 0}, {60, 1}, {64, 1}} {
			for range step.records {
				err = errors.Join(err, l.Append(record), l.Sync())
				synctest.Wait()
			}
			spares, _ := disk.ListOn(fsys, "/log", disk.RecycledSuffix)
			if err != nil || len(spares) != step.spares {
				t.Fatalf("after %d records, the spare files are %v; error: %v", l.Next(), spares, err)
			}
			for _, path := range spares {
				f, _ := fsys.OpenFile(path, os.O_RDONLY)
				if size, _ := f.Size(); size != segmentBytes {
					t.Errorf("%s has %d bytes", path, size)
				}
			}
		}
		options.FS = fsys.PowerCut(0.5, 1)
		again, err := disk.Open("/log", options)
		if err != nil || again.Next() != l.Next() || again.Close() != nil {
			t.Fatalf("a start does not find the %d records; error: %v", l.Next(), err)
		}
	})
}
