package history

import (
	"bufio"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
)

// Guarantees: G44, G54.
func TestASearchWaitsForOneTurnOfABusyClientWhoseOwnAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy, light, turn = 7, 8, 5 * time.Millisecond
		s := newStreamer(new(answer.Signer))
		s.NoteDecided(Release{Next: 1}, false)
		for range 200 { // These stand for the searches of its earlier transfers, which take the share of 12 s.
			go func() {
				task := s.searches.NewTask(fairqueue.Flow{Client: busy})
				defer task.End()
				task.Resume()
				time.Sleep(turn)
			}()
		}
		time.Sleep(time.Second)
		in, out := io.Pipe()
		go func() {
			searches := []protocol.WantSequenced{{Client: busy, From: 1, End: 1, TxHash: common.Hash{1}}, {Client: light, From: 1, End: 1, TxHash: common.Hash{2}}}
			out.CloseWithError(s.serveSearches(searches, bufio.NewWriter(out)))
		}()
		began, answers := time.Now(), bufio.NewReader(in)
		var found protocol.FoundReceipt
		err := protobuf.Read(answers, &found)
		if took := time.Since(began); err != nil || found.Client != light || !found.IsSearched || took.Seconds() > turn.Seconds()/searchCores {
			t.Errorf("the first answer, after %v, is %+v, %v", took, found, err)
		}
		if err := protobuf.Read(answers, &found); !errors.Is(err, errNoTurn) {
			t.Errorf("the busy client's search ends with %v", err)
		}
		time.Sleep(time.Minute)
	})
}
