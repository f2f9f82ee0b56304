package gateway

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/ethtx"
	"github.com/keelhaul/keelhaul/internal/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

// maxTurn requests are recovered at a time, so that a backlog reaches the leader in pieces.
const maxTurn = 2 * maxFrameRequests

// turnSpacing is the longest that requests gather. It needs no timer: the next request or answer looks at the clock.
const turnSpacing = time.Millisecond

// A line is where requests wait, in order, to have their senders recovered. That is cheapest for many at once, so
// under load they are left to gather.
type line struct {
	wake       chan struct{}
	overloaded atomic.Bool

	mu      sync.Mutex
	waiting []*errand
	bytes   int
	taken   time.Time
	wanted  bool // the Forwarder has nothing in flight
	strain  strain
}

// An errand is a request on its way to the Forwarder.
type errand struct {
	ticket
	request *protocol.Request
	size    int    // at least that of its encoding
	data    []byte // once it is recovered
	err     error
}

func newErrand(r *protocol.Request) *errand {
	const overhead = 72 // more than is added to a request, or to one of its transactions
	e := &errand{ticket: ticket{ask: r.Ask}, request: r, size: overhead}
	for i := range r.Txs {
		e.size += overhead + len(r.Txs[i].Raw)
	}
	return e
}

// join reports false if the line is full.
func (l *line) join(e *errand) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	room := len(l.waiting) < maxBacklog && l.bytes < maxBacklogBytes
	if room {
		l.waiting, l.bytes = append(l.waiting, e), l.bytes+e.size
	}
	l.rouseIfDue(e.started)
	return room
}

func (l *line) length() (count, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting), l.bytes
}

// want tells the line whether the Forwarder is waiting for requests.
func (l *line) want(now time.Time, wanted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wanted = wanted
	l.rouseIfDue(now)
}

func (l *line) rouseIfDue(now time.Time) {
	if count := len(l.waiting); count >= maxFrameRequests || count > 0 && (l.wanted || now.Sub(l.taken) >= turnSpacing) {
		l.rouse()
	}
}

func (l *line) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// run passes on each turn of errands, with data or err set, until ctx ends.
func (l *line) run(ctx context.Context, pass func([]*errand)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		if turn := l.take(time.Now()); len(turn) > 0 {
			recoverSenders(turn)
			pass(turn)
		}
	}
}

func (l *line) take(now time.Time) (turn []*errand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.wake: // It was meant for these.
	default:
	}
	count := min(len(l.waiting), maxTurn)
	turn, l.waiting = l.waiting[:count:count], l.waiting[count:]
	overloaded := l.strain.observe(now, len(l.waiting) > 0 && now.Sub(l.waiting[0].started) >= slowQueue)
	l.overloaded.Store(overloaded)
	for _, e := range turn {
		// A gateway that spends its cores on refusals would take many seconds over what it let in at first.
		if l.bytes -= e.size; overloaded && e.ask == protocol.AskPromise && now.Sub(e.started) >= burstPatience {
			e.err = refusal.Overloaded
		}
	}
	if count > 0 {
		l.wanted, l.taken = false, now
	}
	if len(l.waiting) > 0 {
		l.rouse()
	} else {
		l.waiting = nil
	}
	return turn
}

func recoverSenders(turn []*errand) {
	txs, owners, size := make([]*ethtx.Tx, 0, 2*len(turn)), make([]*errand, 0, 2*len(turn)), 0
	for _, e := range turn {
		size += e.size
		for i := range e.request.Txs {
			if tx := &e.request.Txs[i]; e.err == nil && tx.Hash == (common.Hash{}) { // The wallet endpoints recover their own.
				txs, owners = append(txs, tx), append(owners, e)
			}
		}
	}
	errs := make([]error, len(txs))
	ethtx.RecoverInParallel(txs, errs)
	for i, err := range errs {
		owners[i].err = cmp.Or(owners[i].err, err)
	}
	buffer := make([]byte, 0, size)
	for _, e := range turn {
		if e.err == nil {
			start := len(buffer)
			buffer = protocol.AppendRequest(buffer, e.request)
			e.data = buffer[start:]
		}
	}
}

var errSenderLimited = refusal.RateLimited.Because("this sender has had its share of promises")

// pass refuses the errands that failed, and hands the rest to the Forwarder.
func (g *gateway) pass(turn []*errand) {
	now := time.Now()
	for _, e := range turn {
		if e.ask != protocol.AskPromise {
			continue
		}
		g.metrics.decode.Observe(now.Sub(e.started).Seconds())
		if e.sender, e.started = e.request.Txs[0].From, now; e.err == nil && !g.senders.Allow(now, e.sender) {
			e.err = errSenderLimited
		}
		if e.err != nil {
			g.metrics.count(e.err)
			e.reply(nil, e.err)
		}
	}
	g.node.Post(func(now time.Time) {
		for _, e := range turn {
			if e.err != nil {
				g.answered++
			} else if !g.closing {
				g.Submit(now, e.data, e.ticket)
			}
		}
	})
}

// forward returns the step that puts r in line.
func (g *gateway) forward(r *protocol.Request) jsonrpc.Start {
	e := newErrand(r)
	return func(reply jsonrpc.Reply) {
		if e.started, e.reply = time.Now(), reply; !g.line.join(e) {
			g.metrics.count(refusal.Overloaded)
			reply(nil, refusal.Overloaded)
		}
	}
}
