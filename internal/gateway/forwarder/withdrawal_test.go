package forwarder

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAWaitingRequestIsWithdrawnWhenItsClientLeaves(t *testing.T) {
	h := newHarness()
	h.receive("a", &protocol.Heartbeat{Epoch: 1, Leading: true})
	h.submit(1, 0)
	h.answerLast(protocol.Outcome{WaitMs: 8000, Number: 7})
	sent := len(h.sent)
	h.IsAbandoned = func(*uint64) bool { return true }
	h.Tick(h.now)
	h.flush()
	knownbug.Expect(t, 1589, func() error {
		if len(h.sent) == sent {
			return errors.New("the leader is not told, and may admit the request 8 s later")
		}
		return nil
	})
}
