package recovery

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
	"github.com/keelhaul/keelhaul/promise"
)

// An engine without its directory starts from the latest copy of the state, and never gets the receipts and logs before that. An EVM
// chain has the same block 0 in a successor, so its engines keep their directories. A node takes its engine back from undone blocks.

// An engineDir is the directory of some chain's engine.
type engineDir struct {
	path, node string
	// reach is the last block of the node's directory beside it, if hasNode. That tells how old the two are.
	reach   promise.BlockNumber
	hasNode bool
}

// listEngine reports whether dir is an engine's, and notes it if so.
func (s *Survey) listEngine(dir string) (bool, error) {
	node, isNamed := strings.CutSuffix(filepath.Base(dir), geth.DirSuffix)
	if !isNamed {
		return false, nil
	}
	if hasDatabase, err := exists(s.FS, filepath.Join(dir, "geth", "chaindata")); err != nil {
		return false, err
	} else if hasDatabase {
		s.engines = append(s.engines, engineDir{path: dir, node: node})
	} else if hasGenesis, err := exists(s.FS, filepath.Join(dir, engineapi.GenesisFile)); !hasGenesis {
		return false, err
	}
	s.note(dir, "engine of %s", node)
	return true, nil
}

// enginesOf returns the directories of a node's engine, on the chain with this evm.GenesisFile.
func (s *Survey) enginesOf(node string, genesisFile []byte) (dirs []engineDir, err error) {
	for _, e := range s.engines {
		if e.node != node {
			continue
		}
		isOwn, err := geth.IsEngineOf(s.FS, e.path, genesisFile)
		if err != nil {
			return nil, err
		}
		if isOwn {
			dirs = append(dirs, e)
		}
	}
	return dirs, nil
}

// keepEngines chooses the directory of each of a successor's engines, and notes the history that may be lost.
func (p *Plan) keepEngines() error {
	p.engines = map[string]string{}
	for chain, c := range p.rules().Running {
		if !c.IsEVM() {
			continue
		}
		genesis, isKept, isDated := evm.GenesisFile(p.rules(), chain), false, false
		for _, node := range p.next.Of(config.ChainRole) {
			dirs, err := p.record.enginesOf(node.Name, genesis)
			if err != nil {
				return err
			}
			for i := range dirs {
				dirs[i].date(p.record.chains[c.Name])
			}
			dir, err := newestEngine(dirs, p.chains[chain].FirstUnpruned(), p.lastFinal(chain).Number)
			if err != nil {
				return err
			} else if dir != "" {
				p.engines[node.Name], isKept = dir, true
				isDated = isDated || slices.ContainsFunc(dirs, func(e engineDir) bool { return e.path == dir && e.hasNode })
				p.term("gives %s a copy of the engine in %s", node.Name, dir)
			}
		}
		first, goesBack := p.chains[chain].EngineStart(), p.chains[chain].Head().Number < p.lastFinal(chain).Number
		switch {
		case first <= 1:
		case !isKept:
			p.loss("the blocks, receipts and logs of %s before block %d, unless one of its engines still has its directory; leave that in place", c.Name, first)
		case !isDated:
			p.loss("the blocks, receipts and logs of %s before block %d, if the engine that is named below is an old copy; leave such a one "+
				"out with --without", c.Name, first)
		case goesBack:
			p.loss("the blocks, receipts and logs of %s before block %d, if its engines cannot go back as far as the chain does", c.Name, first)
		}
	}
	return nil
}

// date sets reach, if one of a chain's disks lies beside the engine's.
func (e *engineDir) date(disks []*salvage.StoppedDisk) {
	for _, d := range disks {
		if d.Dir()+geth.DirSuffix == e.path {
			e.reach, e.hasNode = d.Last(), true
		}
	}
}

// newestEngine returns the newest copy of one engine's directory, or "" if none reaches the first block that the chain still has. An
// older one would take the place of the present one, and then start from a copy of the state.
func newestEngine(dirs []engineDir, first, final promise.BlockNumber) (string, error) {
	dirs = slices.DeleteFunc(dirs, func(e engineDir) bool { return e.hasNode && e.reach+1 < first })
	if len(dirs) == 0 {
		return "", nil
	}
	newest := slices.MaxFunc(dirs, func(a, b engineDir) int { return cmp.Compare(a.reach, b.reach) })
	if isCurrent := newest.hasNode && newest.reach >= final; !isCurrent && len(dirs) > 1 && slices.ContainsFunc(dirs, func(e engineDir) bool { return !e.hasNode }) {
		var paths []string
		for _, e := range dirs {
			paths = append(paths, e.path)
		}
		return "", fmt.Errorf("nothing tells which of %s is the newest engine; leave out the others with --without", strings.Join(paths, ", "))
	}
	return newest.path, nil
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
