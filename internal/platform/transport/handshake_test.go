package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// isLetIn reports whether the sequencer delivers a message of the gateway, whose TLS settings are changed first.
func isLetIn(t *testing.T, change func(*tls.Config)) bool {
	network, _, inbox := serveSequencer(t)
	gateway := newTransport(t, network, "gateway")
	change(gateway.tls)
	sequencer, _ := network.Node("sequencer")
	conn, err := gateway.dial(t.Context(), sequencer, hello{})
	if err != nil {
		return false
	}
	defer conn.close()
	conn.Write(appendMessage(nil, &protocol.Submit{}))
	closed := make(chan struct{})
	go func() {
		conn.stripes[0].in.Peek(1)
		close(closed)
	}()
	select {
	case <-inbox:
		return true
	case <-closed:
		return false
	}
}

// Each case has a valid certificate, so only the costly part can be the reason for its refusal.
func TestAHandshakeCannotBeMadeCostly(t *testing.T) {
	if !isLetIn(t, func(*tls.Config) {}) {
		t.Fatal("an ordinary handshake fails")
	}
	for name, change := range map[string]func(*tls.Config){
		"a chain of certificates": func(c *tls.Config) {
			c.Certificates[0].Certificate = slices.Repeat(c.Certificates[0].Certificate, 2)
			c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Certificates[0], nil }
		},
		"a slow curve": func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP521} },
		"a long greeting": func(c *tls.Config) {
			c.NextProtos = append(c.NextProtos, slices.Repeat([]string{"padding"}, 4000)...)
		},
	} {
		if isLetIn(t, change) {
			t.Errorf("a handshake with %s succeeds", name)
		}
	}
}

func TestASelfMadeCertificateIsRefused(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	forge := func(c *tls.Config) {
		template := *c.Certificates[0].Leaf
		template.PublicKey, template.SignatureAlgorithm = key.Public(), x509.ECDSAWithSHA256
		der, err := x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
		}
	}
	if isLetIn(t, forge) {
		t.Errorf("a self-made certificate with the name of a %s is accepted", config.Gateway)
	}
}
