package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// An envelope carries one value on the wire: a length of 4 bytes and a tag of 2, both little-endian, and then the value
// as package protobuf encodes it. A message's route gives its tag.
const (
	envelopeHeaderBytes = 6
	// smallEnvelopeBytes limits a hello, and whatever a gateway or a chain sends to a sequencer, which may put it in
	// its log. The largest such message is a Submit of 16 transactions of 128 KiB.
	smallEnvelopeBytes = 4 << 20
)

// beginEnvelope appends a header whose length endEnvelope fills in.
func beginEnvelope(b []byte, tag protocol.Tag) []byte {
	return binary.LittleEndian.AppendUint16(append(b, 0, 0, 0, 0), uint16(tag))
}

// endEnvelope completes the envelope that begins at start, and reaches to the end of b.
func endEnvelope(b []byte, start int) []byte {
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-envelopeHeaderBytes))
	return b
}

// appendEnvelope appends an envelope with the struct that value points to.
func appendEnvelope(b []byte, tag protocol.Tag, value any) []byte {
	return endEnvelope(protobuf.Append(beginEnvelope(b, tag), value), len(b))
}

// An envelopeReader reads envelopes from a stream.
type envelopeReader struct {
	in *bufio.Reader
	// body is the value of the last envelope that was read.
	body bytes.Buffer
	// limit is the largest body that the reader accepts, in bytes.
	limit uint32
	// remaining reads the rest of the current envelope. It is a field so that it need not be allocated.
	remaining io.LimitedReader
}

func newEnvelopeReader(r io.Reader) *envelopeReader {
	return &envelopeReader{in: bufio.NewReaderSize(r, 32<<10), limit: protobuf.MaxBytes}
}

// next reads one envelope into r.body. The buffer grows as bytes arrive, so a header that claims a great length costs
// no memory.
func (r *envelopeReader) next() (tag protocol.Tag, err error) {
	header, err := r.in.Peek(envelopeHeaderBytes)
	if err != nil {
		return 0, err
	}
	length := binary.LittleEndian.Uint32(header)
	tag = protocol.Tag(binary.LittleEndian.Uint16(header[4:]))
	if length > r.limit {
		return 0, fmt.Errorf("an envelope of %d bytes is too large", length)
	}
	r.in.Discard(envelopeHeaderBytes)
	r.body.Reset()
	r.remaining = io.LimitedReader{R: r.in, N: int64(length)}
	_, err = r.body.ReadFrom(&r.remaining)
	if err == nil && r.remaining.N > 0 {
		err = io.EOF
	}
	return tag, err
}

// decode reads one envelope into value, and ignores its tag.
func (r *envelopeReader) decode(value any) error {
	if _, err := r.next(); err != nil {
		return err
	}
	return protobuf.Decode(r.body.Bytes(), value)
}

// message reads one envelope, and returns nil if it holds a message that this release does not know. It checks the route
// before it decodes, because a decoded message can take many times the memory of its envelope.
func (r *envelopeReader) message(own *release, allowed func(*protocol.Route) bool) (any, error) {
	tag, err := r.next()
	route := own.routes[tag]
	if err != nil || route == nil {
		return nil, err
	}
	if !allowed(route) {
		return nil, fmt.Errorf("%T is not for this peer's role to send here", route.Message)
	}
	message := reflect.New(reflect.TypeOf(route.Message)).Interface()
	return message, protobuf.Decode(r.body.Bytes(), message)
}
