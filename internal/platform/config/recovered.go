package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// NewSigners draws a signing key for each sequencer of a successor. It writes nothing, and returns the keys' files by
// their paths in a configuration directory.
func (n *Network) NewSigners() (addresses []common.Address, files map[string][]byte, err error) {
	password, err := readPassword()
	if err != nil {
		return nil, nil, err
	}
	files = map[string][]byte{}
	for _, name := range n.Names(Sequencer) {
		// The key that follows an encrypted one must get the password that its host has.
		if _, err := n.SigningKey(name); err != nil && !errors.Is(err, errNotAKey) && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		address, content := newSigner(password)
		addresses, files[keyFile(name, "signer")] = append(addresses, address), content
	}
	return addresses, files, nil
}

// PlaceChain adds a chain's node to a successor's topology, on the first host of a member that has a free port. It writes nothing,
// and adds the node's certificates to files. It revokes all earlier ones, which a removed team may have.
func (n *Network) PlaceChain(next *Topology, name string, files map[string][]byte) (node Node, err error) {
	for _, member := range n.Of(Settlement) {
		wanted := NewNode{Name: name, Role: ChainRole, Host: member.Host(), hasOldName: true}
		if node, err = (&Network{Dir: n.Dir, Topology: *next}).entryFor(wanted); err == nil {
			break
		}
	}
	if err != nil {
		return node, err
	}
	issuer, err := n.issuerFor(ChainRole)
	if err != nil {
		return node, err
	}
	now := time.Now()
	issuer.issue(files, node, uint64(now.Unix()))
	next.RevokeUpTo(name, now)
	if node.HTTPS && files[TrustFile] == nil {
		files[TrustFile] = n.trustedCertificatesExcept(name)
	}
	issueHTTPS(files, Topology{Nodes: []Node{node}})
	next.Nodes = append(slices.Clone(next.Nodes), node)
	return node, nil
}

// GenesisText returns the content of the network's genesis.json.
func (n *Network) GenesisText() []byte {
	return append(must(json.MarshalIndent(n.Genesis.Founding(), "", "  ")), '\n')
}

// TopologyText returns the content of the network's network.toml, with the comments of the one that was loaded as old.
func (n *Network) TopologyText(old *Network) ([]byte, error) {
	if old.reloader == nil {
		return toml.Marshal(n.Topology)
	}
	text, err := n.textAfter(old.reloader.text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", TopologyFile, err)
	}
	return text, nil
}

// DrawnSigners returns the addresses of all signing keys that this directory has given to sequencers, including replaced
// keys and those of removed sequencers. A lost part of the record may have registered any of them. It needs no password.
func (n *Network) DrawnSigners(fsys disk.FS) (addresses []common.Address, err error) {
	paths, err := disk.ListOn(fsys, filepath.Join(n.Dir, keysDir), "")
	for _, path := range paths {
		owner, suffix, isSigningKey := strings.Cut(filepath.Base(path), ".signer")
		if !isSigningKey || owner == OperatorName {
			continue
		}
		if named := strings.TrimPrefix(suffix, "."); common.IsHexAddress(named) { // The name outlasts damage.
			addresses = append(addresses, common.HexToAddress(named))
			continue
		}
		text, err := readSmallFile(fsys, path)
		if err != nil {
			return nil, err
		}
		if address, isKey := addressOfSigner(text); isKey {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, common.Address.Cmp)
	return slices.Compact(addresses), err
}

// SignersInUse returns the addresses of the keys that this directory gives the sequencers now. It needs no password.
func (n *Network) SignersInUse(fsys disk.FS) (addresses []common.Address, err error) {
	for _, name := range n.Names(Sequencer) {
		text, err := readSmallFile(fsys, filepath.Join(n.Dir, keyFile(name, "signer")))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if address, isKey := addressOfSigner(text); isKey {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

func readSmallFile(fsys disk.FS, path string) ([]byte, error) {
	const maxBytes = 64 << 20
	file, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(textfile.NewReader(io.NewSectionReader(file, 0, maxBytes)))
}

// addressOfSigner returns the address of the key in a file. A keystore has that in the clear.
func addressOfSigner(text []byte) (address common.Address, isKey bool) {
	var stored struct{ Address string }
	if json.Unmarshal(text, &stored) == nil {
		return common.HexToAddress(stored.Address), common.IsHexAddress(stored.Address)
	}
	key, err := decodeSigner(text, "")
	if err != nil {
		return address, false
	}
	return crypto.PubkeyToAddress(key.PublicKey), true
}

// Refound makes the present replicas of a role the founders of its next log.
func (t *Topology) Refound(role Role) {
	if t.Founders[role] != nil {
		t.Founders = maps.Clone(t.Founders)
		t.Founders[role] = t.Names(role)
	}
}
