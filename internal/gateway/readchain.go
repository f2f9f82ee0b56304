package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// readsOfAnyChain are the reads with which a client signs a leg, and learns its fate.
var readsOfAnyChain = []string{
	"eth_getTransactionCount", "eth_getTransactionReceipt", "eth_getTransactionByHash", "eth_getBlockByNumber", "keelhaul_estimateCalls",
}

// readChainMethod returns keelhaul_readChain, which serves clients that can call only one URL. A transport of viem is one.
func (g *gateway) readChainMethod() jsonrpc.Method {
	var servers sync.Map // by the chain's index, its *jsonrpc.Server
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var chainName, name string
		var params jsonrpc.Params
		if err := p.Bind(&chainName, &name, &params); err != nil {
			return nil, err
		}
		if !slices.Contains(readsOfAnyChain, name) {
			return nil, refusal.Malformed.Because("the method must be one of %v", readsOfAnyChain)
		}
		rules := g.node.Net.Current()
		chain := rules.ChainByName(chainName)
		if chain < 0 && !g.chainsCheck.await(ctx, rules) {
			return nil, errChainsNotKnown
		} else if chain < 0 {
			return nil, refusal.UnknownChain.Because("there is no such chain; keelhaul_network lists the chains")
		}
		server, exists := servers.Load(chain)
		if !exists {
			server, _ = servers.LoadOrStore(chain, g.wallets.Server(chain))
		}
		method := server.(*jsonrpc.Server).Methods[name]
		if method == nil {
			return nil, refusal.Unsupported.Saying("only an EVM chain has %s", name)
		}
		return g.untilChainLeaves(chain, method)(ctx, params)
	}
}
