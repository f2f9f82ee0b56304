// Marketmaker is a market maker that sets its own terms. It trades between Ferrow and Quay until it is interrupted. Then
// it collects and spends the penalties of the promises that broke, and reconciles its accounts to the wei.
//
//	go run ./client/marketmaker http://127.0.0.1:8545 http://127.0.0.1:8546
//	keelhaul fault --dir D pause quay --for 35s             # in another terminal, to break a promise
package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
	"os/signal"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

const pause = 50 * time.Millisecond

// cover is the penalty that each swap asks for: 0.01 ether.
var cover = big.NewInt(1e16)

// passing has the refusals after which the maker asks for a new quote. None of them has reserved anything.
var passing = []error{
	client.ErrExpired, client.ErrBlockFull, client.ErrUnderpriced, client.ErrAccountBusy, client.ErrChainLagging,
	client.ErrExposureLimit, client.ErrSenderRecovering, client.ErrNonceTooHigh, client.ErrUnavailable, client.ErrOverloaded,
}

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

// A maker signs with its hot account. Penalties go to its treasury, whose key is needed only to collect them.
type maker struct {
	*client.Client
	gateway       string
	hot, treasury account
	pool          common.Address
	trades        []*trade
	// announced has the hash of each of the maker's promises that the feed has shown.
	announced sync.Map
}

// A trade is a request that has a promise.
type trade struct {
	from    common.Address
	txs     []*types.Transaction
	receipt *promise.Receipt
	verdict client.Verdict
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("give the URLs of the gateways")
	}
	ctx := context.Background()
	trading, stop := signal.NotifyContext(ctx, os.Interrupt)
	context.AfterFunc(trading, stop) // A second interrupt ends the process.
	c, err := client.Dial(ctx, os.Args[1:]...)
	if err != nil {
		log.Fatal(err)
	}
	m := &maker{Client: c, gateway: os.Args[1], hot: newAccount(), treasury: newAccount(), pool: newAccount().address}
	if err := m.run(ctx, trading); err != nil {
		log.Fatal(err)
	}
}

// newAccount returns a new account. On a local network, every address has funds.
func newAccount() account {
	key, err := crypto.GenerateKey()
	if err != nil {
		log.Fatal(err)
	}
	return account{key, crypto.PubkeyToAddress(key.PublicKey)}
}

func (m *maker) run(ctx, trading context.Context) error {
	books, err := m.readBalances(ctx)
	if err != nil {
		return err
	}
	if err := m.tradeUntil(ctx, trading); err != nil {
		return err
	}
	if err := m.spendPenalties(ctx, books); err != nil {
		return err
	}
	return m.reconcile(ctx, books)
}

// tradeUntil makes swaps until trading ends, and then waits for their verdicts.
func (m *maker) tradeUntil(ctx, trading context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	waits, ctx := errgroup.WithContext(ctx)
	pipeline := m.Pipeline(ctx, m.hot.key)
	for ; trading.Err() == nil && ctx.Err() == nil; time.Sleep(pause) {
		t, err := m.swap(ctx, pipeline)
		if isPassing(err) {
			continue
		} else if err != nil {
			return err
		}
		if m.trades = append(m.trades, t); len(m.trades) == 1 {
			go func() { stop(m.follow(ctx, t.receipt.Promise.Sequence)) }()
		}
		waits.Go(func() error { return m.await(ctx, t) })
	}
	if err := waits.Wait(); err != nil {
		return context.Cause(ctx)
	}
	return nil
}

func isPassing(err error) bool {
	return slices.ContainsFunc(passing, func(reason error) bool { return errors.Is(err, reason) })
}

// swap asks for a quote, and then for exactly the quoted blocks, at no more than the quoted prices. The pipeline binds
// the two legs to each other and to those terms.
func (m *maker) swap(ctx context.Context, pipeline *client.Pipeline) (*trade, error) {
	amount := big.NewInt(int64(1e15 + len(m.trades)))
	calls := []client.Call{{Chain: "ferrow", To: m.pool, Value: amount}, {Chain: "quay", To: m.pool, Value: amount}}
	terms := client.Options{Penalty: cover, Beneficiary: m.treasury.address}
	quote, err := m.Quote(ctx, terms, calls...)
	if err != nil {
		return nil, err
	}
	for i, leg := range quote.Legs {
		terms.Blocks = append(terms.Blocks, client.BlockRange{ChainID: leg.ChainID, Min: leg.BlockNumber, Max: leg.BlockNumber})
		calls[i].MaxGasPrice = leg.GasPrice.Uint64()
	}
	return m.settle(ctx, m.hot.address, pipeline.Send(terms, calls...))
}

// settle repeats a request until its outcome is known. New transactions could pay twice.
func (m *maker) settle(ctx context.Context, from common.Address, sent *client.Future) (*trade, error) {
	receipt, err := sent.Wait()
	for errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
		time.Sleep(pause)
		receipt, err = m.Promise(ctx, sent.Txs(), sent.Options())
	}
	return &trade{from: from, txs: sent.Txs(), receipt: receipt}, err
}

// follow reads everybody's promises on Quay as they are made. A real maker would move its prices by them.
func (m *maker) follow(ctx context.Context, from promise.Sequence) error {
	quay, _ := m.Network().Chain("quay")
	for receipt, err := range m.Sequenced(ctx, client.SequencedFilter{ChainID: quay.ChainID, From: from}) {
		if err != nil {
			return fmt.Errorf("the feed has ended: %w", err)
		}
		if receipt.Promise.Beneficiary == m.treasury.address {
			m.announced.Store(receipt.Promise.Hash(), true)
		}
	}
	return nil
}

// await waits until a swap is judged, and the feed has shown it.
func (m *maker) await(ctx context.Context, t *trade) (err error) {
	p := &t.receipt.Promise
	if t.verdict, err = m.WaitVerdict(ctx, t.receipt); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(pause) {
		if _, isAnnounced := m.announced.Load(p.Hash()); isAnnounced {
			fmt.Printf("promise %d of epoch %d is %s\n", p.Sequence, t.receipt.Batch.Epoch, t.verdict.Status)
			break
		}
	}
	return ctx.Err()
}
