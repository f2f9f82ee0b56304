// Package ethrpc serves a gateway's /chain/NAME paths: Ethereum's JSON-RPC, for wallets that know nothing of promises.
//
// A transaction's hash is returned only to the call that has won it a promise. Any other call with that transaction
// gets "already known", unless the promise has broken. A transaction whose nonce is too high waits a moment for the
// nonces before it. The chain answers every read except pending accounts, so a transaction has no Ethereum receipt
// until its block is sealed.
//
// ethrpc.go lists the methods and relays the reads. send.go implements eth_sendRawTransaction, and sync.go implements
// eth_sendRawTransactionSync. Each such call is one request, which only the book orders.
// lookup.go implements eth_getTransactionByHash, filters.go the filters,
// results.go reads the early results of an EVM chain, resultstream.go streams them, and early.go serves them to wallets.
// tools.go has the traces and trials of such a chain.
// subscribe.go implements eth_subscribe, and polls.go makes the reads with which wallets wait outlast an outage.
package ethrpc

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// callTimeout limits a relayed call to a chain.
	callTimeout = 5 * time.Second
	// wholeBlockTimeout replaces callTimeout for a call that reads all of a block's transactions, which can be 100 MB.
	wholeBlockTimeout = 30 * time.Second
	// pastAccountTimeout replaces it for a call that may have a simulated chain index 128 full blocks, which takes 4.5 s.
	pastAccountTimeout = 20 * time.Second
	// silenceDivisor gives the part of any timeout after which a read counts as waiting for a silent chain. Such
	// reads would fill their address's connections long before the first of them has failed.
	silenceDivisor = 10
	// stallDelay is the same for a call that waits for legs, or for a block that is due. A chain whose disk stalls
	// answers each read at once, but gets no further.
	stallDelay = callTimeout / silenceDivisor
	// maxWholeBlockReads is how many such calls may be under way. The chain renders only a few blocks at once, and the
	// calls that wait there would otherwise take all places for reads, each for seconds.
	maxWholeBlockReads = jsonrpc.MaxReads / 8
)

// relayedMethods lists the methods that are passed on to the chain's node.
var relayedMethods = []string{
	"eth_baseFee", "eth_blockNumber", "eth_feeHistory", "eth_gasPrice", "eth_getHeaderByHash",
	"eth_getBlockByHash", "eth_getBlockByNumber", "eth_getBlockReceipts",
	"eth_getBlockTransactionCountByHash", "eth_getBlockTransactionCountByNumber", "eth_getHeaderByNumber",
	"eth_getTransactionByBlockHashAndIndex", "eth_getTransactionByBlockNumberAndIndex",
	"eth_getUncleByBlockHashAndIndex", "eth_getUncleByBlockNumberAndIndex", "eth_getUncleCountByBlockHash",
	"eth_getUncleCountByBlockNumber",
	"eth_maxPriorityFeePerGas", "eth_syncing",
	"net_listening", "net_version", "web3_clientVersion",
}

// A Backend takes a wallet's requests to the sequencers. The gateway implements it.
type Backend interface {
	resolver.Sequencers
	// Promise forwards a request, after all earlier requests. The request's transactions must be checked, and their
	// senders recovered. Promise does not wait. It calls reply once, on any goroutine, with a receipt or an error.
	// If another call has won the promise, reply gets both the receipt and refusal.AlreadyKnown. The request is not
	// sent after ctx has ended. A refusal has passed resolver.Resolver.Check.
	Promise(ctx context.Context, request *protocol.Request, reply func(*promise.Receipt, error))
	// SendBundle is eth_sendBundle, for a bundle that waits for a gap in its nonces as a transaction does.
	SendBundle(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error)
	// IsClosed reports whether a chain gets no promises, as when the leader does not hear it.
	IsClosed(chain int) bool
	// ClosedBy returns why a request on a chain would be refused at once, or protocol.NotClosed if it would be promised or wait.
	ClosedBy(chain int) protocol.Closure
	// OpenBlock returns the first block of a chain that a request can get now, or 0 if it can get none.
	OpenBlock(chain int) promise.BlockNumber
	// FinalInBook returns a block of a chain up to which the leader's later answers count only the legs that have landed.
	FinalInBook(chain int) promise.BlockNumber
	// StalledFor returns how long ago a call may have been sent, if the gateway has stood still since, and otherwise 0.
	StalledFor(ctx context.Context) time.Duration
	// Balance returns an address's balance on a chain after all open promises, which is what a request may spend.
	Balance(ctx context.Context, chain int, address common.Address) (*uint256.Int, error)
}

// An endpoint implements Ethereum's JSON-RPC methods for one chain.
type endpoint struct {
	backend Backend
	genesis *genesis.Genesis
	// chain is the chain's index in the genesis.
	chain int
	// name is the name of the chain and of its node.
	name  string
	nodes *chainNodes
	// sealMs follows the gaps in the chain's slots, which genesis may lack.
	sealMs func(promise.BlockNumber) int64
	// reads limits the concurrent reads from the chain's node, and shares them fairly among clients.
	reads *fairqueue.Queue
	// wholeBlockReads enforces maxWholeBlockReads. A call that has its permit then takes one of reads too.
	wholeBlockReads *fairqueue.Queue
	resolver        *resolver.Resolver
	// sendTimeout limits a send that does not wait in the book. Only tests change it.
	sendTimeout time.Duration
	// pollTimeout is the constant of that name, except in tests.
	pollTimeout time.Duration
	// headerPolls lets the calls that wait for the same block share one polling loop.
	headerPolls singleflight.Group
	// numberReads does the same for sharedBlockNumber.
	numberReads singleflight.Group
	filters     api.FilterTable
	holder      string // stands for this endpoint in a Filter.Holder
	// startRestoring starts restoreFilters, once.
	startRestoring func()
	// sending enforces maxSending.
	sending *semaphore.Weighted
	results resultReader
	head    headPages
}

func (all *Endpoints) newEndpoint(chain int) *endpoint {
	net := all.net
	e := &endpoint{
		backend:     all.backend,
		genesis:     net.Current(),
		sealMs:      func(block promise.BlockNumber) int64 { return net.Current().SealMs(chain, block) },
		chain:       chain,
		name:        net.Current().Chains[chain].Name,
		nodes:       newChainNodes(net.ChainURLs(net.Current().Chains[chain].Name)),
		reads:       jsonrpc.NewReadQueue(),
		resolver:    all.Resolver,
		sendTimeout: forwarder.UnknownAfter,
		pollTimeout: pollTimeout,
		filters:     api.FilterTable{GenerationBytes: filterBytes},
		holder:      jsonrpc.NewID(),
		sending:     semaphore.NewWeighted(maxSending),

		wholeBlockReads: fairqueue.NewQueue(maxWholeBlockReads),
	}
	e.results.ask = e.askForResults
	e.head.read, e.head.kept = e.readPage, lru.NewCache[string, *api.ResultsPage](sharedPages)
	e.startRestoring = sync.OnceFunc(func() { go e.restoreFilters(all.running) })
	return e
}

func (e *endpoint) server() *jsonrpc.Server {
	methods := jsonrpc.Methods{
		"eth_getTransactionCount":   e.transactionCount,
		"eth_getBalance":            e.balance,
		"eth_getCode":               e.stateMethod("eth_getCode", 1),
		"eth_getStorageAt":          e.stateMethod("eth_getStorageAt", 2),
		"eth_getTransactionReceipt": e.transactionReceipt,
		"eth_getLogs":               e.logs,
		"eth_call":                  e.trialMethod("eth_call", "latest"),
		"eth_createAccessList":      e.createAccessList,
		// A wallet estimates what it is about to send, which comes after all open promises.
		"eth_estimateGas": e.trialMethod("eth_estimateGas", "pending"),
		"eth_subscribe":   e.subscribe,
		"eth_unsubscribe": jsonrpc.Unsubscribe,
		"eth_accounts": func(_ context.Context, p jsonrpc.Params) (any, error) {
			return []common.Address{}, p.Bind()
		},
		// ethers asks for the chain ID along with every send, so this answer must not depend on the chain's node.
		"eth_chainId": func(_ context.Context, p jsonrpc.Params) (any, error) {
			return hexutil.Uint64(e.genesis.Chains[e.chain].ChainID), p.Bind()
		},
	}
	for _, name := range relayedMethods {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) { return e.relay(ctx, name, p) }
	}
	if e.isEVM() {
		maps.Copy(methods, e.toolMethods())
		methods["eth_getProof"] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			return e.relay(ctx, "eth_getProof", p)
		}
	}
	for _, name := range []string{"eth_getTransactionByHash", "eth_getRawTransactionByHash"} {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			return e.transactionByHash(ctx, name, p)
		}
	}
	for name, method := range methods {
		methods[name] = e.outlasting(name, method)
	}
	maps.Copy(methods, e.filterMethods())
	return &jsonrpc.Server{
		Methods: methods,
		Ordered: map[string]jsonrpc.Ordered{
			"eth_sendRawTransaction": e.sendRawTransaction, "eth_sendRawTransactionSync": e.sendRawTransactionSync(false),
			"eth_sendBundle": func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
				return e.backend.SendBundle(ctx, params)
			},
		},
		Companions:   jsonrpc.Methods{"eth_blockNumber": e.patiently(e.sharedBlockNumber), "eth_chainId": methods["eth_chainId"]},
		Polls:        pacedPolls,
		PollsEndWith: map[string]string{"eth_getTransactionCount": "latest"},
		Unrepeatable: api.ChangesFilter,
		ParamBytes:   api.TakesABundle,
	}
}

// relay passes a call on to the chain's node, and returns that node's result or JSON-RPC error.
func (e *endpoint) relay(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	if readsWholeBlock(method, p) {
		return e.relayWholeBlock(ctx, method, p)
	}
	timeout := callTimeout
	if !e.isEVM() && readsPastAccount(method, p) {
		timeout = pastAccountTimeout
	}
	var result jsonrpc.Encoded
	err := e.read(ctx, timeout, &result, method, p.Any()...)
	return result, err
}

// readsPastAccount reports whether a call reads an account after a block that it names by number or hash.
func readsPastAccount(method string, p jsonrpc.Params) bool {
	switch method {
	case "eth_getBalance", "eth_getTransactionCount", "eth_call", "eth_estimateGas", "eth_createAccessList":
		return len(p) > 1 && strings.Contains(string(p[1]), `"0x`)
	}
	return false
}

// readsWholeBlock reports whether a call reads all of a block's transactions.
func readsWholeBlock(method string, p jsonrpc.Params) bool {
	wantsTransactions := strings.HasPrefix(method, "eth_getBlockBy") && len(p) == 2 && string(p[1]) == "true"
	return wantsTransactions || method == "eth_getBlockReceipts"
}

// relayWholeBlock is relay for a call that reads all of a block's transactions.
func (e *endpoint) relayWholeBlock(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, wholeBlockTimeout)
	defer cancel()
	var result jsonrpc.Encoded
	err := e.wholeBlockReads.DoInTime(ctx, func() error {
		return e.read(ctx, wholeBlockTimeout, &result, method, p.Any()...)
	})
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return nil, refusal.Unavailable.Because("the node of %s is busy with other whole blocks", e.name)
	}
	return result, err
}

// read calls a method of the chain's node. The error is that node's own, or refusal.Unavailable.
func (e *endpoint) read(ctx context.Context, timeout time.Duration, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer ratelimit.Of(ctx).BeginLongWait(timeout / silenceDivisor)()
	err := e.reads.DoInTime(ctx, func() error { return e.nodes.call(ctx, timeout == wholeBlockTimeout, result, method, params...) })
	if _, answered := errors.AsType[*jsonrpc.Error](err); err != nil && !answered {
		return e.errSilent()
	}
	return err
}

func (e *endpoint) errSilent() error {
	if len(e.nodes.urls()) > 1 {
		return refusal.Unavailable.Because("a node of %s does not answer; the other is down too, or lacks what was asked for, "+
			"such as a pruned block", e.name)
	}
	return refusal.Unavailable.Because("the node of %s does not answer", e.name)
}
