package salvage

import (
	"bufio"
	"bytes"
	"errors"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// OpenLegs are the legs that an EVM chain had received for the blocks after its head. Its node in a successor seals them.
type OpenLegs struct {
	// Last is the last of those blocks, or 0.
	Last promise.BlockNumber
	// Transfers has those that pay the deposit vault. The successor must await them, or their ether would count for nobody.
	Transfers []Transfer

	records [][]byte
}

// OpenLegs returns an EVM chain's open legs.
func (r *Remains) OpenLegs() (open OpenLegs, err error) {
	if !r.Genesis.Chains[r.Chain].IsEVM() || r.lacksAccounts {
		return open, nil
	}
	if open.records, err = r.unsealedRecords(); err == nil {
		open.Transfers, open.Last, err = transfersIn(open.records)
	}
	return open, err
}

// unsealedRecords is replayOpenLegs on a copy of the state, whose own accounts must stay those of its head.
func (r *Remains) unsealedRecords() ([][]byte, error) {
	var saved bytes.Buffer
	if err := r.state.FromHead().Checkpoint(0).Write(&saved); err != nil {
		return nil, err
	}
	state, err := machine.ReadFinalState(r.Genesis, r.Chain, bufio.NewReader(&saved))
	if err != nil {
		return nil, err
	}
	records, err := r.replayOpenLegs(state)
	if errors.Is(err, errLegsDoNotFit) { // No engine could seal them, so their promises break.
		return nil, nil
	}
	return records, err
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
