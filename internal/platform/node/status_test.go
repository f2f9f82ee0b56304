package node

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestANodeThatHasReadDamagedDataIsNotReady(t *testing.T) {
	dir := t.TempDir()
	log, err := disk.Open(dir, disk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	files, err := disk.List(dir, ".log")
	if err := errors.Join(err, log.Append([]byte("stored")), os.WriteFile(files[0], make([]byte, 99), 0o644)); err != nil {
		t.Fatal(err)
	}
	if _, err := log.Read(0); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("the read gave %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		n, _, stop := runLoop(t)
		defer stop()
		n.Net = new(config.Network)
		n.Status = func() (bool, map[string]any) { return true, nil }
		if current, err := n.takeStatus(); err != nil || current.ready {
			t.Fatalf("the status is %s: %v", current.text, err)
		}
	})
}
