package ratelimit

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Guarantees: G44.
func TestClientsBehindAListedProxyHaveLimitsOfTheirOwn(t *testing.T) {
	for proxy, isListed := range map[string]bool{"127.0.0.1": true, "127.0.0.9": false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		limits := config.DefaultLimits()
		limits.AddressConnections = 2
		guard := NewGatewayGuard(limits, nil)
		guard.TrustProxies([]netip.Addr{netip.MustParseAddr(proxy)})
		clients := make(chan *Client, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { clients <- Of(r.Context()) })}
		go guard.Serve(server, listener, nil)
		defer server.Close()

		principals, names := map[any]bool{}, map[string]bool{}
		for i, client := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.1", "2001:db8::1"} {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			if status := statusOf(conn, "POST /", fmt.Sprintf("X-Forwarded-For: 198.51.100.%d, %s\r\n", i, client)); status != http.StatusOK {
				t.Fatalf("request %d gets %d", i, status)
			}
			c := <-clients
			principals[c.flow.Client], names[c.name()] = true, true
			defer conn.Close()
			if !isListed {
				conn.Close()
			}
		}
		if want := map[bool]int{true: 3, false: 1}[isListed]; len(names) != want || (len(principals) > 1) != isListed {
			t.Errorf("with the proxy %s, there are %d principals, and the clients are %v", proxy, len(principals), names)
		}
		if open := guard.Connections().Used; isListed && open != 4 {
			t.Errorf("the proxy has %d connections", open)
		}
	}
}
