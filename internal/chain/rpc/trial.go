package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// This file answers eth_call, eth_estimateGas and eth_createAccessList. With no EVM, each is the trial of a transfer.
// A trial passes through the same checks as a transaction that is sent, so it gets the refusal that the transaction
// would get. As at Ethereum's nodes, its type and its nonce are ignored, and its gas is free if it names no price.

// A trialTx is an unsigned transaction that a client asks the chain to try.
type trialTx struct {
	From                                         common.Address
	To                                           *common.Address
	ChainID, Value                               *hexutil.Big
	GasPrice, MaxFeePerGas, MaxPriorityFeePerGas *hexutil.Big
	Gas                                          *hexutil.Uint64
	Nonce                                        *hexutil.Uint64
	Data, Input                                  *hexutil.Bytes
	AccessList                                   types.AccessList
	// These belong to types of transaction that the chains do not take.
	AuthorizationList, BlobVersionedHashes, Blobs, MaxFeePerBlobGas *json.RawMessage
}

func (tx *trialTx) UnmarshalJSON(encoded []byte) error {
	type fields trialTx
	// A sender that is null is the zero address, like one that is missing.
	return json.Unmarshal(encoded, &struct {
		*fields
		From *common.Address
	}{(*fields)(tx), &tx.From})
}

// checkFields refuses fields that contradict each other, or that no transaction on this chain can have.
func (tx *trialTx) checkFields(chainID uint64) error {
	switch {
	case tx.AuthorizationList != nil:
		return refusal.Malformed.Because("transaction type not supported: the chains take no authorizationList")
	case cmp.Or(tx.BlobVersionedHashes, tx.Blobs, tx.MaxFeePerBlobGas) != nil:
		return refusal.Malformed.Because("transaction type not supported: the chains take no blobs")
	case tx.GasPrice != nil && cmp.Or(tx.MaxFeePerGas, tx.MaxPriorityFeePerGas) != nil:
		return refusal.Malformed.Because("give either gasPrice, or maxFeePerGas and maxPriorityFeePerGas")
	case tx.ChainID != nil && tx.ChainID.ToInt().Cmp(new(big.Int).SetUint64(chainID)) != 0:
		return refusal.UnknownChain.Because("the chainId is %s, and this is chain %d", tx.ChainID.ToInt(), chainID)
	}
	return nil
}

func bytesOf(field *hexutil.Bytes) []byte { return *cmp.Or(field, new(hexutil.Bytes)) }

func amountOf(field *hexutil.Big) *big.Int { return cmp.Or(field, new(hexutil.Big)).ToInt() }

func (tx *trialTx) callData() []byte {
	if input := bytesOf(tx.Input); len(input) > 0 {
		return input
	}
	return bytesOf(tx.Data)
}

// minGas returns the lowest valid gas limit, which is all that the transaction needs.
func (tx *trialTx) minGas() uint64 {
	return ethtx.MinGas(tx.callData(), tx.To == nil, len(tx.AccessList), tx.AccessList.StorageKeys())
}

// asSent returns the transaction as a gateway would read it once it is signed.
func (tx *trialTx) asSent(chainID uint64) (*ethtx.Tx, error) {
	sent := &types.DynamicFeeTx{
		ChainID:    new(big.Int).SetUint64(chainID),
		Nonce:      uint64(*cmp.Or(tx.Nonce, new(hexutil.Uint64))),
		GasFeeCap:  amountOf(cmp.Or(tx.MaxFeePerGas, tx.GasPrice)),
		Gas:        uint64(*cmp.Or(tx.Gas, new(hexutil.Uint64(tx.minGas())))),
		To:         tx.To,
		Value:      amountOf(tx.Value),
		Data:       tx.callData(),
		AccessList: tx.AccessList,
		R:          math.MaxBig256, // Only the size of the signature matters.
		S:          math.MaxBig256,
	}
	sent.GasTipCap = sent.GasFeeCap // The wallet will choose what the trial leaves out so that it fits the rest.
	if tx.MaxFeePerGas != nil && tx.MaxPriorityFeePerGas != nil {
		sent.GasTipCap = amountOf(tx.MaxPriorityFeePerGas)
	}
	raw, err := types.NewTx(sent).MarshalBinary()
	if err != nil {
		return nil, err
	}
	parsed := new(ethtx.Tx)
	return parsed, parsed.Parse(raw)
}

// A trial holds the parameters of a method that tries a transaction.
type trial struct {
	tx       trialTx
	after    *blockTag
	accounts map[common.Address]accountOverride
	block    blockOverride
}

// An accountOverride replaces parts of an account for one trial. Its nonce and storage would not affect a transfer.
type accountOverride struct {
	Balance *hexutil.Big
	Code    *hexutil.Bytes
}

// A blockOverride replaces parts of the block for one trial. Only the base fee affects a transfer.
type blockOverride struct{ BaseFeePerGas *hexutil.Uint64 }

// trialMethod returns an RPC method that tries a transaction. prepare may change the transaction first, and returns the
// result for the case that it succeeds.
func (a *api) trialMethod(prepare func(*trialTx) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var t trial
		if err := p.Bind(&t.tx, &t.after, new(&t.accounts), new(&t.block)); err != nil {
			return nil, err
		}
		result := prepare(&t.tx)
		return result, apitypes.WithGethMessage(a.try(ctx, &t))
	}
}

// try returns the reason why a transaction would be refused on a simulated chain.
func (a *api) try(ctx context.Context, t *trial) error {
	tx, err := a.checkAsSent(t)
	if err != nil {
		return err
	}
	if len(bytesOf(t.accounts[tx.To].Code)) > 0 {
		return refusal.Unsupported.Because("the state override gives the recipient code")
	}
	cost := tx.MaxCost()
	return a.checkFunds(ctx, t, cost.ToBig())
}

// checkAsSent returns a trial's transaction, or the refusal that it would get from any sender at any time.
func (a *api) checkAsSent(t *trial) (*ethtx.Tx, error) {
	if err := t.tx.checkFields(a.rules.ChainID); err != nil {
		return nil, err
	}
	tx, err := t.tx.asSent(a.rules.ChainID)
	if err != nil {
		return nil, err
	}
	g := a.currentRules()
	rules := g.Chains[a.history.Chain]
	rules.BaseFee = uint64(*cmp.Or(t.block.BaseFeePerGas, new(hexutil.Uint64(rules.BaseFee))))
	if tx.FeeCap.IsZero() {
		rules.BaseFee = 0
	}
	if err := tx.CheckFor(&rules); err != nil {
		return nil, err
	}
	gas, bytes := tx.Gas, uint64(len(tx.Raw))
	if !rules.IsEVM() { // Tools give a call far more gas than it needs.
		gas = t.tx.minGas()
	}
	switch {
	case payments.IsWithdrawal(&rules, tx):
	case tx.To == payments.DepositVault:
		return nil, errBadRecipient("the deposit vault takes only what keelhaul withdraw and keelhaul collateral deposit send")
	case payments.DestroysEther(g, &rules, tx):
		return nil, errBadRecipient("nobody could ever spend ether at the recipient's address")
	case !rules.Holds(gas, bytes, 1):
		return nil, refusal.BlockFull.Because("the transaction needs %d gas and %d bytes, and a block has %d and %d",
			gas, bytes, rules.GasLimit, rules.ByteLimit())
	case !rules.IsEVM() && gas > g.RecipientShare(&rules):
		return nil, refusal.AccountBusy.Because("the transaction needs %d gas, and a recipient's share of a block is %d",
			gas, g.RecipientShare(&rules))
	}
	return tx, nil
}

func errBadRecipient(detail string) error {
	return &refusal.Error{Reason: refusal.Unsupported, Detail: detail, OmitsAdvice: true}
}

// checkFunds refuses a trial whose block is not shown, or whose sender cannot pay cost after that block.
func (a *api) checkFunds(ctx context.Context, t *trial, cost *big.Int) error {
	if _, err := a.resolveShown(ctx, t.after); err != nil || cost.Sign() == 0 {
		return err
	}
	balance := t.accounts[t.tx.From].Balance.ToInt()
	if balance == nil {
		sender, err := a.account(ctx, t.tx.From, t.after)
		if err != nil {
			return err
		}
		balance = sender.Balance.ToBig()
	}
	if cost.Cmp(balance) > 0 {
		return refusal.InsufficientFunds.Because("the sender has %s wei of %s", balance, cost)
	}
	return nil
}

// prepareCall prepares eth_call. Tools give a call more gas than a transaction may have, so the limit is only lowered.
func prepareCall(tx *trialTx) any {
	if tx.Gas != nil {
		*tx.Gas = min(*tx.Gas, ethtx.MaxGas)
	}
	return hexutil.Bytes{}
}

// prepareEstimate prepares eth_estimateGas, for which the gas limit is an upper bound. As in go-ethereum, one that is too
// low for any transaction counts as none.
func prepareEstimate(tx *trialTx) any {
	needed := hexutil.Uint64(tx.minGas())
	if tx.Gas == nil || uint64(*tx.Gas) < params.TxGas || *tx.Gas > needed {
		tx.Gas = &needed
	}
	return needed
}

// prepareAccessList prepares eth_createAccessList. A transfer touches only its sender and its recipient, which need no
// entry. So the result is the given list without those two.
func prepareAccessList(tx *trialTx) any {
	prepareCall(tx)
	tx.AccessList = slices.DeleteFunc(append(types.AccessList{}, tx.AccessList...), func(entry types.AccessTuple) bool {
		return entry.Address == tx.From || (tx.To != nil && entry.Address == *tx.To)
	})
	return jsonObject{"accessList": tx.AccessList, "gasUsed": hexutil.Uint64(tx.minGas())}
}

// createAccessList answers eth_createAccessList.
func (a *api) createAccessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	return a.trialMethod(prepareAccessList)(ctx, apitypes.WithoutOptimizeFlag(p))
}
