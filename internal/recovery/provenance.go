package recovery

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/archive"
)

// openForeign leaves out a directory of another network, except for a predecessor's copies of the inherited blocks.
func (s *Survey) openForeign(dir string) error {
	owner, err := manifest.Read(s.FS, dir)
	isOwner := func(p genesis.Predecessor) bool { return p.Genesis == owner.Network }
	succession, isReadable := s.Network.Genesis.Succession, err == nil && owner.Format == manifest.Format
	if !isReadable || succession == nil || !slices.ContainsFunc(succession.Predecessors, isOwner) {
		s.foreign = append(s.foreign, dir)
		isOfSuccessor, err := s.isSuccessorsBackup(dir)
		if s.hasSuccessor = s.hasSuccessor || isOfSuccessor; isOfSuccessor {
			s.note(dir, "is a backup of a successor of this network")
		} else {
			s.note(dir, "belongs to another network")
		}
		return err
	}
	s.note(dir, "belongs to a predecessor, so only the inherited blocks of chains count")
	generations := len(succession.Predecessors) - slices.IndexFunc(succession.Predecessors, isOwner)
	if owner.Role != config.ChainRole {
		s.listImports(dir)
		return s.listCopies(dir, generations)
	}
	s.unopened = append(s.unopened, chainDir{dir, genesis.ChainNameOfNode(owner.Node), generations})
	return nil
}

// isSuccessorsBackup reports whether a directory has a genesis that names this network as a predecessor.
func (s *Survey) isSuccessorsBackup(dir string) (bool, error) {
	text, err := readFile(s.FS, filepath.Join(dir, config.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var other genesis.Genesis
	if err != nil || json.Unmarshal(text, &other) != nil || other.Succession == nil {
		return false, err
	}
	return slices.ContainsFunc(other.Succession.Predecessors, func(p genesis.Predecessor) bool { return p.Genesis == s.Network.Genesis.Hash() }), nil
}

// endsOf returns the blocks from which a successor continues its chains.
func endsOf(g *genesis.Genesis) (ends []genesis.End) {
	for chain := range g.Succession.Heads {
		head := protocol.StartHeader(g, chain)
		ends = append(ends, genesis.End{Number: head.Number, Hash: head.Hash(g)})
	}
	return ends
}

// inheritedEnd returns the last block of a chain that has outlived each of the last so many successions.
func inheritedEnd(g *genesis.Genesis, chain, generations int) (end genesis.End, isInherited bool) {
	if generations == 0 || chain >= len(g.Succession.Heads) {
		return end, false
	}
	end = endsOf(g)[chain]
	for _, p := range g.Succession.Predecessors[len(g.Succession.Predecessors)-generations:] {
		switch {
		case len(p.Ends) == 0:
		case chain >= len(p.Ends):
			return end, false
		case p.Ends[chain].Number < end.Number:
			end = p.Ends[chain]
		}
	}
	return end, true
}

// listArchive lists the archive files in a directory. Files that follow each other are of one record, and are left out
// together if that is provably another. Any others count, since they may be the only sign of lost blocks.
func (s *Survey) listArchive(dir string) error {
	files, err := archive.ListOn(s.FS, dir)
	var runs [][]archive.File
	for _, file := range files {
		precedes := func(run []archive.File) bool { return run[len(run)-1].Last+1 == file.First }
		if i := slices.IndexFunc(runs, precedes); i >= 0 {
			runs[i] = append(runs[i], file)
		} else {
			runs = append(runs, []archive.File{file})
		}
	}
	for _, run := range runs {
		first, last := run[0].First, run[len(run)-1].Last
		if start := s.firstIntactBlock(run); start != nil && isForeign(s.Network.Genesis, start) {
			s.note(dir, "archive: blocks %d to %d of another network", first, last)
			continue
		}
		s.archives, s.published = append(s.archives, run...), max(s.published, last)
		s.note(dir, "archive: blocks %d to %d", first, last)
	}
	return err
}

// firstIntactBlock returns the first block of the first of the files that is not damaged, or nil.
func (s *Survey) firstIntactBlock(files []archive.File) *record.Block {
	for _, file := range files {
		if blocks, err := s.readArchiveFile(file); err == nil && len(blocks) > 0 {
			return blocks[0]
		}
	}
	return nil
}

func (s *Survey) readArchiveFile(file archive.File) (blocks []*record.Block, err error) {
	err = file.ReadOn(s.FS, func(b *record.Block) error {
		blocks = append(blocks, b)
		return nil
	})
	return blocks, err
}

// isForeign reports whether a block cannot be in the record of the network g. Only block 1 names its genesis. A later one
// is a predecessor's if both its time and its sequence numbers lie before the succession.
func isForeign(g *genesis.Genesis, b *record.Block) bool {
	if b.Number == 1 {
		return b.ParentHash != g.Hash()
	}
	s := g.Succession
	return s != nil && b.First < s.FirstSequence && int64(b.TimeMs) < s.Predecessors[len(s.Predecessors)-1].EndMs
}
