package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/keelhaul/keelhaul/internal/core/wire"
)

const (
	// maxChunkBytes is generous: a block stays below 240 MiB, and a checkpoint takes 30 bytes for each account paid.
	maxChunkBytes = 1 << 30
	// maxPreallocatedBytes is the most that a chunk's length alone can make a reader allocate.
	maxPreallocatedBytes = 16 << 20
)

// WriteChunk writes some parts after their total length. Record streams and archive files are sequences of such chunks.
func WriteChunk(w io.Writer, parts ...[]byte) error {
	if _, err := w.Write(wire.AppendUint(nil, wire.LengthOf(parts))); err != nil {
		return err
	}
	return wire.WriteAll(w, parts)
}

// ReadChunk reads what WriteChunk wrote. It returns io.EOF only between chunks.
func ReadChunk(r interface {
	io.Reader
	io.ByteReader
}) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > maxChunkBytes {
		return nil, fmt.Errorf("%w: a chunk of %d bytes", ErrDamaged, length)
	}
	chunk := bytes.NewBuffer(make([]byte, 0, min(length, maxPreallocatedBytes)+bytes.MinRead))
	if _, err = io.CopyN(chunk, r, int64(length)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: a chunk is cut short", ErrDamaged)
	}
	return chunk.Bytes(), err
}

// ReadBlock reads one chunk, and decodes it as a block.
func ReadBlock(r *bufio.Reader) (*Block, error) {
	chunk, err := ReadChunk(r)
	if err != nil {
		return nil, err
	}
	return Decode(chunk)
}
