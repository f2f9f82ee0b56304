package chain

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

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

// A power cut has taken the leg from the log of blocks, so only the log of received legs has it.
func TestARecoveryKeepsALegThatWasAcknowledged(t *testing.T) {
	for _, outcome := range []string{"a successor", "a successor with an EVM", "a new group"} {
		t.Run(outcome, func(t *testing.T) {
			r := newDiskRig(t)
			if outcome == "a successor with an EVM" {
				r.genesis.Chains[0].Engine = genesis.EVM
				r.genesis.Alloc = map[common.Address]*uint256.Int{alice.address: genesis.Ether(1)}
			}
			d, _, err := r.open(0)
			rulestest.Must(t, err)
			legs := &protocol.Legs{After: protocol.Cursor{Block: 1}, Block: 1, Sequence: 9, Deadline: 40, Txs: [][]byte{alice.pay(0)}}
			rulestest.Must(t, errors.Join(d.received.save([]*protocol.Legs{legs}), d.close()))
			stopped, err := OpenStopped(disk.OS, r.genesis, 0, r.dir)
			rulestest.Must(t, err)
			defer stopped.Close()
			salvage := Salvage{Genesis: r.genesis, Disks: []*StoppedDisk{stopped}}
			if outcome == "a new group" {
				salvage.Limit = new(promise.BlockNumber)
			}
			remains, err := salvage.Run()
			rulestest.Must(t, err)
			_, sequence := remains.Witnessed()
			want(t, "the highest sequence number", sequence, legs.Sequence)
			if outcome == "a successor" {
				wantHashes(t, remains.state.head().Hashes, legs.Txs...)
				return
			}

			r.dir = t.TempDir()
			open, err := remains.OpenLegs(nil)
			rulestest.Must(t, errors.Join(err, remains.Write(disk.OS, r.dir, 1<<20), open.Write(disk.OS, r.dir, 1<<20)))
			if outcome == "a new group" {
				rulestest.Must(t, remains.WriteUnsettled(disk.OS, r.dir, 1<<20))
			}
			d, state, err := r.open(0)
			rulestest.Must(t, err)
			defer d.close()
			want(t, "the cursor", state.Cursor(), legs.End())
			wantHashes(t, state.unsealed[0].Hashes, legs.Txs...)
		})
	}
}
