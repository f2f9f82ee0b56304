package config

import (
	"bytes"
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"

	"github.com/BurntSushi/toml"
)

// These are the names of the main files in a configuration directory.
const (
	GenesisFile  = "genesis.json"
	TopologyFile = "network.toml"
)

// A Network is a loaded configuration directory.
type Network struct {
	Dir string
	// Genesis has the chains with which the network began. Current has the present ones.
	Genesis *genesis.Genesis
	Topology
	// GatewayQuery is the query, such as an API key, with which an outsider calls AnyGateway.
	GatewayQuery url.Values
	// ListenHost, if it is set, is where this process listens beside its node's host, unless that is a loopback one.
	ListenHost string

	// reloader is nil unless the Network came from Load.
	reloader *reloader
	chains   atomic.Pointer[knownChains]
}

// Load reads and checks the configuration directory dir.
func Load(dir string) (*Network, error) {
	var loaded watchedFile
	loaded.refresh(filepath.Join(dir, GenesisFile))
	g, err := loadGenesis(dir)
	if err != nil {
		return nil, err
	}
	n, err := loadWithGenesis(dir, g)
	if err == nil {
		n.reloader.restart.genesis = loaded
	}
	return n, err
}

func loadGenesis(dir string) (*genesis.Genesis, error) {
	g, path := new(genesis.Genesis), filepath.Join(dir, GenesisFile)
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w; if the network exists, copy that file from any of its hosts, "+
			"and otherwise make a configuration with keelhaul init", err)
	}
	if err = textfile.DecodeJSON(text, g); err == nil {
		err = g.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	g.Freeze()
	return g, nil
}

// loadWithGenesis is Load for a directory whose genesis has been read.
func loadWithGenesis(dir string, g *genesis.Genesis) (*Network, error) {
	n := &Network{Dir: dir, Genesis: g, Topology: Topology{Tuning: DefaultTuning()}}
	path := filepath.Join(dir, TopologyFile)
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	meta, err := toml.Decode(string(text), &n.Topology)
	if err == nil && len(meta.Undecoded()) > 0 {
		err = fmt.Errorf("unknown setting %s; remove or correct it", meta.Undecoded()[0])
	}
	if err == nil {
		err = cmp.Or(checkUnits(meta), n.Topology.Validate(n.Genesis))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := n.Genesis.Mistakes(); err != nil && n.GenesisInUse != n.Genesis.Hash().Hex() {
		return nil, fmt.Errorf("%s: %w\nIf a network already runs with this file, leave it, and begin %s with genesis_in_use = %q",
			filepath.Join(dir, GenesisFile), err, TopologyFile, n.Genesis.Hash().Hex())
	}
	n.reloader = &reloader{text: text, removed: n.revocations()}
	return n, nil
}

// EditTopology loads the configuration directory dir, changes it and saves network.toml. Like everything that writes to
// the directory, it holds the directory's lock, so that concurrent edits do not overwrite each other.
func EditTopology(dir string, change func(*Network) error) error {
	lock, err := disk.LockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	n, err := Load(dir)
	if err != nil {
		return err
	}
	before := must(toml.Marshal(n.Topology))
	if err := change(n); err != nil {
		return err
	}
	if bytes.Equal(before, must(toml.Marshal(n.Topology))) {
		return nil
	}
	return n.saveTopology()
}

// saveTopology replaces network.toml atomically, so that a running node never reads half of the file. It keeps
// the operator's comments.
func (n *Network) saveTopology() error {
	if err := n.Topology.Validate(n.Genesis); err != nil {
		return err
	}
	path := filepath.Join(n.Dir, TopologyFile)
	text, err := textfile.Read(path)
	if err == nil {
		text, err = n.textAfter(text)
	}
	if err != nil {
		return err
	}
	return replaceFile(path, text, 0o644)
}

// replaceFiles calls replaceFile for each of the files, which only their owner may read. Their names are relative to
// dir.
func replaceFiles(dir string, files map[string][]byte) error {
	for name, content := range files {
		if err := replaceFile(filepath.Join(dir, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// replaceFile replaces a file atomically and durably. After a power cut, the file has its old content or its new
// content. The caller holds the lock on the configuration directory.
func replaceFile(path string, content []byte, mode os.FileMode) error {
	// A link to a key or a certificate is not followed, because its target may serve something else.
	if target, err := filepath.EvalSymlinks(path); err == nil && (filepath.Base(path) == TopologyFile || filepath.Ext(path) == ".json") {
		path = target
	}
	if err := os.WriteFile(path+".new", content, mode); err != nil {
		return err
	}
	if err := syncPath(path + ".new"); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
