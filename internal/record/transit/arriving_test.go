package transit

import (
	"slices"
	"testing"
)

func TestThePayoutsOfSeveralBlocksAreArriving(t *testing.T) {
	var c Chain
	c.queue = slices.Repeat([]*Payout{{}}, longQueue)
	count := 0
	for range c.Arriving().All {
		count++
	}
	if count != longQueue {
		t.Errorf("%d of %d payouts are arriving", count, longQueue)
	}
}
