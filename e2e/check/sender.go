package main

import (
	"context"
	"crypto/ecdsa"
	crand "crypto/rand"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// requestsPerSender is each sender's mean number of new requests a second. At this rate a sender has several open
	// promises on a chain, so a missed leg also makes later positions void.
	requestsPerSender = 4
	// repeatWindow is how long a repeated request is sure to get the same promise (G6).
	repeatWindow = time.Minute
)

// legCounts is the distribution from which the number of legs in a request is drawn.
var legCounts = []int{1, 1, 1, 2, 2, 3}

// A sender is a wallet that trusts nothing. It repeats requests, asks other gateways, and tries to use a nonce twice.
type sender struct {
	*recorder
	key      *ecdsa.PrivateKey
	address  common.Address
	gateway  int               // selects the gateway that the sender uses for as long as that gateway answers
	nonces   map[number]number // holds the next nonce, by chain ID
	tasks    *sync.WaitGroup   // counts the goroutines of all senders
	isPaid   atomic.Bool       // is set once one of the sender's promises has broken, or it has signed a withdrawal
	extraFee int64             // is added to both prices of what the sender signs
}

func newKey() *ecdsa.PrivateKey {
	key, _ := crypto.GenerateKey() // GenerateKey fails only if the system has no randomness.
	return key
}

// newSender returns a sender whose gateway has the given index.
func newSender(r *recorder, key *ecdsa.PrivateKey, gateway int, tasks *sync.WaitGroup) *sender {
	address := crypto.PubkeyToAddress(key.PublicKey)
	return &sender{recorder: r, key: key, address: address, gateway: gateway, nonces: map[number]number{}, tasks: tasks}
}

// A signedRequest is a request that has been added to the recording.
type signedRequest struct {
	Request
	index      int   // is the request's index in Recording.Requests
	firstChain Chain // is the chain of the request's first leg
}

// run sends new requests until the context sending ends. Calls that are under way then continue until ctx ends.
func (s *sender) run(ctx, sending context.Context) {
	startPayouts := sync.OnceFunc(func() {
		cold := &sender{recorder: s.recorder, key: coldKey(s.address), address: coldAddress(s.address), tasks: s.tasks}
		s.tasks.Go(func() { s.takePayouts(ctx, sending) })
		s.tasks.Go(func() { cold.takePayouts(ctx, sending) })
	})
	for sleep(sending, rand.N(2*time.Second/requestsPerSender)) {
		if s.isExtended() && s.isPaid.Load() {
			startPayouts()
		}
		chains := make([]Chain, legCounts[rand.N(len(legCounts))])
		for i := range chains {
			chains[i] = pick(s.presentChains())
		}
		var request signedRequest
		if rand.N(4) == 0 && s.takesTerms(ctx, chains[0]) {
			request = s.signOnTerms(ctx, chains)
		} else if s.isPublic() && s.hasWaitFor && rand.N(12) == 0 {
			request = s.signReplacement(ctx, chains)
		} else {
			request = s.sign(chains)
		}
		switch rand.N(10) {
		case 0: // Another request competes for the same nonces at another gateway.
			s.sendInBackground(ctx, s.sign(chains), s.gateway+1)
		case 1: // The same request goes to two gateways at once.
			s.sendInBackground(ctx, request, s.gateway+1)
		case 2:
			s.sendInBackground(ctx, s.signBehindAGap(chains), s.gateway+rand.N(2))
		}
		call := s.sendUntilDecided(ctx, request, s.gateway)
		s.tasks.Go(func() {
			if s.pollVerdict(ctx, request, call) == "honored" && rand.N(8) == 0 {
				s.askLate(ctx, sending, request)
			}
		})
		if call.URL != s.url(s.gateway) {
			s.gateway++
		}
		if call.Result != nil {
			s.probe(ctx, sending, request, chains)
		}
		s.followNonces(call, chains)
	}
}

// runSteadily is run for a sender that keeps to one chain and one gateway. A request that another chain or gateway
// holds up does not stop it, so its receipts show whether the network serves.
func (s *sender) runSteadily(ctx, sending context.Context, chain Chain) {
	const pause = 100 * time.Millisecond
	for sleep(sending, pause/2+rand.N(pause)) {
		request := s.sign([]Chain{chain})
		call := s.sendUntilDecided(ctx, request, s.gateway)
		s.tasks.Go(func() { s.pollVerdict(ctx, request, call) })
		s.followNonces(call, []Chain{chain})
	}
}

// followNonces sets the sender's next nonces by the answer to a request with legs on those chains.
func (s *sender) followNonces(call Call, chains []Chain) {
	switch {
	case call.Result != nil:
		for _, chain := range chains {
			s.nonces[chain.ChainID]++
		}
	case call.Refusal != nil && call.Refusal.Data.ExpectedNonce != nil:
		s.nonces[call.Refusal.Data.ChainID] = *call.Refusal.Data.ExpectedNonce
	}
}

// probe tests a promise that has just arrived, at another gateway. It repeats the request, asks for the receipt or asks
// for the pending nonce, each either at once or at a random time in the repeat window. Or it sends a new request with
// the nonces that the promise has used. An extended run also looks up a leg's hash, and the open promises.
func (s *sender) probe(ctx, sending context.Context, request signedRequest, chains []Chain) {
	gateway := s.gateway + 1
	var delay time.Duration
	if rand.N(2) == 1 {
		delay = rand.N(repeatWindow)
	}
	callAfterDelay := func(url, method string, params ...any) {
		s.tasks.Go(func() {
			if sleep(sending, delay) {
				s.recordCall(ctx, request, url, method, params...)
			}
		})
	}
	if s.isExtended() && s.hasWaitFor && rand.N(16) == 0 {
		callAfterDelay(s.url(gateway), methodOpen, map[string]any{"sender": s.address})
	}
	switch rand.N(8) {
	case 0, 1:
		callAfterDelay(s.url(gateway), methodPromise, request.Request)
	case 2, 3:
		callAfterDelay(s.url(gateway), methodReceipt, requestID(request.Request))
	case 4, 5:
		callAfterDelay(s.url(gateway)+"/chain/"+request.firstChain.Name, methodNonce, s.address, "pending")
	case 6:
		s.sendInBackground(ctx, s.sign(chains), gateway)
	case 7:
		if s.isExtended() && s.hasQuote.Load() { // The release that gives quotes also finds promises.
			callAfterDelay(s.url(gateway), methodLookup, crypto.Keccak256Hash(pick(request.Txs)))
		}
	}
}

// sign makes a request with one transfer for each item of chains, and adds the request to the recording. The transfers
// start at the sender's next nonces. sign does not advance those nonces, so two calls give conflicting requests.
func (s *sender) sign(chains []Chain) signedRequest { return s.add(s.compose(Request{}, chains)) }

// signBehindAGap is sign for a sender that has not heard of a refusal: on one chain, the nonces are too high even if
// the request of sign is promised. The network must refuse all legs, and take no nonce on the other chains (G9, G10).
func (s *sender) signBehindAGap(chains []Chain) signedRequest {
	id, skipped := pick(chains).ChainID, number(len(chains)+1)
	s.nonces[id] += skipped
	defer func() { s.nonces[id] -= skipped }()
	return s.sign(chains)
}

// compose signs the transfers of sign. If terms names a penalty, they are bound.
func (s *sender) compose(terms Request, chains []Chain) signedRequest {
	request, isBound := signedRequest{Request: terms, firstChain: chains[0]}, terms.Penalty != 0
	request.MaxBlocksAhead = number(rand.N(4)) // Zero names none.
	if s.hasWaitFor && rand.N(8) == 0 {
		request.WaitFor = "delivered"
	}
	leastGas := params.TxGas
	if isBound {
		leastGas += bindingGas
	}
	var txs []*types.Transaction
	crand.Read(request.Salt[:])
	earlierLegs := map[number]number{} // The key is a chain ID.
	for _, chain := range chains {
		chainID := new(big.Int).SetUint64(uint64(chain.ChainID))
		recipient := pick(s.recipients[:])
		if rand.N(2) == 0 { // This transfer adds an account.
			crand.Read(recipient[:])
		}
		tx := &types.DynamicFeeTx{
			ChainID:   chainID,
			Nonce:     uint64(s.nonces[chain.ChainID] + earlierLegs[chain.ChainID]),
			To:        &recipient,
			Value:     big.NewInt(rand.N[int64](1000)),
			Gas:       leastGas + rand.N[uint64](9000),
			GasFeeCap: big.NewInt(s.extraFee + params.GWei),
			GasTipCap: big.NewInt(s.extraFee + rand.N[int64](params.GWei)),
		}
		if chain.isEVM() { // It charges only for the gas that is used, and takes its base fee as a tip.
			tx.Gas = leastGas
			tx.GasTipCap.SetInt64(max(tx.GasTipCap.Int64(), int64(chain.BaseFee)))
		}
		if s.isPublic() && s.hasWaitFor && s.isExtended() && !isBound && rand.N(64) == 0 {
			s.makeWithdrawal(tx)
		}
		txs = append(txs, types.NewTx(tx))
		earlierLegs[chain.ChainID]++
	}
	for _, tx := range txs {
		if isBound {
			tx = types.NewTx(withBinding(tx, bundleHash(&terms, s.address, txs)))
		}
		request.Txs = append(request.Txs, s.signLeg(tx))
	}
	return request
}

// signLeg signs and encodes a transaction, and has the readers look out for it.
func (s *sender) signLeg(tx *types.Transaction) []byte {
	tx, _ = types.SignTx(tx, types.LatestSignerForChainID(tx.ChainId()), s.key) // The key and the type are valid.
	raw, _ := tx.MarshalBinary()                                                // MarshalBinary fails only for an unknown transaction type.
	s.locked(func() { s.own[tx.Hash()] = true })
	return raw
}

// add adds a request to the recording.
func (s *sender) add(request signedRequest) signedRequest {
	s.locked(func() {
		request.index = len(s.recording.Requests)
		s.recording.Requests = append(s.recording.Requests, request.Request)
	})
	return request
}

func (s *sender) url(gateway int) string { return s.Gateways[gateway%len(s.Gateways)] }

// sendInBackground sends a request and polls its verdict in a new goroutine.
func (s *sender) sendInBackground(ctx context.Context, request signedRequest, gateway int) {
	s.tasks.Go(func() {
		call := s.sendUntilDecided(ctx, request, gateway)
		s.pollVerdict(ctx, request, call)
	})
}

// sendUntilDecided sends a request to the gateways in turn until one decides it, and returns the last call. It gives up
// before an answer could arrive outside the repeat window, when the network may have forgotten an earlier promise.
func (s *sender) sendUntilDecided(ctx context.Context, request signedRequest, gateway int) Call {
	began := time.Now()
	for ; ; gateway++ {
		call := s.recordCall(ctx, request, s.url(gateway), methodPromise, request.Request)
		if call.isDecided() || time.Since(began) > repeatWindow-httpClient.Timeout {
			return call
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return call
		}
	}
}

// pollVerdict asks random oracles and gateways for the verdict on the promise that a call returned, until the verdict
// is final, and returns its status. It does nothing if the call returned no promise.
func (s *sender) pollVerdict(ctx context.Context, request signedRequest, call Call) (status string) {
	var receipt Receipt
	if err := json.Unmarshal(call.Result, &receipt); err != nil {
		return ""
	}
	hash, err := promiseHash(&receipt)
	if err != nil {
		return ""
	}
	urls := slices.Concat(s.Oracles, s.Gateways)
	for sleep(ctx, 4*time.Second) {
		answer := s.recordCall(ctx, request, urls[rand.N(len(urls))], methodVerdict, receipt.Promise.Sequence, hash)
		var verdict Verdict
		if err := json.Unmarshal(answer.Result, &verdict); err == nil && verdict.isFinal() {
			s.isPaid.CompareAndSwap(false, verdict.Status == "broken")
			return verdict.Status
		}
	}
	return ""
}

// recordCall makes one call about a request, and adds the call and its answer to the recording.
func (s *sender) recordCall(ctx context.Context, request signedRequest, url, method string, params ...any) Call {
	var call Call
	if method == methodPromise && s.hasQuote.Load() && rand.N(3) == 0 { // The release that gives quotes also takes bundles.
		call = callAsBundle(ctx, request, url)
	} else {
		call = makeCall(ctx, request.index, url, method, params...)
	}
	s.locked(func() { s.recording.Calls = append(s.recording.Calls, call) })
	return call
}
