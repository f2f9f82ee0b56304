package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// callMockGeth makes a costly read of a geth that has block 0. answer gives the member of the answer to that read.
func callMockGeth(ctx context.Context, t *testing.T, answer func(context.Context) string) error {
	g := genesis.Default(genesisTime)
	g.Chains[0].UseEVM()
	log, err := disk.Open(t.TempDir(), disk.Options{})
	want(t, "error", err, nil)
	defer log.Close()
	reads := &gethReads{api: &api{history: historyOf(t, log, g), rules: &g.Chains[0]}, costly: fairqueue.NewQueue(1)}
	block, err := reads.history.block(0)
	want(t, "error", err, nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		fmt.Fprintf(w, `[{"result":{"number":"0x0","hash":"%s"}},{%s}]`, block.hash.Hex(), answer(r.Context()))
	}))
	defer server.Close()
	reads.client = geth.Client{URL: server.URL, JWTFile: os.DevNull}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	_, err = reads.inTurn(func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		return reads.read(ctx, 0, "eth_createAccessList")
	})(ctx, nil)
	return err
}

func TestOtherClientsGetTurnsWhileGethWorksOnARead(t *testing.T) {
	scheduler := fairqueue.NewScheduler(1)
	task := scheduler.NewTask(fairqueue.Flow{Client: 1})
	task.Resume()
	ended := make(chan struct{})
	err := callMockGeth(fairqueue.With(t.Context(), task), t, func(ctx context.Context) string {
		go func() {
			other := scheduler.NewTask(fairqueue.Flow{Client: 2})
			other.Resume()
			other.End()
			close(ended)
		}()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		return `"result":"0x"`
	})
	task.End()
	want(t, "error", err, nil)
}

func TestAReadThatGethWouldNeverEndGivesUpItsTurn(t *testing.T) {
	err := callMockGeth(t.Context(), t, func(ctx context.Context) string {
		<-ctx.Done()
		return ""
	})
	want(t, "error", fmt.Sprint(err), "execution aborted (timeout = 2s)")
}

func TestNoReasonOfARevertIsTakenForAnOutage(t *testing.T) {
	err := callMockGeth(t.Context(), t, func(context.Context) string {
		return `"error":{"code":3,"message":"execution reverted: transaction indexing is in progress"}`
	})
	if answer, ok := errors.AsType[*jsonrpc.Error](err); !ok || answer.Code != rpcclient.CodeReverted {
		t.Errorf("the revert reads as: %v", err)
	}
}
