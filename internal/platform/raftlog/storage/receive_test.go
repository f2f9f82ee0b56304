package storage

import (
	"bufio"
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A pauseCounter counts the pauses of background writers.
type pauseCounter struct {
	disk.FS
	pauses atomic.Int64
}

func (c *pauseCounter) Sleep(d time.Duration) {
	if d > 0 {
		c.pauses.Add(1)
	}
}

// Guarantees: G17.
func TestAFetchedCheckpointIsWrittenWithoutPausesAndTheNextOneWithThem(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() (*Files, *pauseCounter) {
		fsys := &pauseCounter{FS: memfs.New()}
		files, _, err := OpenFiles(fsys, "data", Options{Streams: []string{"large"}, LogBytes: 64 << 20})
		must(err)
		t.Cleanup(func() { files.Close() })
		return files, fsys
	}
	save := func(files *Files, index uint64) {
		_, err := files.Save(EntryID{Index: index, Term: 1}, func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
			streams[0].Append(make([]byte, 2<<20))
			return []byte{1}, nil, nil
		}, false)
		must(err)
	}
	sender, _ := open()
	must(sender.Write([]Write{{Reset: 6}}))
	save(sender, 5)
	var transfer bytes.Buffer
	must(sender.Send(&transfer))

	receiver, fsys := open()
	must(receiver.Receive(bufio.NewReader(&transfer), func(*checkpoint.Reader) error { return nil }))
	whileFetching := fsys.pauses.Load()
	must(receiver.Write([]Write{{Adopt: true, Reset: 6}}))
	if save(receiver, 6); whileFetching != 0 || fsys.pauses.Load() == 0 {
		t.Errorf("the fetch made %d pauses, and the next checkpoint %d", whileFetching, fsys.pauses.Load()-whileFetching)
	}
}
