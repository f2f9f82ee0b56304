package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

// patience bounds the wait for verdicts and evidence, once the clients have stopped.
const patience = 2 * time.Minute

// A recorder writes a Record. It follows the nodes as it goes, because a busy network prunes within minutes.
type recorder struct {
	Addresses
	network Network
	first   number // the first settlement block to follow

	mu      sync.Mutex
	record  Record
	own     map[common.Hash]bool // every transaction that was sent
	reached map[string]number    // for each follower, the settlement block that it is done with
}

func connect(ctx context.Context, a Addresses) (*recorder, error) {
	network, err := await[Network](ctx, a.Gateways, "keelhaul_network")
	if err != nil {
		return nil, err
	}
	latest, err := await[SettlementBlock](ctx, a.Settlement, "keelhaul_getSettlementBlock", "latest")
	return &recorder{
		Addresses: a, network: network, first: latest.Number + 1, own: map[common.Hash]bool{}, reached: map[string]number{},
		record: Record{Network: network, Settlement: map[string][]SettlementBlock{}, Verdicts: map[string][]Verdicts{}},
	}, err
}

func (r *recorder) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *recorder) note(err error) {
	if err != nil {
		r.locked(func() { r.record.Unfinished = append(r.record.Unfinished, err.Error()) })
	}
}

// run plays the clients until playing ends, and then collects the rest of the evidence.
func (r *recorder) run(playing context.Context, rate int) *Record {
	ctx, stop := context.WithCancel(context.Background())
	var followers, clients sync.WaitGroup
	r.follow(ctx, &followers)
	r.record.Start = time.Now()
	senders := make([]*sender, max(1, rate/requestsPerSender))
	for i := range senders {
		senders[i] = newSender(r, i, &clients)
		clients.Go(func() { senders[i].play(ctx, playing) })
	}
	<-playing.Done()
	r.record.End = time.Now()
	defer time.AfterFunc(patience, stop).Stop()
	clients.Wait()
	r.note(r.closeBooks(ctx, senders))
	stop()
	followers.Wait()
	return &r.record
}

// closeBooks reads the senders' accounts, and lets the followers reach the block that they were read at.
func (r *recorder) closeBooks(ctx context.Context, senders []*sender) error {
	if err := r.awaitFollowers(ctx); err != nil {
		return err
	}
	var readers sync.WaitGroup
	for _, s := range senders {
		readers.Go(func() { r.note(r.readAccounts(ctx, s.address)) })
	}
	readers.Wait()
	return r.awaitFollowers(ctx)
}

func (r *recorder) awaitFollowers(ctx context.Context) error {
	latest, err := await[SettlementBlock](ctx, r.Settlement, "keelhaul_getSettlementBlock", "latest")
	for err == nil {
		var behind []string
		r.locked(func() {
			for name, reached := range r.reached {
				if reached < latest.Number {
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

func (r *recorder) readAccounts(ctx context.Context, address common.Address) error {
	unused := common.BytesToAddress(crypto.Keccak256(address[:]))
	for _, chain := range r.network.Chains {
		urls := r.chainURLs(chain)
		nonce, err1 := await[number](ctx, urls, "eth_getTransactionCount", address, "latest")
		left, err2 := await[*hexutil.Big](ctx, urls, "eth_getBalance", address, "latest")
		initial, err3 := await[*hexutil.Big](ctx, urls, "eth_getBalance", unused, "latest")
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		spent := (*hexutil.Big)(new(big.Int).Sub(initial.ToInt(), left.ToInt()))
		r.locked(func() { r.record.Accounts = append(r.record.Accounts, Account{address, chain.ChainID, nonce, spent}) })
	}
	for _, oracle := range r.Oracles {
		paid, err := await[*hexutil.Big](ctx, []string{oracle}, "keelhaul_getBalance", address)
		if err != nil {
			return err
		}
		r.locked(func() { r.record.Payments = append(r.record.Payments, Payment{address, oracle, paid}) })
	}
	return nil
}

func (r *recorder) chainURLs(c Chain) (urls []string) {
	for _, gateway := range r.Gateways {
		urls = append(urls, gateway+"/chain/"+c.Name)
	}
	return urls
}
