package chain

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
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
	want(t, "the error", err, error(jsonrpc.ErrNoFilter))
}

func TestAPollWhoseClientHasLeftTakesNoChanges(t *testing.T) {
	s := serve(t, newReadyRig(t))
	id := call[string](s, "eth_newBlockFilter")
	s.seal()
	s.copyRecords()
	left, leave := context.WithCancel(t.Context())
	leave()
	_, _ = s.api.filterChanges(left, jsonrpc.Params{[]byte(`"` + id + `"`)})
	want(t, "blocks in the next poll", len(call[[]common.Hash](s, "eth_getFilterChanges", id)), 1)
}

func TestEarliestIsNotTheFirstBlockThatARepairHasBrought(t *testing.T) {
	s := serve(t, newReadyRig(t))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	want(t, "error", s.api.history.prune(3), nil)
	s.api.history = historyOf(t, s.log, s.genesis) // Like a new disk, it lacks blocks that it has not pruned.
	s.api.history.repairedAt.Store(nil)
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "earliest", false)
	s.wantRefusal(refusal.Unavailable, "eth_feeHistory", 3, "latest", []int{})
	want(t, "the fees of a block that is there", call[feeHistory](s, "eth_feeHistory", 1, "latest", []int{}).Oldest, 3)
}
