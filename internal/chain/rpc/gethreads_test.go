package rpc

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

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// callMockGeth makes a costly read of a geth that has block 0. answer gives the member of the answer to that read.
func callMockGeth(ctx context.Context, t *testing.T, isPaused bool, answer func(context.Context) string) error {
	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	log, err := disk.Open(t.TempDir(), disk.Options{})
	Want(t, "error", err, nil)
	defer log.Close()
	reads := &gethReads{api: &api{history: historyOf(t, log, g), rules: &g.Chains[0]}, costly: fairqueue.NewQueue(1)}
	block, err := reads.history.Block(0)
	Want(t, "error", err, nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); body[0] == '{' && !isPaused {
			fmt.Fprint(w, `{"result":{"number":"0x0"}}`)
			return
		}
		fmt.Fprintf(w, `[{"result":{"number":"0x0","hash":"%s"}},{%s},{"result":{}}]`, block.Hash.Hex(), answer(r.Context()))
	}))
	defer server.Close()
	reads.client = geth.Client{URL: server.URL, JWTFile: os.DevNull}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	_, err = reads.inTurn(reads.read)(ctx, 0, "eth_createAccessList")
	return err
}

func TestOtherClientsGetTurnsWhileGethWorksOnARead(t *testing.T) {
	scheduler := fairqueue.NewScheduler(1)
	task := scheduler.NewTask(fairqueue.Flow{Client: 1})
	task.Resume()
	ended := make(chan struct{})
	err := callMockGeth(fairqueue.With(t.Context(), task), t, false, func(ctx context.Context) string {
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
	Want(t, "error", err, nil)
}

func TestAReadThatGethWouldNeverEndGivesUpItsTurn(t *testing.T) {
	err := callMockGeth(t.Context(), t, false, func(ctx context.Context) string {
		<-ctx.Done()
		return ""
	})
	Want(t, "error", fmt.Sprint(err), "execution aborted (timeout = 2s)")
}

func TestNoReasonOfARevertIsTakenForAnOutage(t *testing.T) {
	err := callMockGeth(t.Context(), t, false, func(context.Context) string {
		return `"error":{"code":3,"message":"execution reverted: transaction indexing is in progress"}`
	})
	if answer, ok := errors.AsType[*jsonrpc.Error](err); !ok || answer.Code != rpcclient.CodeReverted {
		t.Errorf("the revert reads as: %v", err)
	}
}

func TestAPausedGethIsNoFaultOfTheCall(t *testing.T) {
	err := callMockGeth(t.Context(), t, true, func(ctx context.Context) string {
		<-ctx.Done()
		return ""
	})
	Want(t, "whether the read is unavailable", errors.Is(err, refusal.Unavailable), true)
}
