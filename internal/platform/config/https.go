package config

import (
	"crypto"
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
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		files[keyFile(n.Name, "https.key")] = encodeKey(key)
		certifyHost(files, n, key)
	}
}

// certifyHost adds to files a self-signed certificate for the gateway's host, and appends it to the TrustFile there.
func certifyHost(files map[string][]byte, gateway Node, key crypto.Signer) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: gateway.Name},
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
	if wasGenerated := current.Leaf.Issuer.CommonName == gateway.Name; !wasGenerated {
		return fmt.Errorf("%w; first put a certificate for %s in %s", mismatch, host, keyFile(gateway.Name, "https.crt"))
	}
	files := map[string][]byte{TrustFile: n.trustedCertificatesExcept(gateway.Name)}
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
	cert, err := tls.LoadX509KeyPair(filepath.Join(n.Dir, certFile), filepath.Join(n.Dir, privateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; put a certificate chain for %s in %s and its key in %s, both as PEM",
			err, node.HTTP, certFile, privateFile)
	}
	// HTTP/2 is not offered, because the limits apply to each connection and HTTP/2 puts any number of requests on one.
	return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"http/1.1"}}, nil
}
