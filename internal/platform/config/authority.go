package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// One certificate authority signs for the operator and for every node. Its key is kept with the operator's keys, and is
// shipped to no host.
//
// A network of release 1 has two other authorities. The key of one was discarded, and its certificates name no role.
// The other's certificates identify a gateway and nothing else. Both are trusted until the operator revokes them.
const (
	// authorityFile holds the certificates of the trusted authorities, oldest first.
	authorityFile = "ca.crt"
	// authorityName and gatewayAuthorityName are the common names of the authorities whose keys are kept.
	authorityName, gatewayAuthorityName = "Keelhaul authority", "Keelhaul gateways"
	// authorityKind and gatewayAuthorityKind are the suffixes of the files that hold those keys.
	authorityKind, gatewayAuthorityKind = "authority.key", "gateways.key"
	// certificateYears is how long the certificate of a node or of the operator is valid.
	certificateYears = 5
)

// An authority is a certificate authority with its private key.
type authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// certificateTemplate returns a certificate that has always been valid, so that a slow clock cannot disconnect a node.
func certificateTemplate(name string, until time.Time) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Unix(0, 0), NotAfter: until}
}

func newAuthority(name string) authority {
	public, key, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := certificateTemplate(name, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	template.IsCA = true
	template.BasicConstraintsValid = true
	template.KeyUsage = x509.KeyUsageCertSign
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, key))
	return authority{must(x509.ParseCertificate(der)), key}
}

// issue adds to files a new key and a certificate for a node, or for the operator, which has no role. The certificate's
// generation is above after. It is the time of issue if it can be, so that it rises in a restored directory too.
func (a authority) issue(files map[string][]byte, owner Node, after uint64) {
	public, key, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := certificateTemplate(owner.Name, time.Now().AddDate(certificateYears, 0, 0))
	template.DNSNames = []string{owner.Name}
	template.Subject.SerialNumber = strconv.FormatUint(max(after+1, uint64(time.Now().Unix())), 10)
	if owner.Role != "" {
		template.Subject.OrganizationalUnit = []string{string(owner.Role)}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, a.certificate, public, a.key))
	files[keyFile(owner.Name, "crt")] = encodeCertificate(der)
	files[keyFile(owner.Name, "key")] = encodeKey(key)
}

// generationOf returns the number that orders the certificates of one name. It is 0 for a certificate of release 1.
func generationOf(certificate *x509.Certificate) uint64 {
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64)
	return generation
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// issueCertificates creates the authority, and adds to files a certificate for the operator and for each node.
func issueCertificates(files map[string][]byte, t Topology, password string) {
	issuer := newAuthority(authorityName)
	files[authorityFile] = encodeCertificate(issuer.certificate.Raw)
	files[keyFile(OperatorName, authorityKind)] = encrypt(encodeKey(issuer.key), password)
	for _, owner := range t.certificateOwners() {
		issuer.issue(files, owner, 0)
	}
}

// certificateOwners returns the nodes and the operator.
func (t *Topology) certificateOwners() []Node {
	return append(slices.Clone(t.Nodes), Node{Name: OperatorName})
}

// authorities are the certificates in authorityFile.
type authorities []*x509.Certificate

func (n *Network) readAuthorities() (authorities, error) {
	text, err := textfile.Read(filepath.Join(n.Dir, authorityFile))
	if err != nil {
		return nil, fmt.Errorf("%w; copy it from where keelhaul init ran", err)
	}
	var der []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		der = append(der, block.Bytes...)
	}
	certificates, err := x509.ParseCertificates(der)
	if err != nil || len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no authority's certificate; copy it from where keelhaul init ran", authorityFile)
	}
	return certificates, nil
}

func (n *Network) writeAuthorities(trusted authorities) error {
	return replaceFile(filepath.Join(n.Dir, authorityFile), trusted.encode(), 0o600)
}

func (all authorities) encode() (text []byte) {
	for _, certificate := range all {
		text = append(text, encodeCertificate(certificate.Raw)...)
	}
	return text
}

func (all authorities) has(name string) bool {
	return slices.ContainsFunc(all, func(c *x509.Certificate) bool { return c.Subject.CommonName == name })
}

// HasAuthority reports whether the network has an authority for all roles, which one of release 1 lacks at first.
func (n *Network) HasAuthority() bool {
	trusted, _ := n.readAuthorities()
	return trusted.has(authorityName)
}

// issuerFor returns the authority that signs for a new node of a role. A network of release 1 gets a new authority,
// unless the node is a gateway, which then needs no file to be shipped to the other hosts.
func (n *Network) issuerFor(role Role) (authority, error) {
	trusted, err := n.readAuthorities()
	switch {
	case err != nil:
		return authority{}, err
	case trusted.has(authorityName):
		return n.readAuthority(trusted, authorityKind)
	case role == Gateway:
		return n.readAuthority(trusted, gatewayAuthorityKind)
	}
	return n.addAuthority()
}

// readAuthority reads the key of one of the trusted authorities. Only the operator has it.
func (n *Network) readAuthority(trusted authorities, kind string) (authority, error) {
	path := filepath.Join(n.Dir, keyFile(OperatorName, kind))
	text, err := textfile.Read(path)
	if err != nil {
		return authority{}, fmt.Errorf("%w; issue certificates where keelhaul init ran or, if that key is not there "+
			"either, make a new one with keelhaul key authority", err)
	}
	if json.Valid(text) {
		password, err := readPassword()
		if err != nil {
			return authority{}, err
		}
		if text, err = decrypt(text, password); err != nil && !errors.Is(err, errNotAKey) {
			return authority{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	var parsed any
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ = x509.ParsePKCS8PrivateKey(block.Bytes) // A damaged key is nil, and is reported below.
	}
	for _, certificate := range trusted {
		if key, ok := parsed.(ed25519.PrivateKey); ok && key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
			return authority{certificate, key}, nil
		}
	}
	return authority{}, fmt.Errorf("%s is not the key of an authority in %s; restore it from a backup, or make a new "+
		"one with keelhaul key authority", path, authorityFile)
}

// AddAuthority gives the configuration directory dir a new authority, which signs all later certificates. The earlier
// authorities stay trusted until RevokeEarlierCertificates.
func AddAuthority(dir string) error {
	return EditTopology(dir, func(n *Network) error {
		_, err := n.addAuthority()
		return err
	})
}

func (n *Network) addAuthority() (authority, error) {
	if _, err := os.Stat(filepath.Join(n.Dir, keyFile(OperatorName, "crt"))); err != nil {
		return authority{}, fmt.Errorf("%w; change certificates where keelhaul init ran, and ship them from there", err)
	}
	trusted, err := n.readAuthorities()
	if err != nil {
		return authority{}, err
	}
	password, err := readPassword()
	if err != nil {
		return authority{}, err
	}
	added := newAuthority(authorityName)
	key := map[string][]byte{keyFile(OperatorName, authorityKind): encrypt(encodeKey(added.key), password)}
	if err := replaceFiles(n.Dir, key); err != nil {
		return authority{}, err
	}
	return added, n.writeAuthorities(append(trusted, added.certificate))
}
