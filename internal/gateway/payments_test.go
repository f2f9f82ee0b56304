package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestAWalletGetsOneSuccessForOnePayment(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, block: 1 << 20})
	params := "[" + quoted(txtest.Transfer(ferrow, 0)) + "]"
	if first := s.post("/chain/ferrow", "eth_sendRawTransaction", params); first.Error != nil {
		t.Fatal(first.Error)
	}
	second := s.post("/chain/ferrow", "eth_sendRawTransaction", params)
	if second.Error == nil || !errors.Is(second.Error, refusal.AlreadyKnown) {
		t.Errorf("the same transaction then got %s, %v", second.Result, second.Error)
	}
}

// repeated returns the result of a request that was sent again after a failover, and found promise 5.
func repeated(p *payment) *forwarder.Result[replyTarget] {
	return &forwarder.Result[replyTarget]{
		Tag: replyTarget{payment: p}, WasResent: true,
		Outcome: protocol.Outcome{IsRepeat: true, Number: 5, Statement: []byte{1}},
	}
}

func TestTheGatewaysOwnResendIsOneSuccessToo(t *testing.T) {
	var tracker paymentTracker
	original, concurrent, later := new(payment), new(payment), new(payment)
	tracker.begin(original)
	tracker.begin(concurrent)
	tracker.end(repeated(original))
	tracker.end(repeated(concurrent))
	tracker.begin(later)
	tracker.end(repeated(later))
	if isAlreadyKnown(repeated(original)) {
		t.Error("the call that won the promise is told that it is already known")
	}
	if !isAlreadyKnown(repeated(concurrent)) || !isAlreadyKnown(repeated(later)) {
		t.Error("a second call is a success")
	}
	if len(tracker.underWay) > 0 {
		t.Errorf("%d transactions are left", len(tracker.underWay))
	}
}

func TestARepeatCostsItsSenderNothingAtAGatewayThatHasSeenNoPromise(t *testing.T) {
	h := newHarness()
	h.senderLimits = ratelimit.NewSenders(1)
	now := time.Now()
	h.chargeSender(now, repeated(nil))
	if !h.senderLimits.Allow(now, common.Address{}) {
		t.Error("the repeat has used up the sender's rate")
	}
}
