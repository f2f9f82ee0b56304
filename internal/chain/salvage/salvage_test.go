package salvage

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"log/slog"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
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
		saved := &Remains{Salvage: salvage, state: machine.EndedWith(g, 0, head)}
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
	if open, err := remains.OpenLegs(); err != nil || !reflect.DeepEqual(open, most) {
		t.Errorf("got %d log records up to block %d, and %v", len(open.records), open.Last, err)
	}
}

// A power cut has taken the leg from the log of blocks, so only the log of received legs has it.
func TestARecoveryKeepsALegThatWasAcknowledged(t *testing.T) {
	for _, outcome := range []string{"a successor", "a successor with an EVM", "a new group"} {
		t.Run(outcome, func(t *testing.T) {
			g, dir := genesis.Default(GenesisTime), t.TempDir()
			if outcome == "a successor with an EVM" {
				g.Chains[0].Engine = genesis.EVM
				g.Alloc = map[common.Address]*uint256.Int{Alice.Address: genesis.Ether(1)}
			}
			legs := &protocol.Legs{After: protocol.Cursor{Block: 1}, Block: 1, Sequence: 9, Deadline: 40, Txs: [][]byte{Alice.Pay(0)}}
			rulestest.Must(t, openAndSave(g, dir, legs))
			stopped, err := OpenStopped(disk.OS, g, 0, dir)
			rulestest.Must(t, err)
			defer stopped.Close()
			salvage := Salvage{Genesis: g, Disks: []*StoppedDisk{stopped}}
			if outcome == "a new group" {
				salvage.Limit = new(promise.BlockNumber)
			}
			remains, err := salvage.Run()
			rulestest.Must(t, err)
			_, sequence := remains.Witnessed()
			Want(t, "the highest sequence number", sequence, legs.Sequence)
			if outcome == "a successor" {
				WantHashes(t, remains.state.Head().Hashes, legs.Txs...)
				return
			}

			dir = t.TempDir()
			openLegs, err := remains.OpenLegs()
			rulestest.Must(t, errors.Join(err, remains.Write(disk.OS, dir, 1<<20), openLegs.Write(disk.OS, dir, 1<<20)))
			if outcome == "a new group" {
				rulestest.Must(t, remains.WriteUnsettled(disk.OS, dir, 1<<20))
			}
			d, state, err := open(g, dir)
			rulestest.Must(t, err)
			defer d.Close()
			Want(t, "the cursor", state.Cursor(), legs.End())
			held := d.Blocks.Unsealed()
			Want(t, "the blocks with legs", len(held), 1)
			hashes, err := d.Blocks.Hashes(held[0])
			rulestest.Must(t, err)
			WantHashes(t, hashes, legs.Txs...)
		})
	}
}

// Guarantees: G23.
func TestARecoveryMendsABlockThatIsDamagedAtOtherBytesOnEveryDisk(t *testing.T) {
	g, dir := genesis.Default(GenesisTime), t.TempDir()
	legs := &protocol.Legs{After: protocol.Cursor{Block: 1}, Block: 1, Sequence: 9, Deadline: 40, Txs: [][]byte{Alice.Pay(0)}}
	salvage := func(dirs ...string) *Remains {
		s := Salvage{Genesis: g}
		for _, dir := range dirs {
			d, err := OpenStopped(disk.OS, g, 0, dir)
			rulestest.Must(t, err)
			t.Cleanup(func() { d.Close() })
			s.Disks = append(s.Disks, d)
		}
		remains, err := s.Run()
		rulestest.Must(t, err)
		return remains
	}
	rulestest.Must(t, openAndSave(g, dir, legs))
	whole, copies := salvage(dir), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for i, dir := range copies {
		rulestest.Must(t, whole.Write(disk.OS, dir, 1<<20))
		FlipBit(t, dir, legs.Txs[0], 10*i)
	}
	mended := t.TempDir()
	rulestest.Must(t, salvage(copies...).Write(disk.OS, mended, 1<<20))
	var hashes []common.Hash
	rulestest.Must(t, salvage(mended).BlocksAfter(0, func(_ promise.BlockNumber, of []common.Hash) { hashes = of }))
	WantHashes(t, hashes, legs.Txs...)
}

// open opens a data directory as the first chain's node does.
func open(g *genesis.Genesis, dir string) (*store.Store, *machine.State, error) {
	network := &config.Network{Genesis: g, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	return store.Open(&node.Node{Net: network, DataDir: dir, Logger: slog.New(slog.DiscardHandler)}, 0)
}

// openAndSave leaves a data directory whose node, of release 5, has done nothing but acknowledge legs.
func openAndSave(g *genesis.Genesis, dir string, legs *protocol.Legs) error {
	d, _, err := open(g, dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Close(), store.WriteReceived(dir, salvageOptions(disk.OS, 1<<20), []*protocol.Legs{legs}))
}
