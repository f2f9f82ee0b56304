package gateway

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
)

const (
	// downloadBytes is charged to a client's memory allowance for each download, and so bounds their number.
	downloadBytes = 1 << 20
	// downloadTimeout is how long a node, or the client, may hold up a download that has begun.
	downloadTimeout = time.Minute
	// shunFor is how long a node that did not begin a download is asked last.
	shunFor = 10 * time.Second
)

// serveDownloads lets anyone fetch all that it takes to run an oracle, or to follow a chain.
func (g *gateway) serveDownloads(mux *http.ServeMux) {
	network := g.node.Net
	mux.HandleFunc("GET "+api.GenesisPath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Write(network.GenesisText())
	})
	mux.HandleFunc("GET "+api.ChainsPath, func(w http.ResponseWriter, r *http.Request) {
		if g.node.MayLackChains() && registry.Fetch(r.Context(), network) != nil {
			http.Error(w, errChainsNotKnown.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(g.presentChains(r.Context()).Registry())
	})
	relay := &downloadRelay{network: network, failedAt: map[string]time.Time{}}
	for _, path := range []string{api.InheritancePath, api.RecordPath, api.StoredRecordPath, api.RootsPath} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			relay.serve(w, r, network.CurrentTopology().Names(config.Settlement), path)
		})
	}
	for _, path := range []string{api.BlocksPath, api.StatePath, api.GenesisPath} {
		mux.HandleFunc("GET /chain/{chain}"+path, func(w http.ResponseWriter, r *http.Request) {
			switch chain := g.chainOfPath(w, r); {
			case chain < 0:
			case network.Current().Chains[chain].HasLeft():
				http.Error(w, "the chain has been removed from the network", http.StatusNotFound)
			default:
				relay.serve(w, r, network.CurrentTopology().NodesOfChain(r.PathValue("chain")), path)
			}
		})
	}
}

// A downloadRelay passes a GET on to whichever of some nodes answers.
type downloadRelay struct {
	network *config.Network

	mu sync.Mutex
	// failedAt holds, by name, when a node last failed to begin an answer.
	failedAt map[string]time.Time
}

// serve relays a download in its client's turns.
func (d *downloadRelay) serve(w http.ResponseWriter, r *http.Request, nodes []string, path string) {
	relay := func(w http.ResponseWriter, r *http.Request) { d.relay(w, r, nodes, path) }
	ratelimit.Of(r.Context()).NewTask().Serve(http.HandlerFunc(relay), w, r)
}

func (d *downloadRelay) relay(w http.ResponseWriter, r *http.Request, nodes []string, path string) {
	if !ratelimit.Of(r.Context()).Hold(fairqueue.Of(r.Context()), downloadBytes) {
		http.Error(w, "too many downloads at once", http.StatusServiceUnavailable)
		return
	}
	query := url.Values{}
	for _, name := range []string{"from", "first", "last"} { // The client's API key is not passed on.
		query[name] = r.URL.Query()[name]
	}
	for _, name := range d.inOrder(nodes) {
		query.Set(config.AddresseeParameter, d.network.Addressee(name))
		if d.copyFrom(r.Context(), w, d.network.Locate(name).URL()+path+"?"+query.Encode()) {
			return
		}
		d.mu.Lock()
		d.failedAt[name] = time.Now()
		d.mu.Unlock()
		if r.Context().Err() != nil {
			break
		}
	}
	http.Error(w, "no node answers; try again", http.StatusServiceUnavailable)
}

// inOrder shuffles the nodes, and puts those last that have failed recently.
func (d *downloadRelay) inOrder(nodes []string) []string {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	d.mu.Lock()
	defer d.mu.Unlock()
	var good, shunned []string
	for _, name := range nodes {
		if time.Since(d.failedAt[name]) < shunFor {
			shunned = append(shunned, name)
		} else {
			good = append(good, name)
		}
	}
	return slices.Concat(good, shunned)
}

// copyFrom copies a node's answer to the client. If it returns false, it has written nothing.
func (d *downloadRelay) copyFrom(ctx context.Context, w http.ResponseWriter, url string) bool {
	task := fairqueue.Of(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A member may wait for one and a half blocks before it answers.
	silence := time.AfterFunc(time.Duration(d.network.Genesis.SettlementBlockMs)*2*time.Millisecond+time.Second, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	var response *http.Response
	if task.Wait(func() { response, err = nodecall.Do(request, http.DefaultClient) }); err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusMisdirectedRequest {
		return false
	}
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	for buffer := make([]byte, 64<<10); err == nil; {
		silence.Reset(downloadTimeout)
		var n int
		n, err = task.Read(response.Body, buffer)
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadTimeout))
		if _, failed := w.Write(buffer[:n]); failed != nil {
			err = failed
		} else if err == nil && n < len(buffer) { // The node may pause now, as it does between a header and a checkpoint.
			task.Wait(func() { err = http.NewResponseController(w).Flush() })
		}
	}
	if err != io.EOF {
		panic(http.ErrAbortHandler) // so that the client sees a broken answer, not a short one
	}
	return true
}
