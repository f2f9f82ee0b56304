package intake

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// A chain voids a leg whose signature or form is wrong, and the escrow then pays the beneficiary that the gateway has
// named. So a sequencer repeats the gateway's checks. It checks a frame's form before the frame reaches the event loop,
// and its senders while the frame is replicated (check.go).

// maxUncheckedFrames bounds the frames that wait for their check. Beyond it the gateways' connections are not read, so
// that a leader that is short of cores does not propose entries that would be late when their checks end.
const maxUncheckedFrames = 16

// checkers is how many goroutines check the queued frames. With only one, a frame waits for the batch before it.
const checkers = 2

// A Checker checks the frames of a real node.
type Checker struct {
	// HasRelease6 is protocol.Heartbeat.HasRelease6 of this replica.
	HasRelease6 atomic.Bool
	// HasRelease7 says that this replica's book has the rules of release 7, and so the record has them too.
	HasRelease7 atomic.Bool

	node    *node.Node
	latency prometheus.Observer
	queue   chan *parsedFrame
	due     chan struct{} // holds a signal while the queued frames should be checked
	buffers sync.Pool     // of *parsedFrame
	hints   ethtx.HintCache

	// distrusted has the names of the gateways that have sent a false frame. Their frames are checked before they are
	// proposed, so that such a gateway can delay the requests of others only once.
	distrusted sync.Map
}

// NewChecker returns a checker whose queued checks run once Start is called.
func NewChecker(n *node.Node) *Checker {
	return &Checker{
		node:    n,
		latency: n.Latency("keelhaul_sequencer_check_seconds", "Time from a frame's arrival until its senders are checked."),
		queue:   make(chan *parsedFrame, maxUncheckedFrames),
		due:     make(chan struct{}, 1),
		buffers: sync.Pool{New: func() any { return new(parsedFrame) }},
	}
}

// Start starts the goroutines that check the queued frames until ctx ends.
func (c *Checker) Start(ctx context.Context) {
	for range checkers {
		go c.run(ctx)
	}
}

// A parsedFrame has the transactions of a frame that is being checked.
type parsedFrame struct {
	gateway string
	arrived time.Time
	check   *Check
	err     error

	requestCount int
	request      protocol.Request // the last that was read
	txs          []ethtx.Tx
	named        []txNames // one for each of txs
	// needsQuickChain is set if a request has a MaxBlocksAhead of 0, which only a quick chain can meet.
	needsQuickChain bool
	// needsRelease6 and needsRelease7 are set if a request does.
	needsRelease6, needsRelease7 bool
	// takesAnyPenalty is set if a request does.
	takesAnyPenalty bool
}

// txNames are what a gateway says of a transaction.
type txNames struct {
	hash common.Hash
	from common.Address
}

// Receive removes the frames that are known to be false, and starts the checks of the others. It runs on the goroutine
// that reads from the peer. After a removed frame the session's later ones are out of order, so none enters the log.
func (c *Checker) Receive(gateway string, messages []any) []any {
	for i, message := range messages {
		submit, isFrame := message.(*protocol.Submit)
		if !isFrame {
			continue
		}
		f := c.parse(submit.Requests)
		if f.needsRelease6 && !c.HasRelease6.Load() || f.needsRelease7 && !c.HasRelease7.Load() { // An older replica could not read it.
			c.free(f)
			messages[i] = nil
			continue
		}
		f.gateway = gateway
		f.takeHints(submit.Hints)
		f.checkForm(c.node.Net.Current())
		if f.err == nil && f.takesAnyPenalty && !c.HasRelease7.Load() {
			submit.Requests = protocol.WithoutMisjudgedTerms(c.node.Net.Current(), submit.Requests)
		}
		if _, isDistrusted := c.distrusted.Load(gateway); f.err == nil && !isDistrusted {
			unchecked := &UncheckedSubmit{Submit: submit, RequestCount: f.requestCount}
			messages[i], unchecked.Check = unchecked, c.enqueue(f)
			continue
		}
		if c.confirmSenders([]*parsedFrame{f}); !c.finish(f) {
			messages[i] = nil
		}
	}
	return slices.DeleteFunc(messages, func(message any) bool { return message == nil })
}

// enqueue leaves a frame for the next CheckQueued, unless enough work has gathered. It takes over f.
func (c *Checker) enqueue(f *parsedFrame) *Check {
	check := new(Check)
	f.check = check
	isLarge := len(f.txs) >= secp256k1.BackendBatchSizes().ConfirmedShare
	c.queue <- f
	if isLarge || len(c.queue) >= maxUncheckedFrames*3/4 {
		c.CheckQueued()
	}
	return check
}

// CheckQueued starts the check of the queued frames, and must follow the proposal of any of them. All frames of an entry
// together cost about half as much as each by itself, and their check still ends before the commit. It never blocks.
func (c *Checker) CheckQueued() {
	if len(c.queue) > 0 {
		select {
		case c.due <- struct{}{}:
		default:
		}
	}
}

// takeHints gives each transaction its part of a message's hints.
func (f *parsedFrame) takeHints(hints []byte) {
	for i := range f.txs {
		f.txs[i].Hint = ethtx.HintAt(hints, i)
	}
}

// HintsFor returns the hints that have been kept for some transactions, as protocol.Legs carries them.
func (c *Checker) HintsFor(txs [][]byte) []byte { return c.hints.For(txs) }

// findHints gives a frame from the log those of its hints that have been kept.
func (c *Checker) findHints(f *parsedFrame) {
	raws := make([][]byte, len(f.txs))
	for i := range f.txs {
		raws[i] = f.txs[i].Raw
	}
	f.takeHints(c.hints.For(raws))
}

// run checks the queued frames until ctx ends. It takes all that are waiting together, which costs less.
func (c *Checker) run(ctx context.Context) {
	var frames []*parsedFrame
	for {
		select {
		case <-c.due:
			frames = frames[:0]
		case <-ctx.Done():
			return
		}
		for range len(c.queue) {
			select {
			case f := <-c.queue:
				frames = append(frames, f)
			default:
			}
		}
		c.confirmSenders(frames)
		isAwaited := false
		for _, f := range frames {
			check := f.check
			isAwaited = check.End(c.finish(f)) || isAwaited
		}
		if isAwaited { // This thread is awake, so it runs the event loop itself.
			c.node.Do(func(time.Time) {})
		}
	}
}

// finish reports whether a gateway's frame has passed, and frees f.
func (c *Checker) finish(f *parsedFrame) bool {
	defer c.free(f)
	c.latency.Observe(time.Since(f.arrived).Seconds())
	if f.err != nil {
		c.distrusted.Store(f.gateway, true)
		c.node.Logger.Error("dropping a false frame; a gateway is faulty or compromised, and should be removed",
			"gateway", f.gateway, "error", f.err)
	}
	return f.err == nil
}

// Check starts to check the senders in frames from the log, and wakes the node if Check.End says so.
func (c *Checker) Check(frames [][]byte) *Check {
	check := new(Check)
	go func() {
		var parsed []*parsedFrame
		for _, frame := range frames {
			f := c.parse(frame)
			defer c.free(f)
			c.findHints(f)
			parsed = append(parsed, f)
		}
		c.confirmSenders(parsed)
		if check.End(!slices.ContainsFunc(parsed, func(f *parsedFrame) bool { return f.err != nil })) {
			c.node.Wake()
		}
	}()
	return check
}

// parse reads the transactions of all requests in a frame. The frame must end with a whole request, because the leader
// may join it to the next frame, which could complete a request that nobody has checked.
func (c *Checker) parse(frame []byte) *parsedFrame {
	f := c.buffers.Get().(*parsedFrame)
	f.arrived, f.txs, f.named, f.needsQuickChain = time.Now(), f.txs[:0], f.named[:0], false
	f.needsRelease6, f.needsRelease7 = false, false
	f.takesAnyPenalty = false
	in := wire.Reader{Rest: frame}
	for f.requestCount = 0; in.More(); f.requestCount++ {
		if f.requestCount == protocol.MaxFrameRequests {
			f.err = errors.New("a frame has too many requests")
			return f
		}
		protocol.ReadRequest(&in, &f.request)
		f.txs = append(f.txs, f.request.Txs...)
		f.needsQuickChain = f.needsQuickChain || (len(f.request.Txs) > 0 && f.request.MaxBlocksAhead == 0)
		f.needsRelease6 = f.needsRelease6 || f.request.NeedsRelease6()
		f.needsRelease7 = f.needsRelease7 || f.request.NeedsRelease7()
		f.takesAnyPenalty = f.takesAnyPenalty || f.request.TakesAnyPenalty
	}
	for i := range f.txs {
		f.named = append(f.named, txNames{f.txs[i].Hash, f.txs[i].From})
	}
	f.err = in.Err
	return f
}

func (c *Checker) free(f *parsedFrame) {
	clear(f.txs) // This lets the garbage collector free the frame.
	c.buffers.Put(f)
}

// checkForm fails a frame with a transaction that its chain would void, whoever has signed it.
func (f *parsedFrame) checkForm(g *genesis.Genesis) {
	if f.err == nil && f.needsQuickChain && !protocol.HasQuickChain(g, f.txs) {
		f.err = errors.New("a request accepts no block")
	}
	for i := 0; i < len(f.txs) && f.err == nil; i++ {
		if chain := g.ChainByID(f.txs[i].ChainID); chain < 0 {
			f.err = fmt.Errorf("a transaction is for the unknown chain %d", f.txs[i].ChainID)
		} else {
			f.err = f.txs[i].CheckFor(&g.Chains[chain])
		}
	}
}

// confirmSenders fails each frame with a transaction whose hash or sender is not the one that the frame names.
func (c *Checker) confirmSenders(frames []*parsedFrame) {
	count := 0
	for _, f := range frames {
		if f.err != nil {
			f.txs = f.txs[:0]
		}
		count += len(f.txs)
	}
	txs, errs := make([]*ethtx.Tx, 0, count), make([]error, count)
	for _, f := range frames {
		for i := range f.txs {
			txs = append(txs, &f.txs[i])
		}
	}
	ethtx.RecoverInParallel(txs, errs)
	for _, f := range frames {
		c.hints.Keep(f.txs)
		for i := 0; i < len(f.txs) && f.err == nil; i++ {
			tx, named := &f.txs[i], f.named[i]
			if f.err = errs[i]; f.err == nil && named != (txNames{tx.Hash, tx.From}) {
				f.err = fmt.Errorf("the transaction %s of %s is named as %s of %s", tx.Hash, tx.From, named.hash, named.from)
			}
		}
		errs = errs[len(f.txs):]
	}
}
