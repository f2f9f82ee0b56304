package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"sync"
)

var tokenEncoding = base64.StdEncoding.Strict()

// NodeTokens issues and checks node tokens. A token lets a node distinguish the HTTP requests of gateways and oracles
// from those of unauthenticated clients, even when both come from the same IP address.
//
// A token is the sending node's signature over the receiving node's name, followed by the sending node's certificate.
// The signature covers that name, so no other receiver accepts the token. A token travels unencrypted. An eavesdropper
// could replay it. So it may raise the sending node's limits, but must never authorize anything else.
type NodeTokens struct {
	network  *Network
	self     string
	identity *Identity

	// issued maps each receiver's host:port to an issuedToken.
	issued sync.Map
	// accepted maps each valid token to the Node that sent it. The map stays small, because each node has only one
	// token for this receiver.
	accepted sync.Map
}

type issuedToken struct{ receiver, text string }

// NodeTokens returns the NodeTokens of the named node.
func (n *Network) NodeTokens(name string) (*NodeTokens, error) {
	identity, err := n.Identity(name)
	if err != nil {
		return nil, err
	}
	return &NodeTokens{network: n, self: name, identity: identity}, nil
}

// For returns the token to send to the node that serves HTTP at host:port, or "" if no node does.
func (t *NodeTokens) For(address string) string {
	cached, _ := t.issued.Load(address)
	if token, ok := cached.(issuedToken); ok && t.network.Locate(token.receiver).HTTP == address {
		return token.text
	}
	certificate := t.identity.certificate
	key, isEd25519 := certificate.PrivateKey.(ed25519.PrivateKey)
	for _, node := range t.network.Nodes {
		if isEd25519 && t.network.Locate(node.Name).HTTP == address {
			signature := ed25519.Sign(key, tokenMessage(node.Name))
			token := tokenEncoding.EncodeToString(append(signature, certificate.Certificate[0]...))
			t.issued.Store(address, issuedToken{node.Name, token})
			return token
		}
	}
	return ""
}

// Check returns the gateway or oracle that issued the token. It returns false unless the token is valid for this node.
func (t *NodeTokens) Check(token string) (sender Node, ok bool) {
	if known, ok := t.accepted.Load(token); ok {
		sender = known.(Node)
		if t.IsRevoked(sender.Name) {
			t.accepted.Delete(token)
			return Node{}, false
		}
		return sender, true
	}
	raw, err := tokenEncoding.DecodeString(token)
	if err != nil || len(raw) < ed25519.SignatureSize {
		return Node{}, false
	}
	signature := raw[:ed25519.SignatureSize]
	certificate, err := x509.ParseCertificate(raw[ed25519.SignatureSize:])
	if err != nil {
		return Node{}, false
	}
	if certificate.CheckSignature(x509.PureEd25519, tokenMessage(t.self), signature) != nil {
		return Node{}, false
	}
	sender, err = t.identity.Recognize(certificate)
	// An oracle calls only settlement members, and no other node has a reason to trust it.
	receiver, _ := t.network.Node(t.self)
	maySendTokens := sender.Role == Gateway || (sender.Role == Oracle && receiver.Role == Settlement)
	if err != nil || !maySendTokens {
		return Node{}, false
	}
	t.accepted.Store(token, sender)
	return sender, true
}

// IsRevoked reports whether the tokens of the named node are no longer valid, because it is a removed gateway.
func (t *NodeTokens) IsRevoked(name string) bool { return t.network.IsRemoved(name) }

// tokenMessage returns the message that a token signs. Its wording is part of the protocol.
func tokenMessage(receiver string) []byte { return fmt.Appendf(nil, "Keelhaul pass for %s", receiver) }
