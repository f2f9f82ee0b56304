package watch

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileWithTwoNamesIsCountedOnce(t *testing.T) {
	dir := t.TempDir()
	data := make([]byte, 1<<20)
	rand.Read(data) // so that no file system compresses it
	if err := os.WriteFile(filepath.Join(dir, "first"), data, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Link(filepath.Join(dir, "first"), filepath.Join(dir, "second")); err != nil {
		t.Fatal(err)
	}
	if bytes := diskBytes(dir); bytes < 1<<20 || bytes >= 2<<20 {
		t.Fatalf("one file of 1 MiB counts as %d bytes", bytes)
	}
}
