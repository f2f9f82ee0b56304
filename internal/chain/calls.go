package chain

import (
	"cmp"
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// With no EVM, every address is a plain account: it has no code and no storage, and a call to it is a transfer. The
// methods in this file still check their parameters, so that a caller's mistake does not look like an answer.

// A trialTx is an unsigned transaction that a client asks the chain to try.
type trialTx struct {
	From, To                      *common.Address
	Value, GasPrice, MaxFeePerGas *hexutil.Big
	Data, Input                   *hexutil.Bytes
	AccessList                    types.AccessList
}

// minGas returns the lowest valid gas limit, which is all that the transaction needs.
func (tx *trialTx) minGas() uint64 {
	none := new(hexutil.Bytes)
	data := *cmp.Or(tx.Input, none)
	if len(data) == 0 {
		data = *cmp.Or(tx.Data, none)
	}
	return ethtx.MinGas(data, false, len(tx.AccessList), tx.AccessList.StorageKeys())
}

// maxCost returns the balance that the sender needs. Gas is free if the transaction names no price.
func (tx *trialTx) maxCost() *big.Int {
	zero := new(hexutil.Big)
	cost := new(big.Int).SetUint64(tx.minGas())
	cost.Mul(cost, cmp.Or(tx.MaxFeePerGas, tx.GasPrice, zero).ToInt())
	return cost.Add(cost, cmp.Or(tx.Value, zero).ToInt())
}

// trialMethod returns an RPC method that tries a transaction after a block, and answers with the result of render if
// the transaction would succeed.
func (a *api) trialMethod(render func(*trialTx) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var tx trialTx
		var which *blockTag
		if err := p.Bind(&tx, &which); err != nil {
			return nil, err
		}
		if tx.To == nil {
			return nil, ethtx.ErrCreation
		}
		if _, err := a.resolveShown(ctx, which); err != nil {
			return nil, err
		}
		if cost := tx.maxCost(); tx.From != nil && cost.Sign() > 0 {
			sender, err := a.account(ctx, *tx.From, which)
			if err != nil {
				return nil, err
			}
			if cost.Cmp(sender.Balance.ToBig()) > 0 {
				// Wallets search the error's text for go-ethereum's words.
				return nil, fmt.Errorf("insufficient funds for gas * price + value: %w",
					refusal.InsufficientFunds.Because("the sender has %s wei of %s", sender.Balance.Dec(), cost))
			}
		}
		return render(&tx), nil
	}
}

func callResult(*trialTx) any { return hexutil.Bytes{} }

func gasEstimate(tx *trialTx) any { return hexutil.Uint64(tx.minGas()) }

// accessListResult is the result of eth_createAccessList. A transfer touches nothing that a list would make cheaper.
func accessListResult(tx *trialTx) any {
	return jsonObject{"accessList": append(types.AccessList{}, tx.AccessList...), "gasUsed": gasEstimate(tx)}
}

// code answers eth_getCode.
func (a *api) code(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address common.Address
	var which *blockTag
	if err := p.Bind(&address, &which); err != nil {
		return nil, err
	}
	_, err := a.resolveShown(ctx, which)
	return hexutil.Bytes{}, err
}

// storageAt answers eth_getStorageAt.
func (a *api) storageAt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address common.Address
	var slot math.HexOrDecimal256
	var which *blockTag
	if err := p.Bind(&address, &slot, &which); err != nil {
		return nil, err
	}
	_, err := a.resolveShown(ctx, which)
	return common.Hash{}, err
}
