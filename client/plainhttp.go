package client

import (
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A Client takes the signers, the domain and the prices from its gateways. So over plain HTTP, anyone on the way could forge a
// receipt that verifies. promise/testdata/urls.json has the cases, which the SDK shares.

// localSuffixes are the top-level domains that the Internet's DNS does not have.
var localSuffixes = []string{"localhost", "local", "internal", "lan", "test", "invalid"}

// sharedAddresses are those of carriers' and overlay networks, which the Internet does not route.
var sharedAddresses = netip.MustParsePrefix("100.64.0.0/10")

// isExposed reports whether calls to a URL may cross the Internet without TLS.
func isExposed(u *url.URL) bool {
	if u.Scheme != "http" {
		return false
	}
	host := strings.ToLower(strings.TrimSuffix(u.Hostname(), "."))
	if ip, err := netip.ParseAddr(host); err == nil {
		ip = ip.Unmap()
		return !ip.IsLoopback() && !ip.IsUnspecified() && !ip.IsPrivate() && !ip.IsLinkLocalUnicast() && !sharedAddresses.Contains(ip)
	}
	dot := strings.LastIndex(host, ".")
	return dot >= 0 && !slices.Contains(localSuffixes, host[dot+1:])
}

// acceptsExposure reports whether a URL that the user has given says that plain HTTP is meant.
func acceptsExposure(u *url.URL) bool { return u.Query().Has("insecure") }

// checkNotExposed refuses the gateways' URLs if one is exposed, and does not say so.
func checkNotExposed(gateways []string) error {
	for _, address := range gateways {
		if u, err := url.Parse(address); err == nil && isExposed(u) && !acceptsExposure(u) {
			return fmt.Errorf("%w: %s is plain HTTP beyond a private network, so anyone on the way could forge receipts; "+
				"use https, or accept that with ?insecure at the URL's end", ErrMalformed, rpcclient.Origin(address))
		}
	}
	return nil
}
