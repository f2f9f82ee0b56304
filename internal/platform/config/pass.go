package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"sync"
)

var passEncoding = base64.StdEncoding.Strict()

// NodeTokens let a node tell the HTTP requests of gateways and oracles from those of strangers, even at the same address.
//
// A pass is the sender's signature over the receiver's name, followed by the sender's certificate. It is of no use at
// any other node. It travels in the clear, so it earns an allowance and must never earn anything else.
type NodeTokens struct {
	network  *Network
	self     string
	identity *Identity

	made     sync.Map // a madePass for each receiver's host:port
	accepted sync.Map // the Node that showed each pass; a node has only one for this receiver
}

type madePass struct{ receiver, text string }

// NodeTokens returns the passes of the node name.
func (n *Network) NodeTokens(name string) (*NodeTokens, error) {
	identity, err := n.Identity(name)
	if err != nil {
		return nil, err
	}
	return &NodeTokens{network: n, self: name, identity: identity}, nil
}

// For returns the pass for the node that serves HTTP at host:port, or "" if no node does.
func (p *NodeTokens) For(address string) string {
	cached, _ := p.made.Load(address)
	if pass, ok := cached.(madePass); ok && p.network.Locate(pass.receiver).HTTP == address {
		return pass.text
	}
	certificate := p.identity.certificate
	key, isEd25519 := certificate.PrivateKey.(ed25519.PrivateKey)
	for _, node := range p.network.Nodes {
		if isEd25519 && p.network.Locate(node.Name).HTTP == address {
			signature := ed25519.Sign(key, passText(node.Name))
			pass := passEncoding.EncodeToString(append(signature, certificate.Certificate[0]...))
			p.made.Store(address, madePass{node.Name, pass})
			return pass
		}
	}
	return ""
}

// Check returns the gateway or oracle that made a pass for this node.
func (p *NodeTokens) Check(pass string) (sender Node, ok bool) {
	if known, ok := p.accepted.Load(pass); ok {
		sender = known.(Node)
		if p.network.IsRemoved(sender.Name) {
			p.accepted.Delete(pass)
			return Node{}, false
		}
		return sender, true
	}
	raw, err := passEncoding.DecodeString(pass)
	if err != nil || len(raw) < ed25519.SignatureSize {
		return Node{}, false
	}
	signature := raw[:ed25519.SignatureSize]
	certificate, err := x509.ParseCertificate(raw[ed25519.SignatureSize:])
	if err != nil {
		return Node{}, false
	}
	if certificate.CheckSignature(x509.PureEd25519, passText(p.self), signature) != nil {
		return Node{}, false
	}
	sender, err = p.identity.Recognize(certificate)
	if err != nil || sender.Role != Gateway && sender.Role != Oracle {
		return Node{}, false
	}
	p.accepted.Store(pass, sender)
	return sender, true
}

func passText(receiver string) []byte { return fmt.Appendf(nil, "Keelhaul pass for %s", receiver) }
