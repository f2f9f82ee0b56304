// Package rpc answers the reads of a chain: Ethereum's JSON-RPC, and the final blocks and the checkpoint for anyone who
// follows the chain from outside. It never changes the chain's blocks or accounts.
package rpc

import (
	"context"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// A Source is the chain whose reads are served.
type Source struct {
	Rules        *genesis.Chain
	CurrentRules func() *genesis.Genesis // has the limits of now, which Rules may lack
	Chain        *machine.Chain
	OnLoop       func(context.Context, func()) error // runs a function on the event loop, and waits for it
	Published    func() *machine.Progress            // returns the progress that the event loop last published

	History        *history.History
	CheckpointPath string
	ImportDir      string       // as in config.Network
	Engine         *geth.Engine // nil on a simulated chain
	// AskTwin returns what the chain's other node has last said, or nil, and whether there is one.
	AskTwin func(context.Context) (_ *Twin, hasTwin bool)
}

// Register serves a chain's JSON-RPC, its final blocks, its checkpoint and its genesis.
func Register(mux *http.ServeMux, s Source) {
	a := &api{
		rules: s.Rules, currentRules: s.CurrentRules, chain: s.Chain, onLoop: s.OnLoop, published: s.Published,
		history: s.History, showWait: showWait, askTwin: s.AskTwin,
	}
	methods := a.methods()
	if s.Engine != nil {
		methods = a.methodsWithGeth(s.Engine)
	}
	mux.Handle("/{$}", &jsonrpc.Server{
		Methods: a.provingCurrency(a.awaitingRepair(methods)), Unrepeatable: apitypes.ChangesFilter, ParamBytes: apitypes.TakesABundle,
	})

	d := &publicData{history: s.History, checkpointPath: s.CheckpointPath, published: s.Published}
	mux.HandleFunc("GET "+apitypes.BlocksPath, d.admitting(d.serveBlocks))
	mux.HandleFunc("GET "+apitypes.StatePath, d.admitting(d.serveState))
	mux.HandleFunc("GET "+apitypes.GenesisPath, d.admitting(genesisServer(&s)))
}
