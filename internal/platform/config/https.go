package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"time"
)

// TrustFile holds the certificates that Create made for the gateways that serve TLS, for their clients to trust.
const TrustFile = "gateways.crt"

// issueHTTPS gives each such gateway a certificate that it signs itself. One from the network's authority could
// pass for that of a node which is named like the host.
func issueHTTPS(files map[string][]byte, t Topology) {
	for _, n := range t.Nodes {
		if !n.HTTPS {
			continue
		}
		c := &x509.Certificate{Subject: pkix.Name{CommonName: n.Name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(2, 0, 0)}
		if host, _, _ := net.SplitHostPort(n.HTTP); net.ParseIP(host) != nil {
			c.IPAddresses = []net.IP{net.ParseIP(host)}
		} else {
			c.DNSNames = []string{host}
		}
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, c, c, key.Public(), key))})
		files[keyFile(n.Name, "https.crt")], files[TrustFile] = cert, append(files[TrustFile], cert...)
		files[keyFile(n.Name, "https.key")] = encodeKey(key)
	}
}

// PublicTLS returns the settings with which a node serves its clients, or nil if it serves plain HTTP.
func (n *Network) PublicTLS(node Node) (*tls.Config, error) {
	if !node.HTTPS {
		return nil, nil
	}
	certFile, privateFile := keyFile(node.Name, "https.crt"), keyFile(node.Name, "https.key")
	cert, err := tls.LoadX509KeyPair(filepath.Join(n.Dir, certFile), filepath.Join(n.Dir, privateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; put a certificate chain for %s in %s and its key in %s, both as PEM", err, node.HTTP, certFile, privateFile)
	}
	// Limits are by connection, and HTTP/2 would put any number of requests on one.
	return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"http/1.1"}}, nil
}
