package config

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"
)

// While one of these variables is set, new signing keys are written as encrypted keystores, in Ethereum's format.
const (
	PasswordVariable     = "KEELHAUL_PASSWORD"
	PasswordFileVariable = "KEELHAUL_PASSWORD_FILE"
)

var errNotAKey = errors.New("this is neither a secp256k1 key in hex nor a keystore with scrypt")

// password returns "" if there is none.
func password() (string, error) {
	path := os.Getenv(PasswordFileVariable)
	if path == "" {
		return os.Getenv(PasswordVariable), nil
	}
	text, err := os.ReadFile(path)
	if text = bytes.TrimRight(text, "\r\n"); len(text) == 0 {
		return "", errors.Join(fmt.Errorf("set %s to a file that holds a password", PasswordFileVariable), err)
	}
	return string(text), nil
}

// newSigner makes a signing key, and returns the content of its file.
func newSigner(password string) (common.Address, []byte) {
	key := must(crypto.GenerateKey())
	address := crypto.PubkeyToAddress(key.PublicKey)
	if password == "" {
		return address, fmt.Appendf(nil, "%x\n", crypto.FromECDSA(key))
	}
	plain := &keystore.Key{Id: uuid.New(), Address: address, PrivateKey: key}
	return address, must(keystore.EncryptKey(plain, password, keystore.StandardScryptN, keystore.StandardScryptP))
}

// SigningKey returns the secp256k1 key of a sequencer or of the operator.
func (n *Network) SigningKey(name string) (*ecdsa.PrivateKey, error) {
	path := filepath.Join(n.Dir, keyFile(name, "signer"))
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s's signing key: %w; copy it from where keelhaul init ran", name, err)
	}
	password, err := password()
	if err != nil {
		return nil, err
	}
	key, err := decodeSigner(text, password)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// decodeSigner leaves the causes out of its errors, because they may quote the key.
func decodeSigner(text []byte, password string) (*ecdsa.PrivateKey, error) {
	if key, err := crypto.HexToECDSA(string(bytes.TrimSpace(text))); err == nil {
		return key, nil
	}
	var file struct{ Crypto keystore.CryptoJSON }
	if json.Unmarshal(text, &file) != nil || !sound(&file.Crypto) {
		return nil, errNotAKey
	}
	plain, err := keystore.DecryptDataV3(file.Crypto, password)
	if errors.Is(err, keystore.ErrDecrypt) {
		return nil, fmt.Errorf("the key is encrypted; give its password in %s, or in the file that %s names", PasswordVariable, PasswordFileVariable)
	}
	key, keyErr := crypto.ToECDSA(plain)
	if err != nil || keyErr != nil {
		return nil, errNotAKey
	}
	return key, nil
}

// sound reports whether a keystore can be tried without a panic and within a gibibyte. go-ethereum does not check.
func sound(c *keystore.CryptoJSON) bool {
	within := func(name string, low, high float64) bool {
		n, ok := c.KDFParams[name].(float64)
		return ok && low <= n && n <= high
	}
	_, salted := c.KDFParams["salt"].(string)
	return c.KDF == "scrypt" && salted && len(c.CipherParams.IV) == 32 &&
		within("dklen", 32, 32) && within("n", 2, 1<<20) && within("r", 1, 8) && within("p", 1, 16)
}

// ReplaceSigningKey gives a sequencer a new key, which it uses from its next start. The old file is kept beside it.
func (n *Network) ReplaceSigningKey(name string) (common.Address, error) {
	if node, _ := n.Node(name); node.Role != Sequencer {
		return common.Address{}, fmt.Errorf("%q is not a sequencer; use one of %v", name, n.Names(Sequencer))
	}
	password, err := password()
	if err != nil {
		return common.Address{}, err
	}
	path := filepath.Join(n.Dir, keyFile(name, "signer"))
	if old, _ := os.ReadFile(path); password == "" && json.Valid(old) {
		return common.Address{}, fmt.Errorf("%s is encrypted; set %s or %s, so that its successor is too", path, PasswordVariable, PasswordFileVariable)
	}
	address, content := newSigner(password)
	if err := os.Rename(path, fmt.Sprintf("%s.before-%s", path, address)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return common.Address{}, err
	}
	return address, os.WriteFile(path, content, 0o600)
}
