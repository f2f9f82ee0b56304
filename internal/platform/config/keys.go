package config

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"

	"github.com/BurntSushi/toml"
	"github.com/ethereum/go-ethereum/common"
)

// OperatorName takes the place of a node's name in the operator's certificate and in the names of its key files.
const OperatorName = "operator"

// Create writes a new configuration directory. It generates signing keys for the operator and the sequencers, and
// stores their addresses in g. It also issues a certificate for every node.
func Create(dir string, g *genesis.Genesis, t Topology) (*Network, error) {
	if _, err := os.Stat(filepath.Join(dir, GenesisFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a network; choose another directory", dir)
	}
	files := map[string][]byte{}
	password, err := readPassword()
	if err != nil {
		return nil, err
	}
	addSigner := func(name string) (address common.Address) {
		address, files[keyFile(name, "signer")] = newSigner(password)
		return address
	}
	g.Operator = addSigner(OperatorName)
	g.Signers = nil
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
	// The genesis is written last, so a directory that has a genesis is complete.
	text := append(must(json.MarshalIndent(g, "", "  ")), '\n')
	if err := os.WriteFile(filepath.Join(dir, GenesisFile), text, 0o644); err != nil {
		return nil, err
	}
	return Load(dir)
}

func encodeKey(key any) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// keyFile returns the path of a key or a certificate, relative to the configuration directory.
func keyFile(name, kind string) string { return filepath.Join("keys", name+"."+kind) }

// must panics on an error. It is for generating and encoding new keys, which can fail only through a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
