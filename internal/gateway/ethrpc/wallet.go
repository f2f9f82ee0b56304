// Package ethrpc is a gateway's /chain/NAME: Ethereum's JSON-RPC for wallets that know nothing of promises.
//
// A transaction's hash is returned only once it holds a promise that is not known to be broken. The transactions
// of one sender are admitted in the order sent, also when some of them need a fresh promise. Every read but the
// pending nonce is the chain's own answer, so a transaction has no receipt until its block is sealed.
package ethrpc

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/semaphore"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	callTimeout    = 5 * time.Second        // for a chain or the oracles
	oraclePatience = 250 * time.Millisecond // before asking the next one too
)

// relayed are the methods that the chain answers.
var relayed = []string{
	"eth_blockNumber", "eth_call", "eth_chainId", "eth_estimateGas", "eth_feeHistory", "eth_gasPrice", "eth_getBalance",
	"eth_getBlockByHash", "eth_getBlockByNumber", "eth_getCode", "eth_getLogs", "eth_getTransactionByHash",
	"eth_getTransactionReceipt", "eth_maxPriorityFeePerGas", "eth_syncing", "net_version", "web3_clientVersion",
}

// A Backend is the gateway's way to the sequencers.
type Backend interface {
	// Promise forwards a request whose transactions are checked and recovered, behind all earlier ones. It does
	// not wait, and calls reply once, on any goroutine, with a receipt or an error.
	Promise(request *protocol.Request, reply func(*promise.Receipt, error))
	// Nonce returns the sender's next nonce on a chain, counting open promises.
	Nonce(ctx context.Context, chain int, sender common.Address) (uint64, error)
}

type endpoint struct {
	backend  Backend
	genesis  *genesis.Genesis
	chain    int
	node     func() config.Node // the chain's
	relays   *fairqueue.Queue   // admits reads to the chain
	oracles  *jsonrpc.HedgedCaller
	patience time.Duration // for them
	turns    turns

	resending, asking *semaphore.Weighted // calls that wait for a verdict, and those of them that are with an oracle
}

func newEndpoint(net *config.Network, chain int, backend Backend) *endpoint {
	e := &endpoint{backend: backend, genesis: net.Genesis, chain: chain, oracles: jsonrpc.NewHedgedCaller(oraclePatience, net.URLs(config.Oracle))}
	e.patience = callTimeout
	e.relays = fairqueue.NewQueue(jsonrpc.MaxReads)
	e.node = func() config.Node { return net.Locate(net.Genesis.Chains[chain].Name) }
	e.turns.last = map[common.Address]*turn{}
	e.resending, e.asking = semaphore.NewWeighted(maxResending), semaphore.NewWeighted(maxAsking)
	return e
}

// Server returns the handler for /chain/NAME of the chain with that index.
func Server(net *config.Network, chain int, backend Backend) *jsonrpc.Server {
	e := newEndpoint(net, chain, backend)
	methods := jsonrpc.Methods{
		"eth_getTransactionCount": e.transactionCount,
		"eth_accounts":            func(context.Context, jsonrpc.Params) (any, error) { return []common.Address{}, nil },
	}
	for _, name := range relayed {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) { return e.relay(ctx, name, p) }
	}
	return &jsonrpc.Server{Methods: methods, Ordered: map[string]jsonrpc.Ordered{
		"eth_sendRawTransaction": e.sendRawTransaction, "eth_sendRawTransactionSync": e.sendRawTransactionSync,
	}}
}

func (e *endpoint) relay(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var result jsonrpc.Encoded
	err := e.relays.Do(ctx, func() error { return jsonrpc.Call(ctx, e.node().URL(), &result, method, p.Any()...) })
	if _, answered := errors.AsType[*jsonrpc.Error](err); err != nil && !answered {
		return nil, refusal.Unavailable.Because("the node of %s does not answer", e.node().Name)
	}
	return result, err
}

func (e *endpoint) transactionCount(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sender common.Address
	var tag string
	if p.Bind(&sender, &tag) != nil || tag != "pending" {
		return e.relay(ctx, "eth_getTransactionCount", p)
	}
	nonce, err := e.backend.Nonce(ctx, e.chain, sender)
	return hexutil.Uint64(nonce), err
}
