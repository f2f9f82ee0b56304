package disk_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func TestTheSumsOfASegmentGoWithIt(t *testing.T) {
	fsys := memfs.New()
	l, err := disk.Open("log", disk.Options{FS: fsys, KeepHoles: true, SegmentBytes: 8 << 10})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for range 5 {
		err = errors.Join(err, l.Append(make([]byte, 9<<10)), l.Sync())
	}
	steps := []func() error{func() error { return l.Prune(1) }, func() error { return l.TruncateFrom(4) }, func() error { return l.Reset(9) }}
	for i, want := range []int{4, 4, 0} {
		err = errors.Join(err, steps[i]())
		if paths, _ := disk.ListOn(fsys, "log", ".sums"); err != nil || len(paths) != want {
			t.Fatalf("after step %d the sums are %v, want %d files: %v", i, paths, want, err)
		}
	}
}
