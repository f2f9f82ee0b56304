package main

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestNoChainJoinsBeforeTheTimeOfItsLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for ahead, isRefused := range map[int64]bool{-100: false, 0: false, 5: false, 80: true} {
			last := time.Now().Unix() + ahead
			if err := awaitTime(t.Context(), uint64(last)); (err != nil) != isRefused || (err == nil && time.Now().Unix() <= last) {
				t.Errorf("with a block %d s ahead, the wait ends at %v with %v", ahead, time.Now(), err)
			}
		}
	})
}

func TestNoChainLeavesWhileANodeHangs(t *testing.T) {
	hanging, err := net.Listen("tcp", "127.0.0.1:0")
	rulestest.Must(t, err)
	defer hanging.Close()
	network := &config.Network{Genesis: rulestest.SmallGenesis()}
	network.Nodes = []config.Node{{Name: "ferrow.standby", Role: config.ChainRole, HTTP: hanging.Addr().String()}}
	if err := (leavingChain{network, &network.Genesis.Chains[0]}).checkStopped(t.Context()); !errors.Is(err, moving.ErrBehind) {
		t.Errorf("the check ends with %v", err)
	}
}

func TestNoStateIsImportedWithoutTheTimeOfItsLastBlock(t *testing.T) {
	flags := importFlags{Import: filepath.Join(t.TempDir(), "dump"), StateRoot: types.EmptyRootHash}
	if err := os.WriteFile(flags.Import, []byte(`{"root":"`+types.EmptyRootHash.Hex()+`"}`+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := flags.read(true); err == nil || !strings.Contains(err.Error(), "--timestamp") {
		t.Errorf("nothing tells whether the contracts will see time go back, and the import ends with %v", err)
	}
	for _, timestamp := range []uint64{0, 1_800_000_000} {
		flags.Timestamp = &timestamp
		if brought, err := flags.read(true); err != nil || brought.LastTime != timestamp {
			t.Errorf("with --timestamp %d, the import is %+v, %v", timestamp, brought, err)
		}
	}
}
