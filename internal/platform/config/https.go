package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"path/filepath"
	"time"
)

// TrustFile holds the self-signed certificates of the gateways that serve TLS, for their clients to trust.
const TrustFile = "gateways.crt"

// issueHTTPS adds to files a self-signed certificate for each gateway that serves TLS. The network's authority does not
// sign these certificates, because a certificate for a host could then impersonate a node with the host's name.
func issueHTTPS(files map[string][]byte, t Topology) {
	for _, n := range t.Nodes {
		if !n.HTTPS {
			continue
		}
		template := &x509.Certificate{
			Subject:   pkix.Name{CommonName: n.Name},
			NotBefore: time.Now().Add(-time.Hour),
			NotAfter:  time.Now().AddDate(2, 0, 0),
		}
		host, _, _ := net.SplitHostPort(n.HTTP)
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = []string{host}
		}
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		cert := encodeCertificate(must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)))
		files[TrustFile] = append(files[TrustFile], cert...)
		files[keyFile(n.Name, "https.crt")] = cert
		files[keyFile(n.Name, "https.key")] = encodeKey(key)
	}
}

// PublicTLS returns the settings with which a node serves its clients, or nil if it serves plain HTTP.
func (n *Network) PublicTLS(node Node) (*tls.Config, error) {
	if !node.HTTPS {
		return nil, nil
	}
	certFile := keyFile(node.Name, "https.crt")
	privateFile := keyFile(node.Name, "https.key")
	cert, err := tls.LoadX509KeyPair(filepath.Join(n.Dir, certFile), filepath.Join(n.Dir, privateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; put a certificate chain for %s in %s and its key in %s, both as PEM",
			err, node.HTTP, certFile, privateFile)
	}
	// HTTP/2 is not offered, because the limits apply to each connection and HTTP/2 puts any number of requests on one.
	return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"http/1.1"}}, nil
}
