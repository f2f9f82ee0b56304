package protobuf

import (
	"reflect"
	"slices"
	"unsafe"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"
)

// The encoder visits every field, and most are zero. So it reads them at the offsets that the layout has noted, which is
// several times quicker than reflection.

// append appends the fields of a struct, except those that are zero.
func (l *layout) append(b []byte, message unsafe.Pointer) []byte {
	for _, f := range l.fields {
		at := unsafe.Add(message, f.offset)
		switch {
		case f.isList:
			b = f.appendList(b, at)
		case f.kind.isNumber():
			if n := f.varint(at); n != 0 {
				b = protowire.AppendVarint(protowire.AppendVarint(b, f.key), n)
			}
		case !f.isOmitted(at):
			b = f.appendDelimited(b, at)
		}
	}
	return b
}

func (f *field) isOmitted(at unsafe.Pointer) bool {
	switch {
	case f.isPointer:
		return *(*unsafe.Pointer)(at) == nil
	case f.kind == messageKind:
		return false
	case f.kind == uint256Kind:
		return (*uint256.Int)(at).IsZero()
	case f.kind == arrayKind:
		return !slices.ContainsFunc(f.bytes(at), func(b byte) bool { return b != 0 })
	}
	return len(f.bytes(at)) == 0
}

// elementsOf returns the first element and the length of a slice of any type.
func elementsOf(slice unsafe.Pointer) (first unsafe.Pointer, count int) {
	header := *(*[]byte)(slice)
	return unsafe.Pointer(unsafe.SliceData(header)), len(header)
}

func (f *field) appendList(b []byte, list unsafe.Pointer) []byte {
	first, count := elementsOf(list)
	if !f.kind.isNumber() || count == 0 {
		for i := range uintptr(count) {
			b = f.appendDelimited(b, unsafe.Add(first, i*f.size))
		}
		return b
	}
	b = append(protowire.AppendVarint(b, f.key), 0)
	start := len(b)
	for i := range uintptr(count) {
		b = protowire.AppendVarint(b, f.varint(unsafe.Add(first, i*f.size)))
	}
	return insertLength(b, start)
}

func (f *field) varint(at unsafe.Pointer) (n uint64) {
	switch f.size {
	case 1:
		n = uint64(*(*uint8)(at))
	case 2:
		n = uint64(*(*uint16)(at))
	case 4:
		n = uint64(*(*uint32)(at))
	default:
		n = *(*uint64)(at)
	}
	if f.kind == signedKind {
		unused := 64 - 8*f.size
		return protowire.EncodeZigZag(int64(n<<unused) >> unused)
	}
	return n
}

// bytes returns the memory of a string, of an array, or of a slice of bytes or arrays.
func (f *field) bytes(at unsafe.Pointer) []byte {
	switch f.kind {
	case stringKind:
		text := *(*string)(at)
		return unsafe.Slice(unsafe.StringData(text), len(text))
	case arrayKind:
		return unsafe.Slice((*byte)(at), f.arrayBytes)
	case arraysKind:
		first, count := elementsOf(at)
		return unsafe.Slice((*byte)(first), count*f.arrayBytes)
	}
	return *(*[]byte)(at)
}

// appendDelimited appends the key, the length and the bytes of a value that is not a number.
func (f *field) appendDelimited(b []byte, at unsafe.Pointer) []byte {
	b = protowire.AppendVarint(b, f.key)
	if f.isPointer {
		if at = *(*unsafe.Pointer)(at); at == nil { // A list has no gaps, so the reader gets a zero value.
			return append(b, 0)
		}
	}
	switch f.kind {
	case uint256Kind:
		n := (*uint256.Int)(at)
		padded := n.Bytes32()
		return protowire.AppendBytes(b, padded[len(padded)-n.ByteLen():])
	case messageKind:
		b = append(b, 0)
		return insertLength(f.layout.append(b, at), len(b))
	}
	return protowire.AppendBytes(b, f.bytes(at))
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
