package devnet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAFaultThatMeetsADyingNodeIsPostedLater(t *testing.T) {
	for name, linger := range map[string]int{"reset": 0, "closed": -1} {
		dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				_ = conn.(*net.TCPConn).SetLinger(linger)
				_ = conn.Close()
			}
		}))
		defer dying.Close()
		m := &member{Node: Node{URL: dying.URL}, faults: []*Fault{{Do: stall}}}
		m.process, _ = inspect(os.Getpid())
		n := &Network{Config: new(config.Network)}
		n.setMembers([]*member{m})
		if err := n.postFault(t.Context(), m); err != nil || m.posted.Stall {
			t.Errorf("after a connection that was %s, the fault counts as posted: %v; error: %v", name, m.posted.Stall, err)
		}
	}
}
