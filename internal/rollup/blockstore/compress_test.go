package blockstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

// runRecordWith returns the record of a run whose legs have that many random bytes, and then that many zeros.
func runRecordWith(random, zeros int) []byte {
	r := Run{Start: protocol.Cursor{Block: 7, Next: 3}, Legs: make([]Leg, 50), Deadline: 9}
	for i := range r.Legs {
		r.Legs[i] = Leg{Hash: common.Hash{byte(i)}, Raw: make([]byte, random+zeros)}
		rand.Read(r.Legs[i].From[:])
		rand.Read(r.Legs[i].Raw[:random])
	}
	return r.AppendTo(nil)
}

func TestACompressedRecordDecodesToTheSame(t *testing.T) {
	var c Compressor
	for name, test := range map[string]struct {
		record  []byte
		shrinks bool
	}{
		"calls":      {runRecordWith(150, 200), true},
		"noise":      {runRecordWith(500, 0), false},
		"only zeros": {runRecordWith(0, 100_000), false},
		"a seal":     {EncodeSeal(&protocol.Header{Number: 7}, 53), false},
	} {
		stored := c.Compress(test.record)
		if test.shrinks && len(stored) > len(test.record)*2/3 || !test.shrinks && !bytes.Equal(stored, test.record) {
			t.Errorf("%s: %d bytes became %d", name, len(test.record), len(stored))
		}
		want, _ := Decode(test.record)
		if got, err := Decode(stored); err != nil || !reflect.DeepEqual(got, want) || EndOf(stored) != EndOf(test.record) {
			t.Errorf("%s: it came back changed; error: %v", name, err)
		}
	}
}

func FuzzDecodeOfACompressedPayload(f *testing.F) {
	prefix := Prefix{Hashes: 1, Kind: RunRecord | compressedBit}.appendTo(nil)
	f.Add(binary.AppendUvarint(append(prefix, make([]byte, common.HashLength)...), 1<<30))
	f.Add(new(Compressor).Compress(runRecordWith(150, 200)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocations(t, data, func() { _, _ = Decode(data) })
	})
}
