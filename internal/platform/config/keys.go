package config

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"

	"github.com/BurntSushi/toml"
	"github.com/ethereum/go-ethereum/common"
)

// OperatorName takes the place of a node's name in the operator's certificate and in the names of its key files.
const OperatorName = "operator"

// keysDir is the subdirectory that holds the keys and their certificates.
const keysDir = "keys"

// Create writes a new configuration directory. It generates signing keys for the operator and the sequencers, and
// stores their addresses in g. It also issues a certificate for every node. It refuses a directory that holds any
// part of a configuration, because the keys there may be the only copies.
func Create(dir string, g *genesis.Genesis, t Topology) (*Network, error) {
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
	issueCertificates(files, t, password)
	issueHTTPS(files, t)
	files[TopologyFile] = must(toml.Marshal(t))

	if err := writeNewDirectory(dir, files, append(must(json.MarshalIndent(g, "", "  ")), '\n')); err != nil {
		return nil, err
	}
	return Load(dir)
}

// writeNewDirectory durably writes the files of a new configuration. The genesis comes last, so a directory that has a
// genesis is complete.
func writeNewDirectory(dir string, files map[string][]byte, genesisText []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lock, err := disk.LockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range []string{GenesisFile, TopologyFile, authorityFile, TrustFile, keysDir} {
		if _, err := os.Lstat(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s already holds a network, or a part of one (%s); choose another directory, "+
				"or copy what is missing from that network's hosts", dir, name)
		}
	}
	if err := os.Mkdir(filepath.Join(dir, keysDir), 0o700); err != nil {
		return err
	}
	if err := replaceFiles(dir, files); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(dir, GenesisFile), genesisText, 0o644); err != nil {
		return err
	}
	return syncPath(filepath.Dir(dir))
}

func encodeKey(key any) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// keyFile returns the path of a key or a certificate, relative to the configuration directory.
func keyFile(name, kind string) string { return filepath.Join(keysDir, name+"."+kind) }

// must panics on an error. It is for generating and encoding new keys, which can fail only through a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
