package sim

import (
	"io"
	"testing"
)

// TestSharedWork plays the scenarios of TestSeeds and TestStalls with followers that deliver and check.
func TestSharedWork(t *testing.T) {
	playSeeds(t, func(seed uint64, logOutput io.Writer) Result {
		w := newWorldOf(append([]scenario{failovers, failovers, storm, storm, storm, disaster}, stallScenarios...), seed, logOutput)
		w.Tuning.ShareMiBPerSecond = alwaysShare
		return w.play()
	})
}
