package inventory

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestSelectFindsEachFateAtAnyDepth(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"record/1.log", "record-roots.spare", "novel", "copies/quay/state.v1", "copies/quay/novel/1", "mark"} {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil || os.WriteFile(path, nil, 0o600) != nil {
			t.Fatal(name, err)
		}
	}
	if err := os.Symlink("..", filepath.Join(dir, "copies", "loop")); err != nil {
		t.Fatal(err)
	}
	for fate, want := range map[Fate][]string{
		Undeclared: {"copies/quay/novel", "novel"}, Salvaged: {"copies/quay/state.v1", "record"}, Carried: {"mark"}, Remade: {"record-roots.spare"},
	} {
		if got, err := slices.Concat(Member, files(Carried, "mark")).Select(disk.OS, dir, fate); err != nil || !slices.Equal(got, want) {
			t.Errorf("the fate %d has %v, and the error %v", fate, got, err)
		}
	}
}
