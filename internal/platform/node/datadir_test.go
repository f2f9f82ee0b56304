package node

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestADataDirectoryBelongsToTheNodeThatFirstRanOnIt(t *testing.T) {
	dir, network := t.TempDir(), &config.Network{Genesis: genesis.Default(time.Now())}
	claim := func(name string, runs bool) error {
		n := &Node{Node: config.Node{Name: name, Role: config.ChainRole}, Net: network, DataDir: dir}
		defer n.release()
		if err := n.claimDataDir(); err != nil || !runs {
			return err
		}
		return n.nameDataDir()
	}
	for _, err := range []error{claim("quay", false), claim("ferrow", true), claim("ferrow", true)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if claim("quay", false) == nil {
		t.Fatal("quay was given ferrow's directory")
	}
}
