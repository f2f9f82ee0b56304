package signatures

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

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
