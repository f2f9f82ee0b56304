package main

import (
	"context"
	"crypto/ecdsa"
	crand "crypto/rand"
	"encoding/json"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// requestsPerSender, in a second, gives each sender several open promises on a chain, so that a miss has followers.
	requestsPerSender = 4
	// memory is how long a request is sure to get the same promise.
	memory = time.Minute
)

// A sender is a wallet that trusts nothing: it asks twice, asks elsewhere, and tries to spend a nonce again.
type sender struct {
	*recorder
	key     *ecdsa.PrivateKey
	address common.Address
	gateway int               // the one that it keeps to while that answers
	nonces  map[number]number // by chain id
	errands *sync.WaitGroup
}

func newSender(r *recorder, gateway int, errands *sync.WaitGroup) *sender {
	key, _ := crypto.GenerateKey() // fails only without randomness
	return &sender{r, key, crypto.PubkeyToAddress(key.PublicKey), gateway, map[number]number{}, errands}
}

// An order is a request that has its place in the record.
type order struct {
	Request
	index int
	first Chain // of its first leg
}

func (s *sender) play(ctx, playing context.Context) {
	for sleep(playing, rand.N(2*time.Second/requestsPerSender)) {
		chains := make([]Chain, []int{1, 1, 1, 2, 2, 3}[rand.N(6)])
		for i := range chains {
			chains[i] = s.network.Chains[rand.N(len(s.network.Chains))]
		}
		o, elsewhere := s.sign(chains), s.gateway+1
		rival := o
		switch rand.N(10) {
		case 0: // another request for the same nonces, at the same moment
			rival = s.sign(chains)
			fallthrough
		case 1: // the same request at two gateways
			s.errands.Go(func() { s.watch(ctx, rival, s.insist(ctx, rival, elsewhere)) })
		}
		call := s.insist(ctx, o, s.gateway)
		s.errands.Go(func() { s.watch(ctx, o, call) })
		if call.URL != s.url(s.gateway) {
			s.gateway++
		}
		switch {
		case call.Result != nil:
			s.probe(ctx, playing, o, chains)
			for _, chain := range chains {
				s.nonces[chain.ChainID]++
			}
		case call.Refusal != nil && call.Refusal.Data.ChainID != 0:
			s.nonces[call.Refusal.Data.ChainID] = call.Refusal.Data.ExpectedNonce
		}
	}
}

// probe asks about a promise that has just arrived, at once or up to a minute later.
func (s *sender) probe(ctx, playing context.Context, o order, chains []Chain) {
	gateway, wait := s.gateway+1, rand.N(memory)*rand.N(time.Duration(2))
	later := func(f func()) {
		s.errands.Go(func() {
			if sleep(playing, wait) {
				f()
			}
		})
	}
	switch rand.N(8) {
	case 0, 1:
		later(func() { s.ask(ctx, o, s.url(gateway), askPromise, o.Request) })
	case 2, 3:
		later(func() { s.ask(ctx, o, s.url(gateway), askReceipt, requestID(o.Request)) })
	case 4, 5:
		later(func() { s.ask(ctx, o, s.url(gateway)+"/chain/"+o.first.Name, askNonce, s.address, "pending") })
	case 6:
		again := s.sign(chains)
		s.errands.Go(func() { s.watch(ctx, again, s.insist(ctx, again, gateway)) })
	}
}

// sign makes a transfer on each chain, from the sender's next nonce on, which stays the next.
func (s *sender) sign(chains []Chain) order {
	o, legs := order{Request: Request{MaxBlocksAhead: number(1 + rand.N(3))}, first: chains[0]}, map[number]number{}
	crand.Read(o.Salt[:])
	for _, chain := range chains {
		id, to := new(big.Int).SetUint64(uint64(chain.ChainID)), new(common.Address)
		crand.Read(to[:])
		tx := types.MustSignNewTx(s.key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: uint64(s.nonces[chain.ChainID] + legs[chain.ChainID]), To: to, Value: big.NewInt(rand.N[int64](1000)),
			Gas: params.TxGas + rand.N[uint64](9000), GasFeeCap: big.NewInt(params.GWei), GasTipCap: big.NewInt(rand.N[int64](params.GWei)),
		})
		raw, _ := tx.MarshalBinary() // fails only for an unknown type
		o.Txs = append(o.Txs, raw)
		legs[chain.ChainID]++
		s.locked(func() { s.own[tx.Hash()] = true })
	}
	s.locked(func() { o.index, s.record.Requests = len(s.record.Requests), append(s.record.Requests, o.Request) })
	return o
}

func (s *sender) url(gateway int) string { return s.Gateways[gateway%len(s.Gateways)] }

// insist goes round the gateways until one decides the request, or its promise may have been forgotten.
func (s *sender) insist(ctx context.Context, o order, gateway int) Call {
	for began := time.Now(); ; gateway++ {
		call := s.ask(ctx, o, s.url(gateway), askPromise, o.Request)
		decided := call.Result != nil || call.Refusal != nil && !call.Refusal.passing()
		if decided || time.Since(began) > memory-web.Timeout || !sleep(ctx, 50*time.Millisecond) {
			return call
		}
	}
}

// watch asks for the verdict on the promise in call, if there is one, until it is reached.
func (s *sender) watch(ctx context.Context, o order, call Call) {
	var receipt Receipt
	if json.Unmarshal(call.Result, &receipt) != nil {
		return
	}
	hash, err := promiseHash(&receipt)
	judges := slices.Concat(s.Oracles, s.Gateways)
	for err == nil && sleep(ctx, 4*time.Second) {
		var verdict Verdict
		answer := s.ask(ctx, o, judges[rand.N(len(judges))], askVerdict, receipt.Promise.Sequence, hash)
		if json.Unmarshal(answer.Result, &verdict) == nil && verdict.reached() {
			return
		}
	}
}

func (v *Verdict) reached() bool { return v.Status == "honored" || v.Status == "broken" }

func (s *sender) ask(ctx context.Context, o order, url, method string, params ...any) Call {
	call := Call{Request: o.index, Method: method, URL: url, Sent: time.Now()}
	result, err := post(ctx, url, method, params...)
	call.Answered, call.Result = time.Now(), result
	call.Refusal, _ = errors.AsType[*Refusal](err)
	s.locked(func() { s.record.Calls = append(s.record.Calls, call) })
	return call
}
