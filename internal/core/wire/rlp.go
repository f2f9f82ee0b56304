package wire

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"
)

// maxRLPBytes is the size of the largest value that ReadRLP accepts.
const maxRLPBytes = 256 << 20

// ReadRLP decodes the next value of a stream, and reads no further. It returns io.EOF only between values. Whereas
// rlp.Decode allocates whatever length the input claims, ReadRLP takes memory only as bytes arrive.
func ReadRLP(in *bufio.Reader, value any) error {
	size, err := peekSize(in)
	if err != nil {
		return err
	}
	if whole, err := in.Peek(min(size, in.Size())); err == nil && len(whole) == size {
		defer in.Discard(size)
		return rlp.DecodeBytes(whole, value)
	}
	var whole bytes.Buffer
	if _, err := io.CopyN(&whole, in, int64(size)); err != nil {
		return fmt.Errorf("%w: a value is cut short: %v", ErrMalformed, err)
	}
	return rlp.DecodeBytes(whole.Bytes(), value)
}

// peekSize returns the length of the next value, with its header.
func peekSize(in *bufio.Reader) (int, error) {
	first, err := in.Peek(1)
	if err != nil {
		return 0, err
	}
	// The low six bits of an RLP prefix hold a length of up to 55. A higher value, less 55, is the number of length
	// bytes that follow. A first byte below 0x80 is a value by itself.
	const longest = 55
	short := int(first[0] & 0x3f)
	switch {
	case first[0] < 0x80:
		return 1, nil
	case short <= longest:
		return 1 + short, nil
	}
	header, err := in.Peek(1 + short - longest)
	if err != nil {
		return 0, fmt.Errorf("%w: a length is cut short: %v", ErrMalformed, err)
	}
	size := 0
	for _, b := range header[1:] {
		size = size<<8 | int(b)
		if size > maxRLPBytes {
			return 0, fmt.Errorf("%w: a value of over %d MiB", ErrMalformed, maxRLPBytes>>20)
		}
	}
	return len(header) + size, nil
}
