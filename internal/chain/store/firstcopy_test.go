package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// dirOnAnotherDevice returns an empty directory on another file system than dir's.
func dirOnAnotherDevice(t *testing.T, dir string) string {
	for _, parent := range []string{"/dev/shm", "/tmp", "/var/tmp"} {
		if checkOtherDevice(dir, parent) == nil {
			other, err := os.MkdirTemp(parent, "keelhaul-copy-")
			Want(t, "error", err, nil)
			t.Cleanup(func() { os.RemoveAll(other) })
			return other
		}
	}
	t.Fatal("the test needs a second file system, such as /dev/shm")
	return ""
}

func TestADiskOfVersion1IsMigratedOnlyWithACopyOnAnotherDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.storeVersion1()
		network := &config.Network{Genesis: r.Genesis, Topology: config.Topology{Tuning: r.tuning}}
		network.Nodes = []config.Node{{Name: Members[0], Role: config.Settlement, HTTP: "two:1", Peer: "two:2"}}
		n := &node.Node{Net: network, DataDir: r.dir, DataState: manifest.Marked, Logger: slog.New(slog.DiscardHandler)}
		n.HTTP, n.Peer = "one:1", "one:2"
		beside, stale, good := t.TempDir(), dirOnAnotherDevice(t, r.dir), dirOnAnotherDevice(t, r.dir)
		for _, dir := range []string{beside, stale, good} {
			Want(t, "error", os.CopyFS(dir, os.DirFS(r.dir)), nil)
		}
		Want(t, "error", os.Truncate(filepath.Join(stale, Version1CheckpointFile), 10), nil)

		link := filepath.Join(r.dir, firstCopyLink)
		for _, unusable := range []string{"nowhere", beside, stale} {
			Want(t, "error", os.Symlink(unusable, link), nil)
			_, _, err := Open(n, 0)
			Want(t, "whether a link to "+unusable+" is refused", errors.Is(err, errNoFirstCopy), true)
			Want(t, "error", os.Remove(link), nil)
		}
		Want(t, "error", os.Symlink(good, link), nil)
		d, _, err := Open(n, 0)
		Want(t, "error", err, nil)
		Want(t, "error", d.Close(), nil)
	})
}
