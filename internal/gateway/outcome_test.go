package gateway

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestAWalletGetsOneSuccessForOnePayment(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	s.serve("ferrow", jsonrpc.Methods{
		"eth_blockNumber": func(context.Context, jsonrpc.Params) (any, error) { return "0x0", nil },
	})
	params := "[" + quoted(txtest.Transfer(ferrow, 0)) + "]"
	if first := s.post("/chain/ferrow", "eth_sendRawTransaction", params); first.Error != nil {
		t.Fatal(first.Error)
	}
	second := s.post("/chain/ferrow", "eth_sendRawTransaction", params)
	if second.Error == nil || !errors.Is(second.Error, refusal.AlreadyKnown) {
		t.Errorf("the same transaction then got %s, %v", second.Result, second.Error)
	}
}

func TestARepeatCostsItsSenderNothingAtAGatewayThatHasSeenNoPromise(t *testing.T) {
	h := newHarness()
	h.senderLimits = ratelimit.NewSenders(1)
	now := time.Now()
	h.chargeSender(now, &pipeline.Result{
		Tag:     &pipeline.Request{Terms: &protocol.Request{Txs: make([]ethtx.Tx, 1)}},
		Outcome: protocol.Outcome{IsRepeat: true, Number: 5, Statement: []byte{1}},
	})
	if !h.senderLimits.Allow(now, common.Address{}) {
		t.Error("the repeat has used up the sender's rate")
	}
}

func TestARefusalSaysWhatCanBeChanged(t *testing.T) {
	r := outcomeReader{genesis: genesis.Default(time.Now()), slots: []protocol.OpenSlot{{Closure: protocol.MembersLackSpace}}}
	for hint, outcome := range map[string]protocol.Outcome{
		"no fee buys a penalty above " + r.genesis.MaxPenalty.Dec(): {Refusal: refusal.PenaltyTooLow},
		"members are too full":          {Refusal: refusal.ChainLagging},
		"the sender of txs[2]":          {Refusal: refusal.NonceTooHigh, Leg: 2},
		"an earlier leg of the request": {Refusal: refusal.NonceTooLow, Leg: 1},
	} {
		if err := r.refusal(&outcome); !strings.Contains(err.Error(), hint) {
			t.Errorf("%q does not say %q", err, hint)
		}
	}
}
