package recordstore

import (
	"errors"
	"reflect"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func promiseAt(sequence promise.Sequence) *promise.Promise {
	return &promise.Promise{
		Sequence: sequence,
		Deadline: uint64(sequence * sequence),
		Legs:     make([]promise.Leg, 1+sequence%3),
	}
}

// blockAt returns a block with count statements from 1000*number on, an empty rollup block, and one with two positions.
func blockAt(t testing.TB, s *Store, number, count uint64) *record.Block {
	body := record.Body{
		First:   promise.Sequence(1000 * number),
		Count:   count,
		Actions: [][]byte{(&record.Action{OperatorTx: new(record.OperatorTx)}).Encode()},
		Rollups: []record.Rollup{
			{Header: protocol.Header{ChainID: 7, Number: promise.BlockNumber(2*number - 1)}},
			{
				Header: protocol.Header{ChainID: 7, Number: promise.BlockNumber(2 * number)},
				Hashes: record.Flatten([]common.Hash{{}, {byte(number)}}),
			},
		},
	}
	for i := range count {
		body.Statements = wire.AppendStatement(body.Statements, promiseAt(body.First+promise.Sequence(i)))
	}
	parent, _ := s.HashOf(number - 1)
	b, err := record.BuildBlock(number, 1000*number, parent, &body)
	must(t, err)
	return b
}

func TestAStoreFindsAllThatItRetains(t *testing.T) {
	dir, counts := t.TempDir(), []uint64{
		3,
		0,
		record.StatementsPerOffset,
		record.StatementsPerOffset + 1,
		0,
		0,
		200,
		1,
		2,
		3,
		4,
		5,
	}
	s, err := Open(dir, disk.Options{SegmentBytes: 1})
	must(t, err)
	for i, count := range counts {
		must(t, s.Append(blockAt(t, s, uint64(i+1), count), &record.BlockVerdicts{Digest: common.Hash{byte(i + 1)}}))
	}
	must(t, s.Prune(12, 1<<30, 10)) // by age
	must(t, s.Prune(3, 0, 1<<40))   // by size, but never from block 3 on
	check := func() {
		for i, count := range counts {
			checkBlock(t, s, uint64(i+1), count, i+1 < 3)
		}
	}
	check()
	must(t, s.Close())
	s, err = Open(dir, disk.Options{ReadOnly: true})
	must(t, err)
	defer s.Close()
	check()
}

// checkBlock checks every kind of lookup in one block that blockAt made.
func checkBlock(t *testing.T, s *Store, number, count uint64, pruned bool) {
	hash, finalAt, positionErr := s.Position(7, promise.BlockNumber(2*number), 1)
	verdicts, _, verdictsErr := s.BlockVerdicts(number)
	after, _, statementErr := s.Statement(promise.Sequence(1000*number + count))
	for _, err := range []error{positionErr, verdictsErr, statementErr} {
		unexpectedError := !pruned && err != nil
		if errors.Is(err, refusal.Pruned) != pruned || unexpectedError {
			t.Fatalf("block %d: %v", number, err)
		}
	}
	if pruned {
		return
	}
	want := common.Hash{byte(number)}
	rollupIsRight := hash == want && finalAt == number
	if !rollupIsRight || verdicts.Digest != want || after != nil {
		t.Fatalf("block %d gave position %s at %d, verdicts %v and extra statement %v",
			number, hash, finalAt, verdicts, after)
	}
	for sequence := 1000 * number; sequence < 1000*number+count; sequence++ {
		p, at, err := s.Statement(promise.Sequence(sequence))
		if !reflect.DeepEqual(p, promiseAt(promise.Sequence(sequence))) || at != number {
			t.Fatalf("statement %d is %v in block %d: %v", sequence, p, at, err)
		}
	}
}

func TestARevisitedBlockIsNotReadAgain(t *testing.T) {
	s, err := Open(t.TempDir(), disk.Options{})
	must(t, err)
	for number := uint64(1); number <= 2*recentBlocks; number++ {
		must(t, s.Append(blockAt(t, s, number, 1), &record.BlockVerdicts{Digest: common.Hash{byte(number)}}))
	}
	_, err = s.Revisit(2)
	must(t, err)
	if verdicts, _, err := s.BlockVerdicts(2); err != nil || verdicts.Digest != (common.Hash{2}) {
		t.Errorf("the verdicts are %v, with error %v", verdicts, err)
	}
	must(t, s.Close())
	if hash, _, err := s.Position(7, 4, 1); err != nil || hash != (common.Hash{2}) {
		t.Errorf("without the disk, the position holds %v, with error %v", hash, err)
	}
}

func TestALoweredLimitKeepsAsMuchAsItAllows(t *testing.T) {
	s, err := Open(t.TempDir(), disk.Options{SegmentBytes: 64 << 10})
	must(t, err)
	defer s.Close()
	const blocks = 300
	for number := uint64(1); number <= blocks; number++ {
		must(t, s.Append(blockAt(t, s, number, 50), new(record.BlockVerdicts)))
	}
	limit := s.log.Size() / 3
	must(t, s.Prune(blocks, limit, blocks))
	if size := s.log.Size(); size < limit || size > limit+128<<10 {
		t.Fatalf("%d bytes are left under a limit of %d", size, limit)
	}
}

// Guarantees: G26.
func TestTheVerdictsOfALargeBlockAreDecodedOnceForAllItsPages(t *testing.T) {
	s, err := Open(t.TempDir(), disk.Options{})
	must(t, err)
	defer s.Close()
	for number := uint64(1); number <= 3; number++ {
		verdicts := &record.BlockVerdicts{Digest: common.Hash{byte(number)}, Broken: make([]record.PromiseOutcome, 20_000)}
		must(t, s.Append(blockAt(t, s, number, 1), verdicts))
	}
	readAll := func() {
		for number := uint64(1); number <= 3; number++ {
			verdicts, _, err := s.BlockVerdicts(number)
			if must(t, err); verdicts.Digest != (common.Hash{byte(number)}) || len(verdicts.Broken) != 20_000 {
				t.Fatalf("block %d has the digest %s", number, verdicts.Digest)
			}
		}
	}
	readAll()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	readAll()
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > largeVerdictsBytes {
		t.Errorf("reading them again takes %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
}
