package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/promise"
)

const (
	maxQueued     = 16_384  // requests
	maxBatch      = 256     // requests: as many as a gateway forwards in one frame
	maxBatchBytes = 2 << 20 // of call data; one more request still fits in a gateway's message
)

// A Call is a transaction that still lacks its nonce and signature.
type Call struct {
	Chain string // its name
	To    common.Address
	Value *big.Int // in wei
	Data  []byte
	Gas   uint64 // by default, the least that is valid, EIP-7623's floor included

	// Tip is in wei for each gas, on top of the base fee. A call with a Tip pays exactly that, and is never repriced.
	// Without one it pays what the network suggests or demands. A tip above the minimum price buys a higher
	// penalty, not a better position.
	Tip *big.Int
	// MaxGasPrice is the most that a call without a Tip pays for each gas, in wei. Zero means DefaultMaxGasPrice.
	MaxGasPrice uint64
}

// A Pipeline numbers, signs and sends one key's requests, in the order of Send. Whatever gathers while one batch is
// under way goes in the next. Nothing else should use the key meanwhile.
//
// A request that is underpriced is signed again at a higher price, and sent again with those behind it on its chains.
// Requests on other chains may pass it meanwhile. A call keeps its nonce, so at most one of its signatures can land.
//
// No call is ever signed with a second nonce, since a gateway may still hold the first signature and both could land.
// So when a request is refused for good, those right behind it on its chains end in ErrNonceTooHigh, and it is for
// the caller to send them again. After any failure the Pipeline goes on from the nonce that the network expects.
type Pipeline struct {
	client *Client
	ctx    context.Context
	key    *ecdsa.PrivateKey
	nonces map[uint64]uint64 // by chain id; only run uses it

	mu      sync.Mutex
	queue   []*Future
	running bool
}

// Pipeline returns a pipeline that works until ctx ends.
func (c *Client) Pipeline(ctx context.Context, key *ecdsa.PrivateKey) *Pipeline {
	return &Pipeline{client: c, ctx: ctx, key: key, nonces: map[uint64]uint64{}}
}

// A Future is a request on its way.
type Future struct {
	calls   []Call
	request Request
	receipt *promise.Receipt
	err     error
	done    chan struct{}
}

// Wait returns the receipt, checked as by Client.Promise.
func (f *Future) Wait() (*promise.Receipt, error) {
	<-f.done
	return f.receipt, f.err
}

// Txs waits, and returns what was signed last. After ErrOutcomeUnknown, give it to Client.Promise with the same options.
func (f *Future) Txs() []*types.Transaction {
	<-f.done
	return f.request.Txs
}

// Send queues a request for one promise over 1 to 16 calls, and returns at once.
func (p *Pipeline) Send(options Options, calls ...Call) *Future {
	future := &Future{calls: slices.Clone(calls), request: Request{Options: options}, done: make(chan struct{})}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == maxQueued {
		future.err = fmt.Errorf("%w: the pipeline is full; wait for earlier requests", ErrOverloaded)
		close(future.done)
		return future
	}
	if p.queue = append(p.queue, future); !p.running {
		p.running = true
		go p.run()
	}
	return future
}

func (p *Pipeline) run() {
	for batch := p.take(); len(batch) > 0; batch = p.take() {
		var signed []*Future
		var silence error // One wait for a nonce is enough for the whole batch.
		for _, future := range batch {
			if future.err = silence; future.err == nil {
				future.request.Txs, future.err = p.sign(future.calls)
			}
			if future.err == nil {
				signed = append(signed, future)
			} else if isTransient(future.err) {
				silence = future.err
			}
		}
		p.promise(signed)
		for _, future := range batch {
			if future.err != nil {
				clear(p.nonces)
			}
			close(future.done)
		}
	}
}

// promise asks for promises until no request is underpriced that may pay more. Each round raises a floor by half, so
// the calls' MaxGasPrice bounds the number of rounds.
func (p *Pipeline) promise(requests []*Future) {
	floors := map[uint64]uint64{} // the least to offer, by chain id
	for len(requests) > 0 {
		p.client.promiseAll(p.ctx, requests)
		requests = toSignAgain(requests, floors)
		if len(requests) > 0 {
			p.client.suggestions.Store(nil)
		}
		for _, future := range requests {
			p.signAgain(future, floors)
		}
	}
}

// signAgain signs a request's calls at new prices, with the nonces that they had.
func (p *Pipeline) signAgain(future *Future, floors map[uint64]uint64) {
	for i, old := range future.request.Txs {
		chain, _ := p.client.Network().ChainByID(old.ChainId().Uint64())
		tx, err := p.signCall(future.calls[i], chain, old.Nonce(), floors[chain.ChainID])
		if err != nil {
			panic(err) // The same key has signed the same call before.
		}
		future.request.Txs[i] = tx
	}
}

func (p *Pipeline) take() (batch []*Future) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := 0
	for size := 0; count < min(len(p.queue), maxBatch) && size < maxBatchBytes; count++ {
		for _, call := range p.queue[count].calls {
			size += len(call.Data)
		}
	}
	batch, p.queue, p.running = p.queue[:count], p.queue[count:], count > 0
	return batch
}

// sign takes a nonce for each call, or for none.
func (p *Pipeline) sign(calls []Call) (txs []*types.Transaction, err error) {
	taken := map[uint64]uint64{}
	for _, call := range calls {
		chain, ok := p.client.Network().Chain(call.Chain)
		if !ok {
			return nil, fmt.Errorf("%w: %q is none of %s", ErrUnknownChain, call.Chain, p.client.Network().chainNames())
		}
		if _, known := p.nonces[chain.ChainID]; !known {
			next, err := p.client.Nonce(p.ctx, chain.Name, crypto.PubkeyToAddress(p.key.PublicKey))
			if err != nil {
				return nil, err
			}
			p.nonces[chain.ChainID] = next
		}
		tx, err := p.signCall(call, chain, p.nonces[chain.ChainID]+taken[chain.ChainID], 0)
		if err != nil {
			return nil, err
		}
		txs, taken[chain.ChainID] = append(txs, tx), taken[chain.ChainID]+1
	}
	for chainID, count := range taken {
		p.nonces[chainID] += count
	}
	return txs, nil
}

func (p *Pipeline) signCall(call Call, chain Chain, nonce, priceFloor uint64) (*types.Transaction, error) {
	tip, feeCap := p.client.fees(p.ctx, call, chain, priceFloor)
	return types.SignNewTx(p.key, types.LatestSignerForChainID(new(big.Int).SetUint64(chain.ChainID)), &types.DynamicFeeTx{
		Nonce: nonce, To: &call.To, Value: call.Value, Data: call.Data,
		Gas: cmp.Or(call.Gas, minGas(call.Data)), GasTipCap: tip, GasFeeCap: feeCap,
	})
}

// minGas returns the lowest gas limit that is valid for a call with this data and no access list. That is the floor
// of EIP-7623, which for such a call is never below the intrinsic gas.
func minGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	tokens := zeros + (uint64(len(data))-zeros)*params.TxTokenPerNonZeroByte
	return params.TxGas + tokens*params.TxCostFloorPerToken
}
