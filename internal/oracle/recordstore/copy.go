package recordstore

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A Copy says that some of a block's statements, or of one rollup's hashes, are on the disk already.
type Copy struct {
	Rollup         int // its index in the block, or OfStatements
	Offset, Length int // within those hashes or statements
	Location       disk.Location
}

// OfStatements is the Rollup of a Copy of statements.
const OfStatements = -1

// BytesIn returns the bytes of block b that the Copy describes.
func (c Copy) BytesIn(b *record.Block) []byte { return b.Bytes[c.startIn(b):][:c.Length] }

func (c Copy) startIn(b *record.Block) int {
	if c.Rollup == OfStatements {
		return int(b.StatementOffsets[0]) + c.Offset
	}
	return int(b.HashOffsets[c.Rollup]) + c.Offset
}

// splitAtCopies splits the block's bytes at its copies, which do not overlap.
func splitAtCopies(b *record.Block, copies []Copy) (parts []disk.Part) {
	inOrder := func(x, y Copy) int { return x.startIn(b) - y.startIn(b) }
	at := 0
	for _, c := range slices.SortedFunc(slices.Values(copies), inOrder) {
		parts = append(parts, disk.Part{Bytes: b.Bytes[at:c.startIn(b)]}, disk.Part{Bytes: c.BytesIn(b), Location: c.Location})
		at = c.startIn(b) + c.Length
	}
	return append(parts, disk.Part{Bytes: b.Bytes[at:]})
}
