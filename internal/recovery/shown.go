package recovery

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// A chain shows a block to wallets once settlement's log has accepted it, which is before the block is final. A whole record
// therefore does not prove that a new group takes nothing back. The anchors of the members' logs do, or the chain's own disk.

// readLogAnchor notes how far a member's log has gone, if a directory has that log's anchor.
func (s *Survey) readLogAnchor(dir, member string) error {
	path := raftlog.AnchorPath(&node.Node{Node: config.Node{Name: member}, Net: s.Network, AnchorDir: dir}, s.Network.SettlementGroup)
	end, err := storage.ReadAnchorEnd(s.FS, path)
	switch {
	case err == nil:
		s.logEnds[member] = s.logEnds[member].Max(protocol.Basis(end))
	case disk.IsDamage(err):
		s.note(dir, "anchor of the log of %s: missing or damaged", member)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

// hasEveryAcceptedBlock reports whether the best log has every committed entry. It has if most members never had a later one.
func (p *Plan) hasEveryAcceptedBlock() bool {
	s, covered := p.record.Survey, 0
	best := s.bestLog()
	if best == nil {
		return false
	}
	for _, member := range s.Network.Names(config.Settlement) {
		end, isAnchored := s.logEnds[member]
		hasWholeLog := func(l memberLog) bool { return l.member == member && l.isCurrent && l.IsComplete }
		if isAnchored && !protocol.Basis(best.Last).Before(end) || !isAnchored && p.hasEveryEntry() && slices.ContainsFunc(s.logs, hasWholeLog) {
			covered++
		}
	}
	return 2*covered > s.memberCount()
}

// noteUnsettledBlocks names the chains whose last blocks a new group may lack.
func (p *Plan) noteUnsettledBlocks() {
	mayHaveBeenShown := !p.hasEveryAcceptedBlock()
	for i, c := range p.rules().Running {
		isCurrent := func(d *salvage.StoppedDisk) bool { return d.IsOwn() && d.Last() >= p.finalOf(i) }
		switch {
		case mayHaveBeenShown && !slices.ContainsFunc(p.record.chains[c.Name], isCurrent):
			p.undoesFinality = true
			p.loss("any blocks of %s after %d, which are not final, but which WALLETS MAY HAVE BEEN SHOWN, unless it still has its own "+
				"disk; name that", c.Name, p.finalOf(i))
		case !p.hasOwnDisk(i):
			p.loss("any blocks of %s after %d, which are not final, unless it still has its own disk", c.Name, p.finalOf(i))
		}
	}
}
