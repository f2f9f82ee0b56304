package admission

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

// busyRig returns a rig with two open promises: a bundle on both chains, and a transfer on Ferrow.
func busyRig(t testing.TB) *rig {
	r := newRig(t)
	r.promised(spend{chain: ferrow, from: 1}, spend{chain: quay, from: 1})
	r.promised(spend{chain: ferrow, from: 2})
	return r
}

// FuzzEntry lets a gateway choose the frame, and a chain choose its block window and inclusion. An entry that caused a
// panic would stop every replica, again at each restart.
func FuzzEntry(f *testing.F) {
	r := busyRig(f)
	f.Add(
		protocol.AppendRequest(nil, r.request(spend{chain: ferrow, from: 3})), uint64(6), uint64(4), uint64(5),
		uint32(1), uint32(3),
	)
	f.Add(
		(&Entry{Windows: r.windows, Settlement: &r.status}).Encode(), uint64(1<<64-1), uint64(0), uint64(1<<64-1),
		uint32(1<<32-1), uint32(0),
	)
	f.Fuzz(func(t *testing.T, frame []byte, first, known, due uint64, held, included uint32) {
		r := busyRig(t)
		fuzztest.LimitAllocations(t, frame, func() {
			_, _ = DecodeEntry(frame)
			r.windows[ferrow] = BlockWindow{
				First:      promise.BlockNumber(first),
				SealHeight: first,
				HeldAfter:  promise.BlockNumber(known),
				Due:        promise.BlockNumber(due),
				Held:       []protocol.Cursor{{Block: 5, Next: promise.Position(held)}},
			}
			r.apply(Entry{Frames: [][]byte{frame}})
			r.finalize(ferrow, protocol.Inclusion{Block: 5, End: promise.Position(included)})
		})
		before := r.Fingerprint()
		r.save(0)
		r.restart()
		if r.Fingerprint() != before {
			t.Fatal("the restored book differs")
		}
	})
}

// FuzzCheckpoint chooses the head, the records of both streams, and the entry that the open legs lie in.
func FuzzCheckpoint(f *testing.F) {
	r := busyRig(f)
	addSeed := func() {
		r.save(0)
		in := r.store.Reader()
		f.Add(in.Data, r.join(in.Streams[accountsStream]), r.join(in.Streams[statementsStream]), r.log[2])
	}
	addSeed()
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 2, Voids: []promise.Position{0}})
	addSeed()
	r.promised(spend{from: 3})
	head := r.captureHead()
	head.Chains[ferrow].Blocks[0].Totals.Closed = 1 << 22 // Each closed leg takes room in the restored block.
	claim, _ := head.encode()
	f.Add(claim, []byte{}, []byte{}, r.log[2])
	f.Fuzz(func(t *testing.T, head, accounts, statements, entry []byte) {
		in := &checkpoint.Reader{
			Data: head, Streams: []checkpoint.Records{split(accounts), split(statements)},
			Entries: []uint64{2, 3}, Entry: func(uint64) ([]byte, error) { return entry, nil },
		}
		fuzztest.LimitAllocations(
			t, slices.Concat(head, accounts, statements, entry), func() { _, _ = Restore(r.genesis, in) },
		)
	})
}

// join puts the records of a stream into one string of bytes.
func (r *rig) join(in checkpoint.Records) (joined []byte) {
	for number := in.First; number < in.Next; number++ {
		record, err := in.Read(number, nil)
		if err != nil {
			r.Fatal(err)
		}
		joined = wire.AppendBytes(joined, record)
	}
	return joined
}

// split is the reverse of join.
func split(joined []byte) checkpoint.Records {
	var records [][]byte
	for in := (wire.Reader{Rest: joined}); in.More(); {
		records = append(records, in.Bytes())
	}
	return checkpoint.Records{
		Span: checkpoint.Span{Next: uint64(len(records))},
		Read: func(number uint64, buffer []byte) ([]byte, error) { return append(buffer[:0], records[number]...), nil },
	}
}
