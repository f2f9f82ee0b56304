package jsonrpc

import (
	"sync"
	"time"
)

// companionGap is the least time between the starts of two runs of one Companion on one connection.
const companionGap = 10 * time.Millisecond

// companionRuns lets the calls of Companions on one connection share their runs, so that a flood of them costs little more
// than its refusals would. A run answers only the calls that came before it began, so no answer is stale.
type companionRuns struct {
	mu     sync.Mutex
	byName map[string]*companionRun
}

// A companionRun is the next run of one Companion.
type companionRun struct {
	replies   []Reply
	notBefore time.Time
}

// join adds a call to the next run of the named Companion. If it is the first there, the caller must see to that run, which
// begins with a call of begin and ends with one of the Reply that begin has returned.
func (r *companionRuns) join(name string, reply Reply) (isFirst bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]*companionRun{}
	}
	if r.byName[name] == nil {
		r.byName[name] = new(companionRun)
	}
	run := r.byName[name]
	run.replies = append(run.replies, reply)
	return len(run.replies) == 1
}

// begin waits until the next run is due, and returns how many calls have joined it, and a Reply that answers them all.
func (r *companionRuns) begin(name string) (calls int64, reply Reply) {
	r.mu.Lock()
	run := r.byName[name]
	notBefore := run.notBefore
	r.mu.Unlock()
	time.Sleep(time.Until(notBefore))
	r.mu.Lock()
	defer r.mu.Unlock()
	replies := run.replies
	*run = companionRun{notBefore: time.Now().Add(companionGap)}
	return int64(len(replies)), func(result any, err error) {
		for _, reply := range replies {
			reply(result, err)
		}
	}
}

// startCompanion starts a call of a Companion that its client cannot afford.
func (d *dispatcher) startCompanion(m *message, name string, reply Reply) {
	if !d.client.Hold(d.task, bytesPerAnswer) {
		reply(nil, errOverClientLimit)
		return
	}
	if !d.companions.join(name, reply) {
		return
	}
	ctx := d.contextOfArrival()
	d.lanes.start(name, func() {
		calls, replyToAll := d.companions.begin(name)
		result, err := d.run(ctx, m, d.server.Companions[name], nil)
		d.client.Release(calls * bytesPerAnswer)
		replyToAll(result, err)
	})
}
