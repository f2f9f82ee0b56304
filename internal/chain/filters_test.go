package chain

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
