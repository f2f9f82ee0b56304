package forwarder

import "testing"

func TestOnlyAGrantThatIsUsedUpIsGivenOutInLumps(t *testing.T) {
	g := grant{units: 600}
	for i, step := range []struct{ room, want int64 }{{10, 10}, {0, 0}, {10, 0}, {199, 0}, {200, 200}, {10, 10}, {-5, 0}, {10, 0}} {
		if got := g.release(step.room); got != step.want {
			t.Errorf("step %d gives out %d of %d, want %d", i, got, step.room, step.want)
		}
	}
}
