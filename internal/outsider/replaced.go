package outsider

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// watchInterval is the pause between two questions whether a gateway still serves its network, and watchTimeout limits each.
const watchInterval, watchTimeout = time.Second, 5 * time.Second

// ErrReplaced is wrapped by the error for a gateway that has begun to serve another genesis.
var ErrReplaced = errors.New("the gateway now serves another network, such as a successor, so what was final may be undone")

// AwaitReplacement returns ErrReplaced once the gateway serves another network, or nil once ctx ends.
func (g *Gateway) AwaitReplacement(ctx context.Context, followed *genesis.Genesis) error {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, watchInterval) {
		if err := g.checkNotReplaced(ctx, followed); err != nil {
			return err
		}
	}
	return nil
}

// checkNotReplaced fails only if the gateway shows another genesis. That may be large, so it is fetched only after the gateway
// has refused a request that names the followed one.
func (g *Gateway) checkNotReplaced(ctx context.Context, followed *genesis.Genesis) error {
	asking, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	discard := func(in *bufio.Reader) error {
		_, err := in.WriteTo(io.Discard)
		return err
	}
	addressee := (&config.Network{Genesis: followed}).AddresseeQuery(config.AnyGateway)
	if err := g.get(asking, api.ChainsPath, addressee, discard); !errors.Is(err, errRefused) {
		return nil
	}
	if served, err := g.Genesis(ctx); err == nil && served.Hash() != followed.Hash() {
		return fmt.Errorf("%w; its receipts have the salt %s", ErrReplaced, served.Hash())
	}
	return nil
}
