package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// A request whose outcome is unknown may still be admitted. If a new request took a free nonce below it, the two would land in the
// wrong order. So a Client gives out no such nonce until that request has its promise, or can get none.

// A heldNonce is the nonce of a leg that this Client has signed, and whose request has ended in ErrOutcomeUnknown.
type heldNonce struct {
	requestID common.Hash
	nonce     uint64
	// last is the last block that the leg accepts. expiry is the request's, or zero.
	last   promise.Leg
	expiry time.Time
	since  time.Time
}

// heldNonces has the heldNonce of each chain and sender. Its zero value is empty.
type heldNonces struct {
	mu   sync.Mutex
	held recent[nonceUse, []heldNonce]
}

// holdNonces notes the legs of a request whose outcome is unknown.
func (c *Client) holdNonces(f *Future) {
	h, id, options := &c.heldNonces, f.request.id(), f.copies.sent.clone()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, tx := range f.request.Txs {
		chain, _ := c.Network().ChainByID(tx.ChainId().Uint64())
		account := nonceUse{chain: chain.Name, sender: f.sender}
		last := promise.Leg{ChainID: chain.ChainID, BlockNumber: options.blocksOn(chain.ChainID).Max}
		held, _ := h.held.get(account)
		h.held.put(account, append(held, heldNonce{id, tx.Nonce(), last, options.ExpiresAt, time.Now()}))
	}
}

// release forgets those of an account's nonces for which isFree holds, and returns the last of the others, if there is any.
func (h *heldNonces) release(account nonceUse, isFree func(heldNonce) bool) (last heldNonce, isHeld bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held, _ := h.held.get(account)
	if held = slices.DeleteFunc(held, isFree); len(held) == 0 {
		h.held.remove(account)
		return last, false
	}
	h.held.put(account, held)
	return held[len(held)-1], true
}

// freeNonce returns the nonce for a new transaction of a sender. It waits while a request of unknown outcome has that or a later one.
func (c *Client) freeNonce(ctx context.Context, chain string, sender common.Address) (uint64, error) {
	account := nonceUse{chain: chain, sender: sender}
	for ; ; rpcclient.Sleep(ctx, replacePause) {
		next, err := c.senderNonce(ctx, chain, sender)
		if err != nil {
			return 0, err
		}
		isSettled := func(held heldNonce) bool {
			_, isUnresolved := c.unresolved.find(held.requestID)
			return held.nonce < next || !isUnresolved
		}
		if _, isHeld := c.heldNonces.release(account, isSettled); !isHeld {
			return next, nil
		}
		slots, _ := c.Slots(ctx) // Without them, this machine's clock must do.
		held, isHeld := c.heldNonces.release(account, func(held heldNonce) bool { return held.isOver(c.Network(), slots) })
		if !isHeld {
			return c.senderNonce(ctx, chain, sender) // The request may have been admitted just before its end.
		}
		if time.Since(held.since) > replaceTimeout {
			return 0, fmt.Errorf("%w: a request of unknown outcome has nonce %d on %s, and may still be admitted; repeat or cancel it first",
				ErrNonceTooHigh, held.nonce, chain)
		}
	}
}

// isOver reports whether the limits of the leg's request have passed.
func (h *heldNonce) isOver(n *Network, slots []Slot) bool {
	now := time.Now()
	if i := slices.IndexFunc(slots, func(s Slot) bool { return s.ChainID == h.last.ChainID }); i >= 0 {
		now = slots[i].Time
	}
	return !h.expiry.IsZero() && now.After(h.expiry) || h.last.BlockNumber <= maxBlocks && now.After(n.Seal(h.last))
}
