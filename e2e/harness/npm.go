package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// InstallNodeModules brings the JavaScript packages of the repository at root up to date. Test packages run at the same
// time, and two installations would delete each other's files, so it holds a lock.
func InstallNodeModules(t *testing.T, root string) {
	t.Helper()
	lock, err := os.Open(filepath.Join(root, "package-lock.json"))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), "make", "-C", root, "node_modules/.package-lock.json").CombinedOutput(); err != nil {
		t.Fatalf("install the JavaScript packages: %v\n%s", err, out)
	}
}
