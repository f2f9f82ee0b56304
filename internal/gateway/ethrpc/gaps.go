package ethrpc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxHeld bounds the transactions of one chain that wait for a gap in their sender's nonces to be filled.
	maxHeld = 4096
	// firstGapPause is the first pause between two checks of a gap. Each further pause is twice as long.
	firstGapPause = 10 * time.Millisecond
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
	// count is the number of held transactions.
	count int
}

// A heldSender has the held transactions of one sender.
type heldSender struct {
	txs map[*heldTx]struct{}
	// changed wakes the sender's goroutine, when a gap may have been filled.
	changed chan struct{}
}

// A heldTx is one transaction that waits in a gapKeeper.
type heldTx struct {
	nonce uint64
	// forward requests the promise again, and does not wait for the answer.
	forward func()
	// forwarded is closed after the call of forward.
	forwarded chan struct{}
}

// hold waits until the sender's nonces before the given one are promised, and then calls forward. It reports false,
// and has not called forward, if ctx ends first or too many transactions are held.
func (k *gapKeeper) hold(ctx context.Context, from common.Address, nonce uint64, forward func()) bool {
	tx := &heldTx{nonce: nonce, forward: forward, forwarded: make(chan struct{})}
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

// add holds a transaction and returns its sender, or returns nil if maxHeld transactions are held.
func (k *gapKeeper) add(from common.Address, tx *heldTx) *heldSender {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.count == maxHeld {
		return nil
	}
	sender := k.senders[from]
	if sender == nil {
		sender = &heldSender{txs: map[*heldTx]struct{}{}, changed: make(chan struct{}, 1)}
		k.senders[from] = sender
		go k.watch(from, sender)
	}
	sender.txs[tx] = struct{}{}
	k.count++
	sender.wake() // The gap may have been filled since the transaction was refused.
	return sender
}

// remove forgets a held transaction, and with the last one its sender. The caller holds k.mu.
func (k *gapKeeper) remove(from common.Address, tx *heldTx) {
	sender := k.senders[from]
	delete(sender.txs, tx)
	k.count--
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
	for pause := firstGapPause; ; {
		select {
		case _, hasTxs := <-sender.changed:
			if !hasTxs {
				return
			}
		case <-time.After(pause):
			pause *= 2
		}
		if next, err := k.nextNonce(from); err == nil {
			k.forwardFrom(from, sender, next)
		}
	}
}

// forwardFrom forwards the sender's transactions that leave no gap after the nonces below next.
func (k *gapKeeper) forwardFrom(from common.Address, sender *heldSender, next uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	byNonce := func(a, b *heldTx) int { return cmp.Compare(a.nonce, b.nonce) }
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
