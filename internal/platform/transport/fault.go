package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Fault is a network failure for tests to inject. The zero value is none.
type Fault struct {
	Block []config.Role `json:"block"` // nothing passes to or from these roles, and nothing says so
	Delay config.Role   `json:"delay"` // what this role sends arrives Ms late
	Ms    int           `json:"ms"`
}

// Inject replaces the fault in force.
func (m *Transport) Inject(f Fault) { m.faults.Store(&f) }

type faults struct{ atomic.Pointer[Fault] }

func (f *faults) blocks(role config.Role) bool {
	fault := f.Load()
	return fault != nil && slices.Contains(fault.Block, role)
}

func (f *faults) delay(role config.Role) time.Duration {
	if fault := f.Load(); fault != nil && fault.Delay == role {
		return time.Duration(fault.Ms) * time.Millisecond
	}
	return 0
}

// A delayLine applies faults to one inbound connection. Once it has delayed a message, all later ones queue
// behind it, to keep their order.
type delayLine struct {
	faults  *faults
	role    config.Role
	deliver func([]any)
	queue   chan delayed
}

type delayed struct {
	arrived time.Time
	message any
}

func (d *delayLine) pass(messages []any) {
	switch {
	case d.faults.blocks(d.role):
		return
	case d.queue == nil && d.faults.delay(d.role) == 0:
		d.deliver(messages)
		return
	case d.queue == nil:
		d.queue = make(chan delayed, 16*queueLength)
		go d.drain()
	}
	for _, message := range messages {
		d.queue <- delayed{time.Now(), message}
	}
}

func (d *delayLine) drain() {
	for next := range d.queue {
		for time.Since(next.arrived) < d.faults.delay(d.role) {
			time.Sleep(2 * time.Millisecond)
		}
		d.deliver([]any{next.message})
	}
}

func (d *delayLine) close() {
	if d.queue != nil {
		close(d.queue)
	}
}
