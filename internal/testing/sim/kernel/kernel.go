// Package kernel simulates the machines beneath Keelhaul: their processes, clocks, disks and TCP connections.
//
// It stands where Linux does. A simulated process is a tree of goroutines whose system calls arrive here, so the code
// under test needs no interfaces for its devices, and cannot reach a real file or socket. That takes the runtime of
// package overlay.
//
// Invariants:
//   - One goroutine runs at a time, until it waits. So nothing here needs a lock.
//   - Computing takes no time. The clock advances only when all goroutines wait.
//   - A process that has ended never runs again, not even its deferred functions.
//
// kernel.go has the clock's events. machine.go and process.go have the controls for faults. call.go decodes system
// calls, and files.go, sockets.go and epoll.go implement them. tcp.go is the protocol, and link.go the wire.
package kernel

import (
	"container/heap"
	"net/netip"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/platform/process"
)

// A Runtime is what package overlay adds to Go's runtime.
type Runtime interface {
	// Run runs main on a virtual clock. It passes each system call of a process to call, with the bounds of the
	// caller's stack. It tells watch about each descriptor for which goroutines may wait.
	Run(
		seed uint64,
		call func(owner any, trap uintptr, arguments [6]uintptr, stack [2]uintptr) (result, errno uintptr),
		watch func(owner any, fd uintptr, waiters unsafe.Pointer) (errno uintptr),
		main func(),
	)
	// Pointer converts a system call's argument to a pointer, allowing for a stack that has moved since the call.
	Pointer(argument uintptr, stack [2]uintptr) unsafe.Pointer
	// Wake wakes the goroutines that wait to read (mode 'r') or to write (mode 'w').
	Wake(waiters unsafe.Pointer, mode int32)
	// Spawn runs main as the first goroutine of a new process.
	Spawn(owner any, main func()) (process any)
	// Owner returns the owner of the caller's process, or nil.
	Owner() any
	// SetStopped keeps a process's goroutines from running, or lets them run again.
	SetStopped(process any, stopped bool)
	// SetClockOffset sets how far a process's wall clock is ahead.
	SetClockOffset(process any, nanoseconds int64)
	// CollectGarbage collects once all other goroutines wait, which leaves their order as it was. It does nothing if
	// the heap has grown little.
	CollectGarbage()
}

// A Kernel is all the machines of a simulation.
type Kernel struct {
	runtime  Runtime
	machines map[netip.Addr]*Machine
	// disks holds each disk by the name of the top directory at which every machine finds it.
	disks map[string]*Disk

	events eventQueue
	// scheduled counts the events, to keep those of one instant in order.
	scheduled uint64
	// alarm fires at the time of the first event.
	alarm *time.Timer

	// Trace is a digest of the time, kind and result of every system call. Two runs of a seed have the same.
	Trace uint64
}

// Run runs main, outside any process. Main must end the program.
func Run(runtime Runtime, seed uint64, main func(*Kernel)) {
	k := &Kernel{runtime: runtime, machines: map[netip.Addr]*Machine{}, disks: map[string]*Disk{}}
	process.Current = runtime.Owner
	runtime.Run(seed, k.call, k.watch, func() {
		origin = time.Now()
		k.alarm = time.NewTimer(0)
		go k.runEvents()
		main(k)
	})
}

// CollectGarbage frees memory. The collector must otherwise be off, because it would change the order of goroutines.
func (k *Kernel) CollectGarbage() { k.runtime.CollectGarbage() }

// An instant is a time on the virtual clock, which no machine's clock offset affects.
type instant = time.Duration

// origin is when Run began. Its monotonic reading makes time.Since ignore the wall clock.
var origin time.Time

func now() instant { return time.Since(origin) }

// after runs f after d, outside any process. The function must not wait.
func (k *Kernel) after(d time.Duration, f func()) {
	k.scheduled++
	e := &event{at: now() + d, order: k.scheduled, run: f}
	heap.Push(&k.events, e)
	if k.events[0] == e {
		k.alarm.Reset(d)
	}
}

func (k *Kernel) runEvents() {
	for range k.alarm.C {
		current := now()
		for len(k.events) > 0 && k.events[0].at <= current {
			heap.Pop(&k.events).(*event).run()
		}
		if len(k.events) > 0 {
			k.alarm.Reset(k.events[0].at - current)
		}
	}
}

type event struct {
	at    instant
	order uint64
	run   func()
}

// An eventQueue is a heap, with the earliest event first.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].order < q[j].order)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
