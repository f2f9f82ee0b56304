// Package record defines the format of the settlement record. The section "Blocks" of internal/record/README.md is its
// specification.
//
// block.go encodes blocks, and action.go the actions in them. verdicts.go has the types of the results that the package
// rules derives from a block. tree.go and excerpt.go have the Merkle tree by which a late claim shows an old block.
// chunk.go has the length prefix that archives and the record stream use.
//
// Invariants:
//   - A block's hash covers all its bytes and, through its parent's hash, the whole record back to the genesis.
//   - A Block that BuildBlock or Decode returned is well formed, and nobody changes it.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// Version is the first byte of a block, unless a release may start in that block. It names the encoding.
const Version = 3

// Settlement adds no more statements, hashes, rollup blocks or actions to a block that has reached their limit.
const (
	MaxStatementBytes = 128 << 20            // over a million ordinary promises
	MaxHashes         = genesis.MaxPositions // of all its rollup blocks; twenty seconds of 52,000 legs a second
	MaxRollups        = 1 << 16              // the empty blocks that six chains seal in six hours without settlement
	MaxActions        = 4096                 // each costs every oracle up to two signature recoveries

	// MaxSequence keeps sums of sequence numbers and counts from overflowing.
	MaxSequence = 1 << 63
)

// The header is the version byte and then these fields, at these offsets.
const (
	numberOffset   = 1
	timeOffset     = numberOffset + 8
	parentOffset   = timeOffset + 8
	bodyHashOffset = parentOffset + common.HashLength
	headerSize     = bodyHashOffset + sha256.Size
)

// StatementsPerOffset is the spacing of Block.StatementOffsets. To find one statement, a store reads about 7 kB.
const StatementsPerOffset = 64

// ErrDamaged is wrapped by every error about bytes that are not what was written.
var ErrDamaged = errors.New("damaged record")

// ErrForeign is wrapped by every error about data that is intact, but of another version or another network. Such data
// may be the only copy, so no node replaces it.
var ErrForeign = errors.New("not a record of this version and network")

// CheckVersion checks the first byte of a block.
func CheckVersion(version byte) error {
	if version < Version || version > LatestVersion {
		return fmt.Errorf("%w: a block has version %d, not %d to %d; run the version of keelhaul that wrote it",
			ErrForeign, version, Version, LatestVersion)
	}
	return nil
}

// A Rollup is a final block of one chain.
type Rollup struct {
	Header protocol.Header
	Hashes []byte // 32 bytes for each position; zeros for a void one
	// Body is an evm.Body. Only a block whose header has Executed has one.
	Body []byte `rlp:"optional"`
}

// Count returns how many positions the block has.
func (r *Rollup) Count() uint32 { return uint32(len(r.Hashes) / common.HashLength) }

// At returns the hash at a position, which is zero if the position is void or past the end.
func (r *Rollup) At(position promise.Position) common.Hash {
	if position >= promise.Position(r.Count()) {
		return common.Hash{}
	}
	return common.Hash(r.Hashes[int(position)*common.HashLength:])
}

// Block returns r in the form that the chains use.
func (r *Rollup) Block() protocol.RollupBlock {
	hashes := make([]common.Hash, r.Count())
	for i := range hashes {
		hashes[i] = r.At(promise.Position(i))
	}
	return protocol.RollupBlock{Header: r.Header, Hashes: hashes, Body: r.Body}
}

// Flatten returns hashes as Rollup.Hashes holds them.
func Flatten(hashes []common.Hash) []byte {
	flat := make([]byte, 0, len(hashes)*common.HashLength)
	for i := range hashes {
		flat = append(flat, hashes[i][:]...)
	}
	return flat
}

// A Body is what settlement accepted between the end of one block and the end of the next.
type Body struct {
	// First is the sequence number of the first statement, or of the next one to come if the body has none.
	First      promise.Sequence
	Count      uint64
	Statements []byte   // Count statements, each encoded by wire.AppendStatement
	Rollups    []Rollup // each chain's blocks are in order
	Actions    [][]byte // encoded actions; the oracle skips any that is not valid
	// MayStart is 0, or the release that one of the actions may start. The block's version holds it.
	MayStart genesis.Release `rlp:"-"`
}

// Promises yields the statements. The promise is reused, so callers copy what they keep.
func (b *Body) Promises(yield func(p *promise.Promise, encoded []byte) bool) {
	var p promise.Promise
	for in, sequence := (wire.Reader{Rest: b.Statements}), b.First; in.More(); sequence++ {
		before := in.Rest
		in.Statement(&p, sequence)
		if in.Err != nil || !yield(&p, before[:len(before)-len(in.Rest)]) {
			return
		}
	}
}

// A Block is a settlement block that has been encoded with its parent's hash, and so has a hash of its own.
// Deadlines and claim windows count these blocks.
type Block struct {
	Number, TimeMs   uint64
	Hash, ParentHash common.Hash
	Body
	Bytes []byte // the encoding, into which Body points

	// StatementOffsets holds where in Bytes every StatementsPerOffset-th statement starts, and then where the last
	// statement ends.
	StatementOffsets []uint32
	// HashOffsets holds where in Bytes the hashes of each rollup block start.
	HashOffsets []uint32
}

// Statement returns the block's promise with that sequence number, or nil.
func (b *Block) Statement(sequence promise.Sequence) *promise.Promise {
	if sequence < b.First || uint64(sequence-b.First) >= b.Count {
		return nil
	}
	i := uint64(sequence - b.First)
	return StatementAfter(b.Bytes[b.StatementOffsets[i/StatementsPerOffset]:], i%StatementsPerOffset, sequence)
}

// StatementAfter skips some statements of an encoded run, and returns the next one with the given sequence number. It
// returns nil if the run is malformed.
func StatementAfter(run []byte, skip uint64, sequence promise.Sequence) *promise.Promise {
	in, p := wire.Reader{Rest: run}, new(promise.Promise)
	for range skip + 1 {
		in.Statement(p, sequence)
	}
	if in.Err != nil {
		return nil
	}
	return p
}

// Genesis returns block 0, which is empty and has no encoding.
func Genesis(g *genesis.Genesis) *Block {
	return &Block{TimeMs: uint64(g.TimeMs), Hash: g.Hash(), Body: Body{First: 1}}
}

// BuildBlock encodes a body as the block that follows parent.
func BuildBlock(number, timeMs uint64, parent common.Hash, body *Body) (*Block, error) {
	// The size is only a hint for the allocation. It allows 64 bytes for the counts and 160 for each rollup header.
	size := headerSize + len(body.Statements) + 64
	for i := range body.Rollups {
		size += len(body.Rollups[i].Hashes) + len(body.Rollups[i].Body) + len(body.Rollups[i].Header.Executed) + 160
	}
	b := append(make([]byte, 0, size), VersionOf(body.MayStart))
	b = binary.BigEndian.AppendUint64(b, number)
	b = binary.BigEndian.AppendUint64(b, timeMs)
	b = append(b, parent[:]...)
	b = append(b, make([]byte, sha256.Size)...) // The body's hash is filled in below.

	b = wire.AppendUint(b, uint64(body.First))
	b = wire.AppendUint(b, body.Count)
	b = append(b, body.Statements...)
	b = wire.AppendUint(b, uint64(len(body.Rollups)))
	for i := range body.Rollups {
		b = wire.AppendBytes(b, Encode(&body.Rollups[i].Header))
		b = wire.AppendBytes(b, body.Rollups[i].Hashes)
		if body.Rollups[i].Header.Executed != "" {
			b = wire.AppendBytes(b, body.Rollups[i].Body)
		}
	}
	b = wire.AppendUint(b, uint64(len(body.Actions)))
	for _, action := range body.Actions {
		b = wire.AppendBytes(b, action)
	}
	sum := sha256.Sum256(b[headerSize:])
	copy(b[bodyHashOffset:], sum[:])
	return parse(b)
}

// Decode checks and decodes a block, which keeps pointing into encoded.
func Decode(encoded []byte) (*Block, error) {
	switch {
	case len(encoded) < headerSize:
		return nil, fmt.Errorf("%w: a block is cut short", ErrDamaged)
	case CheckVersion(encoded[0]) != nil:
		return nil, CheckVersion(encoded[0])
	case sha256.Sum256(encoded[headerSize:]) != [sha256.Size]byte(encoded[bodyHashOffset:]):
		return nil, fmt.Errorf("%w: a block's body does not match its checksum", ErrDamaged)
	}
	return parse(encoded)
}

// parse decodes a block whose header is complete, and computes its offsets. It does not check the body's hash.
func parse(encoded []byte) (*Block, error) {
	b := &Block{
		Number:     binary.BigEndian.Uint64(encoded[numberOffset:]),
		TimeMs:     binary.BigEndian.Uint64(encoded[timeOffset:]),
		ParentHash: common.Hash(encoded[parentOffset:]),
		Hash:       crypto.Keccak256Hash(encoded[:headerSize]),
		Bytes:      encoded,
		Body:       Body{MayStart: mayStart(encoded[0])},
	}
	in := wire.Reader{Rest: encoded[headerSize:]}
	offset := func() uint32 { return uint32(len(encoded) - len(in.Rest)) }

	b.First = promise.Sequence(in.UpTo(MaxSequence))
	b.Count = in.UpTo(MaxStatementBytes)
	for i := uint64(0); i < b.Count && in.Err == nil; i++ {
		if i%StatementsPerOffset == 0 {
			b.StatementOffsets = append(b.StatementOffsets, offset())
		}
		in.SkipStatement()
	}
	b.StatementOffsets = append(b.StatementOffsets, offset())
	b.Statements = encoded[b.StatementOffsets[0]:offset()]

	for range in.UpTo(MaxRollups) {
		var r Rollup
		err := rlp.DecodeBytes(in.Bytes(), &r.Header)
		r.Hashes = in.Bytes()
		if err != nil || len(r.Hashes)%common.HashLength != 0 {
			in.Fail()
		}
		b.HashOffsets = append(b.HashOffsets, offset()-uint32(len(r.Hashes)))
		if r.Header.Executed != "" {
			r.Body = in.Bytes()
		}
		b.Rollups = append(b.Rollups, r)
	}
	for range in.UpTo(MaxActions) {
		b.Actions = append(b.Actions, in.Bytes())
	}
	if in.Err != nil || in.More() {
		return nil, fmt.Errorf("%w: block %d is malformed", ErrDamaged, b.Number)
	}
	return b, nil
}

// Encode returns the RLP of plain data. Such an encoding fails only through a bug, so Encode panics if it does.
func Encode(value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
