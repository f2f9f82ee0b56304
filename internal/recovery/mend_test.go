package recovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// Guarantees: G23.
func TestASettlementBlockThatIsDamagedAtOtherBytesOnEachDiskIsMended(t *testing.T) {
	for _, numbers := range [][]uint64{{12}, {height}, {12, 13, 14}} {
		number := numbers[0]
		w := newWorld(t, members...)
		w.putFerrow(height)
		w.putRecord(height, members[:2]...)
		w.putAnchors(members...)
		for _, damaged := range numbers {
			w.damageAt(members[0], damaged, 10)
			w.damageAt(members[1], damaged, 100)
		}
		if plan := w.plan(Choices{}); plan.Outcome != NewGroup || !strings.Contains(plan.String(), "No block, balance or verdict will be lost") {
			t.Fatalf("with the blocks %d damaged, got:\n%s", numbers, plan)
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

func TestASettlementBlockIsMendedAlthoughTheNextIsGone(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, members[:2]...)
	w.damageAt(members[0], 12, 10)
	w.damageAt(members[1], 12, 100)
	w.damage(members[0], 13)
	w.damage(members[1], 13)
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	defer survey.Close()
	knownbug.Expect(t, 5221, func() error {
		if b, _ := survey.stored(12); b == nil {
			return errors.New("block 12 is given up, although each of its bytes survives")
		}
		return nil
	})
}
