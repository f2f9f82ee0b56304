package wire

import (
	"encoding/binary"
	"io"
	"math/bits"
)

// These functions spare a large value the copy that would join its parts.

// LengthOf returns the total length of some parts.
func LengthOf(parts [][]byte) (length uint64) {
	for _, part := range parts {
		length += uint64(len(part))
	}
	return length
}

// WriteAll writes some parts in order.
func WriteAll(w io.Writer, parts [][]byte) error {
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// AppendListHeader appends the header of an RLP list with that content.
func AppendListHeader(b []byte, content ...[]byte) []byte {
	size := LengthOf(content)
	if size < 56 {
		return append(b, 0xc0+byte(size))
	}
	length := binary.BigEndian.AppendUint64(nil, size)[bits.LeadingZeros64(size)/8:]
	return append(append(b, 0xf7+byte(len(length))), length...)
}
