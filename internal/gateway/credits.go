package gateway

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// maxCreditWait is how long a verdict waits for the leader at the most. At full load, the book takes about two thirds of
// a second to credit the payments of one settlement block.
const maxCreditWait = time.Second

// A creditWatch holds a verdict back until the leader has credited the payments that became final with it. The oracles
// hear of a settlement block sooner than the book does, so whoever spent an honored payment at once would be refused for
// lack of funds. The zero value holds nothing back.
type creditWatch struct {
	// blockTime is the time between two settlement blocks.
	blockTime time.Duration
	newest    atomic.Pointer[creditedBlock]
}

// A creditedBlock is a settlement block whose payments the leader has credited.
type creditedBlock struct {
	number uint64
	// overdueAt is when the leader no longer counts as following settlement, unless it has credited another block.
	overdueAt  time.Time
	superseded chan struct{}
}

// note takes the field Credited of the leader's heartbeat. Only one goroutine may call it.
func (w *creditWatch) note(now time.Time, number uint64) {
	old := w.newest.Load()
	if number == 0 || old != nil && old.number == number {
		return
	}
	w.newest.Store(&creditedBlock{number, now.Add(w.blockTime + maxCreditWait), make(chan struct{})})
	if old != nil {
		close(old.superseded)
	}
}

// block returns the newest settlement block that the leader is known to have credited, or 0.
func (w *creditWatch) block() uint64 {
	if b := w.newest.Load(); b != nil {
		return b.number
	}
	return 0
}

// await waits until the leader has credited the settlementBlock of an encoded verdict, or list of verdicts. It does not
// wait for a leader that is overdue, because verdicts must not depend on the sequencers.
func (w *creditWatch) await(ctx context.Context, verdict []byte) {
	var judged struct{ SettlementBlock hexutil.Uint64 }
	if json.Unmarshal(verdict, &judged) != nil {
		return // It has not been judged.
	}
	ctx, cancel := context.WithTimeout(ctx, maxCreditWait)
	defer cancel()
	for b := w.newest.Load(); b != nil && b.number < uint64(judged.SettlementBlock); b = w.newest.Load() {
		isSuperseded := false
		fairqueue.Wait(ctx, func() {
			select {
			case <-b.superseded:
				isSuperseded = true
			case <-time.After(time.Until(b.overdueAt)):
			case <-ctx.Done():
			}
		})
		if !isSuperseded {
			return
		}
	}
}

// holdingBack returns a method that answers like a relayed read of verdicts, after await.
func (w *creditWatch) holdingBack(read jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		result, err := read(ctx, p)
		if err == nil {
			w.await(ctx, result.(jsonrpc.Encoded))
		}
		return result, err
	}
}
