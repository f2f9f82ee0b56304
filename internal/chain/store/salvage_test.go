package store_test

import (
	"errors"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestARecoveredChainRemembersItsPrunedTransactions(t *testing.T) {
	store.CheckThatPrunedTransactionsOutlast(t, func(t *testing.T, g *genesis.Genesis, from, to string) {
		stopped, err := salvage.OpenStopped(disk.OS, g, 0, from)
		Want(t, "error", err, nil)
		remains, err := salvage.Salvage{Genesis: g, Disks: []*salvage.StoppedDisk{stopped}}.Run()
		Want(t, "error", err, nil)
		Want(t, "error", errors.Join(remains.Write(disk.OS, to, 1<<20), stopped.Close()), nil)
	})
}
