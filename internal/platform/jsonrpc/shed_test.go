package jsonrpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

type refusingShedder struct{ acceptingShedder }

func (*refusingShedder) Accept(ratelimit.Load, int64, int) bool { return false }

func TestAFloodsRefusalsAreWrittenTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, conn := scripted(t, echo)
		k.server.LoadShedder = new(refusingShedder)
		for id := range 5 {
			must(t, k.dispatchInline([]byte(echoCall(id, "a"))))
			time.Sleep(time.Millisecond)
		}
		early := len(conn.frames())
		time.Sleep(shedDelay)
		if all := len(conn.frames()); early != 0 || all != 5 {
			t.Errorf("%d refusals were written at once, and %d in all", early, all)
		}
	})
}
