package geth

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

func TestAGethThatNamesItsHeadButImportsNothingClosesTheChain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !bytes.Contains(body, []byte("latest")) {
			<-r.Context().Done()
		}
		fmt.Fprint(w, `{"result":{"number":"0x0"}}`)
	}))
	defer server.Close()
	g := genesis.Default(GenesisTime)
	e := NewEngine(Client{URL: server.URL, JWTFile: os.DevNull}, g, 0, blockstore.New(g, t.TempDir(), disk.Options{}), nil)
	e.MaxHistoryBytes = 1 << 30
	e.Execute(&engine.Order{Header: protocol.Header{Number: 1, ParentHash: common.Hash{1}}})
	ctx, stop := context.WithTimeout(t.Context(), 10*silenceLimit)
	var running sync.WaitGroup
	running.Go(func() { e.Run(ctx) })
	for e.Err() == nil && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	if err := e.Err(); !strings.Contains(fmt.Sprint(err), "too long") {
		t.Errorf("the engine reports: %v", err)
	}
	stop()
	running.Wait()
}
