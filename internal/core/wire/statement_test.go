package wire

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
)

func FuzzUintAtAgreesWithTheStandardLibrary(f *testing.F) {
	for length := range binary.MaxVarintLen64 + 2 {
		for _, last := range []byte{0, 1, 2, 0x7f, 0x80} {
			f.Add(append(bytes.Repeat([]byte{0x81}, length), last))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want, wantNext := binary.Uvarint(data)
		if wantNext <= 0 {
			wantNext = len(data) + 1
		}
		if got, next := uintAt(data, 0); got != want || next != wantNext {
			t.Fatalf("got %d up to %d, want %d up to %d", got, next, want, wantNext)
		}
	})
}

func TestAListHeaderIsThatOfGoEthereum(t *testing.T) {
	for _, size := range []int{0, 55, 56, 255, 256, 1 << 16} {
		content := make([]byte, size)
		want, err := rlp.EncodeToBytes([]rlp.RawValue{content})
		if got := append(AppendListHeader(nil, content[:size/2], content[size/2:]), content...); err != nil || !bytes.Equal(got, want) {
			t.Errorf("a list of %d bytes starts with %x; error: %v", size, got[:len(got)-size], err)
		}
	}
}
