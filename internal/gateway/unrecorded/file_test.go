package unrecorded

import (
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
)

func TestNoCopyOfAGatewaysDirectoryHidesTheReceiptsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, copies := memfs.New(), []string{"/emptied", "/last", "/old", "/none"}
		for _, dir := range append([]string{"/next"}, copies...) {
			if err := disk.MakeDir(fsys, dir); err != nil {
				t.Fatal(err)
			}
		}
		for dir, sequence := range map[string]promise.Sequence{"/last": 7, "/old": 3} {
			k := New(fsys, dir)
			keep(k, sequence)
			claimsOf(t, k, succeed)
		}
		next := New(fsys, "/next")
		if err := errors.Join(new(savedFile).write(fsys, "/emptied/"+FileName), Merge(fsys, copies, "/next"), next.Load()); err != nil {
			t.Fatal(err)
		}
		next.Hear(time.Now(), &protocol.Heartbeat{Fence: 1000, Recorded: 999})
		if claims := claimsOf(t, next, succeed); !maps.Equal(claims, map[promise.Sequence]int{3: 1, 7: 1}) {
			t.Errorf("the claims are %v", claims)
		}

		damage := disk.WriteFileOn(fsys, "/old/"+FileName, func(out io.Writer) error {
			_, err := out.Write([]byte{0x0a, 0xff})
			return err
		})
		if err := Merge(fsys, copies, "/next"); damage != nil || err == nil || !strings.Contains(err.Error(), "/old/"+FileName) {
			t.Errorf("with a damaged copy, merging ends with %v", errors.Join(damage, err))
		}
	})
}
