// Package fasthex converts between bytes and hex as encoding/hex does, but 16 bytes at a time with AVX2. Most of a
// request and of a receipt is hex. The library takes short inputs, and all of them on other processors.
package fasthex

import (
	"encoding/hex"
	"slices"
)

// blockBytes is how many bytes one step of the assembly converts.
const blockBytes = 16

// AppendEncode appends the lower-case hex of data to b.
func AppendEncode(b, data []byte) []byte {
	if !hasAVX2 || len(data) < blockBytes {
		return hex.AppendEncode(b, data)
	}
	start := len(b)
	b = slices.Grow(b, 2*len(data))[:start+2*len(data)]
	encodeAVX2(&b[start], &data[0], len(data))
	return b
}

// Decode fills data from text, and reports whether text is hex of exactly that many bytes. The two must not overlap.
func Decode(data, text []byte) bool {
	if len(text) != 2*len(data) {
		return false
	}
	if !hasAVX2 || len(data) < blockBytes {
		_, err := hex.Decode(data, text)
		return err == nil
	}
	return decodeAVX2(&data[0], &text[0], len(data))
}
