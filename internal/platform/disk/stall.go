package disk

import (
	"context"
	"sync/atomic"
)

// stall is the context of the latest call of Stall, or nil. It is global because all of a process's files share the
// device.
var stall atomic.Pointer[context.Context]

// Stall injects a fault for tests. Until ctx ends, no write or sync on OS begins or returns, in the whole process.
// Reads continue. The context of any earlier call must have ended.
func Stall(ctx context.Context) { stall.Store(&ctx) }

// awaitDevice blocks during a stall.
func awaitDevice() {
	if ctx := stall.Load(); ctx != nil {
		<-(*ctx).Done()
	}
}

// onDevice waits for any stall to end, and then runs change. If a stall begins meanwhile, onDevice returns only after
// that stall.
func onDevice(change func() error) error {
	awaitDevice()
	err := change()
	awaitDevice()
	return err
}
