package jsonrpc

import "sync"

// methodLanes runs a client's calls of Methods, up to maxRunning of each Method at once. So calls that wait, as for a
// node that is away, hold up only later calls of the same Method.
type methodLanes struct {
	mu     sync.Mutex
	byName map[string]*methodLane
}

// A methodLane has the calls of one Method.
type methodLane struct {
	running int
	// queued holds the calls that wait for a running one to end, oldest first. maxUnwritten bounds it.
	queued []func()
}

// start runs a call of the named Method on another goroutine, now or when its lane has room. It never blocks.
func (l *methodLanes) start(name string, call func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[string]*methodLane{}
	}
	lane := l.byName[name]
	if lane == nil {
		lane = new(methodLane)
		l.byName[name] = lane
	}
	if lane.running == maxRunning {
		lane.queued = append(lane.queued, call)
		return
	}
	lane.running++
	go func() {
		for ; call != nil; call = l.next(lane) {
			call()
		}
	}()
}

// next ends a running call, and returns the queued call that takes its place, or nil.
func (l *methodLanes) next(lane *methodLane) (call func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(lane.queued) == 0 {
		lane.running--
		lane.queued = nil
		return nil
	}
	call, lane.queued[0] = lane.queued[0], nil
	lane.queued = lane.queued[1:]
	return call
}
