package blockstore

import "testing"

func TestOfTwoWithdrawnBlocksWithOneHashTheLaterIsFound(t *testing.T) {
	s := New(nil, t.TempDir(), LogOptions(1<<20))
	discarded, sealedAgain := &Block{withdrawn: true}, &Block{withdrawn: true}
	s.insert(discarded)
	s.insert(sealedAgain)
	if s.Confirm(ID{}) != sealedAgain {
		t.Error("the discarded block has become current")
	}
}
