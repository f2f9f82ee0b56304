package recovery

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
)

// An engine without its directory starts from the latest copy of the state, and never gets the receipts and logs before that. An EVM
// chain has the same block 0 in a successor, so its engines keep their directories. A node takes its engine back from undone blocks.

// An engineDir is the directory of some chain's engine.
type engineDir struct {
	path, node string
	genesis    []byte
}

// listEngine reports whether dir is an engine's, and notes it if so.
func (s *Survey) listEngine(dir string) (bool, error) {
	node, isNamed := strings.CutSuffix(filepath.Base(dir), geth.DirSuffix)
	if !isNamed {
		return false, nil
	}
	genesis, err := readFile(s.FS, filepath.Join(dir, engineapi.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	s.engines = append(s.engines, engineDir{dir, node, genesis})
	s.note(dir, "engine of %s", node)
	return true, err
}

// keepEngines chooses the directory of each of a successor's engines, and notes the history that may be lost.
func (p *Plan) keepEngines() {
	p.engines = map[string]string{}
	for chain, c := range p.rules().Running {
		if !c.IsEVM() {
			continue
		}
		genesis, isKept := evm.GenesisFile(p.rules(), chain), false
		for _, node := range p.next.Of(config.ChainRole) {
			isOwn := func(e engineDir) bool { return e.node == node.Name && bytes.Equal(e.genesis, genesis) }
			if i := slices.IndexFunc(p.record.engines, isOwn); i >= 0 {
				p.engines[node.Name], isKept = p.record.engines[i].path, true
				p.term("gives %s a copy of the engine in %s", node.Name, p.record.engines[i].path)
			}
		}
		first, goesBack := p.chains[chain].EngineStart(), p.chains[chain].Head().Number < p.lastFinal(chain).Number
		switch {
		case first <= 1:
		case !isKept:
			p.loss("the blocks, receipts and logs of %s before block %d, unless one of its engines still has its directory; leave that in place", c.Name, first)
		case goesBack:
			p.loss("the blocks, receipts and logs of %s before block %d, if its engines cannot go back as far as the chain does", c.Name, first)
		}
	}
}

// writeEngines copies the engines' directories into a successor's directory of data directories.
func (p *Plan) writeEngines(all string) error {
	for _, node := range p.next.Names(config.ChainRole) {
		if from, isKept := p.engines[node]; isKept {
			if err := inventory.Engine.Carry(p.record.FS, from, filepath.Join(all, node+geth.DirSuffix)); err != nil {
				return err
			}
		}
	}
	return nil
}

// EngineLocks returns the files that the engines which a plan copies hold locked while they run.
func (p *Plan) EngineLocks() (paths []string) {
	for _, dir := range p.engines {
		paths = append(paths, filepath.Join(dir, "geth", "LOCK"))
	}
	slices.Sort(paths)
	return paths
}
