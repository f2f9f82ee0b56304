package ethrpc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// maxHeld bounds the transactions of one chain that wait for a gap in their sender's nonces to be filled.
	maxHeld = 8192
	// minGapPause and maxGapPause bound the pause between two checks of a gap. It doubles while the sender's next nonce
	// stands still.
	minGapPause, maxGapPause = 2 * time.Millisecond, 256 * time.Millisecond
)

// A gapKeeper holds transactions whose nonce is too high, until the nonces before them are promised. An Ethereum node
// does the same, and wallets that send over several connections rely on it.
//
// Each sender with held transactions has a goroutine. It asks the leader for the sender's next nonce, and forwards the
// transactions that follow without a gap, all at once and in the order of their nonces.
type gapKeeper struct {
	// nextNonce asks the leader for a sender's next nonce.
	nextNonce func(common.Address) (uint64, error)

	mu      sync.Mutex
	senders map[common.Address]*heldSender
	places  sharedPlaces
}

// A heldSender has the held transactions of one sender.
type heldSender struct {
	txs map[*heldTx]struct{}
	// payer is the client of the newest transaction. It pays for the checks that follow a pause.
	payer atomic.Pointer[ratelimit.Client]
	// changed wakes the sender's goroutine, when a gap may have been filled.
	changed chan struct{}
}

// A heldTx is one transaction that waits in a gapKeeper.
type heldTx struct {
	nonce uint64
	// number orders the transactions that have one nonce.
	number uint64
	client *ratelimit.Client
	// forward requests the promise again, and does not wait for the answer.
	forward func()
	// forwarded is closed after the call of forward.
	forwarded chan struct{}
}

// hold waits until the sender's nonces before the given one are promised, and then calls forward. It reports false,
// and has not called forward, if ctx ends first or too many transactions are held.
func (k *gapKeeper) hold(ctx context.Context, from common.Address, nonce, number uint64, forward func()) bool {
	tx := &heldTx{nonce: nonce, number: number, client: ratelimit.Of(ctx), forward: forward, forwarded: make(chan struct{})}
	sender := k.add(from, tx)
	if sender == nil {
		return false
	}
	select {
	case <-tx.forwarded:
		return true
	case <-ctx.Done():
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	_, isHeld := sender.txs[tx]
	if isHeld {
		k.remove(from, tx)
	}
	return !isHeld
}

// add holds a transaction and returns its sender, or returns nil if the client has its share of maxHeld.
func (k *gapKeeper) add(from common.Address, tx *heldTx) *heldSender {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.places.take(tx.client, maxHeld) {
		return nil
	}
	sender := k.senders[from]
	if sender == nil {
		sender = &heldSender{txs: map[*heldTx]struct{}{}, changed: make(chan struct{}, 1)}
		k.senders[from] = sender
		go k.watch(from, sender)
	}
	sender.txs[tx] = struct{}{}
	sender.payer.Store(tx.client)
	sender.wake() // The gap may have been filled since the transaction was refused.
	return sender
}

// remove forgets a held transaction, and with the last one its sender. The caller holds k.mu.
func (k *gapKeeper) remove(from common.Address, tx *heldTx) {
	sender := k.senders[from]
	delete(sender.txs, tx)
	k.places.release(tx.client)
	if len(sender.txs) == 0 {
		delete(k.senders, from)
		close(sender.changed)
	}
}

// notePromise tells the keeper that a sender has got a promise, which may have filled a gap.
func (k *gapKeeper) notePromise(from common.Address) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if sender := k.senders[from]; sender != nil {
		sender.wake()
	}
}

// wake makes the sender's goroutine check for gaps. The caller holds the keeper's lock.
func (s *heldSender) wake() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// watch is a sender's goroutine. It also checks after pauses, because another gateway may fill the gap.
func (k *gapKeeper) watch(from common.Address, sender *heldSender) {
	var lastNext uint64
	for pause := minGapPause; ; {
		select {
		case _, hasTxs := <-sender.changed:
			if !hasTxs {
				return
			}
		case <-time.After(pause):
			pause = min(2*pause, maxGapPause)
			if !sender.payer.Load().ChargeSpare(1) {
				continue
			}
		}
		next, err := k.nextNonce(from)
		if err != nil {
			continue
		}
		if next > lastNext {
			lastNext, pause = next, minGapPause
		}
		k.forwardFrom(from, sender, next)
	}
}

// forwardFrom forwards the sender's transactions that leave no gap after the nonces below next.
func (k *gapKeeper) forwardFrom(from common.Address, sender *heldSender, next uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	byNonce := func(a, b *heldTx) int {
		return cmp.Or(cmp.Compare(a.nonce, b.nonce), cmp.Compare(a.number, b.number))
	}
	for _, tx := range slices.SortedFunc(maps.Keys(sender.txs), byNonce) {
		if tx.nonce > next {
			return
		}
		next = max(next, tx.nonce+1)
		tx.forward()
		close(tx.forwarded)
		k.remove(from, tx)
	}
}
