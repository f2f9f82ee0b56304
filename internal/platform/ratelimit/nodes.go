package ratelimit

import (
	"encoding/hex"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// The headers of a request from one node to another.
const (
	passHeader       = "Keelhaul-Pass"
	clientHeader     = "Keelhaul-Client"     // the address or API key for which a gateway relays
	connectionHeader = "Keelhaul-Connection" // tells that client's connections apart, which share its turns
)

// passes are those of the node that this process runs. They are nil in any other program.
var passes atomic.Pointer[config.NodeTokens]

// UseNodeTokens makes this process show its passes in Introduce, and makes its gates accept those of other nodes.
func UseNodeTokens(p *config.NodeTokens) { passes.Store(p) }

// AddNodeToken tells the node that gets a request which node sends it, and for which client, if its context has one.
// Without that, a gateway would be one address there, whose allowance any of its users could spend.
func AddNodeToken(r *http.Request) {
	own := passes.Load()
	if own == nil {
		return
	}
	pass := own.For(r.URL.Host)
	if pass == "" {
		return
	}
	r.Header.Set(passHeader, pass)
	if c := Of(r.Context()); c != nil {
		r.Header.Set(clientHeader, c.name())
		r.Header.Set(connectionHeader, strconv.FormatUint(flowOf(c.account, c.conn).Connection, 16))
	}
}

func (c *Client) name() string {
	if c.key != nil {
		return c.key.name
	}
	return hex.EncodeToString(c.conn.subscriber[:])
}

// nodeClient returns the client of a request that has a valid pass, or nil.
//
// A node has no limit on its rate or its connections, because a gateway has applied both to its users already. A
// relayed call takes memory as its user would. A node's own calls take it from a pool that no client can touch.
func (g *PortGuard) nodeClient(r *http.Request, conn *conn) *Client {
	pass, own := r.Header.Get(passHeader), passes.Load()
	// No node opens a WebSocket. A pass is checked only as one opens, so its allowance would outlast a gateway's removal.
	isUpgrade := r.Header.Get("Upgrade") != ""
	if pass == "" || own == nil || isUpgrade {
		return nil
	}
	node, ok := own.Check(pass)
	if !ok {
		return nil
	}
	conn.place.end()
	user := r.Header.Get(clientHeader)
	account, memory := g.behindNodes.slot("node "+node.Name), g.nodeMemory
	if user != "" && node.Role == config.Gateway {
		account, memory = g.behindNodes.slot("user "+user), g.memory
	}
	c := g.newClient(conn, account, memory)
	c.viaNode = true
	c.relayedConnection = r.Header.Get(connectionHeader)
	return c
}
