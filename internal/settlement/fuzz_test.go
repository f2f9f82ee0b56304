package settlement

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

// FuzzWhatPeersSend lets a sequencer send any statements, and a chain any block. Every pending block must still be well
// formed.
func FuzzWhatPeersSend(f *testing.F) {
	g := newRig().genesis
	f.Add(
		uint64(1),
		false,
		slices.Concat(statementsFrom(g, 1, 4).Runs...),
		record.Encode(blockAfter(g, protocol.GenesisHeader(g, 0), 2, 1)),
	)
	f.Add(uint64(record.MaxSequence/2), true, statementsFrom(g, 1, 2).Runs[0], []byte{})
	f.Fuzz(func(t *testing.T, first uint64, jump bool, run, posted []byte) {
		r := newRig()
		fuzztest.LimitAllocations(t, run, func() {
			var b protocol.RollupBlock
			if rlp.DecodeBytes(posted, &b) == nil {
				r.post("ferrow", b)
			}
			r.Receive(
				r.now,
				"sequencer",
				&protocol.Statements{First: promise.Sequence(first), Jump: jump, Runs: [][]byte{run}},
			)
			r.advance(1200*time.Millisecond, nil)
			for _, block := range r.blocks {
				if _, err := record.BuildBlock(block.Number, block.TimeMs, g.Hash(), &block.Body); err != nil {
					t.Fatal(err)
				}
			}
		})
	})
}

func FuzzCheckpoint(f *testing.F) {
	m := newRig().machine
	f.Add(record.Encode(&m.state))
	f.Add(
		[]byte{0xfb, 0x70, 0, 0, 0, formatVersion, 1, 1, 0xfb, 0x50, 0, 0, 0, 1, 1, 0xbb, 0x40, 0, 0, 0},
	) // claims a gibibyte of statements
	f.Fuzz(func(t *testing.T, image []byte) {
		fuzztest.LimitAllocations(t, image, func() { _, _ = m.Restore(&checkpoint.Reader{Data: image}) })
	})
}
