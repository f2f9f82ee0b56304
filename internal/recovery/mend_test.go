package recovery

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// Guarantees: G23.
func TestASettlementBlockThatIsDamagedAtOtherBytesOnEachDiskIsMended(t *testing.T) {
	for _, number := range []uint64{12, height} {
		w := newWorld(t, members...)
		w.putFerrow(height)
		w.putRecord(height, members[:2]...)
		w.putAnchors(members...)
		w.damageAt(members[0], number, 10)
		w.damageAt(members[1], number, 100)
		if plan := w.plan(Choices{}); plan.Outcome != NewGroup || !strings.Contains(plan.String(), "No block, balance or verdict will be lost") {
			t.Fatalf("with block %d damaged, got:\n%s", number, plan)
		}
		w.must(w.recover(Choices{}))
		stored, err := verdictstore.OpenCopy(w.fs, w.Config, w.path(dataDir, members[2]))
		w.must(err)
		if b, err := stored.Block(number); err != nil || b.Hash != w.Blocks[number-1].Hash {
			t.Errorf("the new group lacks block %d: %v", number, err)
		}
		w.must(stored.Close())
	}
}
