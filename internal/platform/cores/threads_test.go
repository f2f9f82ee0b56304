package cores

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestShorterSlicesKeepTheOperatorsNiceness(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19); err != nil {
		t.Fatal(err)
	}
	ShortenSlices()
	settings, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	knowsSlices := settings.Runtime != 0 && settings.Policy == unix.SCHED_NORMAL
	if settings.Nice != 19 || knowsSlices && settings.Runtime != uint64(shortSlice) {
		t.Errorf("the thread has %+v", settings)
	}
}
