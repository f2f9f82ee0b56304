package ratelimit

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// TrustProxies makes the limits on rates and memory count each request from these addresses against the client that the proxy
// names. A proxy must limit its clients' connections itself. It applies to new connections.
func (g *PortGuard) TrustProxies(proxies []netip.Addr) { g.proxies.Store(&proxies) }

func (g *PortGuard) isProxy(ip net.IP) bool {
	proxies := g.proxies.Load()
	return proxies != nil && slices.ContainsFunc(*proxies, func(proxy netip.Addr) bool { return ip.Equal(proxy.AsSlice()) })
}

// addressOf returns the key and the principal of the address that a request is charged to. Only the last entry of X-Forwarded-For
// is the proxy's own word, since a client can send the others.
func (g *PortGuard) addressOf(r *http.Request, c *conn) ([16]byte, *principal) {
	if !c.isProxy {
		return c.addressKey, c.address
	}
	key, forwarded := c.addressKey, strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	if ip := net.ParseIP(strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:])); ip != nil {
		key = addressKey(ip)
	}
	return key, g.addresses.slot(key)
}
