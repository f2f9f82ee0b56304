package chain

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// The disk has the accounts at block 7, and no block.
func TestAnEVMChainIsSalvagedOnlyAsFarAsItsEngineCanBeRebuilt(t *testing.T) {
	for _, isEVM := range []bool{false, true} {
		g, dir := rulestest.SmallGenesis(), t.TempDir()
		if isEVM {
			g.Chains[0].Engine = genesis.EVM
		}
		head := protocol.GenesisHeader(g, 0)
		head.Number = 7
		salvage := Salvage{Genesis: g}
		saved := &Remains{Salvage: salvage, state: stateAt(g, 0, head, NewState(g, 0).accounts, 0)}
		rulestest.Must(t, saved.Write(disk.OS, dir, 1<<20))
		d, err := OpenStopped(disk.OS, g, 0, dir)
		rulestest.Must(t, err)
		defer d.Close()
		salvage.Disks = []*StoppedDisk{d}
		remains, err := salvage.Run()
		rulestest.Must(t, err)
		if got := remains.Head().Number; (got == 0) != isEVM {
			t.Errorf("with an EVM: %t; the chain goes on from block %d", isEVM, got)
		}
	}
}

// One twin has two legs in two log records, and the other has three in one.
func TestAnEVMChainsOpenLegsComeFromTheDiskThatHasTheMost(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.Chains[0].Engine = genesis.EVM
	runOf := func(first promise.Position, legs int) []byte {
		run := blockstore.Run{Start: protocol.Cursor{Block: 1, Next: first}, Legs: make([]blockstore.Leg, legs)}
		return run.AppendTo(nil)
	}
	salvage, most := Salvage{Genesis: g}, OpenLegs{Last: 1, records: [][]byte{runOf(0, 3)}}
	for _, open := range []OpenLegs{{records: [][]byte{runOf(0, 1), runOf(1, 1)}}, most} {
		dir := t.TempDir()
		rulestest.Must(t, open.Write(disk.OS, dir, 1<<20))
		d, err := OpenStopped(disk.OS, g, 0, dir)
		rulestest.Must(t, err)
		defer d.Close()
		salvage.Disks = append(salvage.Disks, d)
	}
	remains, err := salvage.Run()
	rulestest.Must(t, err)
	if open, err := remains.OpenLegs(nil); err != nil || !reflect.DeepEqual(open, most) {
		t.Errorf("got %d log records up to block %d, and %v", len(open.records), open.Last, err)
	}
}
