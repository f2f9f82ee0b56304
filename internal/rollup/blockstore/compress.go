package blockstore

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// A chain and three members store each run, and the calls of real contracts are mostly zeros and repeats. So a run record's
// payload may be a block of S2, which the highest bit of the record's first byte shows. The hashes stay as they are.
// See journal/bytes-behind-the-receipt.md.
const (
	compressedBit = 0x80
	// leastSaving is the part of a payload that compression must save, or else reading it would not be worth the time.
	leastSaving = 32
	// maxExpansion bounds the memory that a record from another node can make Decode take. A payload that would shrink by
	// more stays as it is.
	maxExpansion = 16
)

// A Compressor compresses log records. Its zero value is ready for use by one goroutine.
type Compressor struct{ buffer []byte }

// Compress returns a log record that decodes to the same as the given one, and is no longer. The result is valid until the
// next call. A node of release 5 cannot read it.
func (c *Compressor) Compress(record []byte) []byte {
	if len(record) == 0 || Kind(record[0]) != RunRecord {
		return record
	}
	start := readPrefix(&wire.Reader{Rest: record}).payloadOffset()
	payload := record[start:]
	c.buffer = slices.Grow(append(c.buffer[:0], record[:start]...), s2.MaxEncodedLen(len(payload)))
	size := len(s2.Encode(c.buffer[start:cap(c.buffer)], payload))
	if size > len(payload)-len(payload)/leastSaving || size*maxExpansion < len(payload) {
		return record
	}
	c.buffer[0] |= compressedBit
	return c.buffer[:start+size]
}

// expand replaces the rest of the input, which is a compressed payload, by the payload itself.
func expand(in *wire.Reader) {
	size, err := s2.DecodedLen(in.Rest)
	if err != nil || size > maxExpansion*len(in.Rest) {
		in.Fail()
	} else if in.Rest, err = s2.Decode(nil, in.Rest); err != nil {
		in.Fail()
	}
}
