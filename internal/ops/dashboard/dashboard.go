// Package dashboard is the web page that every gateway serves at /dashboard.
//
// It does nothing until a page asks, and then surveys the network about once a second, however many pages are
// open. The history that the charts show lives in each page. A page follows a promise through the gateway's public
// JSON-RPC, like any client, and comes here only for the hashing that browsers lack.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// Path is where the page is.
const Path = "/dashboard"

const (
	// fresh is just under the second at which pages ask, so that a lone page always gets a new look.
	fresh    = 900 * time.Millisecond
	patience = time.Second
)

//go:embed page
var embedded embed.FS

type dashboard struct {
	network *config.Network

	mu       sync.Mutex       // held through a look, which those who wait then share
	monitor  *monitor.Monitor // nil until the first
	looked   time.Time
	overview []byte
}

// Mount adds the dashboard to a gateway's routes. The testNetwork is used only if the genesis allows testing.
func Mount(mux *http.ServeMux, network *config.Network, testNetwork TestNetwork) {
	d := &dashboard{network: network}
	page, _ := fs.Sub(embedded, "page") // fails only for a malformed name
	files := http.StripPrefix(Path, http.FileServerFS(page))
	mux.HandleFunc("GET "+Path+"/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		files.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+Path+"/overview", d.serveOverview)
	mux.Handle("POST "+Path+"/rpc", jsonrpc.Handler(jsonrpc.Methods{"requestId": requestID, "inspect": d.inspect}))
	if network.Genesis.Testing {
		buttons := &controls{genesis: network.Genesis, network: testNetwork}
		buttons.mount(mux)
	}
}

func (d *dashboard) serveOverview(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Write(d.look())
}

func (d *dashboard) look() []byte {
	asked := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.monitor == nil {
		d.monitor = monitor.New(d.network, patience)
	}
	if asked.Sub(d.looked) >= fresh {
		// The look is shared, so a page that goes away must not cut it short.
		d.looked = time.Now()
		d.overview, _ = json.Marshal(d.monitor.Poll(context.Background())) // has no field that can fail
	}
	return d.overview
}

// requestID gives the id of the request that a wallet makes for one transaction.
func requestID(_ context.Context, p jsonrpc.Params) (any, error) {
	var tx common.Hash
	if err := p.Bind(&tx); err != nil {
		return nil, err
	}
	return promise.RequestID([]common.Hash{tx}, common.Hash{}), nil
}

// inspect checks a receipt against a list of signers, and gives the hash by which the oracles know its promise.
func (d *dashboard) inspect(_ context.Context, p jsonrpc.Params) (any, error) {
	var receipt promise.Receipt
	var signers []common.Address
	if err := p.Bind(&receipt, &signers); err != nil {
		return nil, err
	}
	if err := receipt.Verify(d.network.Genesis.Domain(), signers); err != nil {
		return nil, refusal.InvalidReceipt.Because("%v", err)
	}
	return receipt.Promise.Hash(), nil
}
