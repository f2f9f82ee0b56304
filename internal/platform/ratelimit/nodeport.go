package ratelimit

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	// tlsHandshakeRecord is the first byte of every TLS connection. No HTTP request begins with it.
	tlsHandshakeRecord = 0x16
	// greetingTimeout is how long a client may take for its first byte and its handshake, or for a request's headers.
	greetingTimeout = 10 * time.Second
	// HandshakeBytes is the most that is read of a TLS handshake from a client that claims to be a node. A node sends about
	// 2 KiB, and TLS alone would parse 256 KiB of certificates.
	HandshakeBytes = 8 << 10
)

// A nodePort is what a guard needs to recognize other nodes.
type nodePort struct {
	role     config.Role
	identity *config.Identity
	settings *tls.Config
}

// AcceptNodes lets the network's other nodes use mutual TLS on a port that otherwise speaks plain HTTP. The role and the
// identity are this node's. Call it before Serve.
func (g *PortGuard) AcceptNodes(role config.Role, identity *config.Identity) {
	g.nodes = &nodePort{role, identity, identity.TLS()}
}

// negotiate returns c itself if the client speaks plain HTTP, and otherwise the TLS connection on top of c.
func (c *conn) negotiate() (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(c.Conn, first); err != nil {
		return nil, err
	}
	c.unread = first
	if first[0] != tlsHandshakeRecord {
		return c, nil
	}
	port := c.guard.nodes
	limited := &handshakeLimit{conn: c, left: HandshakeBytes}
	secure := tls.Server(limited, port.settings)
	if err := c.handshake(secure); err != nil {
		return nil, err
	}
	limited.isLifted = true
	caller, err := port.identity.Recognize(secure.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	// No other node has a reason to call, so any other stays within the limits of its address.
	if caller.Role == config.Gateway || (caller.Role == config.Oracle && port.role == config.Settlement) {
		c.caller = caller
		c.countForNode(caller.Name)
		go func() {
			if port.identity.AwaitRevocation(c.ctx, secure) {
				c.abort()
			}
		}()
	}
	return secure, nil
}

// A handshakeLimit is a connection of which only so many bytes may be read, until the limit is lifted.
type handshakeLimit struct {
	*conn
	left     int
	isLifted bool
}

func (h *handshakeLimit) Read(p []byte) (int, error) {
	if h.isLifted {
		return h.conn.Read(p)
	}
	if h.left == 0 {
		return 0, errors.New("the handshake is too long")
	}
	n, err := h.conn.Read(p[:min(len(p), h.left)])
	h.left -= n
	return n, err
}

// guarded returns the connection that a guard has let in, from beneath any TLS.
func guarded(accepted net.Conn) *conn {
	switch c := accepted.(type) {
	case *tls.Conn:
		return guarded(c.NetConn())
	case *handshakeLimit:
		return c.conn
	}
	return accepted.(*conn)
}
