// Package gethtest builds and runs the engine of EVM chains for tests, and stock geth as its judge.
package gethtest

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// Stock is the name of go-ethereum's own program.
const Stock = "geth"

// builds leave each program in Go's build cache. The first build takes minutes, so `make test` does it before any test.
var builds = map[string]func() ([]byte, error){geth.ProgramName: build(geth.ProgramName), Stock: build(Stock)}

func build(name string) func() ([]byte, error) {
	return sync.OnceValues(func() ([]byte, error) {
		goMod, err := exec.Command("go", "env", "GOMOD").Output()
		if err != nil {
			return nil, err
		}
		return exec.Command("go", "-C", filepath.Join(filepath.Dir(string(goMod)), "engine"), "tool", "-n", name).Output()
	})
}

// Program returns the path of geth.ProgramName, or of Stock.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := builds[name]()
	if err != nil {
		t.Fatalf("%s cannot be built, and `go -C engine tool -n %[1]s` shows why: %v", name, err)
	}
	return string(bytes.TrimSpace(path))
}

// A Geth runs until it is killed, or its test ends.
type Geth struct {
	geth.Client
	// Kill ends the process as a crash would.
	Kill func()
	// Stop asks it to end, and returns how it has.
	Stop func() error
	// Log has what it has logged. Read it only after Kill.
	Log *bytes.Buffer
	// ended is closed once the process has.
	ended chan struct{}
}

// HasEnded reports whether the process is gone.
func (g *Geth) HasEnded() bool {
	select {
	case <-g.ended:
		return true
	default:
		return false
	}
}

// Start runs the engine of a chain in dir, and waits until it answers.
func Start(t testing.TB, dir string, g *genesis.Genesis, chain int) *Geth {
	t.Helper()
	return running(t, start(t, geth.ProgramName, dir, g, chain))
}

// TryStart is Start for an engine that may end before it answers.
func TryStart(t testing.TB, dir string, g *genesis.Genesis, chain int) *Geth {
	t.Helper()
	return start(t, geth.ProgramName, dir, g, chain)
}

func running(t testing.TB, started *Geth) *Geth {
	t.Helper()
	if started.HasEnded() {
		t.Fatalf("the engine has ended:\n%s", started.Log)
	}
	return started
}

// StartStock is Start for stock geth, which gets the flags of the releases that had no other engine.
func StartStock(t testing.TB, dir string, g *genesis.Genesis, chain int) *Geth {
	t.Helper()
	return running(t, start(t, Stock, dir, g, chain))
}

func start(t testing.TB, name, dir string, g *genesis.Genesis, chain int) *Geth {
	t.Helper()
	port, release, err := devnet.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	listen := netip.AddrPortFrom(netip.MustParseAddr(devnet.Loopback), uint16(port))
	command, err := geth.Command(Program(t, name), dir, listen, g, chain)
	if err == nil && name == Stock {
		err = makeStock(command, dir, listen)
	}
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	started := &Geth{Client: geth.ClientOf(dir, listen), Log: &log, ended: make(chan struct{})}
	var endErr error
	go func() {
		endErr = command.Wait()
		close(started.ended)
	}()
	started.Kill = sync.OnceFunc(func() {
		_ = command.Process.Kill() // The process ends either way.
		<-started.ended
		release()
	})
	started.Stop = func() error {
		err := command.Process.Signal(syscall.SIGTERM)
		<-started.ended
		return errors.Join(err, endErr)
	}
	t.Cleanup(started.Kill)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err = started.BlockAt(t.Context(), "latest"); err == nil || started.HasEnded() {
			return started
		}
		if time.Now().After(deadline) {
			started.Kill()
			t.Fatalf("%s does not answer: %v\n%s", name, err, &log)
		}
	}
}

// makeStock gives stock geth its genesis, and replaces the arguments of its command. It gets no peers, and no port for them.
func makeStock(command *exec.Cmd, dir string, listen netip.AddrPort) error {
	storage := []string{"--datadir", dir, "--state.scheme", "hash"}
	output, err := exec.Command(command.Path, append(storage, "init", filepath.Join(dir, engineapi.GenesisFile))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("geth init: %w\n%s", err, output)
	}
	settings := filepath.Join(dir, "geth.toml")
	command.Args = append(append(command.Args[:1], storage...),
		"--gcmode", "archive", "--syncmode", "full", "--history.transactions", "0", "--cache", "1024", "--config", settings,
		"--nodiscover", "--maxpeers", "0", "--nat", "none", "--bootnodes", "", "--pcscdpath", "", "--ipcdisable",
		"--authrpc.addr", listen.Addr().String(), "--authrpc.port", fmt.Sprint(listen.Port()),
		"--authrpc.jwtsecret", filepath.Join(dir, engineapi.JWTFile), "--verbosity", "1", "--engine.maxreorgdepth", "0")
	return os.WriteFile(settings, []byte("[Node.P2P]\nListenAddr = \"\"\nNoDial = true\n"), 0o644)
}
