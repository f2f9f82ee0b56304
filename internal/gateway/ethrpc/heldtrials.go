package ethrpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A wallet cannot send a transaction while its estimate waits for a block. That may take longer than the book lets the
// wallet's next transaction wait for the nonce. The gateway has then caused the gap, and so makes up for it.

const (
	// walletDelay is how long a wallet may take from an estimate to its send.
	walletDelay = 2 * time.Second
	// maxHold is how long after its arrival a send may be forwarded again. Wallets give up after 10 s.
	maxHold = 8 * time.Second
)

// heldTrials knows the senders whose trials wait for a block, or did within walletDelay. Its zero value is empty.
type heldTrials struct {
	mu       sync.Mutex
	bySender map[common.Address]heldSender
}

type heldSender struct {
	trials int
	block  promise.BlockNumber
}

// add notes a trial that waits for a block. Call end once it has stopped waiting.
func (h *heldTrials) add(sender common.Address, block promise.BlockNumber) (end func()) {
	h.change(sender, 1, block)
	return func() { time.AfterFunc(walletDelay, func() { h.change(sender, -1, block) }) }
}

func (h *heldTrials) change(sender common.Address, trials int, block promise.BlockNumber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bySender == nil {
		h.bySender = map[common.Address]heldSender{}
	}
	if held := h.bySender[sender]; held.trials+trials == 0 {
		delete(h.bySender, sender)
	} else {
		h.bySender[sender] = heldSender{held.trials + trials, max(held.block, block)}
	}
}

// blockOf returns the last block for which the sender is held, or 0.
func (h *heldTrials) blockOf(sender common.Address) promise.BlockNumber {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bySender[sender].block
}

// forward asks for a wallet's promise. If the nonce leaves a gap while a trial of the sender is held, it asks once more
// when that trial goes on.
func (e *endpoint) forward(ctx context.Context, request *protocol.Request, done func(*promise.Receipt, error)) {
	if !e.isEVM() {
		e.backend.Promise(ctx, request, done)
		return
	}
	unsent, latest := *request, time.Now().Add(maxHold)
	e.backend.Promise(ctx, request, func(receipt *promise.Receipt, err error) {
		if !errors.Is(err, refusal.NonceTooHigh) {
			done(receipt, err)
			return
		}
		go func() {
			if !e.awaitHeldTrials(ctx, request.Txs[0].From, latest) {
				done(nil, err)
				return
			}
			unsent.Txs = slices.Clone(unsent.Txs)
			e.backend.Promise(ctx, &unsent, done)
		}()
	})
}

// awaitHeldTrials reports whether the sender had a trial that was held, and whose block is shown by the time latest.
func (e *endpoint) awaitHeldTrials(ctx context.Context, sender common.Address, latest time.Time) bool {
	block := e.held.blockOf(sender)
	if block == 0 || time.UnixMilli(e.sealMs(block)).After(latest) {
		return false
	}
	ctx, cancel := context.WithDeadline(ctx, latest)
	defer cancel()
	return e.awaitPromisedBlock(ctx, block) == nil && ctx.Err() == nil
}
