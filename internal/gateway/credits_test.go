package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// honoredIn8 is a verdict of settlement block 8.
var honoredIn8 = json.RawMessage(`{"status":"honored","settlementBlock":"0x8"}`)

func TestAVerdictIsShownOnceItsPaymentCanBeSpent(t *testing.T) {
	for method, params := range map[string]string{
		"keelhaul_getVerdict": `[]`, "keelhaul_getVerdicts": `[]`, "keelhaul_getEvents": `["verdicts",{"from":"0x8"}]`,
	} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := newTestNetwork(t)
			leader := &fakeLeader{epoch: 1}
			leader.credited.Store(7)
			began := time.Now()
			time.AfterFunc(maxCreditWait, func() { leader.credited.Store(8) })
			s.startLeader("sequencer-1", leader)
			s.serve("oracle-1", jsonrpc.Methods{method: func(context.Context, jsonrpc.Params) (any, error) {
				if method == "keelhaul_getEvents" {
					return map[string]any{"items": []any{honoredIn8}, "next": api.Cursor{}}, nil
				}
				return honoredIn8, nil
			}})
			answer := s.post("/", method, params)
			if answer.Error != nil || time.Since(began) < maxCreditWait {
				t.Errorf("the answer came before the leader had credited the block: %v", answer.Error)
			}
		})
	}
}

// awaitVerdict returns how long honoredIn8 is held back, if the leader credited block 7 that long ago, and credits
// block 8 after the given delay.
func awaitVerdict(t *testing.T, ago, delay time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		w := creditWatch{blockTime: time.Second}
		began := time.Now()
		w.note(began.Add(-ago), 7)
		defer time.AfterFunc(delay, func() { w.note(time.Now(), 8) }).Stop()
		w.await(t.Context(), honoredIn8)
		took = time.Since(began)
	})
	return took
}

func TestAVerdictWaitsOnlyForALeaderThatFollowsSettlement(t *testing.T) {
	for _, c := range []struct{ ago, delay, want time.Duration }{
		{time.Second, 100 * time.Millisecond, 100 * time.Millisecond},
		{0, time.Hour, maxCreditWait},
		{time.Minute, time.Hour, 0},
	} {
		if took := awaitVerdict(t, c.ago, c.delay); took != c.want {
			t.Errorf("%+v: the verdict waited for %v", c, took)
		}
	}
}

func TestAnHonoredPaymentCanBeSpentAtALeaderThatIsBehind(t *testing.T) {
	const delay = 3 * time.Second
	knownbug.Expect(t, 357, func() error {
		if awaitVerdict(t, time.Second, delay) < delay {
			return errors.New("the verdict is shown while the leader would refuse to spend the payment")
		}
		return nil
	})
}
