package dashboard

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// faultDuration is longer than the time from any promise to its block's seal, so a lag that outlasts the grace period
// by this much makes a leg miss.
const faultDuration = 6 * time.Second

// A TestNetwork carries out the dashboard's buttons on a network that keelhaul up, demo or bench runs.
//
// The methods that inject a fault call applied with the affected nodes as soon as the fault is in force. They return
// when the duration has passed and the fault has been undone.
type TestNetwork interface {
	// IsRunning reports whether such a command runs the network on this machine now.
	IsRunning() bool
	// SignSwap signs one leg for each chain, with a key that has funds there.
	SignSwap(ctx context.Context, chains ...*genesis.Chain) ([]*types.Transaction, error)
	// KillLeader kills the leading sequencer.
	KillLeader(duration time.Duration, applied func(nodes []string)) error
	// LagChain delays a chain by the duration.
	LagChain(chain string, duration time.Duration, applied func(nodes []string)) error
}

// controls serves the buttons of a test network on the viewer's own machine.
type controls struct {
	rules   func() *genesis.Genesis
	network TestNetwork
}

func (c *controls) mount(mux *http.ServeMux) {
	handlers := map[string]http.HandlerFunc{
		// The page shows the buttons only if this first request succeeds.
		"GET " + Path + "/controls":               func(http.ResponseWriter, *http.Request) {},
		"POST " + Path + "/controls/swap/{chain}": c.signSwap,
		"POST " + Path + "/controls/kill":         c.killLeader,
		"POST " + Path + "/controls/lag/{chain}":  c.lagChain,
	}
	for pattern, handler := range handlers {
		mux.Handle(pattern, c.requireLocalViewer(handler))
	}
}

// requireLocalViewer refuses requests from other machines, and from other sites' pages in the viewer's browser.
// A site that points its own name at the loopback address (DNS rebinding) counts as the same origin, so the Host
// header is checked too.
func (c *controls) requireLocalViewer(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isLocal := isLoopback(r.RemoteAddr) && isLoopback(r.Host)
		if !isLocal || !c.network.IsRunning() {
			const message = "the controls are only for a network that keelhaul up runs on your own machine"
			http.Error(w, message, http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func isLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// signSwap signs a bundle with one leg on the named chain and, if the network has another chain, one leg there.
// The page then asks the gateway for the promise.
func (c *controls) signSwap(w http.ResponseWriter, r *http.Request) {
	chains := slices.DeleteFunc(slices.Clone(c.rules().Chains), func(c genesis.Chain) bool { return !c.IsOpen() })
	chain := slices.IndexFunc(chains, func(c genesis.Chain) bool { return c.Name == r.PathValue("chain") })
	if chain < 0 {
		http.Error(w, "name a chain of this network", http.StatusNotFound)
		return
	}
	other := 0
	if chain == 0 {
		other = len(chains) - 1
	}
	signed, err := c.network.SignSwap(r.Context(), slices.Compact([]*genesis.Chain{&chains[other], &chains[chain]})...)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var txs []hexutil.Bytes
	for _, tx := range signed {
		raw, _ := tx.MarshalBinary() // The transaction has no field that can fail to encode.
		txs = append(txs, raw)
	}
	json.NewEncoder(w).Encode(txs)
}

func (c *controls) killLeader(w http.ResponseWriter, _ *http.Request) {
	serveFault(w, faultDuration, func(applied func([]string)) error { return c.network.KillLeader(faultDuration, applied) })
}

func (c *controls) lagChain(w http.ResponseWriter, r *http.Request) {
	chain, g := r.PathValue("chain"), c.rules()
	duration := time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs)*time.Millisecond + faultDuration
	serveFault(w, duration, func(applied func([]string)) error { return c.network.LagChain(chain, duration, applied) })
}

// serveFault answers with the affected nodes as soon as the fault is in force. The fault is undone after the answer.
func serveFault(w http.ResponseWriter, duration time.Duration, inject func(applied func(nodes []string)) error) {
	affected := make(chan []string, 1)
	failed := make(chan error, 1)
	go func() {
		if err := inject(func(nodes []string) { affected <- nodes }); err != nil {
			failed <- err
		}
	}()
	select {
	case nodes := <-affected:
		json.NewEncoder(w).Encode(map[string]any{"nodes": nodes, "seconds": duration.Seconds()})
	case err := <-failed:
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
