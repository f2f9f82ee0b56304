package dashboard

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// faultFor outlasts the way from any promise to its seal, so a lag of this long makes a leg miss.
const faultFor = 6 * time.Second

// controls are the buttons of a network that keelhaul up, demo or bench runs on the viewer's own machine.
type controls struct {
	genesis *genesis.Genesis
	dir     string
}

func mountControls(mux *http.ServeMux, network *config.Network) {
	c := &controls{genesis: network.Genesis, dir: filepath.Dir(network.Dir)}
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET " + Path + "/controls":               func(http.ResponseWriter, *http.Request) {}, // whether to show them
		"POST " + Path + "/controls/swap/{chain}": c.swap,
		"POST " + Path + "/controls/kill": func(w http.ResponseWriter, _ *http.Request) {
			c.inject(w, devnet.Fault{Do: "kill", Target: "leader"})
		},
		"POST " + Path + "/controls/lag/{chain}": func(w http.ResponseWriter, r *http.Request) {
			c.inject(w, devnet.Fault{Do: "lag", Target: r.PathValue("chain"), Ms: int(faultFor.Milliseconds())})
		},
	} {
		mux.Handle(pattern, c.guard(handler))
	}
}

// guard keeps out other machines, and other sites' pages in the viewer's browser. A site that points its own name
// at the loopback address passes for the same origin, and is known by the Host that it sends.
func (c *controls) guard(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isLoopback(r.RemoteAddr) || !isLoopback(r.Host) || !devnet.Runs(c.dir) {
			http.Error(w, "the controls are only for a network that keelhaul up runs on your own machine", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func isLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// swap signs a bundle with one leg on the chain and one on another. The page asks for the promise.
func (c *controls) swap(w http.ResponseWriter, r *http.Request) {
	chains, chain := c.genesis.Chains, c.genesis.ChainByName(r.PathValue("chain"))
	if chain < 0 {
		http.Error(w, "name a chain of this network", http.StatusNotFound)
		return
	}
	ids := []uint64{chains[0].ChainID, chains[chain].ChainID}
	if chain == 0 {
		ids[0] = chains[len(chains)-1].ChainID
	}
	var txs []hexutil.Bytes
	for _, tx := range devnet.SignSwap(slices.Compact(ids)...) {
		raw, _ := tx.MarshalBinary() // has no field that can fail
		txs = append(txs, raw)
	}
	json.NewEncoder(w).Encode(txs)
}

// inject answers as soon as the fault is in force, with the nodes that it hit. The fault is undone later.
func (c *controls) inject(w http.ResponseWriter, fault devnet.Fault) {
	hit, ended := make(chan []string, 1), make(chan error, 1)
	go func() {
		if err := devnet.InjectAt(context.Background(), c.dir, fault, faultFor, func(nodes []string) { hit <- nodes }); err != nil {
			ended <- err
		}
	}()
	select {
	case nodes := <-hit:
		json.NewEncoder(w).Encode(map[string]any{"nodes": nodes, "seconds": faultFor.Seconds()})
	case err := <-ended:
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
