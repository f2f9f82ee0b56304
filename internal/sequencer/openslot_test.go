package sequencer

import (
	"testing"
	"time"
)

func TestASlotSaysWhenACutOffThatJumpedClosedItsBlock(t *testing.T) {
	r := newRig(t)
	r.answerPings()
	if slot := r.openSlot(0); slot.OpenSinceMs > slot.TimeMs {
		t.Fatalf("the block opens in the future: %+v", slot)
	}
	r.run(10 * time.Millisecond)
	r.leadership.proposer.commitMargin = maxExtraMargin // Blocks now close a slot earlier.
	jumpedMs := uint64(r.now.UnixMilli())
	if got := r.openSlot(0).OpenSinceMs; got != jumpedMs {
		t.Errorf("the block is open since %d, want %d", got, jumpedMs)
	}
}
