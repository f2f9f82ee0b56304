package query

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestAMisspeltOptionOfAPageIsRefused(t *testing.T) {
	for text, want := range map[string]error{`{"offset":"0x1"}`: nil, `{"ofset":"0x1"}`: refusal.Malformed} {
		var asked *page
		if err := (jsonrpc.Params{[]byte(text)}).Bind(&asked); !errors.Is(err, want) {
			t.Errorf("%s got %v", text, err)
		}
	}
}
