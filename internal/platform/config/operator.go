package config

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// The record says who the operator is. So the files of the operator's later keys are named after their addresses, and a change
// renames none. It can then be cut short at any point.

// NewOperatorKey draws a key that can become the operator's, and returns its address.
func (n *Network) NewOperatorKey() (common.Address, error) {
	return NewKeyFile(func(address common.Address) string {
		return filepath.Join(n.Dir, keyFile(OperatorName, "signer."+address.Hex()))
	})
}

// NewKeyFile draws a signing key, and durably writes it to a file that does not exist yet.
func NewKeyFile(pathOf func(common.Address) string) (common.Address, error) {
	password, err := readPassword()
	if err != nil {
		return common.Address{}, err
	}
	address, content := newSigner(password)
	if _, err := os.Lstat(pathOf(address)); !errors.Is(err, fs.ErrNotExist) {
		return common.Address{}, fmt.Errorf("%s exists, and may be the only copy of a key", pathOf(address))
	}
	return address, replaceFile(pathOf(address), content, 0o600)
}

// OperatorKey returns the operator's key that has an address.
func (n *Network) OperatorKey(address common.Address) (*ecdsa.PrivateKey, error) {
	path := filepath.Join(n.Dir, keyFile(OperatorName, "signer."+address.Hex()))
	if _, err := os.Stat(path); err != nil {
		path = filepath.Join(n.Dir, keyFile(OperatorName, "signer"))
	}
	key, err := ReadKeyFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && crypto.PubkeyToAddress(key.PublicKey) != address) {
		return nil, fmt.Errorf("%s has no signing key of the operator %s; copy it from where it was made, or say where it is with "+
			"keelhaul admin set-operator %[2]s --signer", filepath.Join(n.Dir, keysDir), address)
	}
	return key, err
}

// OperatorSigner returns what SetOperatorSigner has noted for an address, or "".
func (n *Network) OperatorSigner(address common.Address) (string, error) {
	text, err := textfile.Read(n.remoteFile(address))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(text)), err
}

// SetOperatorSigner notes where an address's key is, if that is not in this directory. A URL may hold a password.
func (n *Network) SetOperatorSigner(address common.Address, place string) error {
	return replaceFile(n.remoteFile(address), []byte(place+"\n"), 0o600)
}

func (n *Network) remoteFile(address common.Address) string {
	return filepath.Join(n.Dir, keyFile(OperatorName, "remote."+address.Hex()))
}
