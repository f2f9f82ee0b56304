package wire

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

func FuzzReadRLPAgreesWithGoEthereum(f *testing.F) {
	for _, value := range []any{uint(7), "", make([]byte, 55), make([]byte, 56), [][]byte{make([]byte, 300)}} {
		encoded, _ := rlp.EncodeToBytes(value)
		f.Add(append(encoded, "rest"...))
	}
	f.Add([]byte{0xbb, 0x0f, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		var got, want any
		var err error
		in := bufio.NewReaderSize(bytes.NewReader(input), 64)
		whole := bytes.NewReader(input)
		fuzztest.LimitAllocations(t, input, func() { err = ReadRLP(in, &got) })
		wantErr := rlp.Decode(whole, &want)
		if (err == nil) != (wantErr == nil) || (err == io.EOF) != (len(input) == 0) {
			t.Fatalf("got %v, want %v", err, wantErr)
		}
		if err != nil {
			return
		}
		rest, _ := io.ReadAll(in)
		if again, _ := rlp.EncodeToBytes(got); !bytes.Equal(append(again, rest...), input) {
			t.Fatalf("read %v, and left %x", got, rest)
		}
	})
}
