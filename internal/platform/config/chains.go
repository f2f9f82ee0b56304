package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// knownChains is the latest list of chains that a process has learned.
type knownChains struct {
	// rules is nil while that is the list of the genesis.
	rules *genesis.Genesis
	// outdated is closed when a later list has taken this one's place.
	outdated chan struct{}
}

func (n *Network) knownChains() *knownChains {
	if n.chains.Load() == nil {
		n.chains.CompareAndSwap(nil, &knownChains{outdated: make(chan struct{})})
	}
	return n.chains.Load()
}

// Current returns the network's rules with the latest chains that the process has learned. The result never changes.
// Any goroutine may call Current.
func (n *Network) Current() *genesis.Genesis {
	if known := n.chains.Load(); known != nil && known.rules != nil {
		return known.rules
	}
	return n.Genesis
}

// LearnChains makes r the list of chains that Current returns, unless that one is as new. r may be nil.
func (n *Network) LearnChains(r *genesis.Registry) {
	for {
		known := n.knownChains()
		current := n.Current()
		next := current.With(r)
		if next == current {
			return
		}
		if n.chains.CompareAndSwap(known, &knownChains{next, make(chan struct{})}) {
			close(known.outdated)
			return
		}
	}
}

// ChainsChanged returns a channel that is closed when the result of Current next changes. To miss no change, call it
// before Current.
func (n *Network) ChainsChanged() <-chan struct{} { return n.knownChains().outdated }

// ChainsFile has the list of chains as of the last keelhaul admin add-chain. No node reads it. It lets a recovery describe
// a chain of which no node's disk knows any more, and tells keelhaul pack which chains need a geth.
const ChainsFile = "chains.json"

// savedChains is the content of ChainsFile. Release 6 wrote no genesis hash.
type savedChains struct {
	Genesis common.Hash `json:"genesis,omitzero"`
	genesis.Registry
}

// ChainsText returns the content of ChainsFile for the chains of g.
func ChainsText(g *genesis.Genesis) []byte {
	return jsonText(savedChains{g.Hash(), *g.Registry()})
}

// SaveChains writes ChainsFile.
func (n *Network) SaveChains() error {
	lock, err := disk.LockDir(n.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return replaceFile(filepath.Join(n.Dir, ChainsFile), ChainsText(n.Current()), 0o644)
}

// ReadChains returns the list in ChainsFile. That is empty if there is no file, or only a predecessor's, whose version would
// outrank every list of this network.
func (n *Network) ReadChains(fsys disk.FS) (*genesis.Registry, error) {
	path := filepath.Join(n.Dir, ChainsFile)
	text, err := readSmallFile(fsys, path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(genesis.Registry), nil
	}
	var saved savedChains
	if err = cmp.Or(err, json.Unmarshal(text, &saved)); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	isOwn := saved.Genesis == n.Genesis.Hash()
	if saved.Genesis == (common.Hash{}) { // Only the addition of a chain wrote the file, and a successor begins with all earlier ones.
		isOwn = n.Genesis.Succession == nil || len(saved.Chains) > len(n.Genesis.Founding().Chains)
	}
	if !isOwn {
		return new(genesis.Registry), nil
	}
	return &saved.Registry, nil
}

// LoadChains adds to Current what ChainsFile says.
func (n *Network) LoadChains() error {
	saved, err := n.ReadChains(disk.OS)
	n.LearnChains(saved)
	return err
}
