package client

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// HasReverted reports whether a leg is in a block, and has reverted or run out of gas there. Such a leg keeps its promise,
// but pays only its fee. Only a leg on an EVM chain can revert.
func (c *Client) HasReverted(ctx context.Context, leg promise.Leg) (bool, error) {
	chain, _ := c.Network().ChainByID(leg.ChainID)
	if !chain.EVM {
		return false, nil
	}
	var included *struct{ Status hexutil.Uint64 }
	accept := func(text json.RawMessage) error { return json.Unmarshal(text, &included) }
	err := c.gateways.callOne(ctx, chainRead(chain.Name, "eth_getTransactionReceipt"), accept, leg.TxHash)
	return err == nil && included != nil && included.Status == 0, err
}
