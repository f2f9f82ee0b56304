package heap

import "testing"

const mib = 1 << 20

func TestACollectionComesEarlyOnlyIfTheHeapWouldOutrunWhatIsTouched(t *testing.T) {
	for name, c := range map[string]struct {
		touched, taken, garbage uint64
		due                     bool
	}{
		"with room":               {1000, 600, 500, false},
		"at the allowance":        {1000, 613, 513, true},
		"near the end":            {420, 400, 300, true},
		"with too little to gain": {150, 160, 60, false},
		"with no page left":       {2048, 2448, 300, false},
	} {
		tender := tender{garbage: 512 * mib, pages: make([]uintptr, 2048*mib/pageBytes), touched: int(c.touched * mib / pageBytes)}
		u := usage{live: 100 * mib, garbage: c.garbage * mib, taken: c.taken * mib, perSecond: 100 * mib}
		if tender.due(u) != c.due {
			t.Errorf("%s: due is not %v", name, c.due)
		}
	}
}

func TestTouchingStaysAheadOfABusyHeapAndLeavesAnIdleOneSmall(t *testing.T) {
	tender := tender{garbage: 512 * mib}
	for perSecond, want := range map[uint64]uint64{0: 110, 10: 160, 1000: 100 + 512 + 128} {
		if got := tender.wanted(usage{live: 100 * mib, garbage: 10 * mib, taken: 110 * mib, perSecond: perSecond * mib}); got != want*mib {
			t.Errorf("at %d MiB a second, %d MiB are wanted, not %d", perSecond, got/mib, want)
		}
	}
}
