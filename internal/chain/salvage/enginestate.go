package salvage

import (
	"bufio"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// findEngineState looks for the latest copy of an engine's state whose block leads to the head. If there is none, it returns the last
// block that is intact on no disk, or 0.
func (r *Remains) findEngineState() (missing promise.BlockNumber, err error) {
	for id := r.state.FinalID(); id.Number > r.start(); {
		records, err := r.records(id)
		if err != nil || records == nil {
			return id.Number, err
		}
		if i := slices.IndexFunc(r.Disks, func(d *StoppedDisk) bool { return d.state.Block() == id }); i >= 0 {
			r.engineState = r.Disks[i].state
			break
		}
		_, b := r.find(id)
		id = b.Parent()
	}
	return 0, nil
}

func (r *Remains) writeEngineState(fsys disk.FS, dir string) error {
	if r.engineState == nil {
		return nil
	}
	written := copies.NewStateFile(fsys, dir)
	return r.engineState.Read(func(_ blockstore.ID, in *bufio.Reader) error { return written.Save(in, written.IsOlderThan) })
}

// EngineStart returns the block at which an engine without a directory would start.
func (r *Remains) EngineStart() promise.BlockNumber {
	if r.engineState == nil {
		return 0
	}
	return r.engineState.Block().Number
}

// lacksAccounts reports whether a disk has no checkpoint, and the genesis cannot stand in for one.
func (s *Salvage) lacksAccounts(d *StoppedDisk) bool {
	return d.checkpointPath == "" && s.Genesis.Chains[s.Chain].HasBroughtState()
}

// start returns the number of the chain's first block, which no disk has among its blocks.
func (s *Salvage) start() promise.BlockNumber { return s.Genesis.Chains[s.Chain].BroughtNumber }
