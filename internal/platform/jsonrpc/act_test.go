package jsonrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestOneNodesRefusalDoesNotDenyAnothersCopy(t *testing.T) {
	for _, c := range []struct{ first, second, want error }{
		{refusal.OutcomeUnknown, refusal.BlockFull, refusal.OutcomeUnknown},
		{errors.New("a bug"), refusal.BlockFull, refusal.OutcomeUnknown},
		{refusal.OutcomeUnknown, refusal.NonceTooLow, refusal.NonceTooLow},
		{refusal.Unavailable, refusal.BlockFull, refusal.BlockFull},
		{refusal.BlockFull, nil, refusal.BlockFull},
	} {
		var urls []string
		for _, answer := range []error{c.first, c.second} {
			node := httptest.NewServer(Handler(Methods{"act": func(context.Context, Params) (any, error) { return true, answer }}))
			defer node.Close()
			urls = append(urls, node.URL)
		}
		err := NewHedgedCaller(time.Hour, func() []string { return urls }).Act(t.Context(), refusal.IsForGood, nil, "act")
		if !errors.Is(err, c.want) {
			t.Errorf("after %v and %v: got %v", c.first, c.second, err)
		}
	}
}
