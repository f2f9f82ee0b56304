package sequenced

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const busyClient, lightClient = 7, 8

// fairSequencers answer the light client's searches at once, and any other in 100 ms. One of them is behind for the light client.
type fairSequencers struct{ behind string }

func (s fairSequencers) Fetch(_ context.Context, name, _ string, argument []byte, read func(*bufio.Reader) error) error {
	var want protocol.WantReceipts
	if err := protobuf.Decode(argument, &want); err != nil {
		return err
	}
	slices.SortStableFunc(want.Searches, func(a, b protocol.WantSequenced) int { return cmp.Compare(b.Client, a.Client) })
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		for _, search := range want.Searches {
			found := &protocol.FoundReceipt{Client: search.Client, IsSearched: search.Client != lightClient || name != s.behind}
			if search.Client != lightClient {
				time.Sleep(100 * time.Millisecond)
			} else if found.IsSearched {
				found.Batches = append(found.Batches, batchAt(1))
			}
			if protobuf.Write(out, found) != nil {
				return
			}
		}
	}()
	return read(bufio.NewReader(in))
}

// Guarantees: G44, G54.
func TestALookUpWaitsForNoSearchOfABusyClient(t *testing.T) {
	for _, isFirstBehind := range []bool{false, true} {
		play(t, func(t *testing.T, s *sequencers) {
			var fair fairSequencers
			if isFirstBehind {
				fair.behind = s.ranked(time.Now())[0].name
			}
			s.fetcher = fair
			ctx, cancel := context.WithTimeout(t.Context(), 1800*time.Millisecond)
			defer cancel()
			turns := fairqueue.NewScheduler(1)
			find := func(client uint64) bool {
				task := turns.NewTask(fairqueue.Flow{Client: client})
				defer task.End()
				receipt, _ := s.Find(fairqueue.With(ctx, task), common.Hash{1}, 1, 2)
				return receipt != nil
			}
			var busy sync.WaitGroup
			defer busy.Wait()
			for i := range maxQuestions - 1 {
				busy.Go(func() {
					if time.Sleep(time.Duration(i)); find(busyClient) {
						t.Error("the busy client has got another's answer")
					}
				})
			}
			time.Sleep(time.Millisecond)
			if began := time.Now(); !find(lightClient) || time.Since(began) > 2*maxRoundInterval {
				t.Errorf("the light client's look-up has failed, or has taken long: %v", time.Since(began))
			}
		})
	}
}
