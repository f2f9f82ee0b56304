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
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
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

func TestARestartedNodeTakesALostEngineForUnfitBeforeItsFirstOrder(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"result":{"number":"0x0"}}`) }))
	defer server.Close()
	e := NewEngine(Client{URL: server.URL, JWTFile: os.DevNull}, genesis.Default(GenesisTime), 0, nil, nil)
	e.Follow(&engine.Outlook{Blocks: []engine.Order{{Header: protocol.Header{Number: 100}}}})
	if err := e.checkHead(t.Context()); !strings.Contains(fmt.Sprint(err), "only reached block 0 of 100") {
		t.Errorf("the engine reports: %v", err)
	}
}

// A pruningDisk lets its node prune.
type pruningDisk struct{ Disk }

func (pruningDisk) Retention() engineapi.Retention { return engineapi.Retention{SpareBytes: 1} }

func TestOnlyANodeThatCannotPruneStopsAtTheBoundOnItsHistory(t *testing.T) {
	g := genesis.Default(GenesisTime)
	e := NewEngine(Client{}, g, 0, blockstore.New(g, t.TempDir(), disk.Options{}), nil)
	defer e.blocks.Close()
	h := protocol.Header{Number: 1, TxRoot: protocol.TxRoot(nil)}
	Want(t, "error", e.blocks.Add(blockstore.ID{Number: 1, Hash: h.Hash(g)}, [][]byte{blockstore.EncodeSeal(&h, 0)}), nil)
	e.MaxHistoryBytes, e.RetainBytes = 1, 1<<20
	Want(t, "whether an archive is full", e.CheckRoom() != nil, true)
	e.Disk = pruningDisk{}
	Want(t, "the error of a node that prunes", e.CheckRoom(), nil)
}
