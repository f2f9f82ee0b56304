package admission

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/fuzztest"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

func busyRig(t testing.TB) *rig {
	r := newRig(t)
	r.promised(spend{chain: ferrow, from: 1}, spend{chain: quay, from: 1})
	r.promised(spend{chain: ferrow, from: 2})
	return r
}

// FuzzEntry lets a gateway choose the frame, and a chain its gate. A panic would be in the log of every replica.
func FuzzEntry(f *testing.F) {
	r := busyRig(f)
	f.Add(protocol.AppendRequest(nil, r.request(spend{chain: ferrow, from: 3})), uint64(6), uint64(4), uint64(5), uint32(1), uint32(3))
	f.Add((&Entry{Gates: r.gates, View: &r.view}).Encode(), uint64(1<<64-1), uint64(0), uint64(1<<64-1), uint32(1<<32-1), uint32(0))
	f.Fuzz(func(t *testing.T, frame []byte, first, known, due uint64, held, landed uint32) {
		r := busyRig(t)
		fuzztest.Frugal(t, frame, func() {
			_, _ = DecodeEntry(frame)
			r.gates[ferrow] = Gate{First: first, SealHeight: first, Known: known, Due: due, Held: []protocol.Cursor{{Block: 5, Count: held}}}
			r.apply(Entry{Frames: [][]byte{frame}})
			r.finalize(ferrow, protocol.Landing{Block: 5, Count: landed})
		})
		if _, err := Restore(r.g, bufio.NewReader(bytes.NewReader(r.image()))); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	r := busyRig(f)
	f.Add(r.image())
	r.finalize(ferrow, protocol.Landing{Block: 5, Count: 2, Voids: []uint32{0}})
	f.Add(r.image())
	f.Fuzz(func(t *testing.T, image []byte) {
		fuzztest.Frugal(t, image, func() { _, _ = Restore(r.g, bufio.NewReader(bytes.NewReader(image))) })
	})
}
