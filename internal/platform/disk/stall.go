package disk

import (
	"context"
	"sync/atomic"
)

// stall is the context of the latest call of Stall, or nil. It belongs to the process, as the device does.
var stall atomic.Pointer[context.Context]

// Stall is a fault for tests. Until ctx ends, no write or sync on OS begins or returns, in the whole process.
// Reads go on. The context of an earlier call must have ended.
func Stall(ctx context.Context) { stall.Store(&ctx) }

func awaitDevice() {
	if ctx := stall.Load(); ctx != nil {
		<-(*ctx).Done()
	}
}

// onDevice makes a change, outside any stall. A stall that begins meanwhile holds back the result.
func onDevice(change func() error) error {
	awaitDevice()
	err := change()
	awaitDevice()
	return err
}
