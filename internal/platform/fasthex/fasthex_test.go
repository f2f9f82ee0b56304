package fasthex

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"testing"
)

func TestEveryLengthIsConvertedAsByTheLibrary(t *testing.T) {
	for size := range 300 {
		data := make([]byte, size)
		rand.Read(data)
		want := hex.AppendEncode([]byte("0x"), data)
		room := bytes.Repeat([]byte{'!'}, len(want)+1)
		if got := AppendEncode(append(room[:0], "0x"...), data); !bytes.Equal(got, want) || room[len(want)] != '!' {
			t.Fatalf("%d bytes are encoded as %s, and not as %s", size, room, want)
		}
		for _, text := range [][]byte{want[2:], bytes.ToUpper(want[2:])} {
			got := bytes.Repeat([]byte{'!'}, size+1)
			if !Decode(got[:size], text) || !bytes.Equal(got, append(data, '!')) {
				t.Fatalf("%s is decoded as %x", text, got)
			}
			if Decode(got, text) || Decode(got[:size], append(text, '0')) {
				t.Fatalf("%s is decoded to another length", text)
			}
		}
	}
}

func TestEveryCharacterAtEveryPlaceIsJudgedAsByTheLibrary(t *testing.T) {
	const size = 2*blockBytes + 5
	for place := range 2 * size {
		for character := range 256 {
			text, got := bytes.Repeat([]byte("7c"), size), make([]byte, size)
			text[place] = byte(character)
			want, err := hex.AppendDecode(nil, text)
			if isHex := Decode(got, text); isHex != (err == nil) || isHex && !bytes.Equal(got, want) {
				t.Fatalf("%q gives %x and %t, where the library gives %x and %v", text, got, isHex, want, err)
			}
		}
	}
}
