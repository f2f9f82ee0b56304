package protobuf

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

type inner struct {
	Hash   [32]byte     `pb:"1"`
	Amount *uint256.Int `pb:"2"`
	Data   []byte       `pb:"3"`
}

type everything struct {
	Flag     bool          `pb:"1"`
	Small    uint8         `pb:"2"`
	Signed   int16         `pb:"3"`
	Text     string        `pb:"4"`
	Array    [4]byte       `pb:"5"`
	Arrays   [][4]byte     `pb:"6"`
	Amount   uint256.Int   `pb:"7"`
	Inner    inner         `pb:"8"`
	Optional *inner        `pb:"9"`
	List     []inner       `pb:"10"`
	Pointers []*inner      `pb:"11"`
	Numbers  []uint64      `pb:"12"`
	Slices   [][]byte      `pb:"13"`
	Texts    []string      `pb:"14"`
	Amounts  []uint256.Int `pb:"300"`
	Unsent   func()        `pb:"-"`
}

func example() *everything {
	zero := inner{Amount: new(uint256.Int)}
	full := inner{Hash: [32]byte{31: 1}, Amount: new(uint256.Int).SetAllOne(), Data: bytes.Repeat([]byte{7}, 200)}
	return &everything{
		Flag: true, Small: 255, Signed: -1 << 15, Text: "text", Array: [4]byte{1}, Arrays: [][4]byte{{}, {1, 2, 3, 4}},
		Amount: *uint256.NewInt(256), Inner: full, Optional: &zero, List: []inner{zero, full, zero}, Pointers: []*inner{&full},
		Numbers: []uint64{0, 1<<64 - 1, 128}, Slices: [][]byte{{}, {0}}, Texts: []string{"", "a"}, Amounts: []uint256.Int{{}, {1}},
	}
}

func TestEveryTypeSurvivesAtEveryLength(t *testing.T) {
	for length := range 17_000 { // The lengths of the nested messages grow from one byte to three.
		sent, got := example(), &everything{Numbers: []uint64{9}}
		sent.List[1].Data = bytes.Repeat([]byte{byte(length)}, length+1)
		encoded := Append([]byte("before"), sent)[len("before"):]
		err := Decode(encoded, got)
		clear(encoded)
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Fatalf("got %+v and the error %v, want %+v", got, err, sent)
		}
	}
}

func TestAPointerThatWasNotSentIsNil(t *testing.T) {
	var got everything
	if err := Decode(Encode(new(everything)), &got); err != nil || got.Optional != nil || got.Inner.Amount != nil {
		t.Errorf("got %+v and the error %v", got, err)
	}
}

// The structs have only some fields of etcd's generated messages, so the others are unknown here.
func TestGeneratedCodeReadsAndWritesTheSameBytes(t *testing.T) {
	type entry struct {
		Term uint64 `pb:"2"`
		Data []byte `pb:"4"`
	}
	type message struct {
		Reject  bool    `pb:"10"`
		Entries []entry `pb:"7"`
	}
	data := bytes.Repeat([]byte{1}, 300)
	plain := &message{true, []entry{{1 << 40, data}}}
	generated := &raftpb.Message{Reject: new(true), Entries: []*raftpb.Entry{{Term: new(uint64(1 << 40)), Data: data}}}
	var read raftpb.Message
	if err := proto.Unmarshal(Encode(plain), &read); err != nil || !proto.Equal(&read, generated) {
		t.Errorf("generated code read %v, with the error %v", &read, err)
	}

	generated.Context, generated.Entries[0].Index = data, new(uint64(5))
	encoded, _ := proto.Marshal(generated)
	var got message
	if err := Decode(encoded, &got); err != nil || !reflect.DeepEqual(&got, plain) {
		t.Errorf("got %+v and the error %v", got, err)
	}
	if err := DecodeWhole(encoded, &got); !errors.Is(err, errUnknown) {
		t.Errorf("DecodeWhole gives the error %v", err)
	}

	var unpacked struct {
		Voters []uint64 `pb:"1"`
	}
	encoded, _ = proto.Marshal(&raftpb.ConfState{Voters: []uint64{1, 0, 300}})
	if err := Decode(encoded, &unpacked); err != nil || !slices.Equal(unpacked.Voters, []uint64{1, 0, 300}) {
		t.Errorf("got %+v and the error %v", unpacked, err)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	const varint, delimited = 0, 2
	for name, test := range map[string]struct {
		encoded []byte
		want    error
	}{
		"a bool of 2":              {[]byte{1<<3 | varint, 2}, errOutOfRange},
		"a byte of 256":            {[]byte{2<<3 | varint, 0x80, 2}, errOutOfRange},
		"an amount of 33 bytes":    {append([]byte{7<<3 | delimited, 33}, make([]byte, 33)...), errOutOfRange},
		"a number for a text":      {[]byte{4<<3 | varint, 1}, errWireType},
		"bytes for a number":       {[]byte{2<<3 | delimited, 0}, errWireType},
		"a short array":            {[]byte{5<<3 | delimited, 1, 0}, errLength},
		"a part of an array":       {[]byte{6<<3 | delimited, 5, 0, 0, 0, 0, 0}, errLength},
		"a length beyond the end":  {[]byte{4<<3 | delimited, 0xff, 0xff, 0xff, 0x7f}, io.ErrUnexpectedEOF},
		"a flood of empty structs": {bytes.Repeat([]byte{10<<3 | delimited, 0}, 1<<20), errMemory},
		"two floods in turn":       {bytes.Repeat([]byte{10<<3 | delimited, 0, 11<<3 | delimited, 0}, 1<<18), errMemory},
	} {
		if err := Decode(test.encoded, new(everything)); !errors.Is(err, test.want) {
			t.Errorf("%s gives the error %v, want %v", name, err, test.want)
		}
	}
}

func TestARequiredFieldIsRequiredAtAnyDepth(t *testing.T) {
	type strict struct {
		Inner *inner `pb:"1,required"`
	}
	type outer struct {
		Value strict   `pb:"1"`
		List  []strict `pb:"2"`
	}
	whole := strict{new(inner)}
	for sent, want := range map[*outer]error{{}: errMissing, {whole, []strict{{}}}: errMissing, {whole, []strict{whole}}: nil} {
		if err := Decode(Encode(sent), new(outer)); !errors.Is(err, want) {
			t.Errorf("%+v gives the error %v, want %v", sent, err, want)
		}
	}
}

func TestAStructThatWouldLoseDataIsRefused(t *testing.T) {
	type of[T any] struct {
		Field T `pb:"1"`
	}
	type recursive struct {
		Next *recursive `pb:"1"`
	}
	type twice struct {
		A, B bool `pb:"1"`
	}
	for _, message := range []any{
		new(recursive), new(twice), new(struct{ Unnumbered bool }), new(of[time.Time]), new(of[float64]), new(of[[][]uint64]),
	} {
		func() {
			defer func() { recover() }()
			Encode(message)
			t.Errorf("%T was encoded", message)
		}()
	}
}

func TestAStreamEndsOnlyBetweenMessages(t *testing.T) {
	var stream bytes.Buffer
	Write(&stream, example())
	whole := stream.Len()
	Write(&stream, example())
	for length := range stream.Len() + 1 {
		in := bufio.NewReader(bytes.NewReader(stream.Bytes()[:length]))
		count, err := -1, error(nil)
		for ; err == nil; count++ {
			err = Read(in, new(everything))
		}
		if count != length/whole || errors.Is(err, io.EOF) != (length%whole == 0) {
			t.Fatalf("%d bytes give %d messages of %d bytes, and then the error %v", length, count, whole, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(example()))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second everything
		var err error
		fuzztest.LimitAllocations(t, input, func() { err = Decode(input, &first) })
		if err != nil {
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || !bytes.Equal(Encode(&first), Encode(&second)) {
			t.Fatalf("%+v became %+v, with the error %v", first, second, err)
		}
	})
}
