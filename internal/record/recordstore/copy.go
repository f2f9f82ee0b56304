package recordstore

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
)

// A Copy says that some of a block's statements, or of one rollup block's hashes, are on the disk already, in
// settlement's Raft log. The store then refers to those bytes instead of writing them again.
type Copy struct {
	// Rollup is the index of the rollup block within the block, or OfStatements.
	Rollup         int
	Offset, Length int // within those hashes or statements
	Location       disk.Location
}

// OfStatements is a sentinel for Copy.Rollup. It is no index, and means that the copied bytes are statements.
const OfStatements = -1

// BytesIn returns the bytes of block b that the Copy describes.
func (c Copy) BytesIn(b *record.Block) []byte { return b.Bytes[c.startIn(b):][:c.Length] }

// startIn returns the offset in b.Bytes at which the copied bytes start.
func (c Copy) startIn(b *record.Block) int {
	if c.Rollup == OfStatements {
		return int(b.StatementOffsets[0]) + c.Offset
	}
	return int(b.HashOffsets[c.Rollup]) + c.Offset
}

// splitAtCopies splits a block's bytes into the parts to write and the parts to refer to. The copies must not overlap.
func splitAtCopies(b *record.Block, copies []Copy) (parts []disk.Part) {
	inOrder := func(x, y Copy) int { return x.startIn(b) - y.startIn(b) }
	at := 0
	for _, c := range slices.SortedFunc(slices.Values(copies), inOrder) {
		parts = append(
			parts,
			disk.Part{Bytes: b.Bytes[at:c.startIn(b)]},
			disk.Part{Bytes: c.BytesIn(b), Location: c.Location},
		)
		at = c.startIn(b) + c.Length
	}
	return append(parts, disk.Part{Bytes: b.Bytes[at:]})
}
