package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// CheckInventory fails the test if the local network in dir, or one of its backups, has a file that package inventory does not list.
func CheckInventory(t *testing.T, dir string, backups ...string) {
	t.Helper()
	lists := map[string]inventory.List{devnet.ConfigDir(dir): inventory.Configuration}
	dirs, err := disk.ListDirs(disk.OS, devnet.DataDir(dir, ""))
	Must(t, err)
	for _, dir := range append(dirs, backups...) {
		if owner, err := manifest.Read(disk.OS, dir); err == nil {
			lists[dir] = inventory.Of(string(owner.Role))
		} else if strings.HasSuffix(dir, geth.DirSuffix) {
			lists[dir] = inventory.Engine
		}
	}
	for dir, list := range lists {
		names, err := list.Select(disk.OS, dir, inventory.Undeclared)
		Must(t, err)
		for _, name := range names {
			if _, err := os.Lstat(filepath.Join(dir, name)); err == nil { // It may have been about to get its name.
				t.Errorf("a recovery would drop %s; declare it in package inventory", filepath.Join(dir, name))
			}
		}
	}
}
