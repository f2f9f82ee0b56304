package settlement

import (
	"slices"
	"sync"
	"time"
)

// A node gives no answer that can change unless it has proved within eight blocks that it is current (G27). With blocks of
// 50 ms, none can do that on a host that stands still again and again. So a cluster's blocks are as slow as its host needs.

// stalls has how late a sleeper has woken, each time, since the tests began.
var stalls struct {
	sync.Mutex
	lengths []time.Duration
}

func init() {
	const nap, remembered = 50 * time.Millisecond, 100
	go func() {
		for {
			began := time.Now()
			time.Sleep(nap)
			stalls.Lock()
			stalls.lengths = append(stalls.lengths[max(0, len(stalls.lengths)-remembered):], time.Since(began)-nap)
			stalls.Unlock()
		}
	}()
}

// quickestBlockMs returns 50, unless a tenth of the host's recent moments have lasted for over 150 ms.
func quickestBlockMs() int64 {
	stalls.Lock()
	defer stalls.Unlock()
	if len(stalls.lengths) == 0 {
		return 50
	}
	sorted := slices.Sorted(slices.Values(stalls.lengths))
	return 50 * max(1, sorted[len(sorted)*9/10].Milliseconds()/75)
}
