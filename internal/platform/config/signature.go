package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Sign returns this identity's certificate, and its signature of text. The text must begin with words that name its
// purpose, so that it cannot be taken for a part of a TLS handshake, which the same key signs.
func (id *Identity) Sign(text []byte) (certificate, signature []byte) {
	own := &id.current().certificate
	return own.Certificate[0], ed25519.Sign(own.PrivateKey.(ed25519.PrivateKey), text)
}

// SignerOf checks the results of another node's Sign, and returns that node.
func (id *Identity) SignerOf(text, certificate, signature []byte) (Node, error) {
	parsed, err := checkSigned(text, certificate, signature)
	if err != nil {
		return Node{}, err
	}
	return id.Recognize(parsed)
}

// ErrNoSigner is wrapped by the error of PastSignerOf for a signature that does not count.
var ErrNoSigner = errors.New("not signed by a node of " + TopologyFile)

// PastSignerOf is SignerOf for what a stopped disk holds. It needs no key, and the certificate may have expired since. But its
// owner must be in network.toml. If only the certificate does not count, the error comes with the name and the role that it claims.
func (n *Network) PastSignerOf(text, certificate, signature []byte) (Node, error) {
	trusted, err := n.readAuthorities()
	if err != nil {
		return Node{}, err
	}
	parsed, err := checkSigned(text, certificate, signature)
	if err != nil {
		return Node{}, fmt.Errorf("%w: %w", ErrNoSigner, err)
	}
	name, roles, issuer := parsed.Subject.CommonName, parsed.Subject.OrganizationalUnit, trusted.issuerOf(parsed)
	owner, isListed := n.Node(name)
	claimed := Node{Name: name, Role: owner.Role}
	if len(roles) > 0 {
		claimed.Role = Role(roles[0])
	}
	switch {
	case issuer == nil || issuer.Subject.CommonName == gatewayAuthorityName || parsed.CheckSignatureFrom(issuer) != nil:
		return claimed, fmt.Errorf("%w: no present authority has issued the certificate of %q", ErrNoSigner, name)
	case !isListed || claimed.Role != owner.Role:
		return claimed, fmt.Errorf("%w: %q is not listed in that role", ErrNoSigner, name)
	case slices.ContainsFunc(n.Removed(), func(revocation string) bool { return revokes(revocation, parsed) }):
		return claimed, fmt.Errorf("%w: that certificate of %s has been revoked", ErrNoSigner, name)
	}
	return owner, nil
}

func checkSigned(text, certificate, signature []byte) (*x509.Certificate, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, err
	}
	return parsed, parsed.CheckSignature(x509.PureEd25519, text, signature)
}
