package witnesses

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnAnchorKeepsTheLastPromiseThroughAPowerCutAndADamagedOneKnowsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/anchors/a"
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		open := func(fsys *memfs.FS) *AnchorWriter {
			check(disk.MakeDir(fsys, "/data"))
			a, err := OpenAnchor(fsys, path, "/data")
			check(err)
			return a
		}
		fsys := memfs.New()
		a := open(fsys)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- a.Run(ctx, func() {}) }()
		var last protocol.HighestSequence
		for i := range uint64(100) {
			last = protocol.HighestSequence{Sequence: promise.Sequence(i + 1), Basis: protocol.Basis{Index: i + 5, Term: 3}}
			a.Offer(last, false)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(minAnchorPause)
		afterCut := fsys.PowerCut(0, 0)
		stop()
		check(<-ended)
		if got := open(afterCut).latest; got != last {
			t.Errorf("the anchor holds %+v, want %+v", got, last)
		}

		file, err := afterCut.OpenFile(path, os.O_WRONLY)
		check(err)
		_, err = file.WriteAt([]byte{0xff}, 0)
		check(errors.Join(err, file.Close()))
		if got := open(afterCut).latest; got != (protocol.HighestSequence{}) {
			t.Errorf("a damaged anchor holds %+v", got)
		}
	})
}
