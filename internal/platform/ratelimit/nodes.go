package ratelimit

import (
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// These headers are set on an HTTP request from one node to another.
const (
	// clientHeader names the address or API key for which a gateway relays the request.
	clientHeader = "Keelhaul-Client"
	// connectionHeader tells that client's connections apart, so that they share the client's turns fairly.
	connectionHeader = "Keelhaul-Connection"
)

// NameClient adds headers that tell the receiving node for which client a request is relayed, if the request's context
// has one. Without them, any of a gateway's users could spend what the receiver allows the gateway.
func NameClient(r *http.Request) {
	if c := Of(r.Context()); c != nil {
		r.Header.Set(clientHeader, c.name())
		r.Header.Set(connectionHeader, fmt.Sprintf("%016x", c.flow.Connection))
	}
}

// name returns the value of clientHeader for a call that is relayed for the client.
func (c *Client) name() string {
	if c.key != nil {
		return "key " + c.key.id
	}
	return hex.EncodeToString(c.addressKey[:])
}

// nodeClient returns the client of a request that comes from another node, or nil.
//
// A node has no limit on its rate, because a gateway has applied that limit to its users already. A relayed call takes
// memory as its user would. A node's connections, and the memory of its own calls, come from pools that only nodes use.
func (g *PortGuard) nodeClient(r *http.Request, conn *conn) *Client {
	node := conn.caller
	if node.Name == "" {
		return nil
	}
	user := r.Header.Get(clientHeader)
	principal := g.nodePrincipals.slot("node " + node.Name)
	memory := g.nodeMemory
	if user != "" && node.Role == config.Gateway {
		principal = g.nodePrincipals.slot("user " + user)
		memory = g.memory
	}
	c := g.newClient(conn, principal, memory)
	c.viaNode = true
	if relayed := r.Header.Get(connectionHeader); relayed != "" {
		c.flow.Connection = maphash.String(flowSeed, relayed)
	}
	return c
}
