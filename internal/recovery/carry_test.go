package recovery

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func wholeWorld(t *testing.T) *world {
	w := newWorld(t, members...)
	w.putRecord(height, members...)
	w.putAnchors(members...)
	w.putFerrow(height)
	return w
}

func TestEveryRecoveryCarriesWhatCannotBeMadeAgain(t *testing.T) {
	for _, choices := range []Choices{{}, consent} {
		w := wholeWorld(t)
		carried := []string{"data/ferrow/chain-archive", "config/imports/holm/state.v1", "config/prometheus/alerts.yml"}
		for _, name := range append(carried, "config/shipped/ferrow") {
			w.must(writeFile(w.fs, w.path(name), []byte(name)))
		}
		w.must(w.plan(choices).Apply(t.Context(), w.path(configDir, "out")))
		for _, name := range carried {
			if content, err := readFile(w.fs, w.path(configDir, "out", name)); string(content) != name {
				t.Errorf("with %+v, %s has %q: %v", choices, name, content, err)
			}
		}
		for _, name := range []string{"shipped", "out"} {
			if isThere, _ := exists(w.fs, w.path(configDir, "out", configDir, name)); isThere {
				t.Errorf("the new configuration has %s", name)
			}
		}
	}
}

func TestANewGroupKeepsTheRootsOfPrunedBlocks(t *testing.T) {
	w := wholeWorld(t)
	const file, rootBytes = "record-roots/00000000000000000000.roots", 32
	root := func(b byte) []byte { return bytes.Repeat([]byte{b}, rootBytes) }
	// The first member's root of block 1 is damaged, and only the last has that of block 2.
	for i, roots := range [][][]byte{{root(0), root(9)}, {root(0), root(1)}, {root(0), root(1), root(2)}} {
		w.must(writeFile(w.fs, w.path(dataDir, members[i], file), bytes.Join(roots, nil)))
	}
	w.must(w.recover(Choices{}))
	for _, member := range members {
		roots := w.read(dataDir, member, file)[:(height+1)*rootBytes] // Their checksums follow.
		if !bytes.HasPrefix(roots[rootBytes:], append(root(1), root(2)...)) || !bytes.HasSuffix(roots, w.Verdicts[height-1].Tree.Root[:]) {
			t.Errorf("%s has the roots %x", member, roots)
		}
	}
}

func TestAPredecessorsListOfChainsHidesNoChainOfASuccessor(t *testing.T) {
	w := wholeWorld(t)
	old := &genesis.Registry{Version: 3, Chains: w.Config.Chains[:1]}
	ofRelease6, err := json.Marshal(old)
	w.must(err)
	path := filepath.Join(w.network().Dir, config.ChainsFile)
	w.must(writeFile(w.fs, path, ofRelease6))
	w.must(w.recover(consent))
	for _, text := range [][]byte{w.read(configDir, config.ChainsFile), ofRelease6, config.ChainsText(w.Config.With(old))} {
		w.must(writeFile(w.fs, path, text))
		next := w.network()
		saved, err := next.ReadChains(w.fs)
		w.must(err)
		if next.LearnChains(saved); len(next.Current().Chains) != len(w.Config.Chains) {
			t.Errorf("the successor has the chains %+v", next.Current().Chains)
		}
	}
}

func TestAConfigurationIsCopiedThroughItsLinks(t *testing.T) {
	dir, keys := t.TempDir(), t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(keys, "operator.key"), nil, 0o600), os.Symlink(keys, filepath.Join(dir, keysDir)),
		os.Symlink("nowhere", filepath.Join(dir, "dangling")))
	rulestest.Must(t, err)
	paths, err := (&Survey{Sources: Sources{FS: disk.OS, Network: &config.Network{Dir: dir}}}).configFiles(t.TempDir())
	if err != nil || len(paths) != 1 || paths["keys/operator.key"] == "" {
		t.Errorf("the files are %v, and the error %v", paths, err)
	}
}

func TestAPlanNamesTheSuccessorWhoseBackupItLeavesOut(t *testing.T) {
	w := worldWithoutItsEnd(t)
	next, backup := w.plan(consent).next, w.path(dataDir, "oracle", "backup")
	w.must(writeFile(w.fs, filepath.Join(backup, config.GenesisFile), next.GenesisText()))
	w.must(manifest.Of(next, config.Node{Role: backupRole}).Write(w.fs, backup))
	if plan := w.plan(Choices{}).String(); !strings.Contains(plan, "ALL of that successor") || !strings.Contains(plan, backup) {
		t.Errorf("the plan is:\n%s", plan)
	}
}
