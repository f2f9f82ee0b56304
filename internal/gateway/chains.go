package gateway

import (
	"context"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
)

var errChainsNotKnown = refusal.Unavailable.Because("this gateway cannot tell now which chains there are")

// knowingChains returns a method that first makes sure that the gateway knows the chains, if no leader has named them.
func (g *gateway) knowingChains(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if g.node.MayLackChains() && registry.Fetch(ctx, g.node.Net) != nil {
			return nil, errChainsNotKnown
		}
		return method(ctx, p)
	}
}

// A chainRouter serves /chain/{chain}, for whichever chains the network has.
type chainRouter struct {
	gateway *gateway
	root    *jsonrpc.Server
	isEarly bool // It serves /chain/{chain}/early instead.
	// servers holds the http.Handler of each chain that has been asked for, by its index.
	servers sync.Map
}

func (router *chainRouter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	chain := router.gateway.chainOfPath(w, r)
	if chain < 0 {
		return
	}
	if router.isEarly && !router.gateway.node.Net.Current().Chains[chain].IsEVM() {
		if ratelimit.Of(r.Context()).Charge(1) {
			http.Error(w, "only an EVM chain has early results; leave out /early", http.StatusNotFound)
		} else {
			http.Error(w, refusal.RateLimited.Error(), http.StatusTooManyRequests)
		}
		return
	}
	server, exists := router.servers.Load(chain)
	if !exists {
		wallets := router.gateway.wallets.Server
		if router.isEarly {
			wallets = router.gateway.wallets.EarlyServer
		}
		server, _ = router.servers.LoadOrStore(chain, router.gateway.chainServer(chain, wallets(chain), router.root))
	}
	server.(http.Handler).ServeHTTP(w, r)
}

// chainOfPath returns the index of the chain that a request's path names. Otherwise it answers, and returns -1.
func (g *gateway) chainOfPath(w http.ResponseWriter, r *http.Request) int {
	rules := g.node.Net.Current()
	switch chain := rules.ChainByName(r.PathValue("chain")); {
	case chain < 0 && !ratelimit.Of(r.Context()).Charge(1):
		http.Error(w, refusal.RateLimited.Error(), http.StatusTooManyRequests)
	case chain < 0 && !g.chainsCheck.await(r.Context(), rules):
		http.Error(w, errChainsNotKnown.Error(), http.StatusServiceUnavailable)
	case chain < 0:
		http.Error(w, "there is no such chain; keelhaul_network lists the chains", http.StatusNotFound)
	default:
		return chain
	}
	return -1
}

// chainServer returns the handler of a chain's server of Ethereum's methods, to which it adds Keelhaul's own.
func (g *gateway) chainServer(chain int, server, root *jsonrpc.Server) http.Handler {
	server.LoadShedder = g
	server.Sockets, server.Poller = g.sockets, root.Poller
	for name, method := range server.Ordered {
		server.Ordered[name] = g.countRefusals(method)
	}
	for name, method := range server.Methods {
		server.Methods[name] = g.untilChainLeaves(chain, method)
	}
	copyOwn(server.Methods, root.Methods)
	copyOwn(server.Ordered, root.Ordered)
	server.Polls = maps.Clone(server.Polls)
	copyOwn(server.Polls, root.Polls)
	return g.stalls.closingAfterOldRequests(server)
}

// copyOwn copies Keelhaul's own methods.
func copyOwn[T any](to, from map[string]T) {
	for name, method := range from {
		if strings.HasPrefix(name, "keelhaul_") {
			to[name] = method
		}
	}
}

// untilChainLeaves returns a method that is refused once a chain has left. Sends are not, because only the leader can
// tell whether one repeats a request that has a promise.
func (g *gateway) untilChainLeaves(chain int, method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if c := &g.node.Net.Current().Chains[chain]; c.HasLeft() {
			return nil, errRemoved(c)
		}
		return method(ctx, p)
	}
}

func errRemoved(c *genesis.Chain) error {
	return refusal.UnknownChain.Because("%s has been removed from the network", c.Name)
}

// describeChains returns the members chains and removedChains of keelhaul_network.
func describeChains(rules *genesis.Genesis) (open, removed []map[string]any) {
	removed = []map[string]any{}
	for i, c := range rules.Chains {
		described := map[string]any{
			"name": c.Name, "chainId": hexutil.Uint64(c.ChainID), "gasLimit": hexutil.Uint64(c.GasLimit),
			"baseFee": hexutil.Uint64(c.BaseFee), "feeRecipient": c.FeeRecipient, "slotMs": hexutil.Uint64(rules.Slot(i)),
			// With a late start and the gaps counted into the offset, one formula gives the coming seals of all chains.
			"offsetMs": hexutil.Uint64(uint64(rules.UndelayedSealMs(i, c.BroughtNumber)-rules.TimeMs) + c.DelayMs(math.MaxUint64)),
		}
		if c.IsEVM() {
			described["engine"] = c.Engine
		}
		if c.HasBroughtState() {
			described["broughtState"] = true
		}
		if c.BroughtNumber > 0 {
			described["firstBlock"] = hexutil.Uint64(c.BroughtNumber)
		}
		if len(c.Gaps) > 0 {
			described["gaps"] = describeGaps(c.Gaps)
		}
		if c.IsOpen() {
			open = append(open, described)
		} else {
			removed = append(removed, described)
		}
	}
	return open, removed
}

func describeGaps(gaps []genesis.Gap) (described []map[string]hexutil.Uint64) {
	var delayMs uint64
	for _, gap := range gaps {
		described = append(described, map[string]hexutil.Uint64{
			"beforeBlock": hexutil.Uint64(gap.From), "lengthMs": hexutil.Uint64(gap.DelayMs - delayMs),
		})
		delayMs = gap.DelayMs
	}
	return described
}
