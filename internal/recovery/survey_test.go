package recovery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

func TestADiskIsFoundAtAnyDepthAndOnce(t *testing.T) {
	w, remains := newWorld(t, members...), t.TempDir()
	w.putFerrow(height)
	for path := range w.files(dataDir) {
		w.must(writeFile(disk.OS, filepath.Join(remains, "host/var/lib/docker/volumes/name/_data", path), w.read(path)))
	}
	w.must(os.Symlink(remains, filepath.Join(remains, "host", "loop")))
	survey, err := Inspect(Sources{FS: disk.OS, Network: w.network(), Dirs: []string{remains}})
	w.must(err)
	defer survey.Close()
	if found := len(survey.chains["ferrow"]); found != 1 {
		t.Errorf("found %d disks", found)
	}
}

func TestAPlanNamesTheDirectoriesThatGaveNothing(t *testing.T) {
	w := newWorld(t, members...)
	w.putFerrow(height)
	w.must(disk.MakeDir(w.fs, "/unmounted"))
	if plan := w.planFrom(w.root, "/unmounted").String(); !strings.Contains(plan, "/unmounted") || strings.Contains(plan, w.root) {
		t.Errorf("got:\n%s", plan)
	}
}

func TestAnArchiveOracleStaysOneInASuccessor(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.must(verdictstore.KeepForGood(w.fs, w.path(dataDir, "oracle")))
	w.must(w.recover(consent))
	if isKept, err := verdictstore.IsKeptForGood(w.fs, w.path(dataDir, "oracle")); !isKept {
		t.Errorf("the oracle would prune: %v", err)
	}
}

func TestAPlanNamesADataDirectoryThatHasLostItsManifest(t *testing.T) {
	w := newWorld(t, members...)
	w.putFerrow(height)
	w.putRecord(height, "oracle")
	lost, other := w.path(dataDir, "oracle"), w.path(dataDir, "var")
	manifests, err := disk.ListOn(w.fs, lost, ".owner")
	w.must(err)
	w.must(w.fs.Remove(manifests[0]))
	w.must(disk.MakeDir(w.fs, filepath.Join(other, "log")))
	if plan := w.planFrom(w.root).String(); !strings.Contains(plan, "- "+lost+"\n") || strings.Contains(plan, other) {
		t.Errorf("got:\n%s", plan)
	}
	unlisted := w.path(dataDir, "removed")
	w.must(disk.MakeDir(w.fs, filepath.Join(unlisted, "receipts")))
	if plan := w.planFrom(w.root).String(); !strings.Contains(plan, "- "+unlisted+"\n") {
		t.Errorf("with an unlisted gateway's receipts, got:\n%s", plan)
	}
}
