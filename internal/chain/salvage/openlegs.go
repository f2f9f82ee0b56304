package salvage

import (
	"bufio"
	"bytes"
	"errors"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// OpenLegs are the legs that an EVM chain had received for the blocks after its head. Its node in a successor seals them.
type OpenLegs struct {
	// Last is the last of those blocks, or 0. IsCut says that further legs are left out.
	Last  promise.BlockNumber
	IsCut bool

	records [][]byte
}

// OpenLegs returns an EVM chain's open legs. They end before a deposit that the record does not await, since its ether would
// reach the vault and count for nobody.
func (r *Remains) OpenLegs(awaited []common.Hash) (open OpenLegs, err error) {
	if !r.Genesis.Chains[r.Chain].IsEVM() {
		return open, nil
	}
	isUnannounced := func(leg blockstore.Leg) bool {
		var tx ethtx.Tx
		return tx.Parse(leg.Raw) == nil && tx.To == payments.DepositVault && !slices.Contains(awaited, leg.Hash)
	}
	records, err := r.unsealedRecords()
	for _, encoded := range records {
		record, err := blockstore.Decode(encoded)
		open.IsCut = record.Run != nil && slices.ContainsFunc(record.Run.Legs, isUnannounced)
		if open.IsCut || err != nil {
			return open, err
		}
		open.Last, open.records = max(open.Last, record.Start.Block), append(open.records, encoded)
	}
	return open, err
}

// unsealedRecords is replayOpenLegs on a copy of the state, whose own accounts must stay those of its head.
func (r *Remains) unsealedRecords() ([][]byte, error) {
	if head := r.state.FinalID(); len(r.receivedAt(head)) == 0 {
		return r.openRecords(head)
	}
	var saved bytes.Buffer
	if err := r.state.FromHead().Checkpoint(0).Write(&saved); err != nil {
		return nil, err
	}
	state, err := machine.ReadFinalState(r.Genesis, r.Chain, bufio.NewReader(&saved))
	if err != nil {
		return nil, err
	}
	return r.replayOpenLegs(state)
}

// Write adds the legs to a chain's directory, after Remains.Write.
func (o OpenLegs) Write(fsys disk.FS, dir string, retainBytes int64) error {
	if len(o.records) == 0 {
		return nil
	}
	log, err := disk.Open(filepath.Join(dir, store.LogDir), salvageOptions(fsys, retainBytes))
	if err != nil {
		return err
	}
	for i := 0; i < len(o.records) && err == nil; i++ {
		err = log.Append(o.records[i])
	}
	return errors.Join(err, log.Sync(), log.Close())
}
