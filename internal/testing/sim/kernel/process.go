package kernel

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
)

// ErrKilled is the result of a process that was killed, or whose machine lost power.
var ErrKilled = errors.New("killed")

// A Process is a function, with all the goroutines and timers that it starts and the descriptors that they open.
type Process struct {
	machine *Machine
	// goroutines is the runtime's side of the process.
	goroutines any
	output     io.Writer
	// descriptors is indexed by a descriptor's number less firstDescriptor. A free number has nil.
	descriptors []descriptor
	// terminated is closed by Terminate.
	terminated chan struct{}
	isStopped  bool
	// ended is closed once result is set.
	ended  chan struct{}
	result error
}

// Start runs main in a new process, which ends when main returns. Its standard output and error go to output.
func (m *Machine) Start(output io.Writer, main func(context.Context) error) *Process {
	p := &Process{machine: m, output: output, terminated: make(chan struct{}), ended: make(chan struct{})}
	m.isOff = false
	m.processes = append(m.processes, p)
	p.goroutines = m.kernel.runtime.Spawn(p, func() {
		// The process cancels its own context, so that whatever the cancellation starts belongs to the process.
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			<-p.terminated
			cancel()
		}()
		p.end(main(ctx))
	})
	m.SetClock(m.clockOffset)
	return p
}

// Terminate ends the context of the process, as SIGTERM would.
func (p *Process) Terminate() {
	if !isClosed(p.terminated) {
		close(p.terminated)
	}
}

// Kill ends the process at once, as SIGKILL would. Its machine still sends what it has written.
func (p *Process) Kill() { p.end(ErrKilled) }

// SetPaused acts as SIGSTOP or SIGCONT would.
func (p *Process) SetPaused(paused bool) {
	if !p.HasEnded() {
		p.isStopped = paused
		p.machine.kernel.runtime.SetStopped(p.goroutines, paused)
	}
}

// HasEnded reports whether the process has returned or was killed.
func (p *Process) HasEnded() bool { return isClosed(p.ended) }

// Wait waits until the process has ended, and returns its result.
func (p *Process) Wait() error {
	<-p.ended
	return p.result
}

func (p *Process) end(result error) {
	if p.HasEnded() {
		return
	}
	p.SetPaused(true)
	for _, d := range p.descriptors {
		if d != nil {
			d.close()
		}
	}
	p.descriptors = nil
	p.machine.processes = slices.DeleteFunc(p.machine.processes, func(other *Process) bool { return other == p })
	p.result = result
	close(p.ended)
}

// callsPerYield is how rarely a system call lets other goroutines go first, as they could on another core.
const callsPerYield = 8

// yield sometimes lets other goroutines run. It always does if the caller's process has just been stopped.
func (p *Process) yield() {
	if p.isStopped || rand.N(callsPerYield) == 0 {
		runtime.Gosched()
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// A descriptor is an open *file, *socket or *epoll.
type descriptor interface{ close() }

// firstDescriptor follows standard input, output and error.
const firstDescriptor = 3

// open gives d the lowest free number.
func (p *Process) open(d descriptor) (fd int) {
	free := slices.Index(p.descriptors, nil)
	if free < 0 {
		free = len(p.descriptors)
		p.descriptors = append(p.descriptors, nil)
	}
	p.descriptors[free] = d
	return free + firstDescriptor
}

// descriptor returns nil if fd is not open.
func (p *Process) descriptor(fd int) descriptor {
	if index := fd - firstDescriptor; index >= 0 && index < len(p.descriptors) {
		return p.descriptors[index]
	}
	return nil
}
