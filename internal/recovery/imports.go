package recovery

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// The state with which a chain has joined is in the operator's configuration, in those of the chain's hosts, and in backups. It is
// the only one until the chain has made a copy of a later state, and an archive needs it for ever.

// listImports notes that dir may be a configuration or a backup.
func (s *Survey) listImports(dir string) { s.importRoots = append(s.importRoots, dir) }

// openImport adds the first whole copy of the state that a chain has brought to that chain's disks.
func (s *Survey) openImport(g *genesis.Genesis, chain int) error {
	name := g.Chains[chain].Name
	for i := 0; i < len(s.importRoots) && s.imports[name] == ""; i++ {
		dir := (&config.Network{Dir: s.importRoots[i]}).ImportDir(name)
		if _, err := s.FS.ReadDir(dir); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		d, err := salvage.OpenImport(s.FS, g, chain, dir)
		if err != nil {
			if err := s.tolerate(dir, "the state that "+name+" has brought", err); err != nil {
				return err
			}
			continue
		}
		s.imports[name], s.chains[name] = dir, append(s.chains[name], d)
	}
	return nil
}

// stateless names the chains that cannot start from the remains, because those lack the state that they have brought.
func (p *Plan) stateless() (names []string) {
	for chain, c := range p.rules().Running {
		if c.HasBroughtState() && p.record.imports[c.Name] == "" && p.chains[chain].EngineStart() == 0 {
			names = append(names, c.Name)
		}
	}
	return names
}

func (p *Plan) noteLostImports() {
	for _, name := range p.stateless() {
		p.undoesFinality = true
		p.loss("the state that %s has brought, without which it cannot start, unless its host still has %s; name that host's "+
			"configuration, or a later backup", name, filepath.ToSlash(new(config.Network).ImportDir(name)))
	}
}
