package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// An envelope carries one value on the wire: a little-endian length of 4 bytes, a tag of one byte, and the value in
// RLP. A message's route gives its tag.
const (
	envelopeHeaderBytes = 5
	// maxEnvelopeBytes allows for the largest message, which is a PostBlocks of a block with a few million hashes.
	maxEnvelopeBytes = 128 << 20
	// smallEnvelopeBytes limits a hello, and whatever a gateway or a chain sends to a sequencer, which may put it in
	// its log. The largest such message is a Submit of 16 transactions of 128 KiB.
	smallEnvelopeBytes = 4 << 20
)

// tags maps the pointer type of each message to its tag.
var tags = func() map[reflect.Type]byte {
	tags := map[reflect.Type]byte{}
	for _, route := range protocol.Routes {
		tags[reflect.PointerTo(reflect.TypeOf(route.Message))] = route.Tag
	}
	return tags
}()

// routes holds each tag's route, or nil.
var routes = func() (routes [256]*protocol.Route) {
	for i, route := range protocol.Routes {
		if routes[route.Tag] != nil {
			panic(fmt.Sprintf("two messages have the tag %d", route.Tag))
		}
		routes[route.Tag] = &protocol.Routes[i]
	}
	return routes
}()

// writeMessage appends a message's envelope to out. It panics if the message is not in protocol.Routes.
func writeMessage(out *bytes.Buffer, message any) {
	tag, ok := tags[reflect.TypeOf(message)]
	if !ok {
		panic(fmt.Sprintf("%T is not a pointer to a message of protocol.Routes", message))
	}
	writeEnvelope(out, tag, message)
}

// writeEnvelope appends to out an envelope with the given tag and value.
func writeEnvelope(out *bytes.Buffer, tag byte, value any) {
	start := out.Len()
	out.Write([]byte{0, 0, 0, 0, tag})
	if err := rlp.Encode(out, value); err != nil {
		panic(err) // Encoding fails only for a field of a type that RLP does not support.
	}
	binary.LittleEndian.PutUint32(out.Bytes()[start:], uint32(out.Len()-start-envelopeHeaderBytes))
}

func appendEnvelope(b []byte, tag byte, value any) []byte {
	out := bytes.NewBuffer(b)
	writeEnvelope(out, tag, value)
	return out.Bytes()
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
	return &envelopeReader{in: bufio.NewReaderSize(r, 32<<10), limit: maxEnvelopeBytes}
}

// next reads one envelope into r.body. The buffer grows as bytes arrive, so a header that claims a great length costs
// no memory.
func (r *envelopeReader) next() (tag byte, err error) {
	header, err := r.in.Peek(envelopeHeaderBytes)
	if err != nil {
		return 0, err
	}
	length := binary.LittleEndian.Uint32(header)
	tag = header[4]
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
	return rlp.DecodeBytes(r.body.Bytes(), value)
}

// message reads one message. It checks the route before it decodes, because a decoded message can take many times the
// memory of its envelope.
func (r *envelopeReader) message(allowed func(*protocol.Route) bool) (any, error) {
	tag, err := r.next()
	if err != nil {
		return nil, err
	}
	if routes[tag] == nil || !allowed(routes[tag]) {
		return nil, fmt.Errorf("message %d is unknown, or not for this peer's role to send here", tag)
	}
	message := reflect.New(reflect.TypeOf(routes[tag].Message)).Interface()
	return message, rlp.DecodeBytes(r.body.Bytes(), message)
}
