package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// This file cuts a block into the leaves of the record's Merkle tree: see "Excerpts" in internal/record/README.md.

const (
	// itemsPerLeaf is how many positions or statements a full leaf has. It keeps the claim of three legs within MaxActionBytes.
	itemsPerLeaf = 16
	// MaxExcerptBytes is what an action may have beyond its usual limit for excerpts. Those of 16 legs take at most 36 kB.
	MaxExcerptBytes = 64 << 10
)

// An Excerpt shows a part of an old block to a node that no longer has it. Its JSON is its RLP, in hex.
type Excerpt struct {
	Leaf Leaf
	// Path leads from the leaf's hash to a peak of the record's tree.
	Path []common.Hash
}

// A Leaf is a part of settlement block Height. At most one pointer is set.
type Leaf struct {
	Height     uint64
	Positions  *PositionsLeaf  `rlp:"nil"`
	Statements *StatementsLeaf `rlp:"nil"`
}

// A PositionsLeaf has the hashes of a rollup block from the position First on. The block's last leaf is not full.
type PositionsLeaf struct {
	ChainID uint64
	Block   promise.BlockNumber
	First   promise.Position
	Hashes  []byte
}

// A StatementsLeaf has consecutive statements, from the sequence number First on.
type StatementsLeaf struct {
	First      promise.Sequence
	Statements []byte
	// Before has the Reach before these statements of each chain that they name, in the order of the first mentions.
	Before []Reach
}

// A Reach says how far the statements have come on a chain.
type Reach struct {
	ChainID uint64
	// Stated is the place after the furthest leg that a statement has named.
	Stated protocol.Cursor
	// FollowsSkip is set if sequence numbers were skipped since Stated last moved.
	FollowsSkip bool
}

// A Subject says what an excerpt is to show of one position. Its JSON is the parameter of keelhaul_getExcerpt.
type Subject struct {
	ChainID     hexutil.Uint64 `json:"chainId"`
	BlockNumber hexutil.Uint64 `json:"blockNumber"`
	Position    hexutil.Uint64 `json:"position"`
	// Statement asks for the statements that passed the position. Otherwise the subject is the hash at the position.
	Statement bool `json:"statement"`
}

// PositionOf returns the subject of the hash at a leg's position.
func PositionOf(leg *promise.Leg) Subject {
	return Subject{hexutil.Uint64(leg.ChainID), hexutil.Uint64(leg.BlockNumber), hexutil.Uint64(leg.Position), false}
}

// IsPassedBy reports whether the statements of its chain have passed a subject's position once they have come that far.
func (s Subject) IsPassedBy(stated protocol.Cursor) bool {
	block := promise.BlockNumber(s.BlockNumber)
	return block < stated.Block || (block == stated.Block && uint64(s.Position) < uint64(stated.Next))
}

// Shows reports whether l is the leaf that decides a subject. No other leaf of the record does.
func (l *Leaf) Shows(s Subject) bool {
	if s.Statement {
		return l.Statements != nil && l.Statements.passes(s)
	}
	p := l.Positions
	if p == nil || p.ChainID != uint64(s.ChainID) || uint64(p.Block) != uint64(s.BlockNumber) || uint64(s.Position) < uint64(p.First) {
		return false
	}
	return uint64(s.Position)-uint64(p.First) < itemsPerLeaf || len(p.Hashes) < itemsPerLeaf*common.HashLength
}

// At is Rollup.At, for a position that the leaf shows.
func (p *PositionsLeaf) At(position promise.Position) common.Hash {
	return (&Rollup{Hashes: p.Hashes}).At(position - p.First)
}

// Body returns the leaf's statements.
func (l *StatementsLeaf) Body() *Body { return &Body{First: l.First, Statements: l.Statements} }

// ReachBefore returns the Reach of a chain before the leaf, if the leaf names that chain.
func (l *StatementsLeaf) ReachBefore(chainID uint64) (before Reach, isNamed bool) {
	if i := IndexOfReach(l.Before, chainID); i >= 0 {
		return l.Before[i], true
	}
	return before, false
}

func (l *StatementsLeaf) passes(s Subject) bool {
	reach, isNamed := l.ReachBefore(uint64(s.ChainID))
	if !isNamed || s.IsPassedBy(reach.Stated) {
		return false
	}
	for p := range l.Body().Promises {
		for i := range p.Legs {
			if p.Legs[i].ChainID == reach.ChainID {
				reach.advance(&p.Legs[i])
			}
		}
	}
	return s.IsPassedBy(reach.Stated)
}

// IndexOfReach returns the index of a chain's Reach, or -1.
func IndexOfReach(reaches []Reach, chainID uint64) int {
	return slices.IndexFunc(reaches, func(r Reach) bool { return r.ChainID == chainID })
}

func (r *Reach) advance(leg *promise.Leg) {
	if after := (protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position + 1}); after.Compare(r.Stated) > 0 {
		r.Stated, r.FollowsSkip = after, false
	}
}

// Hash returns the leaf's node. It is no Keccak hash, so no inner node of the tree can pass for a leaf.
func (l *Leaf) Hash() common.Hash { return l.hashWith(new(bytes.Buffer)) }

func (l *Leaf) hashWith(scratch *bytes.Buffer) common.Hash {
	scratch.Reset()
	_ = rlp.Encode(scratch, l) // Plain data always encodes, and a buffer takes every write.
	return sha256.Sum256(scratch.Bytes())
}

// Root returns the node to which the excerpt's path leads.
func (e *Excerpt) Root() common.Hash { return promise.ProcessProof(e.Leaf.Hash(), e.Path) }

// MarshalJSON implements json.Marshaler.
func (e Excerpt) MarshalJSON() ([]byte, error) { return json.Marshal(hexutil.Bytes(Encode(&e))) }

// UnmarshalJSON implements json.Unmarshaler.
func (e *Excerpt) UnmarshalJSON(text []byte) error {
	var encoded hexutil.Bytes
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	return rlp.DecodeBytes(encoded, e)
}

// leaves returns the leaves of a block, given the Reach of each chain before it. The first leaf is empty.
func (b *Block) leaves(before []Reach) []Leaf {
	const fullBytes = itemsPerLeaf * common.HashLength
	leaves := []Leaf{{Height: b.Number}}
	for i := range b.Rollups {
		r := &b.Rollups[i]
		for start := 0; start <= len(r.Hashes); start += fullBytes {
			first, hashes := promise.Position(start/common.HashLength), r.Hashes[start:min(start+fullBytes, len(r.Hashes))]
			leaves = append(leaves, Leaf{Height: b.Number, Positions: &PositionsLeaf{r.Header.ChainID, r.Header.Number, first, hashes}})
		}
	}
	reaches, rest := slices.Clone(before), b.Statements
	var leaf *StatementsLeaf
	for p, encoded := range b.Promises {
		if (p.Sequence-b.First)%itemsPerLeaf == 0 {
			leaf = &StatementsLeaf{First: p.Sequence, Statements: rest[:0]}
			leaves = append(leaves, Leaf{Height: b.Number, Statements: leaf})
		}
		leaf.Statements, rest = leaf.Statements[:len(leaf.Statements)+len(encoded)], rest[len(encoded):]
		for i := range p.Legs {
			if chain := IndexOfReach(reaches, p.Legs[i].ChainID); chain >= 0 {
				if IndexOfReach(leaf.Before, p.Legs[i].ChainID) < 0 {
					leaf.Before = append(leaf.Before, reaches[chain])
				}
				reaches[chain].advance(&p.Legs[i])
			}
		}
	}
	return leaves
}

func treeOf(leaves []Leaf) promise.Tree {
	hashes := make([]common.Hash, len(leaves))
	var scratch bytes.Buffer
	for i := range leaves {
		hashes[i] = leaves[i].hashWith(&scratch)
	}
	return promise.NewTree(hashes)
}

// Excerpt returns the excerpt of a subject, with a path only up to the block's own root, or nil if the block does not
// show it. before is that of the block's TreePlace.
func (b *Block) Excerpt(before []Reach, s Subject) *Excerpt {
	leaves := b.leaves(before)
	i := slices.IndexFunc(leaves, func(l Leaf) bool { return l.Shows(s) })
	if i < 0 {
		return nil
	}
	return &Excerpt{leaves[i], treeOf(leaves).Proof(i, len(leaves))}
}
