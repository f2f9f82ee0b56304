package disk_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// oldPart returns one of the four parts of a record in testdata/references. The previous release wrote that log of 12
// records, and stored most odd parts as references.
func oldPart(number uint64, i int) []byte {
	return bytes.Repeat([]byte{byte(1 + 4*int(number) + i)}, 100)
}

// oldLog returns a disk with that log, in which the given parts are damaged.
func oldLog(t *testing.T, damaged ...[]byte) *memfs.FS {
	fsys := memfs.New()
	paths, err := filepath.Glob("testdata/references/*")
	err = errors.Join(err, disk.MakeDir(fsys, "log"))
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		for _, part := range damaged {
			if at := bytes.Index(content, part); at >= 0 {
				content[at+50]++
			}
		}
		f, openErr := fsys.OpenFile(filepath.Join("log", strings.TrimSuffix(filepath.Base(path), ".bin")), os.O_WRONLY|os.O_CREATE)
		_, writeErr := f.WriteAt(content, 0)
		err = errors.Join(err, readErr, openErr, writeErr, f.Sync(), f.Close())
	}
	if err := errors.Join(err, fsys.SyncDir("log")); err != nil {
		t.Fatal(err)
	}
	return fsys
}

func TestALogWithReferencesIsMigratedWheneverThePowerIsCut(t *testing.T) {
	for name, c := range map[string]struct {
		fsys  *memfs.FS
		holes []uint64
	}{
		"intact":  {oldLog(t), nil},
		"damaged": {oldLog(t, oldPart(1, 1), oldPart(2, 3), oldPart(6, 0), oldPart(10, 1)), []uint64{1, 2, 6, 10}},
	} {
		check := func(fsys *memfs.FS, readOnly bool) {
			log, err := disk.Open("log", disk.Options{FS: fsys, KeepHoles: true, ReadOnly: readOnly})
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			defer log.Close()
			for n := range uint64(12) {
				want := slices.Concat(oldPart(n, 0), oldPart(n, 1), oldPart(n, 2), oldPart(n, 3))
				if got, err := log.Read(n); bytes.Equal(got, want) == slices.Contains(c.holes, n) {
					t.Fatalf("%s: record %d has %d bytes: %v", name, n, len(got), err)
				}
			}
			if links, _ := disk.ListOn(fsys, "log", ".borrowed"); len(links) > 0 && !readOnly {
				t.Fatalf("%s: %v are left", name, links)
			}
		}
		c.fsys.Observe(func() { t.Fatal("a read-only log has changed the disk") })
		check(c.fsys, true)
		var seed uint64
		c.fsys.Observe(func() {
			seed++
			check(c.fsys.Restart(), seed%2 == 0)
			for _, survival := range []float64{0, 0.5, 0.8} {
				check(c.fsys.PowerCut(survival, seed), false)
			}
		})
		check(c.fsys, false)
	}
}
