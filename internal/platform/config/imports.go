package config

import "path/filepath"

// importsDir has a directory for each chain that has joined with a state of its own.
const importsDir = "imports"

// ImportDir returns where the state is that a chain has brought. Its nodes need that until they have a later one.
func (n *Network) ImportDir(chain string) string { return filepath.Join(n.Dir, importsDir, chain) }
