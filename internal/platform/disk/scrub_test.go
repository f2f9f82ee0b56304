package disk

import (
	"testing"
	"time"
)

// hugeBlocks is a Scrubbed store whose blocks have 64 pieces each.
type hugeBlocks struct{ read [][2]int }

func (*hugeBlocks) Uncache() {}

func (h *hugeBlocks) Reread(number uint64, piece int) (bytes int) {
	if piece == 64 {
		return 0
	}
	h.read = append(h.read, [2]int{int(number), piece})
	return pieceBytes
}

func TestAScrubberReadsALargeBlockLittleByLittle(t *testing.T) {
	for _, sharers := range []int{1, 4} {
		scrubber, store, now := Scrubber{Sharers: sharers}, new(hugeBlocks), time.Now()
		for range 10 * 200 {
			before := len(store.read)
			now = now.Add(100 * time.Millisecond)
			if scrubber.Step(now, store, 5, 1000); len(store.read) > before+4 {
				t.Fatalf("one step has read %d pieces", len(store.read)-before)
			}
		}
		if got, want := len(store.read), 190*scrubRate/pieceBytes/sharers; got < want-4 || got > want+4 {
			t.Errorf("with %d sharers it has read %d pieces, want about %d", sharers, got, want)
		}
		for i, got := range store.read {
			if got != [2]int{5 + i/64, i % 64} {
				t.Fatalf("read %d was of block and piece %v", i, got)
			}
		}
	}
}
