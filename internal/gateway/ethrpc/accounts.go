package ethrpc

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// The book knows an account after all open promises. But a leader that does not hear a chain learns of a missed leg only from
// settlement, after the chain has shown its block. So for a chain that gets no promises, the book's answer is checked.

const (
	// maxWaitForBook is how long a read waits for the book to learn of a shown block. It is below the 2 s after which a client
	// leaves a silent gateway.
	maxWaitForBook = 1500 * time.Millisecond
)

// An accountField is a part of an account, and the ways to read it.
type accountField[T comparable] struct {
	address common.Address
	askBook func() (T, error)
	// shownMethod reads it from the chain after a block. heldMethod, if there is one, reads it after all legs that are there.
	shownMethod, heldMethod string
}

func (e *endpoint) pendingNonce(ctx context.Context, address common.Address) (hexutil.Uint64, error) {
	return accountField[hexutil.Uint64]{address, func() (hexutil.Uint64, error) {
		nonce, err := e.backend.Nonce(ctx, e.chain, address)
		return hexutil.Uint64(nonce), err
	}, "eth_getTransactionCount", "keelhaul_getHeldNonce"}.read(ctx, e)
}

func (e *endpoint) pendingBalance(ctx context.Context, address common.Address) (hexutil.U256, error) {
	return accountField[hexutil.U256]{address, func() (hexutil.U256, error) {
		balance, err := e.backend.Balance(ctx, e.chain, address)
		if err != nil {
			return hexutil.U256{}, err
		}
		return hexutil.U256(*balance), nil
	}, "eth_getBalance", ""}.read(ctx, e)
}

// read returns the field after all open promises, without any leg that the chain has shown as missed.
func (f accountField[T]) read(ctx context.Context, e *endpoint) (T, error) {
	answer, err := f.askBook()
	if err != nil || !e.backend.IsClosed(e.chain) {
		return answer, err
	}
	answer, unchecked := f.checkAtChain(ctx, e, answer)
	if unchecked == 0 {
		return answer, nil
	}
	for deadline := time.Now().Add(maxWaitForBook); e.backend.FinalInBook(e.chain) < unchecked; {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return answer, refusal.Unavailable.Because("a leg may have missed block %d, of which the sequencers have yet to hear", unchecked)
		}
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, minPollInterval) })
	}
	return f.askBook()
}

// checkAtChain confirms or corrects an answer of the book. If it can do neither, it also returns the shown block that the
// book must know first. A silent chain shows no miss.
func (f accountField[T]) checkAtChain(ctx context.Context, e *endpoint, answer T) (_ T, unchecked promise.BlockNumber) {
	ctx, cancel := context.WithTimeout(ctx, stallDelay/2)
	defer cancel()
	var shown hexutil.Uint64
	if e.read(ctx, callTimeout, &shown, "eth_blockNumber") != nil {
		return answer, 0
	}
	promised, err := e.backend.CommitCursor(ctx, e.chain)
	var ofChain T
	if e.read(ctx, callTimeout, &ofChain, f.shownMethod, f.address, shown) == nil {
		allAreShown := err == nil && 0 < promised.Block && promised.Block <= promise.BlockNumber(shown)
		if allAreShown || ofChain == answer {
			return ofChain, 0
		}
	}
	if f.heldMethod != "" && e.read(ctx, callTimeout, &ofChain, f.heldMethod, f.address) == nil && ofChain == answer {
		return answer, 0
	}
	return answer, promise.BlockNumber(shown)
}
