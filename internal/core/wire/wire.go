// Package wire encodes the few values that exist once per request, for which RLP's reflection and copies would cost
// more than admitting the request does. Each Append function has a method of Reader that reverses it. A Reader never
// panics on bad input, and never allocates what a length field claims.
//
// Everything else between nodes is RLP, which ReadRLP in rlp.go reads from a stream.
package wire

import (
	"encoding/binary"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// ErrMalformed is the error for bytes that are not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends n as a varint.
func AppendUint(b []byte, n uint64) []byte { return binary.AppendUvarint(b, n) }

// AppendBytes appends p with its length.
func AppendBytes(b, p []byte) []byte { return append(AppendUint(b, uint64(len(p))), p...) }

// AppendAmount appends n without leading zeros.
func AppendAmount(b []byte, n *uint256.Int) []byte {
	full := n.Bytes32()
	return AppendBytes(b, full[32-n.ByteLen():])
}

// A Reader takes values from the front of Rest, without copying. After an error it returns zero values, so callers
// check Err once, at the end.
type Reader struct {
	Rest []byte
	Err  error
}

// More reports whether there is anything left to read.
func (r *Reader) More() bool { return len(r.Rest) > 0 }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Rest, r.Err = nil, ErrMalformed }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.Rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[size:]
	return n
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// UpTo reads a varint that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	n := r.Uint()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

// Take reads n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.Rest)) {
		r.Fail()
		return nil
	}
	p := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return p
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Uint()) }

// Hash reads 32 bytes.
func (r *Reader) Hash() (h common.Hash) {
	copy(h[:], r.Take(common.HashLength))
	return h
}

// Address reads 20 bytes.
func (r *Reader) Address() (a common.Address) {
	copy(a[:], r.Take(common.AddressLength))
	return a
}

// Amount reads what AppendAmount wrote.
func (r *Reader) Amount() (n uint256.Int) {
	n.SetBytes(r.Take(r.UpTo(32)))
	return n
}
