package disk

import (
	"syscall"
	"testing"
)

// Docker Desktop's shared folders have these two sizes.
func TestSpaceIsCountedInFragments(t *testing.T) {
	free, total := spaceOf(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10})
	if free != 40_960 || total != 4_096_000 {
		t.Errorf("%d of %d bytes are free", free, total)
	}
}
