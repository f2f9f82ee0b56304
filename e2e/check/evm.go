package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// This file records clients of the EVM chains. They race to call one counter on each, with and without mustSucceed, while a subscriber
// reads the results. evmjudge.go compares all that with the final blocks.

// evmCmd is the subcommand `check evm`.
type evmCmd struct {
	Gateways  []string      `required:"" placeholder:"URL" help:"The gateways."`
	Key       string        `required:"" placeholder:"HEX" help:"The key of an account that has a few ether on each EVM chain."`
	For       time.Duration `default:"1m" help:"How long the clients send requests. SIGINT stops them early."`
	Senders   int           `default:"8" help:"How many clients send, each about 20 requests a second."`
	Recording string        `arg:"" optional:"" help:"A file in which to save the recording, as JSON."`
}

// Run records clients on a running network, and judges the recording.
func (c *evmCmd) Run() error {
	sending, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	key, err := crypto.HexToECDSA(strings.TrimPrefix(c.Key, "0x"))
	if err != nil {
		return err
	}
	r, err := newEVMRecorder(sending, c.Gateways, key, c.Senders)
	if err != nil {
		return err
	}
	sending, cancel := context.WithTimeout(sending, c.For)
	defer cancel()
	if err = r.run(sending); c.Recording != "" {
		err = errors.Join(err, writeJSON(c.Recording, &r.EVMRecording))
	}
	return errors.Join(err, judgeEVM(&r.EVMRecording).report())
}

// An EVMRecording is what the clients of EVM chains sent and received, and what the final blocks have.
type EVMRecording struct {
	Chains   []*EVMChain
	Requests []*EVMRequest
}

// An EVMChain is one of the chains. Blocks has the receipts of each final block from First on.
type EVMChain struct {
	Chain
	Counter common.Address
	First   number
	Updates []Update
	Blocks  [][]Result
}

// An EVMRequest is the parameter of keelhaul_promise, with the calls that sent it.
type EVMRequest struct {
	Txs         []hexutil.Bytes `json:"txs"`
	MustSucceed any             `json:"mustSucceed,omitzero"`
	Result      bool            `json:"result"`
	Calls       []Call          `json:",omitempty"`
}

// A Result is an early result, or a receipt, which alone has TransactionHash.
type Result struct {
	TransactionHash                    common.Hash
	Status, GasUsed, CumulativeGasUsed number
	From                               common.Address
	Logs                               []struct {
		Address  common.Address
		Topics   []common.Hash
		Data     hexutil.Bytes
		LogIndex number
	}
}

// An Update is a notification of the topic results.
type Update struct {
	Received                time.Time
	RemovedFrom, FinalBlock number
	Next                    string `json:",omitempty"`
	Results                 []StreamedResult
}

// A StreamedResult is an item of an Update.
type StreamedResult struct {
	BlockNumber, Position number
	TxHash                common.Hash
	Result                *Result
}

// counterCode makes the counter. A call has a limit and a flag, of 32 bytes each. It reverts if the count is above the limit. Otherwise it
// adds one, and logs what a leg might see too early: the new count, the time, the coinbase's balance, and with the flag the parent's hash.
var counterCode = common.FromHex("60348060095f395ff3" +
	"5f355f5411603057" + // If SLOAD(0) > CALLDATALOAD(0), go to the end.
	"5f54600101805f555f52" + "42602052" + "4131604052" + // the count, TIMESTAMP and BALANCE(COINBASE)
	"60203515602a57" + "6001430340606052" + // BLOCKHASH(NUMBER - 1), unless the flag is 0
	"5b60805fa000" + // LOG0
	"5b5f5ffd")

const (
	// noLimit is a limit that the counter never reaches.
	noLimit = 1 << 62
	// meanPause is the mean time between a sender's requests.
	meanPause = 40 * time.Millisecond
)

type evmRecorder struct {
	gateways []string
	keys     []*ecdsa.PrivateKey
	mu       sync.Mutex // guards Requests, and each chain's Updates
	EVMRecording
}

// newEVMRecorder deploys the counters, and pays the senders, from the account of a key.
func newEVMRecorder(ctx context.Context, gateways []string, key *ecdsa.PrivateKey, senders int) (*evmRecorder, error) {
	r := &evmRecorder{gateways: gateways}
	network, err := await[Network](ctx, gateways, "keelhaul_network")
	for range senders {
		r.keys = append(r.keys, newKey())
	}
	for _, chain := range network.Chains {
		if chain.isEVM() && err == nil {
			r.Chains = append(r.Chains, &EVMChain{Chain: chain})
			err = r.prepare(ctx, r.Chains[len(r.Chains)-1], key)
		}
	}
	if err == nil && len(r.Chains) == 0 {
		err = errors.New("the network has no EVM chain")
	}
	return r, err
}

func (r *evmRecorder) urlsOf(c *EVMChain) (urls []string) {
	for _, gateway := range r.gateways {
		urls = append(urls, gateway+"/chain/"+c.Name)
	}
	return urls
}

func (r *evmRecorder) prepare(ctx context.Context, c *EVMChain, key *ecdsa.PrivateKey) error {
	owner := crypto.PubkeyToAddress(key.PublicKey)
	nonce, err := await[number](ctx, r.urlsOf(c), "eth_getTransactionCount", owner, "pending")
	c.Counter = crypto.CreateAddress(owner, uint64(nonce))
	txs := []*types.DynamicFeeTx{{Gas: 100_000, Data: counterCode}}
	for _, sender := range r.keys {
		txs = append(txs, &types.DynamicFeeTx{Gas: params.TxGas, To: new(crypto.PubkeyToAddress(sender.PublicKey)), Value: big.NewInt(params.Ether)})
	}
	var last Receipt
	for i := 0; i < len(txs) && err == nil; i++ {
		request := EVMRequest{Txs: []hexutil.Bytes{signFor(c, key, nonce+number(i), txs[i])}}
		last, err = await[Receipt](ctx, r.gateways, methodPromise, request)
		if refusal, _ := errors.AsType[*Refusal](err); refusal != nil && refusal.Data.Reason == "chain_lagging" && sleep(ctx, time.Second) {
			i, err = i-1, nil // A new network's chain opens a moment after the others.
		}
	}
	if err != nil {
		return err
	}
	c.First = last.Promise.Legs[0].BlockNumber + 1
	return r.awaitFinal(ctx, c, c.First-1)
}

func signFor(c *EVMChain, key *ecdsa.PrivateKey, nonce number, tx *types.DynamicFeeTx) hexutil.Bytes {
	price := big.NewInt(params.GWei + rand.N[int64](params.GWei))
	tx.ChainID, tx.Nonce, tx.GasFeeCap, tx.GasTipCap = new(big.Int).SetUint64(uint64(c.ChainID)), uint64(nonce), price, price
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary() // Its fields are valid.
	return raw
}

func (r *evmRecorder) awaitFinal(ctx context.Context, c *EVMChain, block number) error {
	for {
		final, err := await[struct{ Number number }](ctx, r.urlsOf(c), "eth_getBlockByNumber", "finalized", false)
		if err != nil || final.Number >= block {
			return err
		}
		sleep(ctx, 100*time.Millisecond)
	}
}

// run sends requests until the context sending ends, and then reads the final blocks.
func (r *evmRecorder) run(sending context.Context) error {
	ctx, stop := context.WithCancel(context.Background())
	var readers, senders sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for _, c := range r.Chains {
		readers.Go(func() { r.followResults(ctx, c) })
	}
	for i, key := range r.keys {
		senders.Go(func() { r.send(ctx, sending, key, i) })
	}
	<-sending.Done()
	defer time.AfterFunc(collectTimeout, stop).Stop()
	senders.Wait()
	for _, c := range r.Chains {
		if err := r.readBlocks(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// send is one sender. It sends each request until it gets a clear answer.
func (r *evmRecorder) send(ctx, sending context.Context, key *ecdsa.PrivateKey, gateway int) {
	nonces := map[number]number{}
	for sleep(sending, rand.N(2*meanPause)) {
		request := &EVMRequest{MustSucceed: pick([]any{nil, nil, true, "exact"}), Result: rand.N(4) > 0}
		signed := map[number]number{}
		for range legCounts[rand.N(len(legCounts))] {
			c := pick(r.Chains)
			request.Txs = append(request.Txs, signFor(c, key, nonces[c.ChainID]+signed[c.ChainID], r.compose(c)))
			signed[c.ChainID]++
		}
		var calls []Call
		for ; ctx.Err() == nil; gateway++ {
			calls = append(calls, makeCall(ctx, 0, r.gateways[gateway%len(r.gateways)], methodPromise, request))
			if calls[len(calls)-1].isDecided() || !sleep(ctx, 50*time.Millisecond) {
				break
			}
		}
		if len(calls) == 0 {
			return
		}
		if last := calls[len(calls)-1]; last.Result != nil {
			for chainID, count := range signed {
				nonces[chainID] += count
			}
			if rand.N(8) == 0 { // A repeat's trial would fail.
				calls = append(calls, makeCall(ctx, 0, pick(r.gateways), methodPromise, request))
			}
		} else if last.Refusal != nil && last.Refusal.Data.ExpectedNonce != nil {
			nonces[last.Refusal.Data.ChainID] = *last.Refusal.Data.ExpectedNonce
		}
		request.Calls = calls
		r.mu.Lock()
		r.Requests = append(r.Requests, request)
		r.mu.Unlock()
	}
}

// compose returns a payment to somebody else, or a call of the counter. Most limits are close to the last count that the stream has shown.
func (r *evmRecorder) compose(c *EVMChain) *types.DynamicFeeTx {
	limit, flag := int64(noLimit), int64(0)
	switch rand.N(4) {
	case 0:
		return &types.DynamicFeeTx{Gas: params.TxGas, To: &common.Address{0xfe}, Value: common.Big1}
	case 1, 2:
		limit = max(0, r.lastCount(c)+rand.N[int64](4)-1)
	}
	if rand.N(200) == 0 {
		flag = 1
	}
	data := slices.Concat(common.BigToHash(big.NewInt(limit)).Bytes(), common.BigToHash(big.NewInt(flag)).Bytes())
	return &types.DynamicFeeTx{Gas: 60_000, To: &c.Counter, Data: data}
}

func (r *evmRecorder) lastCount(c *EVMChain) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, update := range slices.Backward(c.Updates) {
		for _, streamed := range slices.Backward(update.Results) {
			if count := c.countIn(streamed.Result); count > 0 {
				return count
			}
		}
	}
	return 0
}

// countIn returns the count that a result has logged, or 0.
func (c *EVMChain) countIn(result *Result) int64 {
	if result == nil || len(result.Logs) == 0 || result.Logs[0].Address != c.Counter {
		return 0
	}
	return common.Hash(result.Logs[0].Data).Big().Int64()
}

// followResults records a chain's stream until ctx ends. It also changes its gateway every second or so, for no reason.
func (r *evmRecorder) followResults(ctx context.Context, c *EVMChain) {
	options := map[string]any{"chainId": c.ChainID, "fromBlock": c.First}
	for attempt := 0; sleep(ctx, 10*time.Millisecond); attempt++ {
		reading, stop := context.WithTimeout(ctx, rand.N(2*time.Second))
		_ = subscribe(reading, r.gateways[attempt%len(r.gateways)], "results", options, func(update Update) { // The judge sees what is missing.
			options = map[string]any{"chainId": c.ChainID, "from": update.Next}
			update.Received, update.Next = time.Now(), ""
			r.mu.Lock()
			defer r.mu.Unlock()
			c.Updates = append(c.Updates, update)
		})
		stop()
	}
}

// readBlocks reads the receipts of every block that can have one of the requests, and waits until the stream calls those final.
func (r *evmRecorder) readBlocks(ctx context.Context, c *EVMChain) error {
	last := c.First
	for _, request := range r.Requests {
		for _, call := range request.Calls {
			for _, leg := range receiptOf(&call).Promise.Legs {
				if leg.ChainID == c.ChainID {
					last = max(last, leg.BlockNumber)
				}
			}
		}
	}
	err := r.awaitFinal(ctx, c, last)
	for block := c.First; block <= last && err == nil; block++ {
		var receipts []Result
		receipts, err = await[[]Result](ctx, r.urlsOf(c), "eth_getBlockReceipts", block)
		c.Blocks = append(c.Blocks, receipts)
	}
	for err == nil && !r.hasStreamed(c, last) {
		if !sleep(ctx, 100*time.Millisecond) {
			err = fmt.Errorf("the stream of %s did not reach block %d", c.Name, last)
		}
	}
	return err
}

func (r *evmRecorder) hasStreamed(c *EVMChain, block number) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(c.Updates) > 0 && c.Updates[len(c.Updates)-1].FinalBlock >= block
}
