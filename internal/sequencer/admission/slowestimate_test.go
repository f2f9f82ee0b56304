package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAnEstimateDoesNotOutlastTheWaitForItsNonce(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(spend{from: 1, nonce: 1}))
	w.pass(4000) // The estimate of nonce 0 waits for a slot.
	w.send(w.call(spend{from: 1}))
	w.pass(1)
	knownbug.Expect(t, 2126, func() error { return errorOf(w.outcomes[0]) })
}
