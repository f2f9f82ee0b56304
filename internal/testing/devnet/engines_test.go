package devnet

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAnAddedEVMChainGetsItsGethWithoutADirectory(t *testing.T) {
	g := genesis.Default(time.Now())
	added := genesis.Chain{Name: "skerry"}
	added.UseEVM()
	saved := &config.Network{Dir: t.TempDir(), Genesis: g}
	saved.LearnChains(&genesis.Registry{Version: 1, Chains: append(g.Chains, added)})
	if err := saved.SaveChains(); err != nil {
		t.Fatal(err)
	}
	n := &Network{dir: t.TempDir(), Config: &config.Network{Dir: saved.Dir, Genesis: g}}
	if members := n.newMembers(g, config.Node{Name: "skerry", Role: config.ChainRole, HTTP: "127.0.0.1:1"}); len(members) != 2 {
		t.Errorf("the chain has %d processes", len(members))
	}
}
