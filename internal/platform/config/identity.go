package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// A network has two certificate authorities. The nodes' authority signs for the operator and for every node except
// the gateways. Its key is discarded, so nobody can add such a node later. The key of the gateways' authority is kept
// with the operator's keys, and a certificate from that authority identifies a gateway and nothing else.
const (
	// authorityFile holds the certificate of the nodes' authority, followed by that of the gateways' authority.
	authorityFile = "ca.crt"
	// gatewayAuthorityKind is the suffix of the file that holds the key of the gateways' authority.
	gatewayAuthorityKind = "gateways.key"
)

// An authority is a certificate authority with its private key.
type authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// certificateTemplate returns a certificate that is valid at all times, so that a wrong clock cannot disconnect a node.
func certificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
}

func newAuthority(name string) authority {
	public, key, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := certificateTemplate(name)
	template.IsCA = true
	template.BasicConstraintsValid = true
	template.KeyUsage = x509.KeyUsageCertSign
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, key))
	return authority{must(x509.ParseCertificate(der)), key}
}

// issue adds a key and a certificate for name to files.
func (a authority) issue(files map[string][]byte, name string) {
	public, key, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := certificateTemplate(name)
	template.DNSNames = []string{name}
	der := must(x509.CreateCertificate(rand.Reader, template, a.certificate, public, a.key))
	files[keyFile(name, "crt")] = encodeCertificate(der)
	files[keyFile(name, "key")] = encodeKey(key)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// issueCertificates creates both authorities, and adds to files a certificate for the operator and for each node.
func issueCertificates(files map[string][]byte, t Topology, password string) {
	nodes := newAuthority("Keelhaul network")
	gateways := newAuthority("Keelhaul gateways")
	files[authorityFile] = encodeCertificate(nodes.certificate.Raw)
	files[authorityFile] = append(files[authorityFile], encodeCertificate(gateways.certificate.Raw)...)
	files[keyFile(OperatorName, gatewayAuthorityKind)] = encrypt(encodeKey(gateways.key), password)
	nodes.issue(files, OperatorName)
	for _, n := range t.Nodes {
		if n.Role == Gateway {
			gateways.issue(files, n.Name)
		} else {
			nodes.issue(files, n.Name)
		}
	}
}

// readAuthorities returns the certificates of the two authorities.
func (n *Network) readAuthorities() (nodes, gateways *x509.Certificate, err error) {
	text, err := os.ReadFile(filepath.Join(n.Dir, authorityFile))
	if err != nil {
		return nil, nil, fmt.Errorf("%w; copy it from where keelhaul init ran", err)
	}
	var der []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		der = append(der, block.Bytes...)
	}
	certificates, err := x509.ParseCertificates(der)
	if err != nil || len(certificates) != 2 {
		return nil, nil, fmt.Errorf(
			"%s does not hold the certificates of two authorities; copy it from where keelhaul init ran", authorityFile)
	}
	return certificates[0], certificates[1], nil
}

// An Identity is what a node or the operator needs to authenticate itself and its peers.
type Identity struct {
	network          *Network
	certificate      tls.Certificate
	nodeAuthority    *x509.CertPool
	bothAuthorities  *x509.CertPool
	gatewayAuthority *x509.Certificate
}

// Identity reads the certificate and the key of the named node, or of the operator.
func (n *Network) Identity(name string) (*Identity, error) {
	certPath := filepath.Join(n.Dir, keyFile(name, "crt"))
	keyPath := filepath.Join(n.Dir, keyFile(name, "key"))
	certificate, err := tls.LoadX509KeyPair(certPath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("%s's certificate: %w; copy it from where keelhaul init ran", name, err)
	}
	nodes, gateways, err := n.readAuthorities()
	if err != nil {
		return nil, err
	}
	id := &Identity{network: n, certificate: certificate, nodeAuthority: x509.NewCertPool(), gatewayAuthority: gateways}
	id.nodeAuthority.AddCert(nodes)
	id.bothAuthorities = id.nodeAuthority.Clone()
	id.bothAuthorities.AddCert(gateways)
	return id, nil
}

// TLS returns the settings for mutual TLS with this identity. The gateways' authority is trusted only for the end that
// dials. A removed gateway is refused during the handshake, so that the gateway's own log shows the failure.
//
// A stranger must not be able to make a handshake costly. So only the fast curves are offered, and verifyPeer checks
// the dialler's certificate, for which package tls would try up to 100 signatures of issuers that the dialler supplies.
func (id *Identity) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		Certificates:                []tls.Certificate{id.certificate},
		RootCAs:                     id.nodeAuthority,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            id.verifyPeer,
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}

// verifyPeer accepts only a single certificate that one of the network's authorities has signed.
func (id *Identity) verifyPeer(state tls.ConnectionState) error {
	if count := len(state.PeerCertificates); count != 1 {
		return fmt.Errorf("the peer sent %d certificates, and a node has one", count)
	}
	_, err := id.Recognize(state.PeerCertificates[0])
	return err
}

// Recognize returns the name and the role of a certificate's owner. The operator has a name and no role. A gateway need
// not be in this node's network.toml, so that gateways can be added while the network runs.
func (id *Identity) Recognize(certificate *x509.Certificate) (Node, error) {
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: id.bothAuthorities})
	if err != nil {
		return Node{}, err
	}
	name := certificate.Subject.CommonName
	node, listed := id.network.Node(name)
	isListedNonGateway := listed && node.Role != Gateway
	isNonGateway := name == OperatorName || isListedNonGateway
	root := chains[0][len(chains[0])-1]
	if !root.Equal(id.gatewayAuthority) {
		if !isNonGateway {
			return Node{}, fmt.Errorf("%q is not in %s", name, TopologyFile)
		}
		return Node{Name: name, Role: node.Role}, nil
	}
	if isNonGateway {
		return Node{}, fmt.Errorf("%q has a gateway's certificate, and the name of another node", name)
	}
	if id.network.IsRemoved(name) {
		return Node{}, fmt.Errorf("the gateway %s has been removed", name)
	}
	return Node{Name: name, Role: Gateway}, nil
}
