package jsonrpc

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestPollsThatHaveUsedUpTheirTimeStillWaitForTheRateLimit(t *testing.T) {
	limits := config.DefaultTuning().Limits
	limits.AddressRate = 10
	poll := paced(func(context.Context, Params) (any, error) { return true, nil }, MaxPollWait)
	server := &http.Server{Handler: Handler(Methods{"polls": func(ctx context.Context, _ Params) (_ any, err error) {
		late := context.WithValue(ctx, arrivalKey{}, time.Now().Add(-MaxPollWait))
		for i := int64(0); i < limits.AddressRate && err == nil; i++ {
			_, err = poll(late, nil)
		}
		return true, err
	}})}
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go ratelimit.NewPortGuard(limits, nil).Serve(server, listener, nil)
	if err := Call(t.Context(), "http://"+listener.Addr().String(), nil, "polls"); err != nil {
		t.Error(err)
	}
}
