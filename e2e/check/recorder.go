package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

// collectTimeout bounds the wait for verdicts and other evidence after the clients have stopped.
const collectTimeout = 2 * time.Minute

// A recorder runs the clients and makes a Recording. It reads blocks and verdicts during the run, because a busy
// network prunes them within minutes.
type recorder struct {
	Addresses
	network    Network
	firstBlock number      // is the first settlement block that the readers read
	hasQuote   atomic.Bool // is set once a gateway has given a quote

	mu        sync.Mutex // guards the fields below
	recording Recording
	own       map[common.Hash]bool // holds the hash of every transaction that the clients signed
	lastRead  map[string]number    // has the last settlement block that each reader has finished
}

// newRecorder waits until the network answers, and returns a recorder that starts at the next settlement block.
func newRecorder(ctx context.Context, a Addresses) (*recorder, error) {
	network, err := await[Network](ctx, a.Gateways, "keelhaul_network")
	if err != nil {
		return nil, err
	}
	latest, err := await[SettlementBlock](ctx, a.Settlement, "keelhaul_getSettlementBlock", "latest")
	return &recorder{
		Addresses:  a,
		network:    network,
		firstBlock: latest.Number + 1,
		own:        map[common.Hash]bool{},
		lastRead:   map[string]number{},
		recording: Recording{
			Network:    network,
			Settlement: map[string][]SettlementBlock{},
			Verdicts:   map[string][]BlockVerdicts{},
		},
	}, err
}

func (r *recorder) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// noteUnfinished records a failure to collect evidence, if err is not nil. The judge counts it as a violation.
func (r *recorder) noteUnfinished(err error) {
	if err != nil {
		r.locked(func() { r.recording.Unfinished = append(r.recording.Unfinished, err.Error()) })
	}
}

// run sends about rate new requests a second until the context sending ends, and then collects the remaining evidence.
func (r *recorder) run(sending context.Context, rate int) *Recording {
	ctx, stop := context.WithCancel(context.Background())
	var readers, clients sync.WaitGroup
	r.startReaders(ctx, &readers)
	r.recording.Start = time.Now()
	senders := make([]*sender, max(1, rate/requestsPerSender))
	for i := range senders {
		senders[i] = newSender(r, i, &clients)
		clients.Go(func() { senders[i].run(ctx, sending) })
	}
	<-sending.Done()
	r.recording.End = time.Now()
	timeout := time.AfterFunc(collectTimeout, stop)
	defer timeout.Stop()
	clients.Wait()
	r.noteUnfinished(r.readFinalState(ctx, senders))
	stop()
	readers.Wait()
	return &r.recording
}

// readFinalState reads the senders' accounts and payments. The readers catch up before and after that, so that the
// recording has every block that those accounts and payments reflect.
func (r *recorder) readFinalState(ctx context.Context, senders []*sender) error {
	if err := r.awaitReaders(ctx); err != nil {
		return err
	}
	var queries sync.WaitGroup
	for _, s := range senders {
		queries.Go(func() { r.noteUnfinished(r.readAccounts(ctx, s.address)) })
	}
	queries.Wait()
	return r.awaitReaders(ctx)
}

// awaitReaders waits until every reader has finished the settlement block that is the latest now.
func (r *recorder) awaitReaders(ctx context.Context) error {
	latest, err := await[SettlementBlock](ctx, r.Settlement, "keelhaul_getSettlementBlock", "latest")
	for err == nil {
		var behind []string
		r.locked(func() {
			for name, last := range r.lastRead {
				if last < latest.Number {
					behind = append(behind, name)
				}
			}
		})
		if len(behind) == 0 {
			break
		}
		if !sleep(ctx, 100*time.Millisecond) {
			err = fmt.Errorf("%v did not reach settlement block %d", behind, latest.Number)
		}
	}
	return err
}

// readAccounts records a sender's nonce and spending on each chain, and its payments at each oracle. Every address
// starts with the same balance, so the balance of an unused address shows what the sender started with.
func (r *recorder) readAccounts(ctx context.Context, address common.Address) error {
	unused := common.BytesToAddress(crypto.Keccak256(address[:]))
	for _, chain := range r.network.Chains {
		urls := r.chainURLs(chain)
		nonce, nonceErr := await[number](ctx, urls, "eth_getTransactionCount", address, "latest")
		left, leftErr := await[*hexutil.Big](ctx, urls, "eth_getBalance", address, "latest")
		initial, initialErr := await[*hexutil.Big](ctx, urls, "eth_getBalance", unused, "latest")
		if err := errors.Join(nonceErr, leftErr, initialErr); err != nil {
			return err
		}
		spent := (*hexutil.Big)(new(big.Int).Sub(initial.ToInt(), left.ToInt()))
		state := Account{address, chain.ChainID, nonce, spent}
		r.locked(func() { r.recording.Accounts = append(r.recording.Accounts, state) })
	}
	for _, oracle := range r.Oracles {
		for _, address := range []common.Address{address, coldAddress(address)} {
			paid, err := await[*hexutil.Big](ctx, []string{oracle}, "keelhaul_getBalance", address)
			if err != nil {
				return err
			}
			r.locked(func() { r.recording.Payments = append(r.recording.Payments, Payment{address, oracle, paid}) })
		}
	}
	return nil
}

// chainURLs returns a chain's JSON-RPC endpoint at each gateway.
func (r *recorder) chainURLs(c Chain) (urls []string) {
	for _, gateway := range r.Gateways {
		urls = append(urls, gateway+"/chain/"+c.Name)
	}
	return urls
}
