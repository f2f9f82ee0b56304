package unrecorded

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
)

func isUnrecorded(_ *promise.Promise, wasRecorded bool) bool { return !wasRecorded }

func TestNoCopyOfAGatewaysDirectoryHidesTheReceiptsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, copies := memfs.New(), []string{"/emptied", "/last", "/old", "/none"}
		start(t, fsys, "/emptied").stop()
		for dir, sequence := range map[string]promise.Sequence{"/last": 7, "/old": 3} {
			r := start(t, fsys, dir)
			r.give(sequence)
			r.stop()
		}
		if err := Merge(fsys, copies, "/next", isUnrecorded); err != nil {
			t.Fatal(err)
		}
		wantClaims(t, "in the successor", start(t, fsys.PowerCut(0, 0), "/next").claimedAfter(1000), claims{3: 1, 7: 1})

		err := Merge(forbiddingFS{fsys, "/old/" + DirName + "/0"}, copies, "/other", isUnrecorded)
		if err == nil || !strings.Contains(err.Error(), "/old/"+DirName) {
			t.Errorf("with a copy that cannot be opened, merging ends with %v", err)
		}
	})
}

// A forbiddingFS opens no file whose path has a prefix.
type forbiddingFS struct {
	disk.FS
	prefix string
}

func (f forbiddingFS) OpenFile(path string, flags int) (disk.File, error) {
	if strings.HasPrefix(path, f.prefix) {
		return nil, syscall.EACCES
	}
	return f.FS.OpenFile(path, flags)
}

func TestASuccessorClaimsTheRecordedReceiptsThatItHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		r := start(t, fsys, "/old")
		r.give(1, 2, 3, 4)
		r.Hear(&protocol.Heartbeat{Recorded: 3})
		r.claimedAfter(100) // The record of that claim may be lost too.
		r.give(100, 101, 102)
		r.Hear(&protocol.Heartbeat{Fence: 100, Recorded: 101})
		r.stop()
		isUndone := func(p *promise.Promise, wasRecorded bool) bool {
			return !wasRecorded || p.Legs[0].BlockNumber == 2 || p.Sequence == 101
		}
		if err := Merge(fsys, []string{"/old"}, "/next", isUndone); err != nil {
			t.Fatal(err)
		}
		next := start(t, fsys, "/next", func(r *rig) { r.maxBytes = 1 })
		time.Sleep(2 * tidyEvery)
		wantClaims(t, "in the successor", next.claimedAfter(1000), claims{2: 1, 4: 1, 101: 1, 102: 1})
	})
}

func TestADamagedReceiptIsReportedAndCostsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		r := start(t, fsys, "/")
		r.give(1)
		r.give(2)
		r.stop()
		paths, _ := disk.ListOn(fsys, volumePath("/"+DirName, 1), ".log")
		f, err := fsys.OpenFile(paths[0], os.O_RDWR)
		if err == nil {
			_, err = f.WriteAt([]byte("damage"), 20)
		}
		var report strings.Builder
		found := 0
		err = errors.Join(err, readBackward(fsys, "/"+DirName, slog.New(slog.NewTextHandler(&report, nil)), func(answers []Answer) bool {
			found += len(answers)
			return true
		}))
		if err != nil || found != 1 || !strings.Contains(report.String(), "records=1") {
			t.Errorf("%d receipts are read, with the error %v and the report %q", found, err, report.String())
		}
		wantClaims(t, "after an override", start(t, fsys, "/").claimedAfter(1000), claims{2: 1})
	})
}
