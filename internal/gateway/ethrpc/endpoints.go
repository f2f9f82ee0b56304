package ethrpc

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// Endpoints holds a gateway's endpoint for each chain, and the Resolver that reads the chains through them.
type Endpoints struct {
	Resolver *resolver.Resolver
	net      *config.Network
	backend  Backend
	// byChain holds the *endpoint of each chain that has been asked for, by its index.
	byChain sync.Map
	// running ends when Run returns.
	running context.Context
	stop    context.CancelFunc
}

// NewEndpoints returns the endpoints of whichever chains the network has, now or later.
func NewEndpoints(net *config.Network, backend Backend) *Endpoints {
	all := &Endpoints{net: net, backend: backend}
	all.running, all.stop = context.WithCancel(context.Background())
	all.Resolver = resolver.New(net, backend, all.Nodes)
	return all
}

// Start begins the work that no call waits for. That goes on until ctx ends, or until stop, after which nothing writes to dataDir.
func (all *Endpoints) Start(ctx context.Context, dataDir string, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer all.stop()
		all.Resolver.SurveyOracles(ctx, dataDir, logger)
	})
	return func() { cancel(); running.Wait() }
}

func (all *Endpoints) of(chain int) *endpoint {
	known, exists := all.byChain.Load(chain)
	if !exists {
		known, _ = all.byChain.LoadOrStore(chain, all.newEndpoint(chain))
	}
	return known.(*endpoint)
}

// Nodes returns the nodes of the chain with that index.
func (all *Endpoints) Nodes(chain int) resolver.Nodes { return all.of(chain) }

// Server returns the handler for /chain/NAME of the chain with that index.
func (all *Endpoints) Server(chain int) *jsonrpc.Server { return all.of(chain).server() }

// Read implements resolver.Nodes.
func (e *endpoint) Read(ctx context.Context, result any, method string, params ...any) error {
	return e.read(ctx, callTimeout, result, method, params...)
}

// AwaitBlock implements resolver.Nodes.
func (e *endpoint) AwaitBlock(ctx context.Context, number promise.BlockNumber) error {
	if _, err := e.awaitHeader(ctx, number); !errors.Is(err, refusal.Pruned) {
		return err
	}
	return nil
}
