package harness

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// coresPerNetwork is what sixteen nodes and a light load need under the race detector, with a third to spare. See
	// journal/ci.md.
	coresPerNetwork = 4
	// AllCores asks TakeCores for the whole machine.
	AllCores = math.MaxInt
)

var (
	// asking lets one test of this process at a time ask for cores, so that the test packages take turns.
	asking sync.Mutex
	// holders has the tests that hold cores.
	holders sync.Map
)

// TakeCores waits until the machine has that many cores free of other networks, and holds them until the test ends. A
// test that floods its network calls it first. For any other, Start and Reserve take the usual number.
//
// A core is a name in the abstract socket namespace. So the count covers all test packages that run at once, and a test
// that crashes frees its cores. Nothing is pinned to them.
func TakeCores(t *testing.T, count int) {
	t.Helper()
	if _, holds := holders.LoadOrStore(t, true); holds {
		return
	}
	began := time.Now()
	asking.Lock()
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

// coresForNetworks returns how many cores the networks may take. A large machine keeps an eighth for the unit tests.
func coresForNetworks() int {
	cores := runtime.NumCPU()
	if cores < 4*coresPerNetwork {
		return cores
	}
	return cores - cores/8
}

// takeName waits for one of count names. The names depend on the cores that the test may use, so runs that are pinned
// to different cores do not wait for each other.
func takeName(t *testing.T, kind string, count int) io.Closer {
	var allowed unix.CPUSet
	Must(t, unix.SchedGetaffinity(0, &allowed))
	prefix := fmt.Sprintf("@keelhaul-test-%s-%x", kind, crc32.ChecksumIEEE(fmt.Append(nil, allowed)))
	for {
		time.Sleep(20 * time.Millisecond) // It comes first, so that whoever has just had the name has no advantage.
		for i := range count {
			if l, err := net.Listen("unix", fmt.Sprintf("%s-%d", prefix, i)); err == nil {
				return l
			}
		}
	}
}
