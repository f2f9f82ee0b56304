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
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// These environment variables give the password for signing keys, or the path of a file that holds the password.
// While one of them is set, new signing keys are written as encrypted keystores in Ethereum's format, and so is the
// key of the certificate authority.
const (
	PasswordVariable     = "KEELHAUL_PASSWORD"
	PasswordFileVariable = "KEELHAUL_PASSWORD_FILE"
)

var errNotAKey = errors.New("this is neither a secp256k1 key in hex nor a keystore with scrypt")

// readPassword returns the password for signing keys from the environment, or "" if none is set.
func readPassword() (string, error) {
	path := os.Getenv(PasswordFileVariable)
	if path == "" {
		return os.Getenv(PasswordVariable), nil
	}
	text, err := os.ReadFile(path) // A key is encrypted with these very bytes, a byte-order mark included.
	text = bytes.TrimRight(text, "\r\n")
	if len(text) == 0 {
		return "", errors.Join(fmt.Errorf("set %s to a file that holds a password", PasswordFileVariable), err)
	}
	return string(text), nil
}

// newSigner generates a signing key, and returns the key's address and the content of the key's file.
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
	key, err := ReadKeyFile(filepath.Join(n.Dir, keyFile(name, "signer")))
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return nil, fmt.Errorf("%s's signing key: %w; copy it from where keelhaul init ran", name, err)
	}
	return key, err
}

// ReadKeyFile returns the signing key in a file.
func ReadKeyFile(path string) (*ecdsa.PrivateKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	password, err := readPassword()
	if err != nil {
		return nil, err
	}
	key, err := decodeSigner(text, password)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// SignersOf returns the addresses of all readable signing keys that the directory has for a sequencer, earlier ones included.
func (n *Network) SignersOf(name string) (signers []common.Address) {
	password, _ := readPassword()
	entries, _ := os.ReadDir(filepath.Join(n.Dir, keysDir))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name()+".", name+".signer.") {
			continue
		}
		text, _ := textfile.Read(filepath.Join(n.Dir, keysDir, entry.Name()))
		if key, err := decodeSigner(text, password); err == nil {
			signers = append(signers, crypto.PubkeyToAddress(key.PublicKey))
		}
	}
	return signers
}

// decodeSigner decodes the file of a signing key. Its errors omit their causes, because a cause may quote the key.
func decodeSigner(text []byte, password string) (*ecdsa.PrivateKey, error) {
	if key, err := crypto.HexToECDSA(string(bytes.TrimSpace(text))); err == nil {
		return key, nil
	}
	plain, err := decrypt(text, password)
	if err != nil {
		return nil, err
	}
	key, err := crypto.ToECDSA(plain)
	if err != nil {
		return nil, errNotAKey
	}
	return key, nil
}

// An encryptedFile is the part of a keystore that holds the secret.
type encryptedFile struct {
	Crypto keystore.CryptoJSON `json:"crypto"`
}

// encrypt returns the content of a file that holds a secret, which is the secret itself if there is no password.
func encrypt(secret []byte, password string) []byte {
	if password == "" {
		return secret
	}
	encrypted := must(keystore.EncryptDataV3(secret, []byte(password), keystore.StandardScryptN, keystore.StandardScryptP))
	return must(json.Marshal(encryptedFile{encrypted}))
}

// decrypt returns the secret in a keystore. It fails with errNotAKey for any other text.
func decrypt(text []byte, password string) ([]byte, error) {
	var file encryptedFile
	if json.Unmarshal(text, &file) != nil || !isSafeToDecrypt(&file.Crypto) {
		return nil, errNotAKey
	}
	plain, err := keystore.DecryptDataV3(file.Crypto, password)
	if errors.Is(err, keystore.ErrDecrypt) {
		return nil, fmt.Errorf("the key is encrypted; give its password in %s, or in the file that %s names",
			PasswordVariable, PasswordFileVariable)
	}
	if err != nil {
		return nil, errNotAKey
	}
	return plain, nil
}

// isSafeToDecrypt reports whether go-ethereum can try to decrypt a keystore without a panic and within 1 GiB of memory.
// go-ethereum does not check the parameters itself.
func isSafeToDecrypt(c *keystore.CryptoJSON) bool {
	inRange := func(name string, low, high float64) bool {
		n, ok := c.KDFParams[name].(float64)
		return ok && low <= n && n <= high
	}
	const ivHexDigits = 32
	_, hasSalt := c.KDFParams["salt"].(string)
	isComplete := c.KDF == "scrypt" && hasSalt && len(c.CipherParams.IV) == ivHexDigits
	// scrypt takes 128 * n * r bytes of memory.
	isAffordable := inRange("n", 2, 1<<20) && inRange("r", 1, 8) && inRange("p", 1, 16)
	return isComplete && isAffordable && inRange("dklen", 32, 32)
}

// A StoredSigner follows the file of a sequencer's signing key, which the sequencer itself reads only at its start. It
// is not safe for concurrent use.
type StoredSigner struct {
	network *Network
	name    string
	// source is what address was worked out from. Decrypting a key takes a second, so it is not done again.
	source  signerSource
	address common.Address
}

// A signerSource is the content of a key's file, and the password for it. Either is empty if it cannot be read.
type signerSource struct{ text, password string }

// FollowSigner returns a StoredSigner for a sequencer that has just read the key with the given address.
func (n *Network) FollowSigner(name string, address common.Address) *StoredSigner {
	s := &StoredSigner{network: n, name: name, address: address}
	s.source = s.read()
	return s
}

// Address returns the address of the key with which the sequencer would sign after a restart, or zero if it could not
// read that key.
func (s *StoredSigner) Address() common.Address {
	if source := s.read(); source != s.source {
		s.source, s.address = source, common.Address{}
		if key, err := s.network.SigningKey(s.name); err == nil {
			s.address = crypto.PubkeyToAddress(key.PublicKey)
		}
	}
	return s.address
}

func (s *StoredSigner) read() signerSource {
	text, _ := textfile.Read(filepath.Join(s.network.Dir, keyFile(s.name, "signer")))
	password, _ := readPassword()
	return signerSource{string(text), password}
}

// ReplaceSigningKey gives a sequencer a new signing key, which the sequencer uses from its next start. The file with
// the old key is kept under another name. The new key also gets a copy that is named after its address, which survives
// on the sequencer's host if an older configuration is shipped over it.
//
// Only the operator's directory can get new keys, because the hosts' directories are overwritten from that one.
func (n *Network) ReplaceSigningKey(name string) (common.Address, error) {
	if node, _ := n.Node(name); node.Role != Sequencer {
		return common.Address{}, fmt.Errorf("%q is not a sequencer; use one of %v", name, n.Names(Sequencer))
	}
	if _, err := os.Stat(filepath.Join(n.Dir, keyFile(OperatorName, "crt"))); err != nil {
		return common.Address{}, fmt.Errorf("%w; change keys where keelhaul init ran, and ship them from there", err)
	}
	password, err := readPassword()
	if err != nil {
		return common.Address{}, err
	}
	lock, err := disk.LockDir(n.Dir)
	if err != nil {
		return common.Address{}, err
	}
	defer lock.Close()
	path := filepath.Join(n.Dir, keyFile(name, "signer"))
	old, err := textfile.Read(path)
	wasLost := errors.Is(err, fs.ErrNotExist)
	if err != nil && !wasLost {
		return common.Address{}, err
	}
	// A damaged key may be replaced. But the successor of an encrypted key must get the password that its host has.
	if _, err := decodeSigner(old, password); err != nil && !errors.Is(err, errNotAKey) {
		return common.Address{}, fmt.Errorf("%s: %w; to change the password too, move that file away first", path, err)
	}
	address, content := newSigner(password)
	err = n.noteLocked(func(notes *Notes) { // The files may be deleted while their receipts can still be claimed.
		if replaced, isKey := addressOfSigner(old); isKey {
			notes.AddSigner(replaced)
		}
		notes.AddSigner(address)
	})
	if err != nil {
		return common.Address{}, err
	}
	copies := map[string][]byte{keyFile(name, "signer."+address.Hex()): content}
	if !wasLost {
		copies[keyFile(name, "signer.before-"+address.Hex())] = old
	}
	if err := replaceFiles(n.Dir, copies); err != nil {
		return common.Address{}, err
	}
	return address, replaceFile(path, content, 0o600)
}
