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

// A frame is a length of 4 bytes, a tag and RLP. The largest is a Post of a block with a few million hashes.
const (
	frameHeader   = 5
	maxFrameBytes = 128 << 20
	// A hello is small, and so is what gateways and chains may have a sequencer put in its log. The largest is a
	// Submit of 16 transactions of 128 KiB.
	smallFrameBytes = 4 << 20
)

var tags = func() map[reflect.Type]byte {
	tags := map[reflect.Type]byte{}
	for i, route := range protocol.Routes {
		tags[reflect.PointerTo(reflect.TypeOf(route.Message))] = byte(i)
	}
	return tags
}()

// writeMessage adds a message's frame to out.
func writeMessage(out *bytes.Buffer, message any) {
	tag, ok := tags[reflect.TypeOf(message)]
	if !ok {
		panic(fmt.Sprintf("%T is not a pointer to a message of protocol.Routes", message))
	}
	writeFrame(out, tag, message)
}

func writeFrame(out *bytes.Buffer, tag byte, value any) {
	start := out.Len()
	out.Write([]byte{0, 0, 0, 0, tag})
	if err := rlp.Encode(out, value); err != nil {
		panic(err) // a field of a type that RLP lacks
	}
	binary.LittleEndian.PutUint32(out.Bytes()[start:], uint32(out.Len()-start-frameHeader))
}

func appendFrame(b []byte, tag byte, value any) []byte {
	out := bytes.NewBuffer(b)
	writeFrame(out, tag, value)
	return out.Bytes()
}

type frameReader struct {
	in    *bufio.Reader
	body  bytes.Buffer
	limit uint32
	rest  io.LimitedReader // of the frame that is being read
}

func newFrameReader(r io.Reader) *frameReader {
	return &frameReader{in: bufio.NewReaderSize(r, 32<<10), limit: maxFrameBytes}
}

// next reads a frame into f.body, which grows as bytes arrive and not as the header claims.
func (f *frameReader) next() (tag byte, err error) {
	header, err := f.in.Peek(frameHeader)
	if err != nil {
		return 0, err
	}
	length, tag := binary.LittleEndian.Uint32(header), header[4]
	if length > f.limit {
		return 0, fmt.Errorf("a frame of %d bytes is too large", length)
	}
	f.in.Discard(frameHeader)
	f.body.Reset()
	f.rest = io.LimitedReader{R: f.in, N: int64(length)}
	_, err = f.body.ReadFrom(&f.rest)
	if err == nil && f.rest.N > 0 {
		err = io.EOF
	}
	return tag, err
}

func (f *frameReader) decode(value any) error {
	if _, err := f.next(); err != nil {
		return err
	}
	return rlp.DecodeBytes(f.body.Bytes(), value)
}

// message decodes only what is allowed, since a message can take many times the memory of its frame.
func (f *frameReader) message(allowed func(*protocol.Route) bool) (any, error) {
	tag, err := f.next()
	if err != nil {
		return nil, err
	}
	if int(tag) >= len(protocol.Routes) || !allowed(&protocol.Routes[tag]) {
		return nil, fmt.Errorf("message %d is unknown, or not for this peer's role to send here", tag)
	}
	message := reflect.New(reflect.TypeOf(protocol.Routes[tag].Message)).Interface()
	return message, rlp.DecodeBytes(f.body.Bytes(), message)
}
