package config

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// revocationCheckInterval is how often the certificate of an open connection's peer is checked again.
const revocationCheckInterval = 500 * time.Millisecond

// An Identity is what a node or the operator needs to authenticate itself and its peers. It follows its files, so
// certificates and authorities change with no restart.
type Identity struct {
	network *Network
	name    string

	mu     sync.Mutex
	readAt time.Time    // readAt is when the files were last read.
	latest *credentials // latest is what they held when they were last valid.
}

// credentials are the content of an Identity's files.
type credentials struct {
	certificate tls.Certificate
	authorities authorities
	// forDiallers holds all authorities, and forServers all but the one that signs only for gateways.
	forDiallers, forServers *x509.CertPool
}

// Identity reads the certificate and the key of the named node, or of the operator.
func (n *Network) Identity(name string) (*Identity, error) {
	first, err := n.readCredentials(name)
	if err != nil {
		return nil, err
	}
	return &Identity{network: n, name: name, readAt: time.Now(), latest: first}, nil
}

// loadKeyPair is tls.LoadX509KeyPair for files in any encoding that an editor saves.
func loadKeyPair(certPath, keyPath string) (tls.Certificate, error) {
	certificate, certErr := textfile.Read(certPath)
	key, keyErr := textfile.Read(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (n *Network) readCredentials(name string) (*credentials, error) {
	certPath := filepath.Join(n.Dir, keyFile(name, "crt"))
	keyPath := filepath.Join(n.Dir, keyFile(name, "key"))
	certificate, err := loadKeyPair(certPath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("%s's certificate: %w; copy it from where keelhaul init ran", name, err)
	}
	trusted, err := n.readAuthorities()
	if err != nil {
		return nil, err
	}
	c := &credentials{certificate, trusted, x509.NewCertPool(), x509.NewCertPool()}
	for _, authority := range trusted {
		c.forDiallers.AddCert(authority)
		if authority.Subject.CommonName != gatewayAuthorityName {
			c.forServers.AddCert(authority)
		}
	}
	return c, nil
}

// current returns what the files held at most a second ago. It ignores files that do not fit together, because someone
// may be in the middle of copying them.
func (id *Identity) current() *credentials {
	id.mu.Lock()
	defer id.mu.Unlock()
	if time.Since(id.readAt) >= reloadInterval {
		id.readAt = time.Now()
		c, err := id.network.readCredentials(id.name)
		if err == nil && c.authorities.issuerOf(c.certificate.Leaf) != nil {
			id.latest = c
		}
	}
	return id.latest
}

// issuerOf returns the authority that a certificate names as its issuer, or nil. It checks no signature.
func (all authorities) issuerOf(certificate *x509.Certificate) *x509.Certificate {
	for _, authority := range all {
		if bytes.Equal(authority.SubjectKeyId, certificate.AuthorityKeyId) {
			return authority
		}
	}
	return nil
}

// A CertificateStatus describes the files that an Identity uses.
type CertificateStatus struct {
	// Generation orders the certificates of one name.
	Generation uint64    `json:"generation"`
	Expires    time.Time `json:"expires"`
	// Authorities is a digest of the trusted authorities.
	Authorities string `json:"authorities"`
}

// Status describes the files that the identity now uses.
func (id *Identity) Status() CertificateStatus {
	c := id.current()
	return CertificateStatus{generationOf(c.certificate.Leaf), c.certificate.Leaf.NotAfter, c.authorities.digest()}
}

// AuthoritiesDigest returns CertificateStatus.Authorities for the directory's files, or "" if they cannot be read.
func (n *Network) AuthoritiesDigest() string {
	trusted, err := n.readAuthorities()
	if err != nil {
		return ""
	}
	return trusted.digest()
}

func (all authorities) digest() string {
	digest := sha256.Sum256(all.encode())
	return fmt.Sprintf("%x", digest[:8])
}

// TLS returns the settings for mutual TLS with this identity. A server may keep them, but a dialler must ask again for
// each connection. A revoked certificate is refused during the handshake, so that its owner's log shows the failure.
//
// A stranger must not be able to make a handshake costly. So only the fast curves are offered, and verifyPeer checks
// the dialler's certificate, for which package tls would try up to 100 signatures of issuers that the dialler supplies.
func (id *Identity) TLS() *tls.Config {
	c := id.current()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		Certificates:                []tls.Certificate{c.certificate},
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &id.current().certificate, nil },
		RootCAs:                     c.forServers,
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

// Recognize returns the name and the role of a certificate's owner. The operator has a name and no role. A certificate
// states the role, so its owner need not be in this node's network.toml.
func (id *Identity) Recognize(certificate *x509.Certificate) (Node, error) {
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: id.current().forDiallers})
	if err != nil {
		return Node{}, err
	}
	owner := Node{Name: certificate.Subject.CommonName}
	listed, isListed := id.network.find(owner.Name)
	isKnown := isListed || owner.Name == OperatorName
	switch root := chains[0][len(chains[0])-1]; {
	case root.Subject.CommonName == gatewayAuthorityName:
		owner.Role = Gateway
	case len(certificate.Subject.OrganizationalUnit) > 0:
		owner.Role = Role(certificate.Subject.OrganizationalUnit[0])
	case isKnown:
		owner.Role = listed.Role
	default:
		return Node{}, fmt.Errorf("%q is not in %s", owner.Name, TopologyFile)
	}
	if isKnown && owner.Role != listed.Role {
		return Node{}, fmt.Errorf("%q has a %s's certificate, and the name of another node", owner.Name, owner.Role)
	}
	if id.isRevoked(certificate) {
		return Node{}, fmt.Errorf("%s has been removed, or this certificate of it has been revoked", owner.Name)
	}
	return owner, nil
}

// isRevoked reports whether a certificate that was once recognized has lost its validity since.
func (id *Identity) isRevoked(certificate *x509.Certificate) bool {
	applies := func(revocation string) bool { return revokes(revocation, certificate) }
	isDistrusted := id.current().authorities.issuerOf(certificate) == nil
	return isDistrusted || time.Now().After(certificate.NotAfter) || slices.ContainsFunc(id.network.Removed(), applies)
}

// AwaitRevocation waits until the certificate of a connection's peer is no longer valid, and reports whether that
// happened before ctx ended.
func (id *Identity) AwaitRevocation(ctx context.Context, conn *tls.Conn) bool {
	certificate := conn.ConnectionState().PeerCertificates[0]
	return await(ctx, func() bool { return id.isRevoked(certificate) })
}

// AwaitRenewal is AwaitRevocation, but also returns once this identity has another certificate.
func (id *Identity) AwaitRenewal(ctx context.Context, conn *tls.Conn) bool {
	own, peers := id.current().certificate.Leaf, conn.ConnectionState().PeerCertificates[0]
	return await(ctx, func() bool { return id.isRevoked(peers) || !own.Equal(id.current().certificate.Leaf) })
}

func await(ctx context.Context, hasHappened func() bool) bool {
	ticker := time.NewTicker(revocationCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return false
		}
		if hasHappened() {
			return true
		}
	}
}
