package config

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// TrustFile holds the self-signed certificates of the nodes that serve TLS, for their clients to trust.
const TrustFile = "gateways.crt"

// issueHTTPS adds to files a self-signed certificate for each node that serves TLS. The network's authority does not
// sign these certificates, because a certificate for a host could then impersonate a node with the host's name.
func issueHTTPS(files map[string][]byte, t Topology) {
	for _, n := range t.Nodes {
		if !n.HTTPS {
			continue
		}
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		files[keyFile(n.Name, "https.key")] = encodeKey(key)
		certifyHost(files, n, key)
	}
}

// IssueFirstHTTPS generates a node's certificate for HTTPS, unless the configuration directory dir has a certificate or a
// key for that. It reports whether it has.
func IssueFirstHTTPS(dir string, node Node) (isIssued bool, err error) {
	err = EditTopology(dir, func(n *Network) error {
		for _, kind := range []string{"https.crt", "https.key"} {
			if _, err := os.Lstat(filepath.Join(dir, keyFile(node.Name, kind))); !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		isIssued = true
		return n.issueOwnHTTPS(node)
	})
	return isIssued, err
}

// issueOwnHTTPS writes a node's key and certificate for HTTPS, and adds that to the TrustFile.
func (n *Network) issueOwnHTTPS(node Node) error {
	files := map[string][]byte{TrustFile: n.trustedCertificatesExcept(node.Name)}
	issueHTTPS(files, Topology{Nodes: []Node{node}})
	return replaceFiles(n.Dir, files)
}

// certifyHost adds to files a self-signed certificate for the gateway's host, and appends it to the TrustFile there.
func certifyHost(files map[string][]byte, gateway Node, key crypto.Signer) {
	template := &x509.Certificate{
		// Of the trusted certificates with one subject, OpenSSL tries only the first. So no two have the same.
		Subject:   pkix.Name{CommonName: gateway.Name, SerialNumber: rand.Text()},
		NotBefore: time.Now().Add(-time.Hour),
		NotAfter:  time.Now().AddDate(2, 0, 0),
	}
	host, _, _ := net.SplitHostPort(gateway.HTTP)
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	cert := encodeCertificate(must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)))
	files[TrustFile] = append(files[TrustFile], cert...)
	files[keyFile(gateway.Name, "https.crt")] = cert
}

// reissueHTTPS gives a gateway that has moved a certificate for its new host, with the key that it had. A certificate
// that the operator got from an authority is never replaced, so the move fails if that does not name the new host.
func (n *Network) reissueHTTPS(gateway Node) error {
	settings, err := n.PublicTLS(gateway)
	if err != nil {
		return err
	}
	current := settings.Certificates[0]
	host, _, _ := net.SplitHostPort(gateway.HTTP)
	mismatch := current.Leaf.VerifyHostname(host)
	if mismatch == nil {
		return nil
	}
	if !IsGenerated(gateway, current.Leaf) {
		return fmt.Errorf("%w; first put a certificate for %s in %s", mismatch, host, keyFile(gateway.Name, "https.crt"))
	}
	return n.recertify(gateway, &current, n.trustedCertificatesExcept(gateway.Name))
}

// RenewalNotice is how long before a certificate that Keelhaul has made expires the operator is told.
const RenewalNotice = 90 * 24 * time.Hour

// IsGenerated reports whether Keelhaul has made a gateway's certificate for HTTPS.
func IsGenerated(gateway Node, c *x509.Certificate) bool { return c.Issuer.CommonName == gateway.Name }

// IsDueForRenewal reports whether a gateway's certificate for HTTPS expires soon. One from a public authority may last
// only weeks, and is usually renewed when a third of that is left.
func IsDueForRenewal(gateway Node, c *x509.Certificate) bool {
	left := time.Until(c.NotAfter)
	return left < RenewalNotice && (IsGenerated(gateway, c) || left < c.NotAfter.Sub(c.NotBefore)/4)
}

// renewHTTPS replaces a node's generated certificate if that is due, or if another hides it from clients. The old one
// stays trusted, because the gateway serves it until it restarts.
func (n *Network) renewHTTPS(node Node) error {
	settings, _ := n.PublicTLS(node) // A certificate from an authority may be only on its host.
	if settings == nil {
		return nil
	}
	current := &settings.Certificates[0]
	if !IsGenerated(node, current.Leaf) || !(IsDueForRenewal(node, current.Leaf) || n.IsHiddenFromOpenSSL(current.Leaf)) {
		return nil
	}
	return n.recertify(node, current, append(n.trustedCertificatesExcept(node.Name), encodeCertificate(current.Leaf.Raw)...))
}

// IsHiddenFromOpenSSL reports whether the TrustFile has another certificate with the same subject before this one.
// Node.js and Python then reject it.
func (n *Network) IsHiddenFromOpenSSL(c *x509.Certificate) bool {
	text, _ := textfile.Read(filepath.Join(n.Dir, TrustFile)) // A certificate from a public authority needs no such file.
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if first, err := x509.ParseCertificate(block.Bytes); err == nil && bytes.Equal(first.RawSubject, c.RawSubject) {
			return !first.Equal(c)
		}
	}
	return false
}

// recertify gives a gateway a new certificate with the current one's key. The TrustFile gets it after those in trusted.
func (n *Network) recertify(gateway Node, current *tls.Certificate, trusted []byte) error {
	files := map[string][]byte{TrustFile: trusted}
	certifyHost(files, gateway, current.PrivateKey.(crypto.Signer)) // Every key that TLS accepts can sign.
	// The trust file comes first, because a move that is run again after a crash looks only at the gateway's own file.
	if err := replaceFile(filepath.Join(n.Dir, TrustFile), files[TrustFile], 0o600); err != nil {
		return err
	}
	certFile := keyFile(gateway.Name, "https.crt")
	return replaceFile(filepath.Join(n.Dir, certFile), files[certFile], 0o600)
}

// PublicTLS returns the settings with which a node serves its clients, or nil if it serves plain HTTP.
func (n *Network) PublicTLS(node Node) (*tls.Config, error) {
	if !node.HTTPS {
		return nil, nil
	}
	certFile := keyFile(node.Name, "https.crt")
	privateFile := keyFile(node.Name, "https.key")
	cert, err := loadKeyPair(filepath.Join(n.Dir, certFile), filepath.Join(n.Dir, privateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; put a certificate chain for %s in %s and its key in %s, both as PEM",
			err, node.HTTP, certFile, privateFile)
	}
	// HTTP/2 is not offered, because the limits apply to each connection and HTTP/2 puts any number of requests on one.
	return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"http/1.1"}}, nil
}

// LacksHTTPSCertificate reports whether a node is to serve HTTPS, and the directory has no certificate for that.
func (n *Network) LacksHTTPSCertificate(name string) bool {
	node, _ := n.Node(name)
	_, err := os.Lstat(filepath.Join(n.Dir, keyFile(name, "https.crt")))
	return node.HTTPS && errors.Is(err, os.ErrNotExist)
}
