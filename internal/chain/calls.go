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
	"github.com/ethereum/go-ethereum/params"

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
	Gas                           *hexutil.Uint64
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

// A gasRule returns the gas limit with which a method tries a transaction.
type gasRule func(*trialTx) uint64

// givenGas is the transaction's own gas limit, if it has one.
func givenGas(tx *trialTx) uint64 {
	if tx.Gas == nil {
		return tx.minGas()
	}
	return uint64(*tx.Gas)
}

// cappedGas takes the transaction's gas limit as an upper bound. As in go-ethereum, one that is too low for any
// transaction counts as none.
func cappedGas(tx *trialTx) uint64 {
	if given := givenGas(tx); given >= params.TxGas {
		return min(given, tx.minGas())
	}
	return tx.minGas()
}

// An accountOverride replaces parts of an account for one trial. Its nonce and storage would not affect a transfer.
type accountOverride struct {
	Balance *hexutil.Big
	Code    *hexutil.Bytes
}

// maxCost returns the balance that the sender needs. Gas is free if the transaction names no price.
func (tx *trialTx) maxCost(gas uint64) *big.Int {
	zero := new(hexutil.Big)
	cost := new(big.Int).SetUint64(gas)
	cost.Mul(cost, cmp.Or(tx.MaxFeePerGas, tx.GasPrice, zero).ToInt())
	return cost.Add(cost, cmp.Or(tx.Value, zero).ToInt())
}

// trialMethod returns an RPC method that tries a transaction after a block, and answers with the result of render if
// the transaction would succeed.
func (a *api) trialMethod(gasOf gasRule, render func(*trialTx) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var tx trialTx
		var which *blockTag
		var overrides *map[common.Address]accountOverride
		if err := p.Bind(&tx, &which, &overrides); err != nil {
			return nil, err
		}
		return render(&tx), a.try(ctx, &tx, gasOf(&tx), which, *cmp.Or(overrides, new(map[common.Address]accountOverride)))
	}
}

// try returns the reason why a transaction would fail with that gas limit. Wallets search the error's text for
// go-ethereum's words.
func (a *api) try(
	ctx context.Context, tx *trialTx, gas uint64, which *blockTag, overrides map[common.Address]accountOverride,
) error {
	if tx.To == nil {
		return ethtx.ErrCreation
	}
	if code := overrides[*tx.To].Code; code != nil && len(*code) > 0 {
		return refusal.Unsupported.Because("the state override gives the recipient code")
	}
	if _, err := a.resolveShown(ctx, which); err != nil {
		return err
	}
	if gas < tx.minGas() {
		return fmt.Errorf("intrinsic gas too low: %w",
			refusal.GasTooLow.Because("the gas limit is %d, and the transaction needs %d", gas, tx.minGas()))
	}
	cost := tx.maxCost(gas)
	if tx.From == nil || cost.Sign() == 0 {
		return nil
	}
	balance := overrides[*tx.From].Balance.ToInt()
	if balance == nil {
		sender, err := a.account(ctx, *tx.From, which)
		if err != nil {
			return err
		}
		balance = sender.Balance.ToBig()
	}
	if cost.Cmp(balance) > 0 {
		return fmt.Errorf("insufficient funds for gas * price + value: %w",
			refusal.InsufficientFunds.Because("the sender has %s wei of %s", balance, cost))
	}
	return nil
}

func callResult(*trialTx) any { return hexutil.Bytes{} }

func gasEstimate(tx *trialTx) any { return hexutil.Uint64(tx.minGas()) }

// createAccessList answers eth_createAccessList. Its third parameter is a state override, or the flag with which other
// nodes are asked to optimize the list, and which makes no difference to a transfer.
func (a *api) createAccessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	if len(p) == 3 && (string(p[2]) == "true" || string(p[2]) == "false") {
		p = p[:2]
	}
	return a.trialMethod(givenGas, accessListResult)(ctx, p)
}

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
