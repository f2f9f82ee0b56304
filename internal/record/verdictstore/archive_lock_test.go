package verdictstore

import (
	"errors"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestOnlyOneRunWritesToAnArchive(t *testing.T) {
	member, archive := t.TempDir(), t.TempDir()
	fill(t, bulkyGame(t), member, 1, 20)
	otherRun, err := disk.LockDir(archive)
	must(t, err)
	_, err = Archive(t.Context(), []string{member}, archive)
	if written, _ := os.ReadDir(archive); !errors.Is(err, disk.ErrLocked) || len(written) > 0 {
		t.Fatalf("beside another run, the archive got %d files, and the error is %v", len(written), err)
	}
	must(t, otherRun.Close())
	_, err = Archive(t.Context(), []string{member}, archive)
	must(t, err)
}
