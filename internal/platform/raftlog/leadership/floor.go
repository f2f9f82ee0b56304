package leadership

import (
	"slices"
	"time"
)

const (
	// floorSlot is the least time for which a Floor collects samples in one slot.
	floorSlot   = 100 * time.Millisecond
	floorSlots  = 4
	floorMemory = floorSlots * floorSlot
)

// A Floor is the least of the recent samples of a time. Noise and queues only ever add to a sample, so a Floor rises only
// if the disk or the link itself has become slow. It looks back 300 to 400 ms, and at least four samples.
type Floor struct {
	slots    [floorSlots]time.Duration // slots begins with the newest.
	openedAt time.Duration             // openedAt is when that one got its first sample.
}

// Add takes a sample at a reading of any clock that does not go back.
func (f *Floor) Add(at, sample time.Duration) {
	if at-f.openedAt >= floorSlot {
		copy(f.slots[1:], f.slots[:])
		f.slots[0], f.openedAt = sample, at
	}
	f.slots[0] = min(f.slots[0], sample)
}

// Value returns the floor, which is zero until there are enough samples.
func (f *Floor) Value() time.Duration { return slices.Min(f.slots[:]) }
