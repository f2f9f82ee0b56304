package client

import (
	"testing"
	"time"
)

func TestAChainsOffsetIsThatOfItsBlockZero(t *testing.T) {
	chain := readChains([]describedChain{{OffsetMs: 6000, SlotMs: 2000, FirstBlock: 700_000_000}})[0]
	if sealsAfter := chain.Offset + 700_000_001*chain.Slot; sealsAfter != 8*time.Second {
		t.Errorf("the block after the first seals %v after the genesis, want 8s", sealsAfter)
	}
}
