package store

import (
	"bufio"
	"encoding/json"
	"io"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// registryFile holds, for a chain that is not in the genesis, a list of chains that has it. So the node can restart
// while settlement is down.
const registryFile = "registry"

// SaveRegistry durably writes a list of chains to a chain's data directory.
func SaveRegistry(fsys disk.FS, dir string, g *genesis.Genesis) error {
	return disk.WriteFileOn(fsys, filepath.Join(dir, registryFile), func(w io.Writer) error {
		return json.NewEncoder(w).Encode(g.Registry())
	})
}

// SavedRegistry returns the list of chains in a chain's data directory. It is empty if it is missing or damaged.
func SavedRegistry(fsys disk.FS, dir string) (*genesis.Registry, error) {
	saved := new(genesis.Registry)
	err := disk.ReadFileOn(fsys, filepath.Join(dir, registryFile), func(in *bufio.Reader) error {
		return json.NewDecoder(in).Decode(saved)
	})
	if copies.IsLost(err) {
		return new(genesis.Registry), nil
	}
	return saved, err
}
