package recovery

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// putLogAnchor gives a member the anchor of a log that has gone on for some entries after its founding.
func (w *world) putLogAnchor(member string, entries uint64) {
	end := protocol.Basis(storage.FoundingEntry())
	end.Index += entries
	slot := protobuf.Encode(&struct {
		Serial uint64         `pb:"1"`
		Anchor storage.Anchor `pb:"2"`
	}{2, storage.Anchor{End: end}})
	sized := append(binary.BigEndian.AppendUint32(nil, uint32(len(slot))), slot...)
	path := raftlog.AnchorPath(&node.Node{Node: config.Node{Name: member}, Net: w.network(), AnchorDir: w.path("anchors")}, 0)
	w.must(writeFile(w.fs, path, append(binary.BigEndian.AppendUint32(nil, crc32.Checksum(sized, crc32.MakeTable(crc32.Castagnoli))), sized...)))
}

func TestANewGroupTakesNoShownBlockBackUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		lostEntries           [3]uint64
		hasChainsDisk, isSafe bool
	}{
		"the surviving log has all that most had": {lostEntries: [3]uint64{0, 0, 1}, isSafe: true},
		"two lost logs were further":              {lostEntries: [3]uint64{0, 1, 1}},
		"but the chain has its disk":              {lostEntries: [3]uint64{0, 1, 1}, hasChainsDisk: true, isSafe: true},
	} {
		w := wholeWorld(t)
		w.must(w.plan(Choices{}).writeChain(w.fs, 0, copies.Dir(w.path(dataDir, members[0]), "ferrow")))
		for i, member := range members {
			w.putLogAnchor(member, c.lostEntries[i])
		}
		lost := members[1:]
		if !c.hasChainsDisk {
			lost = append([]string{"ferrow"}, lost...)
		}
		for _, name := range lost {
			w.must(disk.RemoveTree(w.fs, w.path(dataDir, name)))
		}
		if plan := w.plan(Choices{}); plan.Outcome != NewGroup || (len(plan.missingConsent()) == 0) != c.isSafe {
			t.Errorf("if %s:\n%s", name, plan)
		}
	}
}

func TestAnOldCopyTurnsNoPrunedBlockIntoALostOne(t *testing.T) {
	for _, isArchive := range []bool{false, true} {
		w := wholeWorld(t)
		w.putRecord(3, "oracle")
		const firstKept, lastOld = 10, 7
		putCopy := func(dir string, first, last int) {
			blocks := blockstore.New(w.Config, filepath.Join(dir, copies.BlocksDir), disk.Options{FS: w.fs})
			for _, records := range w.ferrow[first-1 : last] {
				seal, err := blockstore.Decode(records[1])
				w.must(errors.Join(err, blocks.Add(blockstore.ID{Number: seal.Header.Number, Hash: seal.Header.Hash(w.Config)}, records)))
			}
			w.must(errors.Join(blocks.Sync(), blocks.Close()))
		}
		current, old := copies.Dir(w.path(dataDir, members[0]), "ferrow"), copies.Dir(w.path(dataDir, members[1]), "ferrow")
		w.must(w.plan(Choices{}).writeChain(w.fs, 0, current))
		w.must(errors.Join(disk.RemoveTree(w.fs, filepath.Join(current, copies.BlocksDir)), disk.RemoveTree(w.fs, w.path(dataDir, "ferrow"))))
		putCopy(current, firstKept, height)
		putCopy(old, 1, lastOld)
		if isArchive {
			w.must(writeFile(w.fs, filepath.Join(old, "chain-archive"), nil))
		}
		w.must(w.recover(Choices{}))
		blocks := blockstore.New(w.Config, filepath.Join(current, copies.BlocksDir), disk.Options{FS: w.fs, ReadOnly: true})
		w.must(blocks.Load())
		if want := map[bool]promise.BlockNumber{false: firstKept, true: 1}[isArchive]; blocks.Oldest() != want {
			t.Errorf("with an archive: %t; the oldest block is %d", isArchive, blocks.Oldest())
		}
		stored, err := verdictstore.OpenCopy(w.fs, w.Config, w.path(dataDir, members[0]))
		w.must(err)
		if first, last := stored.Range(); len(stored.HolesWithin(first, last)) > 0 {
			t.Errorf("the record has holes from block %d on", first)
		}
		w.must(errors.Join(blocks.Close(), stored.Close()))
	}
}
