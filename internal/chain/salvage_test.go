package chain

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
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
