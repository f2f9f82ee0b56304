package moving

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain leaves with exactly its final blocks. The ledger knows nothing of a later one: a withdrawal in that would be lost on both
// sides, and a payout would be on both.

// ErrBehind is wrapped by the error for a disk that lacks final blocks.
var ErrBehind = errors.New("final transactions would be undone, and withdrawn ether would be back on the chain")

// A history is the blocks with which a chain leaves.
type history struct {
	last blockstore.ID
	// importDir has the state that the chain has brought, or is empty.
	importDir string
	doubts    []string
}

// copyBlocks checks the blocks, and writes them to a directory with the copy of the state that they need.
func (d *Departure) copyBlocks(dir string) (h history, err error) {
	lock, err := disk.TryLockDir(d.From)
	if err != nil {
		return h, fmt.Errorf("%s: %w; stop its node first", d.From, err)
	}
	defer lock.Close()
	stopped, err := salvage.OpenStopped(disk.OS, d.Genesis, d.Chain, d.From)
	if err != nil {
		return h, err
	}
	defer stopped.Close()
	disks := []*salvage.StoppedDisk{stopped}
	brought, importDir, err := d.openImport()
	if err != nil {
		return h, err
	} else if brought != nil {
		defer brought.Close()
		disks = append(disks, brought)
	}
	remains, err := d.salvage(disks)
	if err != nil {
		return h, err
	}
	header := remains.Head()
	h = history{last: blockstore.ID{Number: header.Number, Hash: header.Hash(d.Genesis)}, importDir: importDir}
	if h.doubts, err = doubtsOf(remains); err != nil {
		return h, err
	}
	return h, remains.Write(disk.OS, dir, config.DefaultTuning().RetainMiB<<20)
}

// openImport opens the state that the chain has brought, in the configuration or in the backup that From lies in. It may be nil.
func (d *Departure) openImport() (brought *salvage.StoppedDisk, dir string, err error) {
	rules := &d.Genesis.Chains[d.Chain]
	if !rules.HasBroughtState() {
		return nil, "", nil
	}
	backup := &config.Network{Dir: filepath.Join(d.From, "..", "..")}
	for _, dir := range []string{d.ImportDir, backup.ImportDir(rules.Name)} {
		brought, err := salvage.OpenImport(disk.OS, d.Genesis, d.Chain, dir)
		if !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return brought, dir, err
		}
	}
	return nil, "", nil
}

// salvage returns the blocks up to the final one, or all if that is unknown. The first of the disks is From.
func (d *Departure) salvage(disks []*salvage.StoppedDisk) (*salvage.Remains, error) {
	stopped, rules := disks[0], &d.Genesis.Chains[d.Chain]
	if stopped.Saved.Final.ChainID != rules.ChainID || stopped.Last() == rules.BroughtNumber {
		return nil, fmt.Errorf("%s has no blocks of %s", d.From, rules.Name)
	}
	wanted, end := salvage.Salvage{Genesis: d.Genesis, Chain: d.Chain, Disks: disks}, stopped.Last()
	if d.Final == nil {
		return d.salvageUpTo(wanted, end)
	}
	err := fmt.Errorf("%s ends with block %d, and block %d is final: %w", d.From, end, d.Final.Number, ErrBehind)
	if end >= d.Final.Number {
		exact := wanted
		exact.Limit, exact.Final = &d.Final.Number, map[promise.BlockNumber]common.Hash{d.Final.Number: d.Final.Hash}
		var remains *salvage.Remains
		if remains, err = exact.Run(); err != nil {
			return nil, err
		}
		// A disk that calls a later block final is from before a recovery.
		if remains.Head().Number == d.Final.Number && remains.LastProven() == d.Final.Number && stopped.Saved.Final.Number <= d.Final.Number {
			return remains, nil
		}
		err = fmt.Errorf("%s is damaged or has another history than the final block %d: %w", d.From, d.Final.Number, ErrBehind)
	}
	if !d.MayLoseBlocks {
		return nil, err
	}
	return d.salvageUpTo(wanted, end)
}

func (d *Departure) salvageUpTo(wanted salvage.Salvage, end promise.BlockNumber) (*salvage.Remains, error) {
	remains, err := wanted.Run()
	if err == nil && remains.Head().Number < end {
		err = fmt.Errorf("%s is damaged: its blocks lead only to %d of %d; take another node's directory, or a member's copy",
			d.From, remains.Head().Number, end)
	}
	return remains, err
}

// doubtsOf describes the ether that blocks move to or from the ledger, unless they are known to be final.
func doubtsOf(remains *salvage.Remains) (doubts []string, err error) {
	transfers, err := remains.TransfersAfter(remains.LastProven())
	for _, t := range transfers {
		doubts = append(doubts, fmt.Sprintf("block %d takes %s wei of %s off the chain", t.Block, t.Value.Dec(), t.From))
	}
	headers, errOfHeaders := remains.HeadersAfter(remains.LastProven())
	for _, h := range headers {
		for _, payout := range payments.Decode(h.Payments).Payouts {
			doubts = append(doubts, fmt.Sprintf("block %d pays out %s wei to %s", h.Number, payout.Amount.Dec(), payout.To))
		}
	}
	return doubts, errors.Join(err, errOfHeaders)
}
