package cores

import (
	"fmt"
	"testing"
	"time"
)

func TestSpareCoresAreTheIdleOnesThatTheProcessMayUse(t *testing.T) {
	for name, c := range map[string]struct {
		mask, quota string
		spare       float64
	}{
		"no limit":           {"00000000,00000007", "max 100000", 1.75},
		"two of three cores": {"5", "max 100000", 0.75},
		"a quota":            {"7", "75000 100000", 0.25},
		"a quota, used up":   {"7", "50000 100000", 0},
	} {
		var second int
		m := Meter{readFile: func(name string) string {
			return map[string]string{
				"/proc/self/stat":   fmt.Sprintf("7 (a) b) S 1 7 7 0 -1 0 9 0 0 0 %d %d 0 0", 30*second, 20*second),
				"/proc/self/status": "Name:\tx\nCpus_allowed:\t" + c.mask + "\nCpus_allowed_list:\t0\n",
				"/proc/stat": fmt.Sprintf("cpu  1 0 0 %d 0 0\ncpu0 1 0 0 %d 9 0\ncpu1 1 0 0 %d 0 0\ncpu2 1 0 0 0 %d 0\nctxt 5\n",
					175*second, 50*second, 100*second, 25*second),
				"/proc/self/cgroup":            "0::/slice/service\n",
				"/sys/fs/cgroup/slice/cpu.max": c.quota,
			}[name]
		}}
		if _, ok := m.Read(time.Unix(0, 0)); ok {
			t.Errorf("%s: the first reading gave a use", name)
		}
		second = 2
		if use, ok := m.Read(time.Unix(2, 0)); !ok || use != (Use{Used: 0.5, Spare: c.spare}) {
			t.Errorf("%s: got %+v, want 0.5 cores used and %v spare", name, use, c.spare)
		}
	}
}

func TestASystemThatTellsNothingGivesNoReading(t *testing.T) {
	m := Meter{readFile: func(string) string { return "" }}
	for second := range int64(2) {
		if use, ok := m.Read(time.Unix(second, 0)); ok {
			t.Errorf("got %+v", use)
		}
	}
}
