// Package dashboard is the web page that every gateway serves at /dashboard.
//
// The dashboard does nothing until a page asks for an overview. It then polls the network about once a second, however
// many pages are open. Each page keeps the history for its own charts. A page follows a promise through the gateway's
// public JSON-RPC, like any client, and calls this package only for the cryptography that browsers lack.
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

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// Path is the URL path of the page.
const Path = "/dashboard"

const (
	// overviewMaxAge is how long an overview is reused. It is just under the second between a page's requests, so a
	// single page always gets a new overview.
	overviewMaxAge = 900 * time.Millisecond
	// nodeTimeout is how long a node may take to answer before it is shown as down.
	nodeTimeout = time.Second
)

//go:embed page
var embedded embed.FS

type dashboard struct {
	network *config.Network

	// mu guards the fields below. It is held during a poll, so requests that arrive meanwhile share the poll's result.
	mu sync.Mutex
	// monitor is nil until the first poll.
	monitor  *monitor.Monitor
	polledAt time.Time
	// overview is the result of the last poll, as JSON.
	overview []byte
}

// Mount adds the dashboard to a gateway's routes. The testNetwork is used only if the genesis allows testing.
func Mount(mux *http.ServeMux, network *config.Network, testNetwork TestNetwork) {
	d := &dashboard{network: network}
	page, _ := fs.Sub(embedded, "page") // Sub fails only for a malformed name.
	files := http.StripPrefix(Path, http.FileServerFS(page))
	mux.HandleFunc("GET "+Path+"/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		files.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "."+Path+"/") // net/http's own redirect would lose a proxy's prefix.
		w.WriteHeader(http.StatusTemporaryRedirect)
	})
	mux.HandleFunc("GET "+Path+"/overview", d.serveOverview)
	mux.Handle("POST "+Path+"/rpc", jsonrpc.Handler(jsonrpc.Methods{"requestId": requestID, "inspect": inspect}))
	if network.Genesis.Testing {
		buttons := &controls{rules: network.Current, network: testNetwork}
		buttons.mount(mux)
	}
}

func (d *dashboard) serveOverview(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Write(d.currentOverview())
}

// currentOverview returns the overview as JSON, and polls the network first if the last poll is too old.
func (d *dashboard) currentOverview() []byte {
	askedAt := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.monitor == nil {
		d.monitor = monitor.New(d.network, nodeTimeout)
	}
	if askedAt.Sub(d.polledAt) >= overviewMaxAge {
		d.polledAt = time.Now()
		// The poll is shared, so it must not end with the request that happened to start it.
		overview := d.monitor.Poll(context.Background()).Public()
		d.overview, _ = json.Marshal(overview) // An Overview has no field that can fail to encode.
	}
	return d.overview
}

// requestID returns the ID of the request that a gateway makes from a wallet's single transaction.
func requestID(_ context.Context, p jsonrpc.Params) (any, error) {
	var tx common.Hash
	if err := p.Bind(&tx); err != nil {
		return nil, err
	}
	return promise.RequestID([]common.Hash{tx}, common.Hash{}), nil
}

// inspect verifies a receipt against the result of keelhaul_network, and returns the hash by which the oracles know its
// promise.
func inspect(_ context.Context, p jsonrpc.Params) (any, error) {
	var receipt promise.Receipt
	var network client.Network
	if err := p.Bind(&receipt, &network); err != nil {
		return nil, err
	}
	if err := network.Verify(&receipt); err != nil {
		return nil, refusal.InvalidReceipt.Because("%v", err)
	}
	return receipt.Promise.Hash(), nil
}
