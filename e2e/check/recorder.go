package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

// collectTimeout bounds the wait for verdicts and other evidence after the clients have stopped.
const collectTimeout = 2 * time.Minute

// A recorder runs the clients and makes a Recording. It reads blocks and verdicts during the run, because a busy
// network prunes them within minutes.
type recorder struct {
	Addresses
	domain          apitypes.TypedDataDomain
	genesisTimeMs   number
	firstBlock      number             // is the first settlement block that the readers read
	hasQuote        atomic.Bool        // is set once a gateway has given a quote
	hasWaitFor      bool               // is true if every gateway knew that option at the start
	initialBalances sync.Map           // caches the results of initialBalance, by chain ID
	recipients      [16]common.Address // get half of the senders' transfers
	// fundedKeys are those of the senders on a public network, and funds has what their accounts had at first.
	fundedKeys []*ecdsa.PrivateKey
	funds      map[account]*big.Int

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
	var recipients [16]common.Address
	for i := range recipients {
		rand.Read(recipients[i][:])
	}
	lacksWaitFor := func(url string) bool {
		api, err := post(ctx, url, "rpc.discover")
		return err != nil || !bytes.Contains(api, []byte(`"waitFor"`))
	}
	return &recorder{
		hasWaitFor:    !slices.ContainsFunc(a.Gateways, lacksWaitFor),
		Addresses:     a,
		recipients:    recipients,
		domain:        network.Domain,
		genesisTimeMs: network.GenesisTimeMs,
		firstBlock:    latest.Number + 1,
		own:           map[common.Hash]bool{},
		lastRead:      map[string]number{},
		recording: Recording{
			Network:    network,
			Settlement: map[string][]SettlementBlock{},
			Verdicts:   map[string][]BlockVerdicts{},
		},
	}, err
}

// useKeys makes the senders use accounts that have ether, and have never sent a transaction.
func (r *recorder) useKeys(ctx context.Context, keys []string) error {
	r.funds = map[account]*big.Int{}
	for i, text := range keys {
		key, err := crypto.HexToECDSA(strings.TrimPrefix(text, "0x"))
		if err != nil {
			return fmt.Errorf("key %d: %w", i+1, err)
		}
		r.fundedKeys = append(r.fundedKeys, key)
		address := crypto.PubkeyToAddress(key.PublicKey)
		for _, chain := range r.presentChains() {
			balance, err := awaitChain[*hexutil.Big](ctx, r, chain, "eth_getBalance", address, "latest")
			if err != nil {
				return err
			}
			r.funds[account{address, chain.ChainID}] = balance.ToInt()
		}
	}
	return nil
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
	keys := r.fundedKeys
	for !r.isPublic() && len(keys) < max(1, rate/requestsPerSender) {
		keys = append(keys, newKey())
	}
	// An extended run has a steady sender for each chain at each gateway, unless that would take most of its keys.
	chains, steady := r.presentChains(), 0
	if pairs := len(chains) * len(r.Gateways); r.isExtended() && len(keys) >= 2*pairs {
		for steady = pairs; !r.isPublic() && pairs > 0; pairs-- {
			keys = append(keys, newKey())
		}
	}
	senders := make([]*sender, len(keys))
	for i := range senders {
		senders[i] = newSender(r, keys[i], i, &clients)
		if i < steady {
			clients.Go(func() { senders[i].runSteadily(ctx, sending, chains[i/len(r.Gateways)]) })
		} else {
			clients.Go(func() { senders[i].run(ctx, sending) })
		}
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
	for _, chain := range r.presentChains() {
		for _, recipient := range r.recipients {
			queries.Go(func() { r.noteUnfinished(r.readAccount(ctx, chain, recipient)) })
		}
	}
	queries.Wait()
	if r.isExtended() {
		r.readExtendedState(ctx, senders)
	}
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

// readExtendedState reads what only an extended run records.
func (r *recorder) readExtendedState(ctx context.Context, senders []*sender) {
	var payouts []Payout
	r.locked(func() { payouts = r.recording.Payouts })
	var queries sync.WaitGroup
	for _, chain := range r.presentChains() {
		queries.Go(func() {
			for _, p := range payouts {
				if p.ChainID == chain.ChainID {
					r.noteUnfinished(r.readAccount(ctx, chain, p.To))
				}
			}
		})
	}
	for _, url := range r.Chains {
		queries.Go(func() { r.noteUnfinished(r.readSupply(ctx, url)) })
	}
	for i, s := range senders {
		for _, address := range []common.Address{s.address, coldAddress(s.address)} {
			_, err := r.readLedger(ctx, address)
			r.noteUnfinished(errors.Join(err, r.readStatement(ctx, []string{r.Oracles[i%len(r.Oracles)]}, address)))
		}
	}
	r.noteUnfinished(r.awaitStream(ctx))
	queries.Wait()
}

// initialBalance returns the balance with which every address starts on a chain, which an unused address shows.
func (r *recorder) initialBalance(ctx context.Context, chain Chain) (*big.Int, error) {
	if known, ok := r.initialBalances.Load(chain.ChainID); ok {
		return known.(*big.Int), nil
	}
	var unused common.Address
	rand.Read(unused[:])
	balance, err := awaitChain[*hexutil.Big](ctx, r, chain, "eth_getBalance", unused, "latest")
	if err == nil {
		r.initialBalances.Store(chain.ChainID, balance.ToInt())
	}
	return balance.ToInt(), err
}

// readAccount records an address's nonce and spending on one chain.
func (r *recorder) readAccount(ctx context.Context, chain Chain, address common.Address) error {
	nonce, nonceErr := awaitChain[number](ctx, r, chain, "eth_getTransactionCount", address, "latest")
	left, leftErr := awaitChain[*hexutil.Big](ctx, r, chain, "eth_getBalance", address, "latest")
	initial, initialErr := r.initialBalance(ctx, chain)
	if err := errors.Join(nonceErr, leftErr, initialErr); err != nil {
		return err
	}
	initial = cmp.Or(r.funds[account{address, chain.ChainID}], initial)
	state := Account{address, chain.ChainID, nonce, new(big.Int).Sub(initial, left.ToInt())}
	r.locked(func() { r.recording.Accounts = append(r.recording.Accounts, state) })
	return nil
}

// readAccounts records a sender's nonce and spending on each chain, and its payments at each oracle.
func (r *recorder) readAccounts(ctx context.Context, address common.Address) error {
	for _, chain := range r.presentChains() {
		if err := r.readAccount(ctx, chain, address); err != nil {
			return err
		}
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

var errChainLeft = errors.New("the chain has left")

// awaitChain is await for a chain's endpoint at the gateways. It returns errChainLeft once the chain has left.
func awaitChain[T any](ctx context.Context, r *recorder, c Chain, method string, params ...any) (T, error) {
	var urls []string
	for _, gateway := range r.Gateways {
		urls = append(urls, gateway+"/chain/"+c.Name)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep(ctx, time.Second) {
			if !hasChain(r.presentChains(), c.ChainID) {
				stop(errChainLeft)
			}
		}
	}()
	result, err := await[T](ctx, urls, method, params...)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Data.Reason == "unknown_chain" {
		// The refusal is right only if the network soon lists the chain as removed.
		const listingDelay = 10 * time.Second
		sleep(ctx, listingDelay)
		return result, errors.Join(err, context.Cause(ctx))
	}
	return result, err
}
