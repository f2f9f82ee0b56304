package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// A nonceUse is what at most one transaction can have in a block.
type nonceUse struct {
	chain  string
	sender common.Address
	nonce  uint64
}

func (n *Network) nonceOf(tx *types.Transaction) (nonceUse, error) {
	chain, known := n.ChainByID(tx.ChainId().Uint64())
	if !known {
		return nonceUse{}, fmt.Errorf("%w: a transaction is for chain %s", ErrUnknownChain, tx.ChainId())
	}
	sender, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
	if err != nil {
		return nonceUse{}, fmt.Errorf("%w: %w", ErrBadSignature, err)
	}
	return nonceUse{chain.Name, sender, tx.Nonce()}, nil
}

// isSpent reports whether a final block has used a nonce. Call it before blockOf, so that a transaction that is included
// meanwhile is not taken for another.
func (c *Client) isSpent(ctx context.Context, use nonceUse) (bool, error) {
	var next hexutil.Uint64
	err := c.gateways.call(ctx, chainRead(use.chain, "eth_getTransactionCount"), &next, use.sender, "finalized")
	return uint64(next) > use.nonce, err
}

// blockOf returns the block that has a transaction, or 0 if the chain knows of none.
func (c *Client) blockOf(ctx context.Context, chain string, txHash common.Hash) (uint64, error) {
	var included struct{ BlockNumber hexutil.Uint64 }
	accept := func(text json.RawMessage) error {
		included.BlockNumber = 0
		return json.Unmarshal(text, &included)
	}
	err := c.gateways.callOne(ctx, chainRead(chain, "eth_getTransactionReceipt"), accept, txHash)
	return uint64(included.BlockNumber), err
}

// Fates says of each signed transaction whether it has landed in a final block (LegLanded), can never land because another
// has used its nonce there (LegReplaced), or neither yet (LegOpen). It says LegPruned if the nonce is used, and the chain
// no longer knows by which transaction. On a chain that has been removed, one that has not landed is LegMissed.
func (c *Client) Fates(ctx context.Context, txs []*types.Transaction) ([]LegFate, error) {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		return nil, err
	}
	var watch fateWatch
	if err := watch.add(c.Network(), txs); err != nil {
		return nil, err
	}
	if err := watch.refresh(ctx, c); err != nil {
		return nil, err
	}
	return watch.fates, nil
}

// A fateWatch follows transactions until final blocks have used their nonces. Its three lists are parallel.
type fateWatch struct {
	txs   []*types.Transaction
	uses  []nonceUse
	fates []LegFate
	// freeAt has a time at which each nonce was not spent yet, if one is known.
	freeAt map[nonceUse]time.Time
}

func (w *fateWatch) add(n *Network, txs []*types.Transaction) error {
	for _, tx := range txs {
		use, err := n.nonceOf(tx)
		if err != nil {
			return err
		}
		w.txs, w.uses, w.fates = append(w.txs, tx), append(w.uses, use), append(w.fates, LegOpen)
	}
	return nil
}

// refresh looks the open transactions up. A chain that does not answer leaves only its own open.
func (w *fateWatch) refresh(ctx context.Context, c *Client) error {
	failures := map[string]error{} // by chain
	isAsked := map[nonceUse]bool{}
	var last error
	for i, use := range w.uses {
		if w.fates[i] != LegOpen || isAsked[use] || failures[use.chain] != nil {
			continue
		}
		isAsked[use] = true
		if failures[use.chain] = w.refreshNonce(ctx, c, use); failures[use.chain] != nil {
			last = failures[use.chain]
		}
	}
	return last
}

// refreshNonce settles all the transactions with one nonce, or none.
func (w *fateWatch) refreshNonce(ctx context.Context, c *Client, use nonceUse) error {
	asked := time.Now()
	if isSpent, err := c.isSpent(ctx, use); err != nil && c.isRemoved(ctx, use.chain) {
		return w.refreshByRecord(ctx, c, use)
	} else if err != nil {
		return err
	} else if !isSpent {
		if w.freeAt == nil {
			w.freeAt = map[nonceUse]time.Time{}
		}
		w.freeAt[use] = asked
		return nil
	}
	var winner common.Hash
	isPruned := false
	for i := 0; i < len(w.txs) && winner == (common.Hash{}); i++ {
		if w.uses[i] != use {
			continue
		}
		if block, err := c.blockOf(ctx, use.chain, w.txs[i].Hash()); isForgotten(err) {
			isPruned = true
		} else if err != nil {
			return err
		} else if block > 0 {
			winner = w.txs[i].Hash()
		}
	}
	others := LegReplaced
	if winner == (common.Hash{}) && isPruned {
		others = LegPruned
	} else if winner == (common.Hash{}) {
		if err := c.checkHistorySince(ctx, use, w.freeAt[use]); errors.Is(err, errMayBePruned) {
			others = LegPruned
		} else if err != nil {
			return err
		}
	}
	for i, tx := range w.txs {
		if tx.Hash() == winner {
			w.fates[i] = LegLanded
		} else if w.uses[i] == use {
			w.fates[i] = others
		}
	}
	return nil
}

// isRemoved reports whether the chain with that name has been removed. It may fetch the network.
func (c *Client) isRemoved(ctx context.Context, chain string) bool {
	_ = c.refreshNetworkIfStale(ctx) // An old copy must do otherwise.
	return slices.ContainsFunc(c.Network().RemovedChains, func(removed Chain) bool { return removed.Name == chain })
}

// refreshByRecord is refreshNonce for a removed chain, which has no node. A transaction lands only under a promise.
func (w *fateWatch) refreshByRecord(ctx context.Context, c *Client, use nonceUse) error {
	fates := slices.Clone(w.fates)
	for i, tx := range w.txs {
		if w.uses[i] != use {
			continue
		}
		status, err := c.TransactionStatus(ctx, tx.Hash())
		if fates[i] = status.fateOf(tx.Hash()); isForgotten(err) {
			fates[i] = LegPruned
		} else if err != nil {
			return err
		}
	}
	w.fates = fates
	return nil
}

// fateOf returns what the status of a transaction's newest promise, which may be nil, says of that transaction.
func (s *TransactionStatus) fateOf(txHash common.Hash) LegFate {
	if s == nil {
		return LegMissed
	}
	if s.Stage == StageIncluded || s.Stage == StageFinal {
		return LegLanded
	}
	if leg := slices.IndexFunc(s.Promise.Legs, func(leg promise.Leg) bool { return leg.TxHash == txHash }); leg < len(s.Legs) {
		return s.Legs[leg]
	}
	return LegOpen
}
