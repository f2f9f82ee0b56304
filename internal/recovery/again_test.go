package recovery

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/settlement"
	"github.com/keelhaul/keelhaul/promise"
)

func keepOnlyTheConfiguration(w *world, plan *Plan) {
	topology, err := plan.next.TopologyText(w.network())
	w.must(err)
	w.must(w.fs.Remove(w.path(configDir, config.TopologyFile)))
	w.must(writeFile(w.fs, w.path(configDir, config.TopologyFile), topology))
	w.must(disk.RemoveTree(w.fs, w.path("anchors"))) // The new group's members write them anew.
	w.putAnchors(members...)
}

// Each new group loses its disks before its record shows how far it has jumped, so every recovery has the same sources.
func TestARecoveryJumpsBeyondEarlierOnesOfWhichOnlyTheConfigurationIsLeft(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putAnchors(members...)
	w.putFerrow(height)
	plan := w.plan(Choices{})
	for _, choices := range []Choices{{}, {}, consent} {
		era, sequence := plan.past().Beyond(w.Config)
		keepOnlyTheConfiguration(w, plan)
		plan = w.plan(choices)
		if nextEra, next := plan.past().Beyond(w.Config); nextEra < era+1000 || next < sequence+1<<40 {
			t.Errorf("era %d and number %d follow era %d and number %d", nextEra, next, era, sequence)
		}
	}
}

// The second recovery knows of the first. No later one knows of any but the first.
func TestRecoveriesThatKnowNothingOfEachOtherGiveOtherNumbersAndEras(t *testing.T) {
	const promisesPerSecond = 10_000_000
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putAnchors(members...)
	w.putFerrow(height)
	age := time.Hour
	planNow := func() *Plan { return w.plan(Choices{Now: time.UnixMilli(w.Config.TimeMs).Add(age)}) }
	first := planNow()
	keepOnlyTheConfiguration(w, first)
	era, sequence := first.past().Beyond(w.Config)
	for _, gap := range []time.Duration{5 * time.Second, 5 * time.Second, 507 * time.Second, settlement.MaxRecoveryAge - 2*time.Hour} {
		age += gap
		nextEra, next := planNow().past().Beyond(w.Config)
		seconds := uint64(gap / time.Second)
		if nextEra <= era+protocol.Era(seconds) || next <= sequence+promise.Sequence(seconds*promisesPerSecond) {
			t.Errorf("after %v, era %d and number %d follow era %d and number %d", gap, nextEra, next, era, sequence)
		}
		era, sequence = nextEra, next
	}
	if era >= protocol.MaxEra || sequence >= record.MaxSequence/2 {
		t.Errorf("era %d or number %d is out of range", era, sequence)
	}
}

// The first new group has made blocks, but none that shows its jump. Its configuration is lost, and the clock has gone back.
func TestARecoveryWithoutATraceOfAnEarlierOneRepeatsNoNumber(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.TimeMs = 1000 // the time of a game's first block
	w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
	w.putRecord(height, "oracle")
	w.putAnchors(members...)
	w.putFerrow(height)
	first := w.plan(Choices{})
	_, sequence := first.past().Beyond(w.Config)

	w.EndBlocksUntil(height + 5)
	w.must(disk.RemoveTree(w.fs, w.path(dataDir, "oracle")))
	putWholeRecord(w)
	w.editTopology(func(n *config.Network) { n.SettlementGroup = first.next.SettlementGroup })
	w.putAnchorsAt(w.Height, members...)
	w.editTopology(func(n *config.Network) { n.SettlementGroup = 0 })
	if plan := w.plan(Choices{}); plan.Outcome != Successor {
		t.Errorf("with the later group's anchors:\n%s", plan)
	}
	if _, next := w.plan(Choices{End: w.Height}).past().Beyond(w.Config); next < sequence+protocol.MaxUnrecorded {
		t.Errorf("with --end, number %d follows number %d", next, sequence)
	}
}
