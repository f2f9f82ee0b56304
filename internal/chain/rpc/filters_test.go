package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestPollsThatOverlapReportEachBlockOnce(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.seal()
	id := call[string](s, "eth_newBlockFilter")
	s.seal()
	s.copyRecords()
	published := s.api.published()
	s.api.published = func() *machine.Progress {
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
	Want(t, "blocks reported", reported.Load(), 1)
}

func TestTheLogsOfAnUnknownFilterAreAnError(t *testing.T) {
	_, err := serve(t, machinetest.NewReadyRig(t)).api.filterLogs(t.Context(), jsonrpc.Params{[]byte(`"0x1"`)})
	Want(t, "the error", err, error(jsonrpc.ErrNoFilter))
}

func TestAPollWhoseClientHasLeftTakesNoChanges(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	id := call[string](s, "eth_newBlockFilter")
	s.seal()
	s.copyRecords()
	left, leave := context.WithCancel(t.Context())
	leave()
	_, _ = s.api.filterChanges(left, jsonrpc.Params{[]byte(`"` + id + `"`)})
	Want(t, "blocks in the next poll", len(call[[]common.Hash](s, "eth_getFilterChanges", id)), 1)
}

func TestEarliestIsNotTheFirstBlockThatARepairHasBrought(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	Want(t, "error", s.api.history.Prune(3), nil)
	s.api.history = historyOf(t, s.log, s.Genesis) // Like a new disk, it lacks blocks that it has not pruned.
	s.api.history.NoteRepaired(1)                  // That is no count of its losses.
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "earliest", false)
	s.wantRefusal(refusal.Unavailable, "eth_feeHistory", 3, "latest", []int{})
	Want(t, "the fees of a block that is there", call[feeHistory](s, "eth_feeHistory", 1, "latest", []int{}).Oldest, 3)
}
