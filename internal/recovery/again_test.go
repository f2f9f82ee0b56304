package recovery

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Each new group loses its disks before its record shows how far it has jumped, so every recovery has the same sources.
func TestARecoveryJumpsBeyondEarlierOnesOfWhichOnlyTheConfigurationIsLeft(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putAnchors(members...)
	w.putFerrow(height)
	plan := w.plan(Choices{})
	for _, choices := range []Choices{{}, {}, consent} {
		era, sequence := plan.past().Beyond(w.Config)
		topology, err := plan.next.TopologyText(w.network())
		w.must(err)
		w.must(w.fs.Remove(w.path(configDir, config.TopologyFile)))
		w.must(writeFile(w.fs, w.path(configDir, config.TopologyFile), topology))

		plan = w.plan(choices)
		if nextEra, next := plan.past().Beyond(w.Config); nextEra < era+1000 || next < sequence+1<<40 {
			t.Errorf("era %d and number %d follow era %d and number %d", nextEra, next, era, sequence)
		}
	}
}
