package settlement

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// claimBehindAFlood fills the leader's queue from that many addresses, and fails unless a user's claim is then recorded
// within one round of turns. A member forwards only valid actions, and a signing key can make any number of those. The
// leader does not look into forwarded actions, so any bytes can stand for them here.
func claimBehindAFlood(t *testing.T, addresses, draw uint64) error {
	r := newRig()
	flood := func(from uint64) {
		for i := from; i < from+record.MaxActions; i++ {
			action := fmt.Appendf(nil, "operator's claim %d", i)
			r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: action, Client: 1 + i%addresses})
		}
	}
	claim := []byte("user's claim")
	flood(0)
	r.actions.draw = draw
	r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: claim})
	flood(record.MaxActions)
	r.advance(time.Minute, nil)
	var recorded [][]byte
	for _, b := range r.blocks {
		recorded = append(recorded, b.Body.Actions...)
	}
	if len(recorded) != record.MaxActions {
		t.Fatalf("%d actions are recorded", len(recorded))
	}
	place := slices.IndexFunc(recorded, func(action []byte) bool { return bytes.Equal(action, claim) })
	if place < 0 || place > int(addresses) {
		return errors.New("a user's claim is dropped or waits, behind claims that cost the operator nothing (G37)")
	}
	return nil
}

func TestTheOperatorsClaimsCannotCrowdOutAUsersClaim(t *testing.T) {
	for _, addresses := range []uint64{1, 1000} {
		if err := claimBehindAFlood(t, addresses, 1); err != nil {
			t.Errorf("from %d addresses: %v", addresses, err)
		}
	}
}

// draws is how many of the leader's lots a test tries. A claim's window allows for 150.
const draws = 20

// The flood fills the queue before the user's claim comes, and goes on after it.
func TestTheOperatorsClaimsFromThousandsOfAddressesCannotCrowdOutAUsersClaim(t *testing.T) {
	for draw := range uint64(3) {
		if err := claimBehindAFlood(t, record.MaxActions, 1+draw); err != nil {
			t.Errorf("with draw %d: %v", 1+draw, err)
		}
	}
}

func TestAClaimBehindAFloodFromThousandsOfAddressesNeedsNoRetry(t *testing.T) {
	knownbug.Expect(t, 38, func() (err error) {
		for draw := uint64(1); draw <= draws && err == nil; draw++ {
			err = claimBehindAFlood(t, 2*record.MaxActions, draw)
		}
		return err
	})
}
