package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
)

// shippedDir has a file for each node that has been shipped to this machine, with the host that network.toml then gave
// the node. The operator's configuration directory has none.
const shippedDir = "shipped"

// A Shipment is the configuration directory of one host.
type Shipment struct {
	// Nodes names the host's nodes.
	Nodes []string
	// Files is keyed by the path in the directory.
	Files map[string]ShippedFile
}

// A ShippedFile is one file of a Shipment.
type ShippedFile struct {
	Content []byte
	Mode    fs.FileMode
}

// ShipmentFor reads the public files of the configuration, and the keys of the nodes on one host.
func (n *Network) ShipmentFor(host string) (*Shipment, error) {
	host = strings.Trim(host, "[]")
	s := &Shipment{Files: map[string]ShippedFile{}}
	for _, node := range n.Nodes {
		if nodeHost, _, _ := net.SplitHostPort(node.HTTP); nodeHost == host {
			s.Nodes = append(s.Nodes, node.Name)
			s.Files[filepath.Join(shippedDir, node.Name)] = ShippedFile{[]byte(host + "\n"), 0o644}
		}
	}
	if len(s.Nodes) == 0 {
		return nil, fmt.Errorf("no node of %s is on %q; spell the host as it does", filepath.Join(n.Dir, TopologyFile), host)
	}
	names, err := n.FilesOf(s.Nodes)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file := ShippedFile{Mode: 0o644}
		if filepath.Dir(name) == keysDir {
			file.Mode = 0o600
		}
		if file.Content, err = os.ReadFile(filepath.Join(n.Dir, name)); err != nil {
			return nil, err
		}
		s.Files[name] = file
	}
	return s, nil
}

// FilesOf returns the paths in the configuration directory that some nodes need.
func (n *Network) FilesOf(nodes []string) (names []string, err error) {
	add := func(dir string, isWanted func(name string) bool) error {
		entries, err := os.ReadDir(filepath.Join(n.Dir, dir))
		for _, entry := range entries {
			if name := filepath.Join(dir, entry.Name()); isWanted(entry.Name()) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		return err
	}
	isPublic := func(name string) bool { return inventory.Configuration.Find(name).IsPublic }
	isOwnKey := func(name string) bool { return slices.Contains(nodes, n.ownerOfKey(name)) }
	isWhole := func(name string) bool { return !strings.HasSuffix(name, disk.RecycledSuffix) }
	if err := cmp.Or(add("", isPublic), add(keysDir, isOwnKey)); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := add(filepath.Join(importsDir, genesis.ChainNameOfNode(node)), isWhole); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range []string{authorityFile, keyFile(node, "crt"), keyFile(node, "key")} {
			if !slices.Contains(names, name) {
				return nil, fmt.Errorf("%s has no %s; use the directory that keelhaul init wrote", n.Dir, name)
			}
		}
	}
	return names, nil
}

// keyKind matches what follows a node's name in the names of its files in the keys directory.
var keyKind = regexp.MustCompile(`^((https\.)?(crt|key)|signer(\.(before-)?0x[[:xdigit:]]+)?)$`)

// ownerOfKey returns the node to which a file of the keys directory belongs. A name may hold a dot, so the longest that
// matches is the owner.
func (n *Network) ownerOfKey(file string) (owner string) {
	for _, node := range n.Nodes {
		if kind, hasName := strings.CutPrefix(file, node.Name+"."); hasName && keyKind.MatchString(kind) && len(node.Name) > len(owner) {
			owner = node.Name
		}
	}
	return owner
}

// CheckHost returns an error if the node has got another host since it was shipped to this machine. A machine keeps the
// keys and the unit of a node that has moved away, and must not start a second process under that node's name.
func (n *Network) CheckHost(node Node) error {
	text, err := os.ReadFile(filepath.Join(n.Dir, shippedDir, node.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(node.HTTP)
	if here := strings.TrimSpace(string(text)); here != host {
		return fmt.Errorf("%s belongs on %s, and was shipped here for %s; disable it here, or ship it again",
			node.Name, host, here)
	}
	return nil
}
