package client

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A gateway closes an address's connections beyond 100, which may leave outcomes unknown. So calls take turns, and
// requestTurns, readTurns, slotTurns and claimTurns add up to 96. The rest is for fetching the network, and for asking
// whether requests wait. The kinds are separate so
// that an outage of the leader, of the oracles or of a chain does not hold up the calls that others answer.
const (
	// requestTurns is how many calls that the leader answers are under way at once: batches of requests, look-ups of
	// receipts, and pending nonces.
	requestTurns = 48
	// nonceTurns is how many of the requestTurns may go to the pending nonces of one chain. These are retried while the
	// chain's accounts are imported, and must then leave turns for the other chains.
	nonceTurns = 32
	// largeTurns is how many of the requestTurns may go to batches that may be too large to give up their turn while they wait.
	largeTurns = 40
	// readTurns is how many reads of the record or of the chains, and reports of conflicts, are under way at once.
	readTurns = 32
	// chainTurns is how many of the readTurns may go to one chain, and streamTurns how many to streams of events.
	chainTurns, streamTurns = 8, 8
	// historyTurns is how many of the readTurns may go to look-ups and statements, which a dead chain can hold up.
	historyTurns = 12
	// slotTurns is how many reads of the slots are under way at once. The gateway answers them by itself.
	slotTurns = 8
)

// A limit says how many of the batches that share its name may be under way at once.
type limit struct {
	name  string
	turns int
}

var requestLimit, readLimit = limit{"requests", requestTurns}, limit{"reads", readTurns}

var historyLimits = []limit{{"history", historyTurns}, readLimit}

// limitsOfRequests returns the limits of a batch of calls that ask for promises.
func limitsOfRequests(calls []*rpcCall) []limit {
	const callBytes, legBytes = 500, 100 // These bound the JSON around the transactions.
	size := len(calls) * callBytes
	for _, c := range calls {
		for _, tx := range c.request.Txs {
			size += 2*int(tx.Size()) + legBytes
		}
	}
	if size > maxSharedBytes {
		return []limit{{"large", largeTurns}, requestLimit}
	}
	return []limit{requestLimit}
}

// A turn is one batch's right to be under way.
type turn struct {
	// needed has a channel for each limit of the batch's method, and taken has those in which the batch has an element.
	needed, taken []chan struct{}
}

func (e *endpoints) newTurn(m method) *turn {
	t := new(turn)
	for _, l := range m.limits {
		turns, _ := e.turns.LoadOrStore(l, make(chan struct{}, l.turns))
		t.needed = append(t.needed, turns.(chan struct{}))
	}
	return t
}

// take waits until the batch has its turn, or ctx ends.
func (t *turn) take(ctx context.Context) {
	for _, turns := range t.needed[len(t.taken):] {
		select {
		case turns <- struct{}{}:
			t.taken = append(t.taken, turns)
		case <-ctx.Done():
			return
		}
	}
}

// leave ends the turn, if the batch has it.
func (t *turn) leave() {
	for _, turns := range t.taken {
		<-turns
	}
	t.taken = nil
}

// whenWanted looks every yieldAfter whether all turns are taken, and then calls yield once. stop ends the context of
// yield, and waits for it. A nil turn is never wanted.
func (t *turn) whenWanted(yield func(context.Context)) (stop func()) {
	if t == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var looking sync.WaitGroup
	looking.Go(func() {
		turns := t.needed[0]
		for rpcclient.Sleep(ctx, yieldAfter); ctx.Err() == nil; rpcclient.Sleep(ctx, yieldAfter) {
			if len(turns) == cap(turns) {
				yield(ctx)
				return
			}
		}
	})
	return func() {
		cancel()
		looking.Wait()
	}
}
