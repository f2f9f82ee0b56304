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
	maxFrameBytes = 1 << 30  // a block stays below 140 MiB, and a checkpoint takes 30 bytes for each account paid
	trustedBytes  = 16 << 20 // how much a frame's length alone can make a reader allocate
)

// WriteChunk writes p with its length. Feeds and archive files are runs of frames.
func WriteChunk(w io.Writer, p []byte) error {
	if _, err := w.Write(wire.AppendUint(nil, uint64(len(p)))); err != nil {
		return err
	}
	_, err := w.Write(p)
	return err
}

// ReadChunk reads what WriteFrame wrote. It returns io.EOF only between frames.
func ReadChunk(r *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > maxFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", ErrDamaged, length)
	}
	frame := bytes.NewBuffer(make([]byte, 0, min(length, trustedBytes)+bytes.MinRead))
	if _, err = io.CopyN(frame, r, int64(length)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: a frame is cut short", ErrDamaged)
	}
	return frame.Bytes(), err
}
