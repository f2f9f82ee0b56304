package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestAnEditFollowsALinkToTheTopology(t *testing.T) {
	n := smallNetwork(t)
	link, target := filepath.Join(n.Dir, TopologyFile), filepath.Join(t.TempDir(), "kept.toml")
	must(0, os.Rename(link, target))
	must(0, os.Symlink(target, link))
	must(MoveNode(n.Dir, "oracle", "elsewhere", 0, 0))
	if !strings.Contains(string(must(os.ReadFile(target))), "elsewhere") {
		t.Error("the link's target is unchanged")
	}
}

func TestNotesMayHaveAByteOrderMark(t *testing.T) {
	n := smallNetwork(t)
	must(0, os.WriteFile(filepath.Join(n.Dir, NotesFile), []byte("\ufeff"+`{"release": 4}`), 0o600))
	if notes, err := n.ReadNotes(disk.OS); err != nil || notes.Release != 4 {
		t.Errorf("got %+v, %v", notes, err)
	}
}
