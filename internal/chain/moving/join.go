// Package moving brings a running EVM chain into a network with its state, and takes one out. Only commands use it.
package moving

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// An Import is the first state of a chain that joins.
type Import struct {
	// Root and Digest are for genesis.Chain.
	Root, Digest common.Hash
	// Number is that of the old chain's last block, or 0 if the numbers start again.
	Number promise.BlockNumber
	// Senders counts the accounts without code, and Ether sums their balances.
	Senders int
	Ether   uint256.Int
	// LastTime is the timestamp of the old chain's last block, or 0 if that is unknown.
	LastTime uint64

	dump  *evm.Dump
	table *accounts.Table
}

// NewImport takes a dump that has been adapted.
func NewImport(dump *evm.Dump) *Import {
	i := &Import{Root: dump.Root(), LastTime: dump.LastTime, dump: dump, table: accounts.New(genesis.Funding{})}
	dump.Accounts(func(address common.Address, nonce uint64, balance *uint256.Int, hasCode bool) {
		if hasCode { // A table does not follow a contract's ether.
			i.table.Bring(address, accounts.Account{BroughtCode: true})
			return
		}
		i.table.Bring(address, accounts.Account{Nonce: nonce, Balance: *balance})
		i.Senders++
		i.Ether.Add(&i.Ether, balance)
	})
	i.Digest = i.table.Digest()
	return i
}

// Write durably writes a checkpoint and a copy of the state, once the chain is in the record. If those are of block 0, it adds a genesis
// for stock geth.
func (i *Import) Write(dir string, g *genesis.Genesis, chain int) error {
	if err := errors.Join(disk.MakeDir(disk.OS, filepath.Dir(dir)), disk.MakeDir(disk.OS, dir)); err != nil {
		return err
	}
	headers := evm.BroughtHeaders(g, chain)
	writeCopy := func(w io.Writer) error { return i.dump.WriteCopy(w, headers[0], headers[1:]...) }
	if err := disk.WriteFile(filepath.Join(dir, copies.StateFileName), writeCopy); err != nil {
		return err
	}
	writeGenesis := func(w io.Writer) error { return i.dump.WriteGenesis(w, g, chain) }
	if g.Chains[chain].BroughtNumber == 0 {
		if err := disk.WriteFile(filepath.Join(dir, engineapi.GenesisFile), writeGenesis); err != nil {
			return err
		}
	}
	return disk.WriteFile(filepath.Join(dir, copies.CheckpointFile), machine.StateWith(g, chain, i.table).Checkpoint(0).Write)
}
