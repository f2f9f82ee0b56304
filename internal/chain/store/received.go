package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// Until release 5 a chain wrote each leg to a log of received legs first, and a power cut may have left some only there. A
// recovery passes such legs on in the same form. A node moves them into its log of blocks when it starts.

const (
	receivedDir             = "received"
	maxReceivedSegmentBytes = 16 << 20
)

// storedLegs is what that log keeps of a protocol.Legs. The order of its fields is a disk format.
type storedLegs struct {
	AfterBlock, Block                    promise.BlockNumber
	AfterNext, First                     promise.Position
	Sequence                             promise.Sequence
	Basis                                protocol.Basis
	Deadline, LastDeadline, PeakGasLimit uint64
	Txs                                  [][]byte
}

func openReceived(dataDir string, options disk.Options) (*disk.Log, error) {
	return disk.Open(filepath.Join(dataDir, receivedDir), disk.Options{
		FS: options.FS, SegmentBytes: min(options.SegmentBytes, maxReceivedSegmentBytes), Urgent: true, ReadOnly: options.ReadOnly,
	})
}

// ReadReceived returns the received legs of a data directory, in the order in which they came. Damage shortens the list.
func ReadReceived(dataDir string, options disk.Options) (list []*protocol.Legs, err error) {
	options.ReadOnly = true
	log, err := openReceived(dataDir, options)
	if errors.Is(err, disk.ErrNoRecord) || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	for number := log.First(); number < log.Next(); number++ {
		var s storedLegs
		encoded, err := log.Read(number)
		if err == nil {
			err = rlp.DecodeBytes(encoded, &s)
		}
		if err != nil {
			return nil, fmt.Errorf("read record %d of %s: %w", number, filepath.Join(dataDir, receivedDir), err)
		}
		list = append(list, &protocol.Legs{
			After: protocol.Cursor{Block: s.AfterBlock, Next: s.AfterNext}, Block: s.Block, First: s.First,
			Sequence: s.Sequence, Basis: s.Basis, Deadline: s.Deadline, LastDeadline: s.LastDeadline,
			PeakGasLimit: s.PeakGasLimit, Txs: s.Txs,
		})
	}
	return list, nil
}

// WriteReceived durably adds received legs to a data directory that no Store has open.
func WriteReceived(dataDir string, options disk.Options, list []*protocol.Legs) (err error) {
	log, err := openReceived(dataDir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Sync(), log.Close()) }()
	for _, l := range list {
		encoded, err := rlp.EncodeToBytes(&storedLegs{
			l.After.Block, l.Block, l.After.Next, l.First, l.Sequence, l.Basis, l.Deadline, l.LastDeadline, l.PeakGasLimit, l.Txs,
		})
		if err == nil {
			err = log.Append(encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveReceived gives a state the received legs that continue its own, and removes their log once they are durable. If the
// state could not take them all, as before a rebuild, that log stays.
func (d *Store) moveReceived(state *machine.State) error {
	list, err := ReadReceived(d.node.DataDir, blockstore.LogOptions(d.RetainBytes()))
	if err != nil || state.IsLost() {
		return err
	}
	for _, legs := range list {
		state.AcceptReceived(legs, d)
	}
	if len(list) > 0 {
		if err := d.log.Sync(); err != nil || d.failed || state.Cursor().Compare(list[len(list)-1].End()) < 0 {
			return err
		}
	}
	return disk.RemoveTree(disk.OS, filepath.Join(d.node.DataDir, receivedDir))
}
