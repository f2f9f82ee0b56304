package node

import (
	"sync"
	"time"
)

// An outputStage does what an actor has left for after its turn, such as writing to sockets. Its jobs run one at a time
// and in order, beside the actor's next turn. Like the event loop it has no goroutine of its own, because waking one
// can take longer than all the jobs together (journal/pipeline.md).
type outputStage struct {
	mu        sync.Mutex
	jobs      []func()
	isRunning bool
	busy      time.Duration
	// working is held while jobs run.
	working sync.Mutex
}

// maxOutputJobs is how many jobs may wait before the event loop waits too.
const maxOutputJobs = 1024

// After runs job once the actor's present turn has ended, after all earlier jobs. It is for code on the event loop. The
// job must neither block nor touch the actor.
func (n *Node) After(job func()) {
	o := &n.output
	o.mu.Lock()
	o.jobs = append(o.jobs, job)
	isFull := len(o.jobs) > maxOutputJobs
	o.mu.Unlock()
	if isFull {
		o.working.Lock()
		defer o.working.Unlock()
	}
}

// run does the waiting jobs, unless another goroutine is doing them. If more have come meanwhile, it does those too, and
// then leaves any further ones to a new goroutine, because the caller has work of its own.
func (o *outputStage) run() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for rounds := 0; len(o.jobs) > 0 && !o.isRunning; rounds++ {
		if rounds == burstsPerCaller {
			go o.run()
			return
		}
		jobs, began := o.jobs, time.Now()
		o.jobs, o.isRunning = make([]func(), 0, 16), true
		o.working.Lock()
		o.mu.Unlock()
		for _, job := range jobs {
			job()
		}
		o.working.Unlock()
		o.mu.Lock()
		o.isRunning = false
		o.busy += time.Since(began)
	}
}

func (o *outputStage) busyTime() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.busy
}

// longTurn is the length of a turn beyond which the event loop counts as the bottleneck.
const longTurn = time.Millisecond

// endTurn frees the event loop, and runs the output of the turn that began at the given time. A loop that is the
// bottleneck leaves that to another goroutine. The caller holds n.running.
func (n *Node) endTurn(began time.Time) {
	took := time.Since(began)
	n.busy += took
	n.running.Unlock()
	if took > longTurn && len(n.events) > 0 {
		go n.output.run()
	} else {
		n.output.run()
	}
}

// FinishOutput returns once the jobs so far have run.
func (n *Node) FinishOutput() {
	done := make(chan struct{})
	n.After(func() { close(done) })
	n.output.run()
	<-done
}
