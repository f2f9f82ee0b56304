package blockstore

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Kind is the first byte of a log record. Each record has a prefix, some of a block's transaction hashes, and a
// payload. With this layout, blocks can be indexed, and their hashes listed, without reading any transaction body.
type Kind byte

const (
	// A RunRecord holds a Run. Its payload has the legs' senders and bodies.
	RunRecord Kind = iota + 1
	// A SealRecord closes a block, and its payload is the block's header. On a disk of version 1 it may have hashes,
	// which are those of transactions that were lost.
	SealRecord
	// A WithdrawalRecord is found only on a disk of version 1, where it began a rebuild. It withdraws the earlier
	// records of its block and of all later blocks. Its payload is the highest sequence number received.
	WithdrawalRecord
)

// prefixBytes is the encoded size of a Prefix: the kind, the block, the position and the number of hashes.
const prefixBytes = 1 + 8 + 4 + 4

// A Prefix starts every log record.
type Prefix struct {
	Start  protocol.Cursor // the block, and the position of the record's first hash
	Hashes uint32          // how many hashes follow the prefix
	Kind   Kind
}

// End returns the position after the record's last hash.
func (p Prefix) End() promise.Position { return p.Start.Next + promise.Position(p.Hashes) }

func (p Prefix) appendTo(b []byte) []byte {
	b = append(b, byte(p.Kind))
	b = binary.BigEndian.AppendUint64(b, uint64(p.Start.Block))
	b = binary.BigEndian.AppendUint32(b, uint32(p.Start.Next))
	return binary.BigEndian.AppendUint32(b, p.Hashes)
}

// payloadOffset returns the offset in the log record at which the payload begins.
func (p Prefix) payloadOffset() int { return prefixBytes + int(p.Hashes)*common.HashLength }

// readPrefix decodes a Prefix. It returns the zero prefix if the input is too short.
func readPrefix(in *wire.Reader) (p Prefix) {
	if b := in.Take(prefixBytes); b != nil {
		p.Kind = Kind(b[0] &^ compressedBit)
		p.Start.Block = promise.BlockNumber(binary.BigEndian.Uint64(b[1:]))
		p.Start.Next = promise.Position(binary.BigEndian.Uint32(b[9:]))
		p.Hashes = binary.BigEndian.Uint32(b[13:])
	}
	return p
}

// IsSeal reports whether a log record is a SealRecord.
func IsSeal(record []byte) bool { return len(record) > 0 && Kind(record[0]) == SealRecord }

// EndOf returns the block of a log record, and the position after its last hash.
func EndOf(record []byte) protocol.Cursor {
	p := readPrefix(&wire.Reader{Rest: record})
	return protocol.Cursor{Block: p.Start.Block, Next: p.End()}
}

// A Run is a series of consecutive legs of one block, which arrived together and have been executed.
type Run struct {
	Start     protocol.Cursor  // the block and position of the first leg
	GasBefore uint64           // the gas that the block had used before the first leg
	Sequence  promise.Sequence // the highest sequence number that the chain had received
	Digest    common.Hash      // the digest of the accounts after the last leg
	Legs      []Leg
	// The oldest log records of version 1 end before these fields.
	Basis                  protocol.Basis // the latest that had come with legs
	Deadline, LastDeadline uint64         // as in protocol.Legs
}

// A Leg is a leg as the log holds it. The zero Leg stands for a void position.
type Leg struct {
	Hash common.Hash
	From common.Address
	Raw  []byte
}

// IsLost reports whether the run has a hash without its transaction, as a rebuild of version 1 could leave it.
func (r *Run) IsLost() bool {
	return slices.ContainsFunc(r.Legs, func(l Leg) bool { return len(l.Raw) == 0 && l.Hash != common.Hash{} })
}

// AppendTo appends the run's log record to b.
func (r *Run) AppendTo(b []byte) []byte {
	b = Prefix{r.Start, uint32(len(r.Legs)), RunRecord}.appendTo(b)
	for i := range r.Legs {
		b = append(b, r.Legs[i].Hash[:]...)
	}
	b = wire.AppendUint(b, r.GasBefore)
	b = wire.AppendUint(b, uint64(r.Sequence))
	b = append(b, r.Digest[:]...)
	for i := range r.Legs {
		b = append(b, r.Legs[i].From[:]...)
		b = wire.AppendBytes(b, r.Legs[i].Raw)
	}
	b = wire.AppendUint(wire.AppendUint(b, r.Basis.Index), r.Basis.Term)
	return wire.AppendUint(wire.AppendUint(b, r.Deadline), r.LastDeadline)
}

// readRun decodes the payload of a run record. The transaction bodies of the result point into that payload.
func readRun(start protocol.Cursor, hashes wire.Reader, in *wire.Reader) *Run {
	r := &Run{Start: start, GasBefore: in.Uint(), Sequence: promise.Sequence(in.Uint()), Digest: in.Hash()}
	r.Legs = make([]Leg, 0, len(hashes.Rest)/common.HashLength)
	for hashes.More() {
		r.Legs = append(r.Legs, Leg{hashes.Hash(), in.Address(), in.Bytes()})
	}
	if in.More() {
		r.Basis = protocol.Basis{Index: in.Uint(), Term: in.Uint()}
		r.Deadline = in.Uint()
	}
	if in.More() {
		r.LastDeadline = in.Uint()
	}
	if len(r.Legs) == 0 || in.More() {
		in.Fail()
	}
	return r
}

// EncodeSeal returns the seal record of a block whose run records have that many positions.
func EncodeSeal(header *protocol.Header, positions promise.Position) []byte {
	payload, _ := rlp.EncodeToBytes(header) // A header has no field that can fail to encode.
	prefix := Prefix{Start: protocol.Cursor{Block: header.Number, Next: positions}, Kind: SealRecord}
	return append(prefix.appendTo(nil), payload...)
}

// An Outcome is what the seal record of an EVM chain has after its header.
type Outcome struct {
	FillerNonce uint64 // that of the block's first filler, if it has one
	Credits     evm.Credits
}

// AppendTo appends the outcome to a seal record.
func (o *Outcome) AppendTo(seal []byte) []byte {
	return append(wire.AppendUint(seal, o.FillerNonce), o.Credits...)
}

// readSeal decodes the payload of a seal record.
func (r *Record) readSeal(in *wire.Reader) error {
	_, rest, _ := rlp.SplitList(in.Rest) // If this fails, so does the next line.
	err := rlp.DecodeBytes(in.Take(uint64(len(in.Rest)-len(rest))), &r.Header)
	if r.Header.Executed != "" {
		r.Outcome.FillerNonce = in.Uint()
		r.Outcome.Credits = in.Take(uint64(len(in.Rest)))
	}
	if r.Header.Number != r.Start.Block || in.More() {
		in.Fail()
	}
	return err
}

// A Record is a decoded log record of any kind.
type Record struct {
	Prefix
	Run      *Run             // of a run record
	Header   protocol.Header  // of a seal record
	Outcome  Outcome          // of a seal record
	Sequence promise.Sequence // of a run record or a withdrawal record

	hashes []byte
}

// Decode decodes a log record. It fails only for one that no chain can have written.
func Decode(record []byte) (r Record, err error) {
	in := wire.Reader{Rest: record}
	r.Prefix = readPrefix(&in)
	r.hashes = in.Take(uint64(r.payloadOffset() - prefixBytes))
	if r.Kind != RunRecord && in.Err == nil && record[0]&compressedBit != 0 {
		in.Fail()
	}
	switch r.Kind {
	case RunRecord:
		if record[0]&compressedBit != 0 {
			expand(&in)
		}
		r.Run = readRun(r.Start, wire.Reader{Rest: r.hashes}, &in)
		r.Sequence = r.Run.Sequence
	case SealRecord:
		err = r.readSeal(&in)
	case WithdrawalRecord:
		r.Sequence = promise.Sequence(in.Uint())
	default:
		in.Fail()
	}
	return r, cmp.Or(err, in.Err)
}

// DecodeWithoutRun is Decode for a node that only stores the record. Of a run record it reads only the Prefix.
func DecodeWithoutRun(record []byte) (Record, error) {
	if p := readPrefix(&wire.Reader{Rest: record}); p.Kind == RunRecord && p.Hashes > 0 && p.payloadOffset() < len(record) {
		return Record{Prefix: p}, nil
	}
	return Decode(record)
}

// appendHashes appends the hashes that flat holds, one after another.
func appendHashes(list []common.Hash, flat []byte) []common.Hash {
	for hash := range slices.Chunk(flat, common.HashLength) {
		list = append(list, common.Hash(hash))
	}
	return list
}

// HashesOf returns the transaction hashes in a block's log records, by position.
func HashesOf(records [][]byte) (hashes []common.Hash, err error) {
	for _, encoded := range records {
		r, err := Decode(encoded)
		if err != nil {
			return nil, err
		}
		hashes = appendHashes(hashes, r.hashes)
	}
	return hashes, nil
}
