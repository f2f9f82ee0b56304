package disk

import (
	"context"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAStallBlocksEveryChangeButNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer stall.Store(nil) // The context is of no use outside synctest.
		open := func() *Log {
			l, err := Open(t.TempDir(), Options{Urgent: true, SegmentBytes: pageBytes})
			must(t, err)
			t.Cleanup(func() { l.Close() })
			must(t, l.Append([]byte("keel")))
			return l
		}
		appending, syncing, dir := open(), open(), t.TempDir()
		changes := []func() error{
			func() error { return appending.Append([]byte("haul")) },
			syncing.Sync,
			func() error { return WriteFile(filepath.Join(dir, "file"), func(io.Writer) error { return nil }) },
		}
		ctx, end := context.WithCancel(t.Context())
		Stall(ctx)
		var returned atomic.Int64
		for _, change := range changes {
			go func() {
				if err := change(); err != nil {
					t.Error(err)
				}
				returned.Add(1)
			}()
		}
		synctest.Wait()
		if returned.Load() > 0 {
			t.Errorf("%d changes returned during the stall", returned.Load())
		}
		for _, l := range []*Log{appending, syncing} {
			_, err := l.Read(0)
			must(t, err)
		}
		end()
		synctest.Wait()
		if int(returned.Load()) != len(changes) {
			t.Errorf("only %d changes returned after the stall", returned.Load())
		}
	})
}
