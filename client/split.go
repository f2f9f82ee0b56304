package client

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// ReportSplit reports that a bound transaction is in a final block without its bundle, or on other terms, and returns
// once the penalty is paid. The error is ErrNoSplit if the record does not show that. other may be nil, unless the only
// flaw of the transaction's promise is that it has other in place of one of the bundle's legs.
func (c *Client) ReportSplit(ctx context.Context, bundle *promise.Bundle, tx, other *types.Transaction) error {
	chain, known := c.Network().ChainByID(tx.ChainId().Uint64())
	if !known {
		return fmt.Errorf("%w: the transaction is for chain %s", ErrUnknownChain, tx.ChainId())
	}
	var included *struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	accept := func(text json.RawMessage) error { return json.Unmarshal(text, &included) }
	if err := c.gateways.callOne(ctx, chainRead(chain.Name, "eth_getTransactionReceipt"), accept, tx.Hash()); err != nil {
		return err
	}
	if included == nil {
		return fmt.Errorf("%w: transaction %s is in no block of %s", ErrNoSplit, tx.Hash(), chain.Name)
	}
	split := map[string]any{
		"bundle": hexutil.Bytes(bundle.AppendPacked(nil)), "blockNumber": included.BlockNumber, "position": included.TransactionIndex,
	}
	for name, tx := range map[string]*types.Transaction{"tx": tx, "otherTx": other} {
		if tx == nil {
			continue
		}
		raw, err := tx.MarshalBinary()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		split[name] = hexutil.Bytes(raw)
	}
	return c.nodes.write(ctx, nil, "keelhaul_reportSplit", split)
}
