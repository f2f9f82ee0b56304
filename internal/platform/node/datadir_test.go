package node

import (
	"fmt"
	"os"
	"path/filepath"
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

func TestOnlyARecordThatWasAcceptedIsClosedToEarlyVersions(t *testing.T) {
	checkClosedToEarlyVersions(t, config.Settlement)
}

func TestAChainsDiskIsClosedToEarlyVersions(t *testing.T) {
	checkClosedToEarlyVersions(t, config.ChainRole)
}

func checkClosedToEarlyVersions(t *testing.T, role config.Role) {
	dir, network := t.TempDir(), &config.Network{Genesis: genesis.Default(time.Now())}
	// An early version refuses a directory whose owner's file has another name than this.
	early := filepath.Join(dir, fmt.Sprintf("%s-%x.owner", role, network.Genesis.Hash().Bytes()[:8]))
	for _, accepted := range []bool{false, true, true} {
		n := &Node{Node: config.Node{Name: "a", Role: role}, Net: network, DataDir: dir}
		err := n.claimDataDir()
		if err == nil && accepted {
			err = n.nameDataDir()
		}
		n.release()
		if _, matches := OwnerOf(dir, network.Genesis); err != nil || !matches {
			t.Fatalf("the directory is not this network's: %v", err)
		}
		if _, err := os.Stat(early); (err != nil) != accepted {
			t.Fatalf("accepted is %v, and the early version's file gives %v", accepted, err)
		}
	}
}
