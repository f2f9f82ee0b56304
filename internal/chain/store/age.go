package store

import (
	"bufio"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// maxAgeMarks is how many marks cover the time of retention. A block is kept longer by at most the gap between two.
const maxAgeMarks = 256

// An ageMark says that a chain's blocks up to Final were final at a settlement height.
type ageMark struct {
	Height uint64
	Final  promise.BlockNumber
}

// blockAges tells which blocks are old. Pruning cannot be undone, and any clock may jump, even one that all nodes
// share. So a block's age is the number of settlement blocks since it became final: settlement makes up no lost time.
type blockAges struct {
	path  string
	marks []ageMark // oldest first
}

// loadBlockAges reads the marks at path. If it cannot, ages start again from zero, which only puts pruning off.
func loadBlockAges(path string) *blockAges {
	a := &blockAges{path: path}
	if disk.ReadFile(path, func(in *bufio.Reader) error { return rlp.Decode(in, &a.marks) }) != nil {
		a.marks = nil
	}
	return a
}

// advance takes the newest mark, and returns the last block that has been final for over maxAge settlement blocks.
func (a *blockAges) advance(now ageMark, maxAge uint64) (expired promise.BlockNumber, err error) {
	oldestNeeded := 0
	for i, mark := range a.marks {
		if mark.Height+maxAge < now.Height {
			oldestNeeded, expired = i, mark.Final
		}
	}
	if n := len(a.marks); n > 0 && now.Height <= a.marks[n-1].Height+maxAge/maxAgeMarks {
		return expired, nil
	}
	a.marks = append(slices.Delete(a.marks, 0, oldestNeeded), now)
	return expired, disk.WriteFile(a.path, func(w io.Writer) error { return rlp.Encode(w, a.marks) })
}
