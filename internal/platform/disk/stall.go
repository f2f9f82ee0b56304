package disk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/pauses"
)

// stall is the context of the latest call of Stall, or nil. It is global because all of a process's files share the
// device.
var stall atomic.Pointer[context.Context]

// Stall injects a fault for tests. Until ctx ends, no write or sync on OS begins or returns, in the whole process.
// Reads continue. The context of any earlier call must have ended.
func Stall(ctx context.Context) { stall.Store(&ctx) }

// syncDelay is the latest argument of SlowSyncs.
var syncDelay atomic.Int64

// SlowSyncs injects a fault for tests. Each sync on OS takes that much longer, in the whole process. Zero ends the fault.
func SlowSyncs(delay time.Duration) { syncDelay.Store(int64(delay)) }

func delaySync() { time.Sleep(time.Duration(syncDelay.Load())) }

// awaitDevice blocks during a stall.
func awaitDevice() {
	if ctx := stall.Load(); ctx != nil {
		<-(*ctx).Done()
	}
}

// onDevice waits for any stall to end, and then runs change. If a stall begins meanwhile, onDevice returns only after
// that stall.
func onDevice(change func() error) error {
	defer pauses.Note(pauses.Disk, time.Now())
	awaitDevice()
	err := change()
	awaitDevice()
	return err
}
