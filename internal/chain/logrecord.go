package chain

import (
	"cmp"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// The log has three kinds of log record. Each has a prefix, some of a block's transaction hashes, and a payload.
// With this layout, the history can be indexed, and a block's hashes listed, without reading any transaction body.
const (
	// A runRecord holds a legRun. Its payload has the legs' senders and bodies.
	runRecord = iota + 1
	// A sealRecord closes a block. Its payload is the block's header. It has hashes only if a rebuild brought the block
	// from settlement, and found no bodies for those positions.
	sealRecord
	// A rebuildRecord starts a rebuild. It withdraws the earlier log records of its block and of all later blocks, so
	// that nothing has to be erased. Its payload is the highest sequence number that the chain had received.
	rebuildRecord

	// prefixBytes is the encoded size of a recordPrefix: the kind, the block, the position and the number of hashes.
	prefixBytes = 1 + 8 + 4 + 4
)

// A recordPrefix starts every log record.
type recordPrefix struct {
	kind   byte            // runRecord, sealRecord or rebuildRecord
	start  protocol.Cursor // the block, and the position of the record's first hash
	hashes uint32          // how many hashes follow the prefix
}

func (h recordPrefix) appendTo(b []byte) []byte {
	b = append(b, h.kind)
	b = binary.BigEndian.AppendUint64(b, uint64(h.start.Block))
	b = binary.BigEndian.AppendUint32(b, uint32(h.start.Next))
	return binary.BigEndian.AppendUint32(b, h.hashes)
}

// payloadOffset returns the offset in the log record at which the payload begins.
func (h recordPrefix) payloadOffset() int { return prefixBytes + int(h.hashes)*common.HashLength }

// readPrefix decodes a recordPrefix. It returns the zero prefix if the input is too short.
func readPrefix(in *wire.Reader) (h recordPrefix) {
	if b := in.Take(prefixBytes); b != nil {
		h.kind = b[0]
		h.start.Block = promise.BlockNumber(binary.BigEndian.Uint64(b[1:]))
		h.start.Next = promise.Position(binary.BigEndian.Uint32(b[9:]))
		h.hashes = binary.BigEndian.Uint32(b[13:])
	}
	return h
}

// A legRun is a series of consecutive legs of one block, which arrived together and have been executed.
type legRun struct {
	start     protocol.Cursor  // the block and position of the first leg
	gasBefore uint64           // the gas that the block had used before the first leg
	sequence  promise.Sequence // the highest sequence number that the chain had received
	digest    common.Hash      // the digest of the accounts after the last leg
	legs      []storedLeg
	// The log records of earlier versions end before these fields.
	basis                  protocol.Basis // the latest that had come with legs
	deadline, lastDeadline uint64         // as in protocol.Legs
}

// A storedLeg is a leg as the log holds it. The zero storedLeg stands for a void position.
type storedLeg struct {
	hash common.Hash
	from common.Address
	raw  []byte
}

// isLost reports whether a rebuild has found only the leg's hash.
func (l storedLeg) isLost() bool { return len(l.raw) == 0 && l.hash != common.Hash{} }

// gasAfter returns the gas that the block had used after the run's last leg.
func (r *legRun) gasAfter() uint64 {
	gas := r.gasBefore
	for _, leg := range r.legs {
		if tx := new(ethtx.Tx); tx.Parse(leg.raw) == nil {
			gas += tx.Gas
		}
	}
	return gas
}

// appendTo appends the run's log record to b.
func (r *legRun) appendTo(b []byte) []byte {
	b = recordPrefix{runRecord, r.start, uint32(len(r.legs))}.appendTo(b)
	for i := range r.legs {
		b = append(b, r.legs[i].hash[:]...)
	}
	b = wire.AppendUint(b, r.gasBefore)
	b = wire.AppendUint(b, uint64(r.sequence))
	b = append(b, r.digest[:]...)
	for i := range r.legs {
		b = append(b, r.legs[i].from[:]...)
		b = wire.AppendBytes(b, r.legs[i].raw)
	}
	b = wire.AppendUint(wire.AppendUint(b, r.basis.Index), r.basis.Term)
	return wire.AppendUint(wire.AppendUint(b, r.deadline), r.lastDeadline)
}

// decodeRun decodes a run record. The transaction bodies of the result point into record.
func decodeRun(record []byte) (*legRun, error) {
	in := wire.Reader{Rest: record}
	h := readPrefix(&in)
	hashes := wire.Reader{Rest: in.Take(uint64(h.payloadOffset() - prefixBytes))}
	r := &legRun{start: h.start, gasBefore: in.Uint(), sequence: promise.Sequence(in.Uint()), digest: in.Hash()}
	r.legs = make([]storedLeg, 0, len(hashes.Rest)/common.HashLength)
	for hashes.More() {
		r.legs = append(r.legs, storedLeg{hashes.Hash(), in.Address(), in.Bytes()})
	}
	if in.More() {
		r.basis = protocol.Basis{Index: in.Uint(), Term: in.Uint()}
		r.deadline = in.Uint()
	}
	if in.More() {
		r.lastDeadline = in.Uint()
	}
	if h.kind != runRecord || len(r.legs) == 0 || in.More() {
		in.Fail()
	}
	return r, in.Err
}

// encodeSeal returns the seal record of a block. The block's first inRuns positions lie in earlier run records, and
// hashes lists the remaining positions.
func encodeSeal(header *protocol.Header, inRuns promise.Position, hashes []common.Hash) []byte {
	payload, _ := rlp.EncodeToBytes(header) // A header has no field that can fail to encode.
	start := protocol.Cursor{Block: header.Number, Next: inRuns}
	b := recordPrefix{sealRecord, start, uint32(len(hashes))}.appendTo(nil)
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return append(b, payload...)
}

// encodeRebuild returns the log record that starts a rebuild of the blocks from first on.
func encodeRebuild(first promise.BlockNumber, sequence promise.Sequence) []byte {
	prefix := recordPrefix{kind: rebuildRecord, start: protocol.Cursor{Block: first}}
	return wire.AppendUint(prefix.appendTo(nil), uint64(sequence))
}

// A decodedRecord is a log record of any kind.
type decodedRecord struct {
	recordPrefix
	run      *legRun          // of a run record
	header   protocol.Header  // of a seal record
	sequence promise.Sequence // of a run record or a rebuild record
}

// decodeRecord decodes a log record. It fails only for one that this version cannot have written.
func decodeRecord(record []byte) (r decodedRecord, err error) {
	in := wire.Reader{Rest: record}
	switch r.recordPrefix = readPrefix(&in); r.kind {
	case runRecord:
		r.run, err = decodeRun(record)
		r.sequence = r.run.sequence
	case sealRecord:
		in.Take(uint64(r.payloadOffset() - prefixBytes))
		err = rlp.DecodeBytes(in.Rest, &r.header)
	case rebuildRecord:
		r.sequence = promise.Sequence(in.Uint())
	default:
		in.Fail()
	}
	return r, cmp.Or(err, in.Err)
}
