package manifest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

var sample = Manifest{
	Format: 1, Network: common.Hash{0xab}, Role: config.Settlement, Node: "b", Members: []string{"a", "b", "c"},
}

var sampleMarks = []string{"v2-settlement-ab00000000000000.owner", "b.node"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheNameOfAStoredManifestNeverChanges(t *testing.T) {
	if name := fileName(sample.encode()); name != "manifest-1d162db9c4f81b4263cfbc4ff7a96793.owner" {
		t.Fatalf("existing directories would be refused: the name is now %s", name)
	}
}

func TestOnlyItsOwnerOpensADirectoryEvenIfTheManifestIsDamaged(t *testing.T) {
	others := map[string]func(*Manifest){
		"another genesis":    func(m *Manifest) { m.Network[31]++ },
		"another role":       func(m *Manifest) { m.Role = config.Oracle },
		"the data of b":      func(m *Manifest) { m.Node = "a" },
		"lists [b]":          func(m *Manifest) { m.Members = []string{"b"} },
		"lists [b a c]":      func(m *Manifest) { m.Members = []string{"b", "a", "c"} },
		"lists [a b c d e]":  func(m *Manifest) { m.Members = []string{"a", "b", "c", "d", "e"} },
		"names group 7":      func(m *Manifest) { m.Group = 7 },
		"a later release wr": func(m *Manifest) { m.Format = 0 },
	}
	dir := t.TempDir()
	must(t, sample.Write(disk.OS, dir))
	for _, isDamaged := range []bool{false, true} {
		if isDamaged {
			must(t, os.WriteFile(filepath.Join(dir, fileName(sample.encode())), []byte("{}"), 0o644))
		}
		for reason, change := range others {
			other := sample
			change(&other)
			_, err := other.Check(disk.OS, dir)
			if !errors.Is(err, ErrForeign) || strings.Contains(err.Error(), reason) == isDamaged {
				t.Errorf("%s, damaged %t: %v", reason, isDamaged, err)
			}
		}
		if state, err := sample.Check(disk.OS, dir); state != Claimed || err != nil {
			t.Fatalf("the owner finds %v, %v", state, err)
		}
	}
	must(t, sample.Write(disk.OS, dir))
	if known, matches := IsOfNetwork(disk.OS, dir, sample.Network); !known || !matches {
		t.Fatal("the owner has not repaired its manifest")
	}
}

func TestAMarkedDirectoryKeepsItsOwnerThroughAPowerCutInTheMigration(t *testing.T) {
	const dir = "/data"
	otherNode, otherNetwork := sample, sample
	otherNode.Node, otherNetwork.Network = "a", common.Hash{1}
	fsys := memfs.New()
	must(t, disk.MakeDir(fsys, dir))
	for _, name := range sampleMarks {
		_, err := fsys.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE)
		must(t, err)
	}
	must(t, fsys.SyncDir(dir))
	for crash, isDone := 1, false; !isDone; crash++ {
		crashing := fsys.Restart()
		crashing.CrashAt(crash)
		isDone = sample.Write(crashing, dir) == nil
		for seed := range uint64(20) {
			after := crashing.PowerCut(0.5, seed)
			state, err := sample.Check(after, dir)
			if err != nil || state == Unclaimed || isDone && state != Claimed {
				t.Fatalf("after change %d the owner finds %v, %v", crash, state, err)
			}
			for _, other := range []Manifest{otherNode, otherNetwork} {
				if _, err := other.Check(after, dir); !errors.Is(err, ErrForeign) {
					t.Fatalf("after change %d, %+v finds %v", crash, other, err)
				}
			}
		}
	}
}
