package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxQueued is the most requests that may wait in a Pipeline.
	maxQueued = 16_384
	// maxBatch is the most requests in one JSON-RPC batch. It equals the most that a gateway forwards in one frame.
	maxBatch = 256
	// maxBatchBytes is the amount of call data at which a JSON-RPC batch is full. It is low enough that the request
	// that exceeds it still fits into the largest message that a gateway accepts.
	maxBatchBytes = 2 << 20
	// maxDataBytes is the size of the largest transaction that a gateway accepts, so no call can have more data.
	maxDataBytes = 128 << 10
	// maxSigning is how long a signed request, whose blocks are running out, waits for a slow OnSigned of the others in its batch.
	maxSigning = time.Second
)

// A Call is a transaction that still lacks its nonce and signature.
type Call struct {
	// Chain is the name of the chain, such as "ferrow".
	Chain string
	To    common.Address
	// Value is in wei.
	Value *big.Int
	Data  []byte
	// Gas is the gas limit. Zero means the lowest valid limit, which includes the floor of EIP-7623, and on an EVM chain
	// what Client.EstimateGas gives. That takes a round trip, and with Data waits for the earlier legs to run. A binding adds its own gas.
	Gas uint64

	// Tip is the price per gas on top of the base fee, in wei. A call with a Tip pays exactly that, and is never
	// repriced. A call without a Tip pays what the network suggests or demands. A tip above the minimum price buys a
	// higher penalty, not a better position.
	Tip *big.Int
	// MaxGasPrice is the highest price per gas that the call pays, in wei. Zero means what DefaultMaxGasPrice describes, unless a Tip
	// or Options.Penalty needs more.
	MaxGasPrice uint64
}

// A Pipeline assigns nonces to the requests of one key, signs them, and sends those of each chain in the order of Send.
// Requests that are queued while a JSON-RPC batch is under way on one of their chains are sent together in the next.
// Nothing else should use the key while the Pipeline does.
//
// A request that is refused as underpriced is signed again at a higher price, and is sent again together with the later
// requests on its chains. A call keeps its nonce, so at most one of its signatures can be included in a block.
//
// No call is ever signed with a second nonce, because a gateway may still hold the first signature and both could be
// included. So when a request is finally refused, the requests right behind it on its chains end in ErrNonceTooHigh,
// and the caller must send them again. After any failure, the Pipeline continues from the nonce that the network
// expects.
//
// A request that ends in ErrOutcomeUnknown may still be included, so do not Send its calls again: see Future.Txs. Later
// requests on its chains wait until it has a promise or has expired, so that none lands before it. Every Send makes transactions of
// its own, so an equal call is another payment, even if it gets the same nonce.
type Pipeline struct {
	client  *Client
	ctx     context.Context
	key     *ecdsa.PrivateKey
	address common.Address

	mu    sync.Mutex
	queue []*Future
	// busy names the chains that have a batch under way.
	busy []string
	// nonces holds the next nonce for each chain. A batch takes those of its chains along.
	nonces map[string]uint64
	// isDispatchDue is true while a call of dispatch is about to look at the queue.
	isDispatchDue bool
}

// Pipeline returns a pipeline that works until ctx ends.
func (c *Client) Pipeline(ctx context.Context, key *ecdsa.PrivateKey) *Pipeline {
	address := crypto.PubkeyToAddress(key.PublicKey)
	return &Pipeline{client: c, ctx: ctx, key: key, address: address, nonces: map[string]uint64{}}
}

// A Future is a request that has been queued, and will end in a receipt or an error.
type Future struct {
	calls   []Call
	drafts  []draft
	request Request
	receipt *promise.Receipt
	// undelivered is the receipt that came at the commit, if the wait for the delivery has failed.
	undelivered *promise.Receipt
	results     []*Result
	err         error
	done        chan struct{}
	// called is when the request was made. Its relative options count from then.
	called time.Time
	copies sentCopies
	// sender is the account that has signed the request, or zero if no Pipeline has.
	sender common.Address
	// tag, if it is set, replaces the random choice of the fees.
	tag *uint64
	// defersDelivery makes the request ask for its receipt at the commit, although its options say Delivered.
	defersDelivery bool
}

// Wait waits for the request to end, and returns its receipt, which has been checked as by Client.Promise.
func (f *Future) Wait() (*promise.Receipt, error) {
	<-f.done
	return f.receipt, f.err
}

// Txs waits for the request to end, and returns its transactions as they were last signed. After ErrOutcomeUnknown,
// pass them to Promise of the same Client, with the same options, to learn the outcome.
func (f *Future) Txs() []*types.Transaction {
	<-f.done
	return f.request.Txs
}

// Options waits for the request to end, and returns the absolute options with which it was sent. Bound transactions
// are admitted with no other terms.
func (f *Future) Options() Options {
	<-f.done
	return cmp.Or(f.copies.sent, &f.request.Options).clone()
}

// Send queues a request for one promise that covers 1 to 16 calls, and returns at once. It copies its arguments. The
// legs of a bundle are bound to each other and to the options, unless Options.Binding says otherwise.
func (p *Pipeline) Send(options Options, calls ...Call) *Future {
	future := &Future{request: Request{Options: options.clone()}, called: time.Now(), done: make(chan struct{})}
	future.sender, future.defersDelivery = p.address, options.WaitFor == Delivered
	future.calls, future.err = cloneCalls(calls)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == maxQueued {
		future.err = fmt.Errorf("%w: the pipeline is full; wait for earlier requests", ErrOverloaded)
	}
	if future.err != nil {
		close(future.done)
		return future
	}
	p.queue = append(p.queue, future)
	if !p.isDispatchDue && !future.usesAny(p.busy) {
		p.isDispatchDue = true
		go p.dispatch()
	}
	return future
}

// cloneCalls returns a copy of calls that shares no memory with them. It refuses a request that could make a gateway
// refuse the whole JSON-RPC batch, or that cannot be encoded.
func cloneCalls(calls []Call) (clones []Call, err error) {
	if len(calls) == 0 {
		return nil, fmt.Errorf("%w: a request needs a call", ErrMalformed)
	}
	isNoAmount := func(amount *big.Int) bool { return amount != nil && (amount.Sign() < 0 || amount.BitLen() > 256) }
	for _, call := range calls {
		if len(calls) > promise.MaxLegs || len(call.Data) > maxDataBytes {
			return nil, fmt.Errorf("%w: send at most %d calls, each within 128 KiB", ErrTooLarge, promise.MaxLegs)
		}
		if isNoAmount(call.Value) || isNoAmount(call.Tip) {
			return nil, fmt.Errorf("%w: a value or a tip is negative, or has over 256 bits", ErrMalformed)
		}
		call.Value, call.Tip, call.Data = cloneAmount(call.Value), cloneAmount(call.Tip), bytes.Clone(call.Data)
		clones = append(clones, call)
	}
	return clones, nil
}

func cloneAmount(amount *big.Int) *big.Int {
	if amount == nil {
		return nil
	}
	return new(big.Int).Set(amount)
}

// dispatch starts the batches that need not wait.
func (p *Pipeline) dispatch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isDispatchDue = false
	var batches []*batch
	batches, p.queue = splitIntoBatches(p.queue, p.busy)
	for _, b := range batches {
		p.busy, b.nonces = append(p.busy, b.chains...), map[string]uint64{}
		for _, chain := range b.chains {
			if nonce, known := p.nonces[chain]; known {
				b.nonces[chain] = nonce
				delete(p.nonces, chain)
			}
		}
		go func() {
			p.send(b)
			p.finish(b)
			p.dispatch()
		}()
	}
}

// send signs a batch's requests, and gets the outcome of each.
func (p *Pipeline) send(b *batch) {
	var signed []*Future
	var firstSigned time.Time
	// If no gateway tells a nonce, the rest of the batch fails with the same error, and does not wait again.
	var outage error
	calls := make([][]Call, len(b.requests))
	for i, future := range b.requests {
		calls[i] = future.calls
	}
	unestimated := p.client.estimate(p.ctx, p.address, calls)
	for i, future := range b.requests {
		if future.err = cmp.Or(unestimated[i], outage); future.err != nil {
			continue
		}
		future.err = p.sign(future, b.nonces)
		if future.err == nil {
			signed = append(signed, future)
		} else if isTransient(future.err) {
			outage = future.err
		}
		if len(signed) == 1 && signed[0] == future {
			firstSigned = time.Now()
		} else if len(signed) > 1 && time.Since(firstSigned) > maxSigning {
			p.promiseWithRepricing(signed)
			signed = nil
		}
	}
	p.promiseWithRepricing(signed)
}

// finish ends a batch's requests, and frees its chains. After a failure, their nonces must be asked for again.
func (p *Pipeline) finish(b *batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var undelivered []*Future
	for _, future := range b.requests {
		if future.err != nil {
			clear(b.nonces)
		}
		if future.err == nil && future.defersDelivery {
			undelivered = append(undelivered, future)
		} else {
			close(future.done)
		}
	}
	p.awaitDeliveries(undelivered)
	maps.Copy(p.nonces, b.nonces)
	p.busy = slices.DeleteFunc(p.busy, func(chain string) bool { return slices.Contains(b.chains, chain) })
}

// promiseWithRepricing asks for promises until no request is left that is underpriced and may pay more. Each round
// raises the price floor of a chain by half, so the MaxGasPrice of the calls bounds the number of rounds.
func (p *Pipeline) promiseWithRepricing(requests []*Future) {
	floors := map[uint64]uint64{} // the lowest price to offer, by chain ID
	for len(requests) > 0 {
		p.client.promiseAll(p.ctx, requests)
		requests = toSignAgain(p.client.Network(), requests, floors)
		if len(requests) > 0 {
			p.client.suggestions.Store(nil)
		}
		// A request that cannot be signed again ends in its last refusal.
		requests = slices.DeleteFunc(requests, func(f *Future) bool { return p.signDrafts(f, floors) != nil })
	}
}
