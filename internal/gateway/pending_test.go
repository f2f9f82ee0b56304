package gateway

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
)

// A send needs that nonce, to tell whether its own transaction may be promised already.
func TestARecoveringSendersNonceComesWithItsRefusal(t *testing.T) {
	reader := outcomeReader{genesis: &genesis.Genesis{Chains: make([]genesis.Chain, 1)}}
	nonce, err := reader.replyTo(&pipeline.Result{
		Tag:     &pipeline.Request{Terms: &protocol.Request{Kind: protocol.KindNonce}},
		Outcome: protocol.Outcome{Refusal: refusal.SenderRecovering, Number: 7},
	})
	if nonce != (senderNonces{next: 7}) || !errors.Is(err, refusal.SenderRecovering) {
		t.Errorf("got %v and %v", nonce, err)
	}
}
