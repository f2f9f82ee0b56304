package protobuf

import (
	"reflect"
	"unsafe"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"
)

// append appends the fields of a struct, except those that are zero.
func (l *layout) append(b []byte, message reflect.Value) []byte {
	for _, f := range l.fields {
		v := message.Field(f.index)
		switch {
		case f.isList:
			b = f.appendList(b, v)
		case f.kind.isNumber():
			if n := f.varint(v); n != 0 {
				b = protowire.AppendVarint(protowire.AppendVarint(b, f.key), n)
			}
		case !f.isOmitted(v):
			b = f.appendDelimited(b, v)
		}
	}
	return b
}

func (f *field) isOmitted(v reflect.Value) bool {
	switch {
	case f.isPointer:
		return v.IsNil()
	case f.kind == messageKind:
		return false
	case f.kind == arrayKind || f.kind == uint256Kind:
		return v.IsZero()
	}
	return v.Len() == 0
}

func (f *field) appendList(b []byte, list reflect.Value) []byte {
	if !f.kind.isNumber() || list.Len() == 0 {
		for i := range list.Len() {
			b = f.appendDelimited(b, list.Index(i))
		}
		return b
	}
	b = append(protowire.AppendVarint(b, f.key), 0)
	start := len(b)
	for i := range list.Len() {
		b = protowire.AppendVarint(b, f.varint(list.Index(i)))
	}
	return insertLength(b, start)
}

func (f *field) varint(v reflect.Value) uint64 {
	switch f.kind {
	case boolKind:
		return protowire.EncodeBool(v.Bool())
	case signedKind:
		return protowire.EncodeZigZag(v.Int())
	}
	return v.Uint()
}

// appendDelimited appends the key, the length and the bytes of a value that is not a number.
func (f *field) appendDelimited(b []byte, v reflect.Value) []byte {
	b = protowire.AppendVarint(b, f.key)
	if f.isPointer && v.IsNil() { // A list has no gaps, so the reader gets a zero value.
		return append(b, 0)
	}
	switch v = reflect.Indirect(v); f.kind {
	case stringKind:
		return protowire.AppendString(b, v.String())
	case arraysKind:
		return protowire.AppendBytes(b, bytesOfArrays(v))
	case uint256Kind:
		n := v.Addr().Interface().(*uint256.Int)
		padded := n.Bytes32()
		return protowire.AppendBytes(b, padded[len(padded)-n.ByteLen():])
	case messageKind:
		b = append(b, 0)
		return insertLength(f.layout.append(b, v), len(b))
	}
	return protowire.AppendBytes(b, v.Bytes())
}

// insertLength writes the length of b[start:] in front of it, where one byte has been left free.
func insertLength(b []byte, start int) []byte {
	length := uint64(len(b) - start)
	if more := protowire.SizeVarint(length) - 1; more > 0 {
		b = append(b, make([]byte, more)...)
		copy(b[start+more:], b[start:])
	}
	protowire.AppendVarint(b[:start-1], length)
	return b
}

// bytesOfArrays returns the memory of a slice of byte arrays.
func bytesOfArrays(v reflect.Value) []byte {
	return unsafe.Slice((*byte)(v.UnsafePointer()), v.Len()*v.Type().Elem().Len())
}
