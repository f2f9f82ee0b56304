package chain

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestPollsThatOverlapReportEachBlockOnce(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.seal()
	id := call[string](s, "eth_newBlockFilter")
	s.seal()
	s.copyRecords()
	published := s.api.published()
	s.api.published = func() *progress {
		time.Sleep(20 * time.Millisecond) // The other polls begin meanwhile.
		return published
	}
	var reported atomic.Int64
	var polls sync.WaitGroup
	for range 4 {
		polls.Go(func() {
			var hashes []common.Hash
			if err := jsonrpc.Call(t.Context(), s.url, &hashes, "eth_getFilterChanges", id); err != nil {
				t.Error(err)
			}
			reported.Add(int64(len(hashes)))
		})
	}
	polls.Wait()
	want(t, "blocks reported", reported.Load(), 1)
}

func TestTheLogsOfAnUnknownFilterAreAnError(t *testing.T) {
	_, err := serve(t, newReadyRig(t)).api.filterLogs(t.Context(), jsonrpc.Params{[]byte(`"0x1"`)})
	want(t, "the error", err, error(errNoFilter))
}

// A poll of logs gives up its turn while it waits for the engine, and could never end if the next polls held all turns.
func TestAPollThatWaitsForAnotherHoldsNoTurn(t *testing.T) {
	s, f := serve(t, newReadyRig(t)), new(filter)
	params := jsonrpc.Params{[]byte(`"` + s.api.filters.add(f) + `"`)}
	scheduler := fairqueue.NewScheduler(1)
	first, second := scheduler.NewTask(fairqueue.Flow{}), scheduler.NewTask(fairqueue.Flow{})
	f.polling.Lock()
	second.Resume()
	go func() {
		first.Resume()
		f.polling.Unlock()
		first.Pause()
	}()
	stuck := time.AfterFunc(20*time.Second, second.Pause)
	_, _ = s.api.filterChanges(fairqueue.With(t.Context(), second), params)
	want(t, "whether the first poll got a turn by itself", stuck.Stop(), true)
}
