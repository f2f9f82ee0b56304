package wire

import (
	"encoding/binary"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// AppendStatement appends p without its sequence number, which follows from the statement's place in a run of
// statements.
func AppendStatement(b []byte, p *promise.Promise) []byte {
	b = append(append(b, p.RequestID[:]...), p.Beneficiary[:]...)
	b = AppendAmount(b, &p.Penalty)
	b = AppendUint(b, p.Deadline)
	b = AppendUint(b, uint64(len(p.Legs)))
	for i := range p.Legs {
		leg := &p.Legs[i]
		b = AppendUint(b, leg.ChainID)
		b = AppendUint(b, uint64(leg.BlockNumber))
		b = AppendUint(b, uint64(leg.Position))
		b = append(b, leg.TxHash[:]...)
	}
	return b
}

// Statement reads what AppendStatement wrote into p, reusing p.Legs.
func (r *Reader) Statement(p *promise.Promise, sequence promise.Sequence) {
	p.Sequence, p.Legs = sequence, p.Legs[:0]
	r.passStatement(readStatement(r.Rest, p))
}

// SkipStatement passes over what AppendStatement wrote. It fails on the same bytes as Statement.
func (r *Reader) SkipStatement() { r.passStatement(readStatement(r.Rest, nil)) }

func (r *Reader) passStatement(size int) {
	if size == 0 {
		r.Fail()
	}
	r.Rest = r.Rest[size:]
}

// readStatement returns the size of the statement at the start of b, or 0 if it is malformed. It fills p, unless that is
// nil. Each member and oracle reads every statement several times, so it does without a Reader, which takes twice as long.
func readStatement(b []byte, p *promise.Promise) (size int) {
	penaltyBytes, penaltyAt := uintAt(b, common.HashLength+common.AddressLength)
	deadline, at := uintAt(b, penaltyAt+int(min(penaltyBytes, 32)))
	legs, at := uintAt(b, at)
	if at > len(b) || penaltyBytes > 32 || legs == 0 || legs > promise.MaxLegs {
		return 0
	}
	if p != nil {
		p.RequestID, p.Beneficiary, p.Deadline = common.Hash(b), common.Address(b[common.HashLength:]), deadline
		p.Penalty.SetBytes(b[penaltyAt:][:penaltyBytes])
	}
	for range legs {
		chainID, blockAt := uintAt(b, at)
		block, positionAt := uintAt(b, blockAt)
		position, hashAt := uintAt(b, positionAt)
		if at = hashAt + common.HashLength; at > len(b) || position > math.MaxUint32 {
			return 0
		}
		if p != nil {
			p.Legs = append(p.Legs, promise.Leg{})
			leg := &p.Legs[len(p.Legs)-1]
			leg.ChainID, leg.BlockNumber, leg.Position = chainID, promise.BlockNumber(block), promise.Position(position)
			leg.TxHash = common.Hash(b[hashAt:])
		}
	}
	return at
}

// uintAt returns the varint at an offset of b, and the offset after it. That lies beyond len(b) if there is no such varint.
func uintAt(b []byte, at int) (n uint64, next int) {
	const lastShift = 7 * (binary.MaxVarintLen64 - 1)
	for shift := uint(0); at < len(b) && (shift < lastShift || b[at] <= 1); shift += 7 {
		n |= uint64(b[at]&0x7f) << (shift & 63)
		if at++; b[at-1] < 0x80 {
			return n, at
		}
	}
	return 0, len(b) + 1
}
