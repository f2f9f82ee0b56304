package gateway

import (
	"cmp"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// maxTurn requests are recovered at a time, so that a backlog reaches the leader in pieces.
const maxTurn = 2 * forwarder.MaxFrameRequests

const (
	// turnSpacing is the least time between two turns of the poller, and so the longest that a request gathers.
	turnSpacing = 250 * time.Microsecond
	// The poller's own thread recovers a turn of up to smallTurn requests. A longer one would delay its next turn.
	smallTurn = 12
)

// maxLineWait is the longest that a request waits for its recovery. The wait counts towards unavailableAfter, and
// must end well before that, or the gateway would spend its cores on requests that then expire unsent.
const maxLineWait = forwarder.UnavailableAfter - time.Second

var errWaitedTooLong = refusal.Overloaded.Because("this gateway had no time to check the request, and has not forwarded it")

// A line is where requests wait, in order, to have their senders recovered. That is cheapest for many at once.
type line struct {
	pass func([]*errand) // takes each turn of errands, with data or err set

	mu       sync.Mutex
	waiting  []*errand
	attended bool // some goroutine is working on the line, and will see what joins it
}

// An errand is a request on its way to the Forwarder.
type errand struct {
	ticket
	request *protocol.Request
	arrived time.Time // when the gateway took it on
	size    int       // at least that of its encoding
	data    []byte    // once it is recovered
	err     error
}

func newErrand(r *protocol.Request) *errand {
	const overhead = 72 // more than is added to a request, or to one of its transactions
	e := &errand{ticket: ticket{ask: r.Kind}, request: r, size: overhead}
	for i := range r.Txs {
		e.size += overhead + len(r.Txs[i].Raw)
	}
	e.units = unitsOf(e.size)
	return e
}

func (l *line) join(e *errand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, e)
	if !l.attended {
		l.attended = true
		go l.work()
	}
}

func (l *line) length() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting)
}

// gather is a turn of the poller. The requests that it reads go on together, and if they are few, on the same thread.
func (l *line) gather(readRequests func()) {
	l.mu.Lock()
	wasAttended := l.attended
	l.attended = true
	l.mu.Unlock()

	readRequests()
	if wasAttended {
		return
	}
	if l.length() <= smallTurn {
		l.passTurn()
	}
	if !l.leave() {
		go l.work()
	}
}

// work passes on turns until the line is empty.
func (l *line) work() {
	for !l.leave() {
		l.passTurn()
	}
}

func (l *line) passTurn() {
	overdue, turn := l.take(time.Now())
	if len(overdue) > 0 {
		for _, e := range overdue {
			e.err = errWaitedTooLong
		}
		l.pass(overdue)
	}
	if len(turn) > 0 {
		recoverSenders(turn)
		l.pass(turn)
	}
}

// leave ends the caller's attendance if the line is empty, and reports whether it was.
func (l *line) leave() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attended = len(l.waiting) > 0
	return !l.attended
}

// take removes all errands that have waited too long, and the next turn behind them.
func (l *line) take(now time.Time) (overdue, turn []*errand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := 0
	for first < len(l.waiting) && now.Sub(l.waiting[first].arrived) >= maxLineWait {
		first++
	}
	end := min(len(l.waiting), first+maxTurn)
	overdue = l.waiting[:first:first]
	turn = l.waiting[first:end:end]
	l.waiting = l.waiting[end:]
	if len(l.waiting) == 0 {
		l.waiting = nil
	}
	return overdue, turn
}

func recoverSenders(turn []*errand) {
	txs, owners, size := make([]*ethtx.Tx, 0, 2*len(turn)), make([]*errand, 0, 2*len(turn)), 0
	for _, e := range turn {
		size += e.size
		for i := range e.request.Txs {
			if tx := &e.request.Txs[i]; tx.Hash == (common.Hash{}) { // The wallet endpoints recover their own.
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
		if e.ask == protocol.KindPromise {
			g.checkPromiseRequest(now, e)
		}
		if e.err != nil {
			e.reply(nil, e.err)
		}
	}
	g.node.Do(func(time.Time) { g.submitTurn(turn) })
}

// checkPromiseRequest applies the limit on a request's sender, and counts the request if it has failed.
func (g *gateway) checkPromiseRequest(now time.Time, e *errand) {
	g.metrics.decode.Observe(now.Sub(e.arrived).Seconds())
	e.sender = e.request.Txs[0].From
	e.decoded = now
	if e.err == nil && !g.senders.Allow(now, e.sender) {
		e.err = errSenderLimited
	}
	if e.err != nil {
		g.metrics.count(e.err)
	}
}

// submitTurn runs on the loop.
func (g *gateway) submitTurn(turn []*errand) {
	for _, e := range turn {
		if e.err != nil {
			g.door.leave(e.units)
		} else if !g.closing {
			g.Submit(e.arrived, e.data, e.ticket)
		}
	}
}

// forward returns the step that puts r in line.
func (g *gateway) forward(r *protocol.Request) jsonrpc.Start {
	e := newErrand(r)
	return func(reply jsonrpc.Reply) {
		if !g.door.enter(e.units) {
			g.metrics.count(refusal.Overloaded)
			reply(nil, refusal.Overloaded)
			return
		}
		e.arrived = time.Now()
		e.reply = reply
		g.line.join(e)
	}
}
