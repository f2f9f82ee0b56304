package config

import (
	"maps"
	"net/url"
	"slices"
	"sync/atomic"
)

// AddresseeParameter is the query parameter with which an HTTP request names the node that it is meant for. Another node
// does not answer it. An old network.toml may give an address that now belongs to another chain, or another network,
// whose answers would be taken for those of the node that was there.
const AddresseeParameter = "node"

// AnyGateway is a name that no node can have, and to which all gateways of a network answer.
const AnyGateway = "any_gateway"

// Addressee returns the value of AddresseeParameter for the named node of this network.
func (n *Network) Addressee(name string) string { return name + "." + n.Genesis.Hash().Hex() }

// AddresseeQuery returns the part of a URL's query that names the node.
func (n *Network) AddresseeQuery(name string) string {
	query := url.Values{AddresseeParameter: {n.Addressee(name)}}
	if name == AnyGateway {
		maps.Copy(query, n.GatewayQuery)
	}
	return query.Encode()
}

// CallURL returns a function that gives the current URL for JSON-RPC calls that only the named node may answer.
func (n *Network) CallURL(name string) func() string {
	query := "/?" + n.AddresseeQuery(name)
	return func() string { return n.Locate(name).URL() + query }
}

// CallURLs is CallURL for all current nodes of a role other than Gateway.
func (n *Network) CallURLs(role Role) func() []string {
	return n.callURLs(func(t *Topology) []string { return t.Names(role) })
}

// ChainURLs is CallURL for a chain's own node, and then for its standby while it has one.
func (n *Network) ChainURLs(chain string) func() []string {
	return n.callURLs(func(t *Topology) []string { return t.NodesOfChain(chain) })
}

func (n *Network) callURLs(namesIn func(*Topology) []string) func() []string {
	type urlsIn struct {
		topology *Topology
		urls     []string
	}
	var cache atomic.Pointer[urlsIn]
	return func() []string {
		cached := cache.Load()
		if current := n.CurrentTopology(); cached == nil || cached.topology != current {
			cached = &urlsIn{topology: current}
			for _, name := range namesIn(current) {
				cached.urls = append(cached.urls, n.CallURL(name)())
			}
			cache.Store(cached)
		}
		return slices.Clone(cached.urls)
	}
}
