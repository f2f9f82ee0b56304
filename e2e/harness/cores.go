package harness

import (
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// coresPerNetwork is twice the mean use of sixteen nodes and a light load under the race detector. The other half is
	// for bursts, for the tests' own clients, and for a host that takes cores away. See journal/ci.md.
	coresPerNetwork = 5
	// BusyNetwork is the number of cores for a network with more nodes, a heavier load or a browser.
	BusyNetwork = 8
	// FloodedNetwork is the number of cores for a test that sends as fast as it can.
	FloodedNetwork = 16

	pollInterval = 20 * time.Millisecond
)

var (
	// asking lets one test of this process at a time ask for cores, so that the test packages take turns.
	asking sync.Mutex
	// longTests are the names that Main was given, and longWaiting is how many of those tests wait for cores.
	longTests   []string
	longWaiting atomic.Int64
	// holders has the tests that hold cores.
	holders sync.Map
)

// TakeCores waits until the machine has that many cores free of other networks, and holds them until the test ends. A
// test that needs more than the usual number, which Start and Reserve take, calls it first, but after t.Parallel.
//
// A core is a name in the abstract socket namespace. So the count covers all test packages that run at once, and a test
// that crashes frees its cores. Nothing is pinned to them.
func TakeCores(t *testing.T, count int) {
	t.Helper()
	if _, holds := holders.LoadOrStore(t, true); holds {
		return
	}
	began := time.Now()
	awaitTurnInPackage(t)
	defer asking.Unlock()
	// Only one test on the machine gathers cores, since two could each wait for the other's.
	defer takeName(t, "turn", 1).Close()
	count = min(count, coresForNetworks())
	for range count {
		core := takeName(t, "core", coresForNetworks())
		t.Cleanup(func() { core.Close() })
	}
	t.Attr("waited", time.Since(began).String())
}

// awaitTurnInPackage locks asking, for a long test before any other.
func awaitTurnInPackage(t *testing.T) {
	if slices.Contains(longTests, t.Name()) {
		longWaiting.Add(1)
		asking.Lock()
		longWaiting.Add(-1)
		return
	}
	asking.Lock()
	for longWaiting.Load() > 0 {
		asking.Unlock()
		time.Sleep(pollInterval)
		asking.Lock()
	}
}

// coresForNetworks returns how many cores the networks may take. A machine that is large enough for the race detector
// runs at least two usual networks, because one at a time would then take about forty minutes.
func coresForNetworks() int {
	if runtime.NumCPU() < coresForRace {
		return runtime.NumCPU()
	}
	return max(runtime.NumCPU(), 2*coresPerNetwork)
}

// takeName waits for one of count names. The names depend on the cores that the test may use, so runs that are pinned
// to different cores do not wait for each other.
func takeName(t *testing.T, kind string, count int) io.Closer {
	var allowed unix.CPUSet
	Must(t, unix.SchedGetaffinity(0, &allowed))
	prefix := fmt.Sprintf("@keelhaul-test-%s-%x", kind, crc32.ChecksumIEEE(fmt.Append(nil, allowed)))
	for {
		time.Sleep(pollInterval) // It comes first, so that whoever has just had the name has no advantage.
		for i := range count {
			if l, err := net.Listen("unix", fmt.Sprintf("%s-%d", prefix, i)); err == nil {
				return l
			}
		}
	}
}
