package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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

// SaveChains writes ChainsFile.
func (n *Network) SaveChains() error {
	lock, err := disk.LockDir(n.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	text := must(json.MarshalIndent(n.Current().Registry(), "", "  "))
	return replaceFile(filepath.Join(n.Dir, ChainsFile), append(text, '\n'), 0o644)
}

// LoadChains adds to Current what ChainsFile says, if there is one.
func (n *Network) LoadChains() error {
	path := filepath.Join(n.Dir, ChainsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved genesis.Registry
	if err = cmp.Or(err, json.Unmarshal(text, &saved)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	n.LearnChains(&saved)
	return nil
}
