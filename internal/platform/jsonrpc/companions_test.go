package jsonrpc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// floodCompanion makes calls that are beyond their client's rate, gap apart. The Companion takes 25 ms, and gives the time
// at which it began. floodCompanion returns how often it has run.
func floodCompanion(t *testing.T, calls int, gap time.Duration) int64 {
	var runs, replies atomic.Int64
	began := time.Now()
	server := &Server{Methods: Methods{"now": nil}, Companions: Methods{"now": func(context.Context, Params) (any, error) {
		runs.Add(1)
		defer time.Sleep(25 * time.Millisecond)
		return time.Since(began).String(), nil
	}}}
	d := server.newDispatcher(t.Context(), nil)
	for range calls {
		c, sent := &call{message: new(message), method: []byte("now"), isBeyondRate: true}, time.Since(began)
		d.prepare(c)
		c.start(func(result any, err error) {
			text, _ := result.(Encoded)
			if err != nil {
				t.Error(err)
			} else if at, _ := time.ParseDuration(string(text[1 : len(text)-1])); at < sent || at > sent+companionGap {
				t.Errorf("the call of %v got the answer of %v", sent, at)
			}
			replies.Add(1)
		})
		time.Sleep(gap)
	}
	time.Sleep(time.Second)
	if replies.Load() != int64(calls) {
		t.Errorf("%d calls got %d replies", calls, replies.Load())
	}
	return runs.Load()
}

// Guarantees: G44.
func TestAFloodOfCompanionsSharesRunsThatBeginAfterItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if runs := floodCompanion(t, MaxBatch, 0); runs > 2 {
			t.Errorf("a batch took %d runs", runs)
		}
		if runs := floodCompanion(t, 1000, time.Millisecond); runs > 101 {
			t.Errorf("a second of calls took %d runs", runs)
		}
	})
}
