package protobuf

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"
)

// widths has narrow fields beside each other, so that a read of too many bytes takes in a neighbour.
type widths struct {
	Flag       bool         `pb:"1"`
	Int8       int8         `pb:"2"`
	Uint8      uint8        `pb:"3"`
	Array      [3]byte      `pb:"4"`
	Int16      int16        `pb:"5"`
	Uint16     uint16       `pb:"6"`
	Int32      int32        `pb:"7"`
	Uint32     uint32       `pb:"8"`
	Int64      int64        `pb:"9"`
	Uint64     uint64       `pb:"10"`
	Int        int          `pb:"11"`
	Flags      []bool       `pb:"12"`
	Int8s      []int8       `pb:"13"`
	Uint16s    []uint16     `pb:"14"`
	Int32s     []int32      `pb:"15"`
	ArrayLists [][][3]byte  `pb:"16"`
	Others     []everything `pb:"17"`
}

func TestTheEncoderAgreesWithReflection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var message widths
		v := reflect.ValueOf(&message).Elem()
		fill(random, v)
		if got, want := Encode(&message), reflected(v); !bytes.Equal(got, want) {
			t.Fatalf("%+v is encoded as %x, and by reflection as %x", message, got, want)
		}
	}
}

// fill leaves a third of all values zero, and gives numbers of every length and sign.
func fill(random *rand.Rand, v reflect.Value) {
	if random.IntN(3) == 0 {
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(random.Uint64()) >> random.UintN(64))
	case v.CanUint():
		v.SetUint(random.Uint64() >> random.UintN(64))
	case kind == reflect.String:
		v.SetString("text"[:random.IntN(5)])
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(random, v.Field(i))
		}
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), random.IntN(4), 4))
		fallthrough
	case kind == reflect.Array:
		for _, element := range v.Seq2() {
			fill(random, element)
		}
	}
}

// reflected returns the encoding of a value without its key and length. It uses no layout and no unsafe pointer.
func reflected(v reflect.Value) (b []byte) {
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		return protowire.AppendVarint(nil, protowire.EncodeBool(v.Bool()))
	case v.CanInt():
		return protowire.AppendVarint(nil, protowire.EncodeZigZag(v.Int()))
	case v.CanUint():
		return protowire.AppendVarint(nil, v.Uint())
	case kind == reflect.String:
		return []byte(v.String())
	case kind == reflect.Pointer:
		if !v.IsNil() {
			return reflected(v.Elem())
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if number, err := strconv.Atoi(v.Type().Field(i).Tag.Get("pb")); err == nil {
				b = appendReflected(b, protowire.Number(number), v.Field(i))
			}
		}
	case v.Type() == reflect.TypeFor[uint256.Int]():
		return v.Addr().Interface().(*uint256.Int).Bytes()
	case v.Type().Elem().Kind() == reflect.Uint8:
		return v.Bytes()
	default:
		for _, element := range v.Seq2() {
			b = append(b, reflected(element)...)
		}
	}
	return b
}

func appendReflected(b []byte, number protowire.Number, v reflect.Value) []byte {
	isNumber := func(t reflect.Type) bool { return t.Kind() <= reflect.Uint64 }
	delimited := func(v reflect.Value) {
		b = protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), reflected(v))
	}
	switch t, kind := v.Type(), v.Kind(); {
	case (kind != reflect.Struct && v.IsZero()) || (kind == reflect.Slice && v.Len() == 0):
	case isNumber(t):
		b = append(protowire.AppendTag(b, number, protowire.VarintType), reflected(v)...)
	case kind == reflect.Slice && !isNumber(t.Elem()) && !isByteArray(t.Elem()):
		for _, element := range v.Seq2() {
			delimited(element)
		}
	default:
		delimited(v)
	}
	return b
}
