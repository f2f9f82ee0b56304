package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// This file holds what a Client does about requests whose outcome it has not learned.

// maxUnresolved is how many such requests a Client is sure to remember: those of four full pipelines.
const maxUnresolved = 4 * maxQueued

// A requestSet holds at least the latest maxUnresolved request IDs that were added. Its zero value is empty.
type requestSet struct {
	mu           sync.Mutex
	newer, older map[common.Hash]bool
}

func (s *requestSet) add(id common.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) == maxUnresolved {
		s.newer, s.older = map[common.Hash]bool{}, s.newer
	}
	s.newer[id] = true
}

func (s *requestSet) has(id common.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newer[id] || s.older[id]
}

// explainSpentNonce returns the error of a request whose call ended in ErrNonceTooLow. That refusal does not say whose
// transaction has the nonce, and it may be the request's own. If another transaction has only been promised the nonce,
// that promise may break and free the nonce for a copy of the request. So if a gateway may hold a copy,
// explainSpentNonce waits until the other transaction is final.
func (c *Client) explainSpentNonce(ctx context.Context, txs []*types.Transaction, call *rpcCall) error {
	refusal, _ := errors.AsType[*Error](call.err)
	for {
		replaced, err := c.isReplaced(ctx, txs)
		switch {
		case errors.Is(err, ErrAlreadyIncluded):
			return err
		case err != nil:
			return fmt.Errorf("%w: a nonce is taken, and the chain has not shown by which transaction (%v); send the "+
				"same request again", ErrOutcomeUnknown, err)
		case replaced:
			return refusal
		case !call.mayHaveRun:
			refusal.Message = "nonce_too_low: that nonce is promised already; if you sent these transactions before, " +
				"with another salt, they are the ones that have it, so do not repeat the payment"
			return refusal
		}
		rpcclient.Sleep(ctx, recordPollInterval)
	}
}

// isReplaced reports whether another transaction has used the nonce of one of txs in a final block. It returns
// ErrAlreadyIncluded if one of txs is in a block.
func (c *Client) isReplaced(ctx context.Context, txs []*types.Transaction) (replaced bool, err error) {
	for i, tx := range txs {
		chain, known := c.Network().ChainByID(tx.ChainId().Uint64())
		if !known {
			return false, ErrUnknownChain
		}
		sender, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
		if err != nil {
			return false, err
		}
		// The nonce is read first, so that a transaction that is included meanwhile is not taken for another.
		var finalNonce hexutil.Uint64
		err = c.gateways.call(ctx, chainRead(chain.Name, "eth_getTransactionCount"), &finalNonce, sender, "finalized")
		if err != nil {
			return false, err
		}
		var included *struct{ BlockNumber hexutil.Uint64 }
		accept := func(text json.RawMessage) error { return json.Unmarshal(text, &included) }
		err = c.gateways.callOne(ctx, chainRead(chain.Name, "eth_getTransactionReceipt"), accept, tx.Hash())
		if err != nil {
			return false, err
		}
		if included != nil {
			return false, fmt.Errorf("%w: transaction %d of the request, %s, is in block %d of %s; do not repeat it",
				ErrAlreadyIncluded, i, tx.Hash(), included.BlockNumber, chain.Name)
		}
		replaced = replaced || uint64(finalNonce) > tx.Nonce()
	}
	return replaced, nil
}
