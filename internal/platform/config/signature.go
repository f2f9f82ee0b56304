package config

import (
	"crypto/ed25519"
	"crypto/x509"
)

// Sign returns this identity's certificate, and its signature of text. The text must begin with words that name its
// purpose, so that it cannot be taken for a part of a TLS handshake, which the same key signs.
func (id *Identity) Sign(text []byte) (certificate, signature []byte) {
	own := &id.current().certificate
	return own.Certificate[0], ed25519.Sign(own.PrivateKey.(ed25519.PrivateKey), text)
}

// SignerOf checks the results of another node's Sign, and returns that node.
func (id *Identity) SignerOf(text, certificate, signature []byte) (Node, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err == nil {
		err = parsed.CheckSignature(x509.PureEd25519, text, signature)
	}
	if err != nil {
		return Node{}, err
	}
	return id.Recognize(parsed)
}
