package archive

import (
	"errors"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

func TestOnlyOneRunWritesToAnArchive(t *testing.T) {
	member, archive := t.TempDir(), t.TempDir()
	g := storetest.BulkyGame(t)
	storetest.Fill(t, g, member, 1, 20)
	otherRun, err := disk.LockDir(archive)
	must(t, err)
	_, err = reaching(g, 0, member).AddTo(t.Context(), archive)
	if written, _ := os.ReadDir(archive); !errors.Is(err, disk.ErrLocked) || len(written) > 0 {
		t.Fatalf("beside another run, the archive got %d files, and the error is %v", len(written), err)
	}
	must(t, otherRun.Close())
	_, err = reaching(g, 0, member).AddTo(t.Context(), archive)
	must(t, err)
}
