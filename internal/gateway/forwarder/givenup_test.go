package forwarder

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A gateway's tags are pointers, so it cannot be asked about a request that the Forwarder no longer has.
//
// Guarantees: G19.
func TestThePromiseOfAWaitThatWasGivenUpIsIgnored(t *testing.T) {
	knownbug.Expect(t, 2740, func() (err error) {
		h := newHarness()
		h.receive("a", forwardertest.LeaderHeartbeat(1))
		h.submit(1, 0)
		frame := h.answerLast(protocol.Outcome{WaitMs: 1000, Number: 7})
		h.wait(UnknownAfter + sweepInterval)
		if len(h.results) != 1 {
			t.Fatal("the wait was not given up")
		}
		h.AwaitedChains = func(uint64) protocol.ChainFilter {
			err = errors.New("the Forwarder asked about a tag that it does not have")
			return 0
		}
		statement := wire.AppendStatement(nil, &promise.Promise{Legs: []promise.Leg{{ChainID: 1}}})
		answer := endOfWait(frame, 7, protocol.Outcome{Statement: statement})
		answer.MayBeUndelivered = true
		h.receive("a", answer)
		return err
	})
}
