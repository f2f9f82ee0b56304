package protobuf

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"
)

// maxFieldNumber keeps layout.byNumber small. Up to here, a field's key takes at most two bytes.
const maxFieldNumber = 2047

// A kind says how one value is sent.
type kind uint8

const (
	boolKind kind = iota
	unsignedKind
	signedKind
	stringKind
	bytesKind
	arrayKind  // [N]byte
	arraysKind // [][N]byte
	uint256Kind
	messageKind
)

func (k kind) isNumber() bool { return k <= signedKind }

// A layout describes the fields of a struct. It never changes.
type layout struct {
	fields   []*field
	byNumber []*field // nil where the struct has no field of that number
	// hasRequired is set if the struct, or one inside it, has a required field.
	hasRequired bool
}

// A field is a value, a pointer to one, or a list of either.
type field struct {
	name  string
	index int // in the struct
	// offset is where the field begins in the struct. size is that of the field or, for a list, of one of its elements.
	offset, size uintptr
	// arrayBytes is the size of an arrayKind, or of each array in an arraysKind.
	arrayBytes int
	number     protowire.Number
	key        uint64 // the number and the wire type, as they are sent

	kind       kind
	layout     *layout // of a messageKind
	isList     bool
	isPointer  bool
	isRequired bool
}

// layouts caches the *layout of each reflect.Type.
var layouts sync.Map

func layoutOf(t reflect.Type) *layout {
	known, ok := layouts.Load(t)
	if !ok {
		known, _ = layouts.LoadOrStore(t, newLayout(t, nil))
	}
	return known.(*layout)
}

// newLayout describes a struct that lies inside the outer ones. No struct may contain itself, so no input can nest
// deeper than the program's own types do.
func newLayout(t reflect.Type, outer []reflect.Type) *layout {
	if slices.Contains(outer, t) {
		panic(fmt.Sprintf("%v cannot be sent, because it contains itself", t))
	}
	l := new(layout)
	for declared := range t.Fields() {
		if !declared.IsExported() || declared.Tag.Get("pb") == "-" {
			continue
		}
		f, err := newField(declared, append(outer, t))
		if err == nil && l.field(f.number) != nil {
			err = fmt.Errorf("it has the same number as %s", l.field(f.number).name)
		}
		if err != nil {
			panic(fmt.Sprintf("%v.%s cannot be sent: %v", t, declared.Name, err))
		}
		l.fields = append(l.fields, f)
		l.byNumber = append(l.byNumber, make([]*field, max(0, int(f.number)+1-len(l.byNumber)))...)
		l.byNumber[f.number] = f
		l.hasRequired = l.hasRequired || f.isRequired || (f.layout != nil && f.layout.hasRequired)
	}
	if len(l.fields) == 0 && t.NumField() > 0 {
		panic(fmt.Sprintf("%v cannot be sent, because it exports none of its fields", t))
	}
	return l
}

func (l *layout) field(number protowire.Number) *field {
	if int(number) >= len(l.byNumber) {
		return nil
	}
	return l.byNumber[number]
}

func newField(declared reflect.StructField, outer []reflect.Type) (*field, error) {
	digits, isRequired := strings.CutSuffix(declared.Tag.Get("pb"), ",required")
	number, err := strconv.Atoi(digits)
	if err != nil || number < 1 || number > maxFieldNumber {
		return nil, fmt.Errorf("give it a tag `pb:\"N\"`, with an unused number from 1 to %d", maxFieldNumber)
	}
	f := &field{name: declared.Name, index: declared.Index[0], number: protowire.Number(number), isRequired: isRequired}

	t := declared.Type
	if _, isValue := kindOf(t); !isValue && t.Kind() == reflect.Slice {
		f.isList, t = true, t.Elem()
	}
	f.offset, f.size = declared.Offset, t.Size()
	if t.Kind() == reflect.Pointer {
		f.isPointer, t = true, t.Elem()
	}
	var isValue bool
	f.kind, isValue = kindOf(t)
	switch {
	case !isValue, f.isPointer && f.kind != messageKind && f.kind != uint256Kind:
		return nil, fmt.Errorf("package protobuf does not list the type %v", declared.Type)
	case isRequired && (f.isList || !f.isPointer):
		return nil, fmt.Errorf("only a pointer can be required, and it is a %v", declared.Type)
	case f.kind == messageKind:
		f.layout = newLayout(t, outer)
	case f.kind == arrayKind:
		f.arrayBytes = t.Len()
	case f.kind == arraysKind:
		f.arrayBytes = t.Elem().Len()
	}
	f.key = protowire.EncodeTag(f.number, protowire.BytesType)
	if f.kind.isNumber() && !f.isList {
		f.key = protowire.EncodeTag(f.number, protowire.VarintType)
	}
	return f, nil
}

// kindOf returns the kind of a type that is sent as one value.
func kindOf(t reflect.Type) (k kind, isValue bool) {
	switch t.Kind() {
	case reflect.Bool:
		return boolKind, true
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return unsignedKind, true
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return signedKind, true
	case reflect.String:
		return stringKind, true
	case reflect.Struct:
		return messageKind, true
	case reflect.Array:
		if t == reflect.TypeFor[uint256.Int]() {
			return uint256Kind, true
		}
		return arrayKind, isByteArray(t)
	case reflect.Slice:
		if isByteArray(t.Elem()) {
			return arraysKind, true
		}
		return bytesKind, t.Elem().Kind() == reflect.Uint8
	}
	return 0, false
}

func isByteArray(t reflect.Type) bool {
	return t.Kind() == reflect.Array && t.Len() > 0 && t.Elem().Kind() == reflect.Uint8
}

// A Field describes one field of a message, or of a message inside it.
type Field struct {
	Numbers string // the numbers that lead to the field, such as "5.2"
	Name    string // the names that lead to it, such as "Outcomes.IsRepeat"
	Type    string // equal for two Go types only if each can decode all values of the other
}

// Fields lists the fields of a struct, each followed by the fields inside it.
func Fields(t reflect.Type) (fields []Field) {
	for _, f := range layoutOf(t).fields {
		described := Field{Numbers: strconv.Itoa(int(f.number)), Name: f.name}
		inner := t.Field(f.index).Type
		if f.isList {
			described.Type, inner = "repeated-", inner.Elem()
		}
		if f.isRequired {
			described.Type = "required-"
		}
		if f.isPointer {
			inner = inner.Elem()
		}
		described.Type += f.kind.describe(inner)
		fields = append(fields, described)
		if f.kind != messageKind {
			continue
		}
		for _, g := range Fields(inner) {
			fields = append(fields, Field{described.Numbers + "." + g.Numbers, f.name + "." + g.Name, g.Type})
		}
	}
	return fields
}

func (k kind) describe(t reflect.Type) string {
	switch k {
	case bytesKind, stringKind:
		return "bytes"
	case arrayKind:
		return fmt.Sprintf("bytes%d", t.Len())
	case arraysKind:
		return fmt.Sprintf("joined-bytes%d", t.Elem().Len())
	case uint256Kind:
		return "uint256"
	case messageKind:
		return "message"
	}
	return t.Kind().String()
}
