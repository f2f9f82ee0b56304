package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/ethereum/go-ethereum/common"
)

// OperatorName names the operator's signing key and certificate, as a node's name does for its own.
const OperatorName = "operator"

const authorityFile = "ca.crt"

// Create writes a new configuration directory. It makes the operator's and the sequencers' signing keys, which
// it enters in g, and a certificate for every node. The authority's key is not kept, so nobody can add a name.
func Create(dir string, g *Genesis, t Topology) (*Network, error) {
	if _, err := os.Stat(filepath.Join(dir, GenesisFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a network; choose another directory", dir)
	}
	files := map[string][]byte{}
	password, err := password()
	if err != nil {
		return nil, err
	}
	addSigner := func(name string) (address common.Address) {
		address, files[keyFile(name, "signer")] = newSigner(password)
		return address
	}
	g.Operator, g.Signers = addSigner(OperatorName), nil
	for _, name := range t.Names(Sequencer) {
		g.Signers = append(g.Signers, addSigner(name))
	}
	if err := errors.Join(g.Validate(), t.Validate(g)); err != nil {
		return nil, err
	}
	issueCertificates(files, t)
	issueHTTPS(files, t)
	files[TopologyFile] = must(toml.Marshal(t))

	if err := os.MkdirAll(filepath.Join(dir, "keys"), 0o700); err != nil {
		return nil, err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			return nil, err
		}
	}
	// The genesis goes last: a directory that has one is complete.
	text := append(must(json.MarshalIndent(g, "", "  ")), '\n')
	if err := os.WriteFile(filepath.Join(dir, GenesisFile), text, 0o644); err != nil {
		return nil, err
	}
	return Load(dir)
}

func issueCertificates(files map[string][]byte, t Topology) {
	// Validity is unbounded, so that a wrong clock cannot cut a node off.
	template := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	}
	newKey := func() ed25519.PrivateKey {
		_, key, _ := ed25519.GenerateKey(nil)
		return key
	}
	authority, authorityKey := template("Keelhaul network"), newKey()
	authority.IsCA, authority.BasicConstraintsValid, authority.KeyUsage = true, true, x509.KeyUsageCertSign
	issue := func(c *x509.Certificate, key ed25519.PrivateKey) []byte {
		der := must(x509.CreateCertificate(rand.Reader, c, authority, key.Public(), authorityKey))
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	files[authorityFile] = issue(authority, authorityKey)
	for _, n := range append([]Node{{Name: OperatorName}}, t.Nodes...) {
		c, key := template(n.Name), newKey()
		c.DNSNames = []string{n.Name}
		files[keyFile(n.Name, "crt")] = issue(c, key)
		files[keyFile(n.Name, "key")] = encodeKey(key)
	}
}

func encodeKey(key any) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// TLS returns the settings with which name proves who it is, and demands the same of the other end.
func (n *Network) TLS(name string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(n.Dir, keyFile(name, "crt")), filepath.Join(n.Dir, keyFile(name, "key")))
	if err != nil {
		return nil, fmt.Errorf("%s's certificate: %w; copy it from where keelhaul init ran", name, err)
	}
	text, err := os.ReadFile(filepath.Join(n.Dir, authorityFile))
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(text) {
		return nil, errors.Join(fmt.Errorf("%s holds no certificate; copy it from where keelhaul init ran", authorityFile), err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert},
		RootCAs: authority, ClientCAs: authority, ClientAuth: tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
	}, nil
}

func keyFile(name, kind string) string { return filepath.Join("keys", name+"."+kind) }

// must is for making and encoding fresh keys, which fails only through a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
