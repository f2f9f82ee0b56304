package protobuf

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"
)

var (
	errWireType   = errors.New("it has another wire type")
	errOutOfRange = errors.New("the number is out of range")
	errLength     = errors.New("it has a wrong length")
	errMissing    = errors.New("it is missing")
	errUnknown    = errors.New("this node's release does not know it; upgrade the node first")
	errMemory     = errors.New("it would take too much memory for its size")
)

// A decoder decodes one message, and the messages inside it.
type decoder struct {
	memoryLeft     int
	refusesUnknown bool
}

// message decodes fields into a struct.
func (d *decoder) message(b []byte, l *layout, message reflect.Value) error {
	for len(b) > 0 {
		number, wireType, n := protowire.ConsumeTag(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		b = b[n:]
		f := l.field(number)
		if f == nil && d.refusesUnknown {
			return fmt.Errorf("field %d: %w", number, errUnknown)
		}
		if f == nil {
			if n = skip(b, wireType); n < 0 {
				return fmt.Errorf("field %d: %w", number, protowire.ParseError(n))
			}
			b = b[n:]
			continue
		}
		n, err := d.field(b, wireType, f, message.Field(f.index))
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		b = b[n:]
	}
	return nil
}

// skip returns the length of the value at the start of b, or a negative number. It refuses groups, which are obsolete,
// and could be nested without end.
func skip(b []byte, wireType protowire.Type) int {
	if wireType == protowire.StartGroupType {
		return -1
	}
	return protowire.ConsumeFieldValue(0, wireType, b)
}

// field decodes the value at the start of b, and returns its length.
func (d *decoder) field(b []byte, wireType protowire.Type, f *field, v reflect.Value) (int, error) {
	if wireType == protowire.VarintType && f.kind.isNumber() {
		number, n := protowire.ConsumeVarint(b)
		switch {
		case n < 0:
			return 0, protowire.ParseError(n)
		case f.isList:
			return n, d.numbers(b[:n], f, v)
		}
		return n, setNumber(number, f.kind, v)
	}
	if wireType != protowire.BytesType || (f.kind.isNumber() && !f.isList) {
		return 0, errWireType
	}
	value, n := protowire.ConsumeBytes(b)
	switch {
	case n < 0:
		return 0, protowire.ParseError(n)
	case f.kind.isNumber():
		return n, d.numbers(value, f, v)
	case !f.isList:
		return n, d.delimited(value, f, v)
	}
	if v.Len() == v.Cap() {
		if err := d.grow(v, 1+countRepeats(b[n:], f.key)); err != nil {
			return 0, err
		}
	}
	return n, d.delimited(value, f, extend(v))
}

// countRepeats returns how many values with that key follow each other at the start of b.
func countRepeats(b []byte, key uint64) (count int) {
	for ; ; count++ {
		found, keyBytes := protowire.ConsumeVarint(b)
		if keyBytes < 0 || found != key {
			return count
		}
		_, valueBytes := protowire.ConsumeBytes(b[keyBytes:])
		if valueBytes < 0 {
			return count
		}
		b = b[keyBytes+valueBytes:]
	}
}

// numbers adds packed numbers to a list.
func (d *decoder) numbers(packed []byte, f *field, list reflect.Value) error {
	count := 0
	for _, b := range packed {
		if endsNumber := b < 0x80; endsNumber {
			count++
		}
	}
	if err := d.grow(list, count); err != nil {
		return err
	}
	for len(packed) > 0 {
		number, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := setNumber(number, f.kind, extend(list)); err != nil {
			return err
		}
		packed = packed[n:]
	}
	return nil
}

func setNumber(number uint64, k kind, v reflect.Value) error {
	switch {
	case k == unsignedKind && !v.OverflowUint(number):
		v.SetUint(number)
	case k == signedKind && !v.OverflowInt(protowire.DecodeZigZag(number)):
		v.SetInt(protowire.DecodeZigZag(number))
	case k == boolKind && number <= 1:
		v.SetBool(number == 1)
	default:
		return errOutOfRange
	}
	return nil
}

// delimited decodes a value that is not a number.
func (d *decoder) delimited(b []byte, f *field, v reflect.Value) error {
	if f.isPointer {
		if err := d.allocate(v); err != nil {
			return err
		}
		v = v.Elem()
	}
	switch f.kind {
	case stringKind:
		v.SetString(string(b))
	case bytesKind:
		v.SetBytes(bytes.Clone(b)[:len(b):len(b)])
	case arrayKind:
		if len(b) != v.Len() {
			return errLength
		}
		copy(v.Bytes(), b)
	case arraysKind:
		size := v.Type().Elem().Len()
		if len(b)%size != 0 {
			return errLength
		}
		v.Set(reflect.MakeSlice(v.Type(), len(b)/size, len(b)/size))
		copy(bytesOfArrays(v), b)
	case uint256Kind:
		if len(b) > 256/8 {
			return errOutOfRange
		}
		v.Addr().Interface().(*uint256.Int).SetBytes(b)
	case messageKind:
		return d.message(b, f.layout, v)
	}
	return nil
}

// checkRequired returns an error unless a decoded struct, and each one inside it, has its required fields.
func (l *layout) checkRequired(message reflect.Value) error {
	if !l.hasRequired {
		return nil
	}
	for _, f := range l.fields {
		var err error
		switch v := message.Field(f.index); {
		case f.isRequired && v.IsNil():
			err = errMissing
		case f.kind != messageKind:
		case f.isList:
			for i := 0; i < v.Len() && err == nil; i++ {
				err = f.layout.checkRequired(reflect.Indirect(v.Index(i)))
			}
		case !f.isPointer || !v.IsNil():
			err = f.layout.checkRequired(reflect.Indirect(v))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	return nil
}

// allocate points a nil pointer to a zero value.
func (d *decoder) allocate(pointer reflect.Value) error {
	if !pointer.IsNil() {
		return nil
	}
	pointer.Set(reflect.New(pointer.Type().Elem()))
	return d.charge(pointer.Type().Elem(), 1)
}

// grow makes room in a list for count more values.
func (d *decoder) grow(list reflect.Value, count int) error {
	if err := d.charge(list.Type().Elem(), count); err != nil {
		return err
	}
	before := list.Cap()
	list.Grow(count)
	return d.charge(list.Type().Elem(), max(0, list.Cap()-before-count)) // Grow may leave room to spare.
}

func (d *decoder) charge(t reflect.Type, count int) error {
	d.memoryLeft -= count * int(t.Size())
	if d.memoryLeft < 0 {
		return errMemory
	}
	return nil
}

// extend adds a zero value to a list that has room for it, and returns that value.
func extend(list reflect.Value) reflect.Value {
	list.SetLen(list.Len() + 1)
	return list.Index(list.Len() - 1)
}
