package jsonrpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// An acceptingShedder accepts every message that it is shown.
type acceptingShedder struct{ unparsed atomic.Int64 }

func (*acceptingShedder) Accept(ratelimit.Load, int64, int) bool { return true }
func (*acceptingShedder) Started(int64)                          {}
func (s *acceptingShedder) RefusedUnparsed()                     { s.unparsed.Add(1) }

func TestALargeRequestThatGetsNoTurnIsRefusedUnparsed(t *testing.T) {
	shedder, began, mayEnd := new(acceptingShedder), make(chan struct{}), make(chan struct{})
	server := &Server{LoadShedder: shedder, Ordered: map[string]Ordered{
		"slow": func(context.Context, []*fastjson.Value) (Start, error) {
			began <- struct{}{}
			<-mayEnd
			return nil, refusal.BlockFull
		},
		"quick": func(context.Context, []*fastjson.Value) (Start, error) { return nil, refusal.BlockFull },
	}}
	post := func(method string, padding int) string {
		answer := httptest.NewRecorder()
		body := `{"jsonrpc":"2.0","id":1,"method":"` + method + `"}` + strings.Repeat(" ", padding)
		server.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		return answer.Body.String()
	}
	var posting sync.WaitGroup
	for range max(2, runtime.GOMAXPROCS(0)/2) {
		posting.Go(func() { post("slow", largeBytes) })
		<-began
	}
	small, large := post("quick", 0), post("quick", largeBytes)
	close(mayEnd)
	posting.Wait()
	if !strings.Contains(small, "block_full") || !strings.Contains(large, "overloaded") || shedder.unparsed.Load() != 1 {
		t.Errorf("a small request got %s, and a large one %s", small, large)
	}
}
