package forwarder

import "testing"

func TestOnlyABudgetThatIsCutIsGivenOutInLumps(t *testing.T) {
	b := budget{units: 600}
	if got := b.release(10); got != 10 {
		t.Errorf("a whole budget gives out %d of 10", got)
	}
	b.isCut = true
	for i, step := range []struct{ room, want int64 }{{0, 0}, {10, 0}, {199, 0}, {200, 200}, {10, 10}, {-5, 0}, {10, 0}} {
		if got := b.release(step.room); got != step.want {
			t.Errorf("step %d gives out %d of %d, want %d", i, got, step.room, step.want)
		}
	}
}
