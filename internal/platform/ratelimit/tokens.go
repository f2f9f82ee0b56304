package ratelimit

import (
	"encoding/hex"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// These headers are set on an HTTP request from one node to another.
const (
	// tokenHeader carries the node token, which proves which node sends the request.
	tokenHeader = "Keelhaul-Pass"
	// clientHeader names the address or API key for which a gateway relays the request.
	clientHeader = "Keelhaul-Client"
	// connectionHeader tells that client's connections apart, so that they share the client's turns fairly.
	connectionHeader = "Keelhaul-Connection"
)

// revocationCheckInterval is how often another node's connection is checked for having a revoked token.
const revocationCheckInterval = time.Second

// nodeTokens makes and checks the tokens of the node that this process runs. It is nil in any other program.
var nodeTokens atomic.Pointer[config.NodeTokens]

// UseNodeTokens makes this process send its tokens in AddNodeToken, and makes its port guards accept the tokens of
// other nodes.
func UseNodeTokens(p *config.NodeTokens) { nodeTokens.Store(p) }

// AddNodeToken adds headers that tell the receiving node which node sends the request, and for which client, if the
// request's context has one. Without them, the receiver would see a gateway as one address, whose allowance any of the
// gateway's users could spend. AddNodeToken reports whether this process has a token for the receiver.
func AddNodeToken(r *http.Request) bool {
	own := nodeTokens.Load()
	if own == nil {
		return false
	}
	token := own.For(r.URL.Host)
	if token == "" {
		return false
	}
	r.Header.Set(tokenHeader, token)
	if c := Of(r.Context()); c != nil {
		r.Header.Set(clientHeader, c.name())
		r.Header.Set(connectionHeader, strconv.FormatUint(flowOf(c.principal, c.conn).Connection, 16))
	}
	return true
}

// name returns the value of clientHeader for a call that is relayed for the client.
func (c *Client) name() string {
	if c.key != nil {
		return "key " + c.key.id
	}
	return hex.EncodeToString(c.conn.addressKey[:])
}

// nodeClient returns the client of a request that has a valid node token, or nil.
//
// A node has no limit on its rate, because a gateway has applied that limit to its users already. A relayed call takes
// memory as its user would. A node's connections, and the memory of its own calls, come from pools that only nodes use.
func (g *PortGuard) nodeClient(r *http.Request, conn *conn) *Client {
	token := r.Header.Get(tokenHeader)
	own := nodeTokens.Load()
	// No node opens a WebSocket. A token would be checked only when the WebSocket opens, so its allowance would outlast
	// the removal of a gateway.
	isUpgrade := r.Header.Get("Upgrade") != ""
	if token == "" || own == nil || isUpgrade {
		return nil
	}
	node, ok := own.Check(token)
	if !ok {
		return nil
	}
	if conn.nodeSlot.principal == nil {
		conn.countForNode(node.Name)
		go conn.abortAtRevocation(own, node.Name)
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
	c.relayedConnection = r.Header.Get(connectionHeader)
	return c
}

// abortAtRevocation closes the connection, with its calls in progress, once the named node's token has been revoked. It
// returns early if the connection closes.
func (c *conn) abortAtRevocation(tokens *config.NodeTokens, name string) {
	for c.ctx.Err() == nil {
		if tokens.IsRevoked(name) {
			c.abort()
		}
		select {
		case <-time.After(revocationCheckInterval):
		case <-c.ctx.Done():
		}
	}
}
