package geth_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
)

var launch = time.Now()

func startIn(t *testing.T, dir string) *gethtest.Geth {
	g := genesis.Default(launch)
	g.Chains[0].UseEVM()
	return gethtest.Start(t, dir, g, 0)
}

func TestGethStartsInADirectoryWithALongPath(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("long", 30))
	startIn(t, dir)
	if sockets, _ := filepath.Glob(filepath.Join(dir, "geth.ipc")); len(sockets) != 1 {
		t.Error("the socket is not in geth's directory")
	}
}

func TestGethStartsInADirectoryWithADollarInItsPath(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a$b")
	startIn(t, dir)
	if _, err := os.Stat(filepath.Join(dir, "geth", "chaindata")); err != nil {
		t.Error(err)
	}
}

func TestTheEngineStopsWhenItIsAskedTo(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		if started := startIn(t, dir); started.Stop() != nil || started.Log.Len() > 0 {
			t.Errorf("it has failed, with this log:\n%s", started.Log)
		}
	}
}

func TestACallThatRevertsWritesNothingToTheLog(t *testing.T) {
	started := startIn(t, t.TempDir())
	const revert = "0x60006000fd"
	err := started.Call(t.Context(), new(string), "eth_call", map[string]string{"data": revert}, "latest")
	if err == nil || !strings.Contains(err.Error(), "reverted") {
		t.Fatalf("the call ended with %v", err)
	}
	started.Kill()
	if log := started.Log.String(); strings.Contains(log, "eth_call") {
		t.Errorf("the log has the call:\n%s", log)
	}
}

func TestGethStartsAfterAPowerCutHasTakenItsFirstWrites(t *testing.T) {
	for name, keptLength := range map[string]int64{"empty": 0, "zeroed": 1} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			startIn(t, dir).Kill()
			err := filepath.Walk(dir, func(path string, file fs.FileInfo, err error) error {
				switch {
				case err != nil:
				case file.Name() == "chaindata": // geth fsyncs its database.
					return filepath.SkipDir
				case file.Mode().IsRegular():
					return os.WriteFile(path, make([]byte, keptLength*file.Size()), 0)
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := startIn(t, dir).BlockAt(t.Context(), "latest"); err != nil {
				t.Error(err)
			}
		})
	}
}
