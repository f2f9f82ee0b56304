package ratelimit

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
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
	self     config.Node
	identity *config.Identity
	settings *tls.Config
}

// AcceptNodes lets the network's other nodes use mutual TLS on the port of self, whose identity that is. Call it before
// Serve.
func (g *PortGuard) AcceptNodes(self config.Node, identity *config.Identity) {
	g.nodes = &nodePort{self, identity, identity.TLS()}
}

// isFromNode reports whether a greeting is like those of package nodecall. A host may be named like its node, so the
// name alone does not tell.
func (p *nodePort) isFromNode(hello *tls.ClientHelloInfo) bool {
	return hello.ServerName == p.self.Name && len(hello.SupportedProtos) == 0 &&
		!slices.Contains(hello.SupportedVersions, tls.VersionTLS12)
}

// negotiate returns c itself if the client speaks plain HTTP, and otherwise the TLS connection on top of c. A client
// that is no node gets the settings in public, unless those are nil.
func (c *conn) negotiate(public *tls.Config) (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(c.Conn, first); err != nil {
		return nil, err
	}
	c.unread = first
	if first[0] != tlsHandshakeRecord {
		c.isPlain = true
		return c, nil
	}
	port := c.guard.nodes
	limited := &handshakeLimit{conn: c, left: HandshakeBytes}
	records, settings := &recordCounter{Conn: limited}, port.settings
	secure := tls.Server(records, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if public != nil && !port.isFromNode(hello) {
			settings = public
		}
		return settings, nil
	}})
	if err := c.handshake(secure); err != nil {
		return nil, err
	}
	limited.isLifted = true
	if settings == public {
		return records.charging(secure), nil
	}
	caller, err := port.identity.Recognize(secure.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	// No other node has a reason to call much, so any other stays within the limits of its address.
	switch isAtMember := port.self.Role == config.Settlement; {
	case caller.Role == config.Gateway || (caller.Role == config.Oracle && isAtMember):
		c.caller = caller
		c.countForNode(caller.Name)
	case caller.Role == config.ChainRole && isAtMember: // One that waits to be listed answers as a witness here.
		c.chain = caller
	default:
		return secure, nil
	}
	go func() {
		if port.identity.AwaitRevocation(c.ctx, secure) {
			c.abort()
		}
	}()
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
	case securedConn:
		return guarded(c.records)
	case *recordCounter:
		return guarded(c.Conn)
	case *handshakeLimit:
		return c.conn
	}
	return accepted.(*conn)
}

// IsPlain reports whether a request has come without TLS to a port that accepts nodes.
func IsPlain(r *http.Request) bool {
	c, isGuarded := r.Context().Value(connKey{}).(*conn)
	return isGuarded && c.isPlain
}
