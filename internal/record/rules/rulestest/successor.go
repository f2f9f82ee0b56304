package rulestest

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// ClaimsUntil is the last block in which a Successor takes claims of its predecessors' receipts.
const ClaimsUntil = 100

// Successor returns a successor of g, in which Ferrow has the given history, and Quay that of the record. It keeps the
// signing keys, so that only the domain tells two networks' receipts apart.
func (g *Game) Successor(t *testing.T, fund uint64, history rules.ChainRemains) *Game {
	t.Helper()
	heads := []genesis.Head{{ChainID: g.Config.Chains[Ferrow].ChainID, Number: history.Head}, genesis.Head(g.Headers[Quay])}
	return g.SuccessorFrom(t, *g.Config, g.Remains(fund, history), heads)
}

// SuccessorFrom returns a successor of g with the rules of next, whose chains go on from those heads.
func (g *Game) SuccessorFrom(t *testing.T, next genesis.Genesis, remains *rules.Remains, heads []genesis.Head) *Game {
	t.Helper()
	inheritance, err := g.Bequeath(remains)
	Must(t, err)
	file := inheritance.Encode()
	next.Succession = &genesis.Succession{
		Heads:           heads,
		FirstSequence:   g.Body.First + 1000,
		ClaimsUntil:     ClaimsUntil,
		InheritanceHash: sha256.Sum256(file),
	}
	if g.Config.Succession != nil {
		next.Succession.Predecessors = slices.Clone(g.Config.Succession.Predecessors)
	}
	next.Succession.Predecessors = append(next.Succession.Predecessors,
		genesis.Predecessor{Genesis: g.Genesis, Signers: g.OldSigners()})
	Must(t, next.Succession.SetInheritance(file))
	successor := NewGame(t, &next, t.TempDir())
	successor.Body.First = next.Succession.FirstSequence
	return successor
}

// Remains returns the whole record of a game, and Quay's blocks, with a history of Ferrow.
func (g *Game) Remains(fund uint64, history rules.ChainRemains) *rules.Remains {
	quay := g.Headers[Quay].Number
	return &rules.Remains{
		Read: func(n uint64) (*record.Block, *record.BlockVerdicts, error) {
			return g.Blocks[n-1], g.Verdicts[n-1], nil
		},
		First:  1,
		Chains: []rules.ChainRemains{history, {Shared: quay, Head: quay}},
		Fund:   *uint256.NewInt(fund),

		NoteEther: func(int, transit.Outcome) error { return nil },
	}
}
