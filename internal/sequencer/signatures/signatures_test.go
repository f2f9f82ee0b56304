package signatures

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

func TestSignaturesAreFoundUntilPrunedOrDamaged(t *testing.T) {
	const batches, batchSize, perSegment = 200, 3, 10
	l := &Log{FS: disk.OS, Dir: t.TempDir(), MaxBytes: maxSegments * perSegment * recordBytes}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for i := range promise.Sequence(batches) {
		nth := i ^ 1 // Each pair comes in the wrong order.
		l.Add(promise.Batch{Epoch: 7, FirstSequence: 1 + nth*batchSize, Count: batchSize, Root: common.Hash{9}}, promise.Signature{byte(nth)})
		if i%5 == 4 {
			l.Run(stopped, slog.Default())
		}
	}
	segments, _ := disk.List(l.Dir, segmentSuffix)
	if err := os.Truncate(segments[maxSegments-1], perSegment*recordBytes-1); err != nil || len(segments) != maxSegments {
		t.Fatal(segments, err)
	}
	for sequence := promise.Sequence(1); sequence < (batches+3)*batchSize; sequence += 2 {
		nth := (sequence - 1) / batchSize
		isKept := nth >= batches-maxSegments*perSegment && nth < batches-1
		kept := l.Find(sequence)
		if (kept != nil) != isKept || (isKept && (kept.Signature[0] != byte(nth) || kept.Epoch != 7 || kept.RootStart[0] != 9)) {
			t.Fatalf("promise %d has %+v", sequence, kept)
		}
	}
}

func TestALeaderFillsItsHolesAndSharesItsSignatures(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	follower := &Log{FS: disk.OS, Dir: t.TempDir(), MaxBytes: 1 << 20}
	leader := &Log{FS: disk.OS, Dir: t.TempDir(), MaxBytes: 1 << 20, Share: follower.AddShared}
	leader.AddShared([]protocol.KeptSignature{{First: 1, Count: 2}})
	leader.Run(stopped, slog.Default())
	leader.Sign = func(from, end promise.Sequence) []protocol.KeptSignature {
		return []protocol.KeptSignature{{First: from, Count: uint32(min(end, 9) - from)}}
	}
	leader.Add(promise.Batch{FirstSequence: 5, Count: 2}, promise.Signature{})
	leader.Run(stopped, slog.Default())
	follower.Run(stopped, slog.Default())
	for sequence := promise.Sequence(1); sequence < 11; sequence++ {
		if kept := follower.Find(sequence); (kept != nil) != (3 <= sequence && sequence < 9) {
			t.Errorf("promise %d has %+v", sequence, kept)
		}
	}
}
