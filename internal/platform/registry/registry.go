// Package registry asks settlement which chains there are, for a command or a node that has no links to learn it from.
package registry

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	hedgeDelay = 200 * time.Millisecond
	timeout    = 10 * time.Second
)

// Fetch makes network.Current have every change of the chains that the record had when Fetch was called.
func Fetch(ctx context.Context, network *config.Network) error {
	r, err := Read(ctx, network)
	if err == nil {
		network.LearnChains(r)
	}
	return err
}

// Read returns the list that Fetch would learn.
func Read(ctx context.Context, network *config.Network) (*genesis.Registry, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := new(genesis.Registry)
	return r, jsonrpc.NewHedgedCaller(hedgeDelay, network.CallURLs(config.Settlement)).Call(ctx, r, "keelhaul_getChains")
}
