// Package gethtest builds and runs geth for tests.
package gethtest

import (
	"bytes"
	"net/netip"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// build leaves geth in Go's build cache. The first build takes minutes, so `make test` does it before any test.
var build = sync.OnceValues(func() ([]byte, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, err
	}
	return exec.Command("go", "-C", filepath.Join(filepath.Dir(string(goMod)), "geth"), "tool", "-n", "geth").Output()
})

// Program returns the path of geth.
func Program(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatalf("geth cannot be built, and `make geth` shows why: %v", err)
	}
	return string(bytes.TrimSpace(path))
}

// A Geth runs until it is killed, or its test ends.
type Geth struct {
	geth.Client
	// Kill ends the process as a crash would.
	Kill func()
	// Log has what geth has logged. Read it only after Kill.
	Log *bytes.Buffer
}

// Start runs the geth of a chain in dir, and waits until it answers.
func Start(t testing.TB, dir string, g *genesis.Genesis, chain int) *Geth {
	t.Helper()
	port, release, err := devnet.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	listen := netip.AddrPortFrom(netip.MustParseAddr(devnet.Loopback), uint16(port))
	command, err := geth.Command(t.Context(), Program(t), dir, listen, g, chain)
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	started := &Geth{Client: geth.ClientOf(dir, listen), Log: &log, Kill: sync.OnceFunc(func() {
		_, _ = command.Process.Kill(), command.Wait() // The process ends either way.
		release()
	})}
	t.Cleanup(started.Kill)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err = started.BlockAt(t.Context(), "latest"); err == nil {
			return started
		}
		if time.Now().After(deadline) {
			started.Kill()
			t.Fatalf("geth does not answer: %v\n%s", err, &log)
		}
	}
}
