// Package protobuf encodes plain Go structs in the wire format of Protocol Buffers, so that a message can gain and lose
// fields while nodes of two releases talk. A reader skips the fields that it does not know, and leaves at zero those
// that were not sent. journal/wire-format.md explains why the structs are not generated.
//
// A struct tag gives each exported field its number:
//
//	type Greeting struct {
//		Name   string  `pb:"1"`
//		Cursor *Cursor `pb:"2"`          // nil if it was not sent
//		Status *Status `pb:"3,required"` // a message without it is refused
//		Cached []byte  `pb:"-"`          // never sent
//	}
//
// Go's types are sent as these of Protocol Buffers:
//
//	bool                            bool
//	unsigned integers               uint64
//	signed integers                 sint64
//	string, []byte, [N]byte         bytes
//	[][N]byte, such as hashes       bytes, one array after the other
//	uint256.Int, *uint256.Int       bytes, big-endian
//	a struct, or a pointer to one   a message
//	a slice of any of these         a repeated field, packed if it holds numbers
//
// Any other type, a type that contains itself, and a missing or repeated number are mistakes in the program. They cause a
// panic when the struct is first used.
package protobuf

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// An empty struct in a list takes two bytes to send, and may take hundreds in memory. So the lists and pointers of a
	// decoded message may take only memoryPerByte times its size, plus memoryAllowance. The lists that grow most, those of
	// empty byte slices, take 12 times their size.
	memoryPerByte   = 16
	memoryAllowance = 1 << 20
	// MaxBytes bounds one message. The largest is a rollup block with a few million hashes.
	MaxBytes = 128 << 20
)

// Append appends the encoding of the struct that message points to.
func Append(b []byte, message any) []byte {
	pointer := reflect.ValueOf(message)
	return layoutOf(pointer.Elem().Type()).append(b, pointer.UnsafePointer())
}

// Encode returns the encoding of the struct that message points to.
func Encode(message any) []byte { return Append(nil, message) }

// Decode replaces the struct that message points to. The result shares no memory with encoded.
func Decode(encoded []byte, message any) error { return decode(encoded, message, decoder{}) }

// DecodeWhole is like Decode, but refuses a field that it does not know. It is for orders, which must not be carried out
// in part and then confirmed.
func DecodeWhole(encoded []byte, message any) error {
	return decode(encoded, message, decoder{refusesUnknown: true})
}

func decode(encoded []byte, message any, d decoder) error {
	v := reflect.ValueOf(message).Elem()
	v.SetZero()
	d.memoryLeft = memoryAllowance + memoryPerByte*len(encoded)
	layout := layoutOf(v.Type())
	err := d.message(encoded, layout, v)
	if err == nil {
		err = layout.checkRequired(v)
	}
	if err != nil {
		return fmt.Errorf("malformed %s: %w", v.Type().Name(), err)
	}
	return nil
}

// Write writes one message of a stream, after its length.
func Write(w io.Writer, message any) error {
	_, err := w.Write(protowire.AppendBytes(nil, Encode(message)))
	return err
}

// Read decodes the next message that Write has written, and reads no further. It returns io.EOF only between messages,
// and takes memory only as bytes arrive.
func Read(in *bufio.Reader, message any) error {
	length, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	if length > MaxBytes {
		return fmt.Errorf("a message of %d bytes is too large", length)
	}
	var encoded bytes.Buffer
	if _, err := io.CopyN(&encoded, in, int64(length)); err == io.EOF {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	return Decode(encoded.Bytes(), message)
}
