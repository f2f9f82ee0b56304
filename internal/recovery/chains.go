package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// A chain's directory can be read only with the chain's parameters, and those of an added chain are in the record. So
// the search only lists such directories, and openChains opens them once something has told the parameters.

// A chainDir is the data directory of a chain's node, or a copy of the chain.
type chainDir struct {
	path, chain string
	// generations is 0 for this network's, 1 for its predecessor's, and so on.
	generations int
}

func (s *Survey) listCopies(dataDir string, generations int) error {
	entries, err := s.FS.ReadDir(copies.Dir(dataDir, ""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		s.unopened = append(s.unopened, chainDir{copies.Dir(dataDir, entry.Name()), entry.Name(), generations})
	}
	return err
}

// openChains opens the listed directories of g's chains. Those of a chain that has left are not needed.
func (s *Survey) openChains(g *genesis.Genesis) (err error) {
	s.unopened = slices.DeleteFunc(s.unopened, func(dir chainDir) bool {
		index := g.ChainByName(dir.chain)
		if index >= 0 && !g.Chains[index].HasLeft() {
			err = errors.Join(err, s.openChain(g, index, dir))
		}
		return index >= 0
	})
	for index, c := range g.Running {
		if c.HasBroughtState() {
			err = errors.Join(err, s.openImport(g, index))
		}
	}
	return err
}

func (s *Survey) openChain(g *genesis.Genesis, index int, found chainDir) error {
	dir, name := found.path, found.chain
	end, isInherited := inheritedEnd(g, index, found.generations)
	if found.generations > 0 && !isInherited { // The chain was lost, and has been added anew.
		return nil
	}
	d, err := salvage.OpenStopped(s.FS, g, index, dir)
	if err != nil {
		return s.tolerate(dir, name, err)
	}
	if isInherited {
		if found.generations == 1 && d.Last() > end.Number {
			s.unusedDisk = dir
		}
		d.KeepInherited(g, index, end)
	}
	s.chains[name] = append(s.chains[name], d)
	s.note(dir, "%s: accounts at block %d, and blocks up to %d", name, d.Saved.Final.Number, d.Last())
	return nil
}

// readChainsFile adds to chainsSeen what the operator's configuration says of the chains that have a node in it.
func (s *Survey) readChainsFile() {
	saved, err := s.Network.ReadChains(s.FS)
	if err == nil {
		err = s.Network.Genesis.With(saved).Validate()
	}
	if err != nil {
		s.note(filepath.Join(s.Network.Dir, config.ChainsFile), "left out: %v", err)
		return
	}
	for _, c := range saved.Chains {
		if _, hasNode := s.Network.Node(c.Name); hasNode {
			s.chainsSeen = append(s.chainsSeen, c)
		}
	}
}

// withChainsSeen returns g with each chain that it lacks, but that anything else describes.
func (s *Survey) withChainsSeen(g *genesis.Genesis) *genesis.Genesis {
	for _, c := range s.chainsSeen {
		if g.ChainByName(c.Name) < 0 && g.ChainByID(c.ChainID) < 0 {
			g = g.With(&genesis.Registry{Version: g.RegistryVersion + 1, Chains: append(slices.Clone(g.Chains), c)})
		}
	}
	return g
}

// rules returns the network's rules, with the chains that the plan continues.
func (p *Plan) rules() *genesis.Genesis { return p.record.state.Rules() }

// findChains opens the disks of the record's chains. A chain that was added in a lost block needs a successor, which
// continues it if anything describes it.
func (p *Plan) findChains() error {
	m, recorded := p.record, len(p.rules().Chains)
	if g := m.withChainsSeen(p.rules()); len(g.Chains) > recorded {
		m.state.SetRules(g)
	}
	for _, c := range p.rules().Chains[recorded:] {
		p.doubtEnd("%s was added by a block that the surviving record lacks", c.Name)
	}
	isUnknown := func(name string) bool { return p.rules().ChainByName(name) < 0 }
	for _, name := range m.Network.ChainNames() {
		if isUnknown(name) {
			p.undoesFinality = true
			p.doubtEnd("%s is in %s, but not in the surviving record", name, config.TopologyFile)
			p.loss("ALL of %s, which can be added anew; its receipts count as broken if they are claimed", name)
		}
	}
	p.next.Genesis = p.rules()
	p.next.Nodes = slices.DeleteFunc(slices.Clone(p.next.Nodes), func(n config.Node) bool {
		isLost := n.Role == config.ChainRole && isUnknown(n.ChainName())
		if isLost { // Another team may get the name.
			p.next.RevokeUpTo(n.Name, p.choices.Now)
		}
		return isLost
	})
	return m.openChains(p.rules())
}

// adoptGaps adds the gaps that the surviving blocks show, and the surviving record lacks.
func (p *Plan) adoptGaps() error {
	for i := range p.rules().Running {
		headers, err := p.chains[i].HeadersAfter(p.finalOf(i))
		if err != nil {
			return err
		}
		slices.SortFunc(headers, func(a, b protocol.Header) int { return cmp.Compare(a.Number, b.Number) })
		for _, h := range headers {
			if g := p.rules(); h.DelayMs > g.Chains[i].DelayMs(h.Number) {
				p.record.state.SetRules(g.WithGap(i, genesis.Gap{From: h.Number, DelayMs: h.DelayMs}))
			}
		}
	}
	p.next.Genesis = p.rules()
	return nil
}

// carryOpenLegs hands the legs that the salvage could not seal on to the successor's chains.
func (p *Plan) carryOpenLegs() (err error) {
	p.carried = map[int]salvage.OpenLegs{}
	for i, c := range p.rules().Running {
		if p.carried[i], err = p.chains[i].OpenLegs(); err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
	}
	return nil
}

// addMissingNodes gives a node to each chain of a successor that has none, as after an interrupted add-chain or a lost removal. No
// configuration loads without a node for each chain of its genesis.
func (p *Plan) addMissingNodes() error {
	for _, c := range p.next.Genesis.Running {
		if _, hasNode := p.next.Node(c.Name); hasNode {
			continue
		}
		if slices.Contains(p.next.Revoked, c.Name) {
			p.next.Revoked = slices.DeleteFunc(slices.Clone(p.next.Revoked), func(name string) bool { return name == c.Name })
			p.term("brings %s back, since no cashbook has its removal; run keelhaul admin remove-chain again", c.Name)
		}
		node, err := p.record.Network.PlaceChain(&p.next.Topology, c.Name, p.files)
		if err != nil {
			return fmt.Errorf("%s has no node for %s, and none can be added: %w", config.TopologyFile, c.Name, err)
		}
		p.term("gives %s a node at %s, which keelhaul admin replace can move", c.Name, node.HTTP)
	}
	return nil
}

// refound returns a successor's genesis, without what is its own.
func (p *Plan) refound() *genesis.Genesis {
	g := p.rules().Refounded()
	for i, c := range p.rules().Running {
		if c.IsLeaving() && p.record.state.ConservesEther() { // It stays, closed, until its balances have moved.
			g.Chains[i].ClosedAt, g.Chains[i].RemovedAt = 1, 0
		}
	}
	return g
}
