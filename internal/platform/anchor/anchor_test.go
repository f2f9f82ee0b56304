package anchor

import (
	"os"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

var path = Path("/anchors", common.Hash{1}, "settlement-1")

func open(t *testing.T, fsys disk.FS) *File {
	t.Helper()
	if err := disk.MakeDir(fsys, "/data"); err != nil {
		t.Fatal(err)
	}
	f, err := Open(fsys, path, "/data")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func pointAt(height uint64) Point { return Point{height, common.Hash{byte(height)}} }

func TestAPowerCutNeverLosesAnAnchorOrTakesItBack(t *testing.T) {
	fsys := memfs.New()
	f := open(t, fsys)
	var durable uint64
	fsys.Observe(func() {
		for seed := range uint64(8) {
			after := open(t, fsys.PowerCut(0.5, seed))
			if after.Lost || after.AtStart.Height < durable || after.AtStart != pointAt(after.AtStart.Height) {
				t.Fatalf("after block %d, a power cut left %+v", durable, after)
			}
		}
	})
	for _, height := range []uint64{1, 2, 5, 3, 6} {
		if err := f.Advance(pointAt(height)); err != nil {
			t.Fatal(err)
		}
		durable = max(durable, height)
	}
}

func TestAMissingOrDamagedAnchorIsLost(t *testing.T) {
	for name, harm := range map[string]func(disk.FS) error{
		"missing": func(fsys disk.FS) error { return fsys.Remove(path) },
		"damaged": func(fsys disk.FS) error {
			file, err := fsys.OpenFile(path, os.O_WRONLY)
			if err == nil {
				_, err = file.WriteAt([]byte{0xff}, 3)
			}
			return err
		},
	} {
		fsys := memfs.New()
		if err := open(t, fsys).Advance(pointAt(7)); err != nil {
			t.Fatal(err)
		}
		if err := harm(fsys); err != nil {
			t.Fatal(err)
		}
		f := open(t, fsys)
		if !f.Lost {
			t.Errorf("a %s anchor is not lost", name)
		}
		if err := f.Advance(pointAt(9)); err != nil || open(t, fsys).AtStart != pointAt(9) {
			t.Errorf("a %s anchor was not replaced: %v", name, err)
		}
	}
}

func TestAnAnchorInsideTheDataDirectoryIsRefused(t *testing.T) {
	if _, err := Open(memfs.New(), "/data/anchors/a", "/data"); err == nil {
		t.Error("it was accepted")
	}
}

// An unreadableFS fails each read of a file.
type unreadableFS struct{ disk.FS }

type unreadableFile struct{ disk.File }

func (fsys unreadableFS) OpenFile(path string, flags int) (disk.File, error) {
	f, err := fsys.FS.OpenFile(path, flags)
	return unreadableFile{f}, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAPassingReadErrorLeavesTheAnchorAsItWas(t *testing.T) {
	fsys := memfs.New()
	if err := open(t, fsys).Advance(pointAt(7)); err != nil {
		t.Fatal(err)
	}
	if !open(t, unreadableFS{fsys}).Lost {
		t.Error("an anchor that cannot be read vouches for its disk")
	}
	if f := open(t, fsys); f.Lost || f.AtStart != pointAt(7) {
		t.Errorf("the next start finds %+v", f.AtStart)
	}
}
