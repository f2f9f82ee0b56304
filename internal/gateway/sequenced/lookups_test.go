package sequenced

import (
	"bufio"
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// serveSearches serves protocol.ReceiptsTransfer. The silent sequencer is cut off from its leader.
func (s *sequencers) serveSearches(name string, argument []byte, read func(*bufio.Reader) error) error {
	var want protocol.WantReceipts
	if err := protobuf.Decode(argument, &want); err != nil {
		return err
	}
	s.with(func() { s.asked = append(s.asked, name) })
	if !s.searchesAtOnce {
		time.Sleep(50 * time.Millisecond)
	}
	if name == s.throttled {
		time.Sleep(900 * time.Millisecond)
	}
	var out bytes.Buffer
	for _, search := range want.Searches {
		var found protocol.FoundReceipt
		switch b := batchAt(search.From - (search.From-1)%batchSize); {
		case name == s.silent:
		case search.From < s.oldest:
			found.IsPruned = true
			found.Kept = &protocol.KeptSignature{First: b.Batch.FirstSequence, Count: batchSize, RootStart: [8]byte(b.Batch.Root[:])}
			found.Kept.Signature = b.Signature
		default:
			found.IsSearched = true
			for first := b.Batch.FirstSequence; first < search.End; first += batchSize {
				found.Batches = append(found.Batches, batchAt(first))
			}
		}
		protobuf.Write(&out, &found)
	}
	return read(bufio.NewReader(&out))
}

func TestManyLookUpsShareFewTransfersAndAvoidAFollowerThatIsCutOff(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.with(func() { s.oldest, s.next, s.silent = 101, 251, s.ranked(time.Now())[0].name })
		statementsOf := func(first promise.Sequence, _ uint32) []byte { return batchAt(first).Statements }
		for _, maxTransfers := range []int{4, 2} {
			var lookUps sync.WaitGroup
			for first := promise.Sequence(1); first < 251; first += batchSize {
				receipts, _ := receiptsOf(new(batchAt(first)))
				for _, r := range receipts {
					lookUps.Go(func() {
						if s.Receipt(t.Context(), promise.Domain{}, &r.Promise, false, statementsOf) == nil {
							t.Errorf("promise %d has no receipt", r.Promise.Sequence)
						}
					})
				}
			}
			lookUps.Wait()
			if len(s.asked) > maxTransfers {
				t.Errorf("the transfers went to %v", s.asked)
			}
			s.asked = nil
		}
	})
}

func TestAFewLookUpsWaitForNothingAndAStreamOfThemMakesFewTransfers(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.with(func() { s.next, s.searchesAtOnce = 251, true })
		receipts, _ := receiptsOf(new(batchAt(1)))
		lookUp := func() {
			if s.Receipt(t.Context(), promise.Domain{}, &receipts[0].Promise, false, nil) == nil {
				t.Fatal("the promise has no receipt")
			}
		}
		began := time.Now()
		for range 3 {
			lookUp()
		}
		if took := time.Since(began); took > 10*time.Millisecond {
			t.Errorf("three look-ups took %v", took)
		}
		for time.Since(began) < 4*time.Second {
			lookUp()
			time.Sleep(time.Millisecond)
		}
		if len(s.asked) > 110 {
			t.Errorf("4 s of look-ups made %d transfers", len(s.asked))
		}
	})
}

func TestLookUpsLeaveASequencerThatAnswersEverLater(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.with(func() { s.next, s.throttled = 251, s.ranked(time.Now())[0].name })
		var took [2]time.Duration
		for i := range took {
			began := time.Now()
			if _, err := s.Find(t.Context(), common.Hash{1}, 1, 2); err != nil {
				t.Fatal(err)
			}
			took[i] = time.Since(began)
		}
		if took[0] < slowTransfer || took[1] > slowTransfer/2 {
			t.Errorf("the look-ups took %v, at %v", took, s.asked)
		}
	})
}
