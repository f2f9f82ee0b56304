package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Fault is a network failure for tests to inject. The zero value means no failure.
type Fault struct {
	// Block lists the roles to and from which all traffic is dropped silently.
	Block []config.Role `json:"block"`
	// Delay is the role whose messages arrive Ms milliseconds late.
	Delay config.Role `json:"delay"`
	Ms    int         `json:"ms"`
}

// Inject replaces the current fault.
func (t *Transport) Inject(f Fault) { t.faults.Store(&f) }

// faults holds the current Fault, which is nil until the first Inject.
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

// A faultFilter applies the current fault to the messages of one inbound connection. Once it has delayed a message, all
// later messages pass through its queue too, so that they keep their order.
type faultFilter struct {
	faults  *faults
	role    config.Role
	deliver func([]any)
	// queue is nil until the first message is delayed.
	queue chan delayed
}

type delayed struct {
	arrived time.Time
	message any
}

// forward drops, delivers or delays messages, as the current fault requires.
func (d *faultFilter) forward(messages []any) {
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

// drain delivers each queued message when its delay is over. It polls, because the fault may change meanwhile.
func (d *faultFilter) drain() {
	for next := range d.queue {
		for time.Since(next.arrived) < d.faults.delay(d.role) {
			time.Sleep(2 * time.Millisecond)
		}
		d.deliver([]any{next.message})
	}
}

func (d *faultFilter) close() {
	if d.queue != nil {
		close(d.queue)
	}
}
