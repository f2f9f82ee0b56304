package chain

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// A node that has rebuilt its state may never have seen the blocks that are pruned by now, and would deny their
// transactions. The keepers have no index of those, but a twin has. So the node copies it into a second prunedIndex.

const (
	twinIndexDir = "pruned-by-twin"
	// twinIndexDueFile exists from a rebuild until the twin's index has been copied.
	twinIndexDueFile = "twin-index-due"
)

// twinName returns the name of the chain's other node, or "". It may read network.toml.
func (d *diskStore) twinName() string {
	n := d.node
	names := n.Net.CurrentTopology().NodesOfChain(n.ChainName())
	if len(names) < 2 {
		return ""
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == n.Name })[0]
}

// orderTwinIndex makes copyTwinIndexIfDue do its work, also after a restart.
func (d *diskStore) orderTwinIndex() error {
	if d.twinName() == "" {
		return nil
	}
	return disk.WriteFile(filepath.Join(d.node.DataDir, twinIndexDueFile), func(io.Writer) error { return nil })
}

// copyTwinIndexIfDue returns only a failure of the disk. If the twin does not answer, the next call asks again.
func (d *diskStore) copyTwinIndexIfDue(ctx context.Context) error {
	twin, path := d.twinName(), filepath.Join(d.node.DataDir, twinIndexDueFile)
	if twin == "" {
		return nil
	}
	losses := d.blocks.Losses()
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	switch err := d.fetch(ctx, twin, protocol.PrunedIndex, nil, d.history.prunedByTwin.receive); {
	case copies.IsDiskError(err):
		return err
	case err != nil || losses != d.blocks.Losses(): // Another rebuild may have come between.
		return nil
	}
	return copies.OwnDisk(os.Remove(path))
}

// servePrunedIndex serves the transfer protocol.PrunedIndex.
func (d *diskStore) servePrunedIndex(asker config.Node, _ []byte, w io.Writer) error {
	if asker.ChainName() != d.node.ChainName() {
		return transport.ErrForbidden
	}
	own, byTwin := d.history.pruned, d.history.prunedByTwin
	tables := *own.tables.Load()
	if err := errors.Join(byTwin.send(w, *byTwin.tables.Load()), own.send(w, tables)); err != nil {
		return err
	}
	// The asker may prune a block before it could fetch it, so it also gets tables of the blocks that are still here.
	afterFinal := d.final.Load().Number + 1
	for next := firstUncovered(d.blocks, tables); 0 < next && next < afterFinal && !d.keepsAllBlocks(); {
		table, end, err := own.makeTable(d.blocks, next, afterFinal)
		if err == nil {
			err = rlp.Encode(w, table)
		}
		if err != nil {
			return err
		}
		next = end
	}
	wasSent := func(t *prunedTable) bool { return slices.Contains(tables, t) }
	if err := own.send(w, slices.DeleteFunc(slices.Clone(*own.tables.Load()), wasSent)); err != nil {
		return err
	}
	return rlp.Encode(w, []byte{})
}

func (x *prunedIndex) send(w io.Writer, tables []*prunedTable) error {
	for _, t := range tables {
		table, err := x.log.Read(t.record)
		if err == nil {
			err = rlp.Encode(w, table)
		}
		if err != nil && !blockstore.IsHole(err) {
			return err
		}
	}
	return nil
}

// receive adds the tables of servePrunedIndex that the index lacks.
func (x *prunedIndex) receive(in *bufio.Reader) error {
	for {
		var table []byte
		if err := wire.ReadRLP(in, &table); err != nil || len(table) == 0 {
			return err
		}
		if len(table) < tableHeadBytes {
			return wire.ErrMalformed
		}
		last, entries := binary.BigEndian.Uint64(table), int(binary.BigEndian.Uint32(table[8:]))
		if len(table) != tableHeadBytes+(entries+groupEntries-1)/groupEntries*8+entries*entryBytes {
			return wire.ErrMalformed
		}
		isSame := func(t *prunedTable) bool { return uint64(t.last) == last && t.entries == entries }
		if slices.ContainsFunc(*x.tables.Load(), isSame) {
			continue
		}
		if err := errors.Join(x.log.Append(table), x.log.Sync()); err != nil {
			return copies.OwnDisk(err)
		}
		if err := x.load(x.log.Next() - 1); err != nil {
			return copies.OwnDisk(err)
		}
	}
}
