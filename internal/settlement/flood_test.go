package settlement

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// A member forwards only valid actions, and a signing key can make any number of valid claims. The leader takes
// forwarded actions as they come, so any bytes can stand for them here.
func TestTheOperatorsClaimsCannotCrowdOutAUsersClaim(t *testing.T) {
	r := newRig()
	for i := range record.MaxActions {
		r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: fmt.Appendf(nil, "operator's claim %d", i)})
	}
	claim := []byte("user's claim")
	r.Receive(r.now, "settlement-3", &protocol.ForwardedAction{Action: claim})
	r.advance(time.Minute, nil)
	var recorded [][]byte
	for _, b := range r.blocks {
		recorded = append(recorded, b.Body.Actions...)
	}
	if len(recorded) < record.MaxActions {
		t.Fatalf("only %d actions are recorded", len(recorded))
	}
	knownbug.Expect(t, 38, func() error {
		if !slices.ContainsFunc(recorded, func(action []byte) bool { return bytes.Equal(action, claim) }) {
			return errors.New("a user's claim is dropped behind claims that cost the operator nothing (G37)")
		}
		return nil
	})
}
