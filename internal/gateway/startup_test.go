package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestANewGatewayHoldsCallsUntilItIsReadyButOnlyBriefly(t *testing.T) {
	for _, readyAfter := range []time.Duration{0, 200 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			began, served := time.Now(), time.Duration(-1)
			isReady := func() bool { return time.Since(began) >= readyAfter }
			serve := func(http.ResponseWriter, *http.Request) { served = time.Since(began) }
			holdUntilReady(isReady, http.HandlerFunc(serve)).ServeHTTP(nil, nil)
			if want := min(readyAfter, startupHold); served != want {
				t.Errorf("a gateway that is ready after %s served a call after %s, want %s", readyAfter, served, want)
			}
		})
	}
}
