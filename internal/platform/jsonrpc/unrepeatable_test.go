package jsonrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

func TestAnUnrepeatableCallThatHasRunIsNotRefusedForLackOfRoom(t *testing.T) {
	poll := func(context.Context, Params) (any, error) { return strings.Repeat("0", 33<<20), nil }
	server := httptest.NewServer(&Server{Methods: Methods{"poll": poll}, Unrepeatable: map[string]bool{"poll": true}})
	defer server.Close()
	answers, err := rpcclient.Transport(rpcclient.Direct).Batch(t.Context(), server.URL, "poll", [][]any{{}, {}})
	must(t, err)
	lost := 0
	for _, a := range answers {
		if a.Error != nil {
			if lost++; !errors.Is(a.Error, refusal.OutcomeUnknown) {
				t.Errorf("a poll whose changes are gone got %v", a.Error)
			}
		}
	}
	if lost == 0 {
		t.Error("there was room for both results")
	}
}
