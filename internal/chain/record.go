package chain

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// The log has two kinds of record. Each is a head, some of a block's hashes and a rest, so that history can be
// indexed, and a block's hashes listed, without reading any body.
const (
	runRecord  = iota + 1 // legs as they arrived; the rest has their senders and bodies
	sealRecord            // the rest is the header; it has hashes only if it came from settlement, with no runs

	headBytes = 1 + 8 + 4 + 4
)

type head struct {
	kind   byte
	start  protocol.Cursor
	hashes uint32
}

func (h head) appendTo(b []byte) []byte {
	b = append(b, h.kind)
	b = binary.BigEndian.AppendUint64(b, uint64(h.start.Block))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(h.start.Next)), h.hashes)
}

// size returns where the rest begins.
func (h head) size() int { return headBytes + int(h.hashes)*common.HashLength }

func readHead(in *wire.Reader) (h head) {
	if b := in.Take(headBytes); b != nil {
		h.kind, h.start.Block = b[0], promise.BlockNumber(binary.BigEndian.Uint64(b[1:]))
		h.start.Next, h.hashes = promise.Position(binary.BigEndian.Uint32(b[9:])), binary.BigEndian.Uint32(b[13:])
	}
	return h
}

// A run is consecutive legs of one block, after their execution.
type run struct {
	start     protocol.Cursor
	gasBefore uint64
	sequence  promise.Sequence
	digest    common.Hash // of the accounts after the last leg
	legs      []storedLeg
}

// A storedLeg is all zero at a void position.
type storedLeg struct {
	hash common.Hash
	from common.Address
	raw  []byte
}

func (r *run) appendTo(b []byte) []byte {
	b = head{runRecord, r.start, uint32(len(r.legs))}.appendTo(b)
	for i := range r.legs {
		b = append(b, r.legs[i].hash[:]...)
	}
	b = append(wire.AppendUint(wire.AppendUint(b, r.gasBefore), uint64(r.sequence)), r.digest[:]...)
	for i := range r.legs {
		b = wire.AppendBytes(append(b, r.legs[i].from[:]...), r.legs[i].raw)
	}
	return b
}

// decodeRun returns a run whose bodies point into record.
func decodeRun(record []byte) (*run, error) {
	in := wire.Reader{Rest: record}
	h := readHead(&in)
	hashes := wire.Reader{Rest: in.Take(uint64(h.size() - headBytes))}
	r := &run{start: h.start, gasBefore: in.Uint(), sequence: promise.Sequence(in.Uint()), digest: in.Hash()}
	r.legs = make([]storedLeg, 0, len(hashes.Rest)/common.HashLength)
	for hashes.More() {
		r.legs = append(r.legs, storedLeg{hashes.Hash(), in.Address(), in.Bytes()})
	}
	if h.kind != runRecord || len(r.legs) == 0 || in.More() {
		in.Fail()
	}
	return r, in.Err
}

// encodeSeal returns the seal of a block whose first inRuns positions lie in earlier records.
func encodeSeal(header *protocol.Header, inRuns promise.Position, hashes []common.Hash) []byte {
	rest, _ := rlp.EncodeToBytes(header) // has no field that can fail
	b := head{sealRecord, protocol.Cursor{Block: header.Number, Next: inRuns}, uint32(len(hashes))}.appendTo(nil)
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return append(b, rest...)
}
