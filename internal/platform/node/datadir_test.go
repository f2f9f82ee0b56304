package node

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
)

// Guarantees: G5.
func TestAReplicaRefusesAListOfMembersThatIsNotItsDisks(t *testing.T) {
	for _, role := range []config.Role{config.Sequencer, config.Settlement} {
		dir, g := t.TempDir(), genesis.Default(time.Now())
		claim := func(names ...string) error {
			n := &Node{Node: config.Node{Name: "c", Role: role}, Net: &config.Network{Genesis: g}, DataDir: dir}
			for _, name := range names {
				n.Net.Nodes = append(n.Net.Nodes, config.Node{Name: name, Role: role})
			}
			defer n.Close()
			return n.claimDataDir()
		}
		for _, edited := range [][]string{{"c"}, {"c", "b", "a"}, {"a", "b", "c", "d", "e"}} {
			if err := claim("a", "b", "c"); err != nil {
				t.Fatal(err)
			}
			if err := claim(edited...); !errors.Is(err, manifest.ErrForeign) {
				t.Errorf("a %s that is told of the members %v gets %v", role, edited, err)
			}
		}
	}
}

func TestADataDirectoryBelongsToTheNodeThatFirstRanOnIt(t *testing.T) {
	dir, network := t.TempDir(), &config.Network{Genesis: genesis.Default(time.Now())}
	claim := func(name string) error {
		n := &Node{Node: config.Node{Name: name, Role: config.ChainRole}, Net: network, DataDir: dir}
		defer n.Close()
		return n.claimDataDir()
	}
	if err := errors.Join(claim("ferrow"), claim("ferrow")); err != nil {
		t.Fatal(err)
	}
	if err := claim("quay"); !errors.Is(err, manifest.ErrForeign) {
		t.Fatalf("on ferrow's directory, quay gets %v", err)
	}
}
