package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// ReportSplit reports that a bound transaction is in a final block without its bundle, or on other terms, and returns
// once the penalty is paid. The error is ErrNoSplit if the record does not show that. other may be nil, unless the only
// flaw of the transaction's promise is that it has other in place of one of the bundle's legs.
func (c *Client) ReportSplit(ctx context.Context, bundle *promise.Bundle, tx, other *types.Transaction) error {
	return c.ReportLostSplit(ctx, bundle, tx, other, nil)
}

// ReportLostSplit is ReportSplit for a transaction whose promise an override of the sequencers has lost. missing is a leg of
// the bundle that has not landed, and replacement the transaction in a final block that has taken its nonce.
func (c *Client) ReportLostSplit(ctx context.Context, bundle *promise.Bundle, tx, missing, replacement *types.Transaction) error {
	split, err := c.locate(ctx, tx)
	if err != nil {
		return err
	}
	split["bundle"] = hexutil.Bytes(bundle.AppendPacked(nil))
	if missing != nil {
		if split["otherTx"], err = rawOf(missing); err != nil {
			return err
		}
	}
	if replacement != nil {
		if split["replacement"], err = c.locate(ctx, replacement); err != nil {
			return err
		}
	}
	return c.nodes.write(ctx, nil, "keelhaul_reportSplit", split)
}

// locate returns a transaction with its position, as a report has them.
func (c *Client) locate(ctx context.Context, tx *types.Transaction) (map[string]any, error) {
	chain, known := c.Network().ChainByID(tx.ChainId().Uint64())
	if !known {
		return nil, fmt.Errorf("%w: the transaction is for chain %s", ErrUnknownChain, tx.ChainId())
	}
	raw, err := rawOf(tx)
	if err != nil {
		return nil, err
	}
	var included *struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	accept := func(text json.RawMessage) error { return json.Unmarshal(text, &included) }
	err = c.gateways.callOne(ctx, chainRead(chain.Name, "eth_getTransactionReceipt"), accept, tx.Hash())
	if err != nil && !errors.Is(err, ErrPruned) {
		return nil, err
	} else if included != nil {
		return map[string]any{"tx": raw, "blockNumber": included.BlockNumber, "position": included.TransactionIndex}, nil
	}
	// An archive has a transaction's promise for longer than its chain has the block.
	status, errOfStatus := c.TransactionStatus(ctx, tx.Hash())
	if errOfStatus != nil && !errors.Is(errOfStatus, ErrPruned) {
		return nil, errOfStatus
	} else if status == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: transaction %s is in no block of %s", ErrNoSplit, tx.Hash(), chain.Name))
	}
	legs := status.Promise.Legs
	leg := legs[slices.IndexFunc(legs, func(leg promise.Leg) bool { return leg.TxHash == tx.Hash() })]
	return map[string]any{"tx": raw, "blockNumber": hexutil.Uint64(leg.BlockNumber), "position": hexutil.Uint64(leg.Position)}, nil
}

func rawOf(tx *types.Transaction) (hexutil.Bytes, error) {
	raw, err := tx.MarshalBinary()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return raw, nil
}
