package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
)

func nonceErrand(arrived time.Time) *errand {
	e := newErrand(&protocol.Request{Kind: protocol.KindNonce})
	e.arrived = arrived
	return e
}

func TestOneTurnRefusesAllThatWaitedTooLongWithoutRecoveringIt(t *testing.T) {
	var passed []*errand
	l := line{pass: func(turn []*errand) { passed = append(passed, turn...) }}
	const overdue = 3 * maxTurn
	for range overdue {
		// Recovery would fail on this transaction, with another reason.
		e := newErrand(&protocol.Request{Kind: protocol.KindPromise, Txs: make([]ethtx.Tx, 1)})
		e.arrived = time.Now().Add(-maxLineWait)
		l.waiting = append(l.waiting, e)
	}
	l.waiting = append(l.waiting, nonceErrand(time.Now().Add(time.Hour)))

	l.passTurn()
	if len(passed) != overdue+1 {
		t.Fatalf("%d of %d errands were passed on", len(passed), overdue+1)
	}
	for _, e := range passed[:overdue] {
		if !errors.Is(e.err, refusal.Overloaded) || e.data != nil {
			t.Fatalf("an overdue errand has the error %v and %d bytes to forward", e.err, len(e.data))
		}
	}
	if last := passed[overdue]; last.err != nil || last.data == nil {
		t.Fatalf("the errand behind them has the error %v and %d bytes to forward", last.err, len(last.data))
	}
}

func TestTheWaitInLineCountsTowardsTheTimeLimits(t *testing.T) {
	for reason, limit := range map[refusal.Reason]time.Duration{refusal.Unavailable: forwarder.UnavailableAfter, refusal.OutcomeUnknown: forwarder.UnknownAfter} {
		d := newDesk()
		if reason == refusal.OutcomeUnknown {
			d.Receive(d.now, "a", leading(1))
		}
		e := nonceErrand(d.now.Add(-time.Second))
		recoverSenders([]*errand{e})
		d.submitTurn([]*errand{e})
		d.Forwarder.Flush(d.now)

		due := e.arrived.Add(limit)
		d.Tick(due)
		results := d.Forwarder.Flush(due)
		if len(results) != 1 || results[0].Outcome.Refusal != reason {
			t.Errorf("%v after the request arrived, the results are %v, want %s", limit, results, reason.String())
		}
	}
}
