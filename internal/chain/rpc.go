package chain

import (
	"context"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// api answers Ethereum's JSON-RPC. It visits the event loop only for an account and for eth_syncing, and does the
// rest beside it.
type api struct {
	rules     *genesis.Chain
	history   *history
	chain     *Chain
	onLoop    func(context.Context, func()) error
	published func() *progress
}

func (a *api) methods() jsonrpc.Methods {
	constant := func(result any) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result, nil }
	}
	return jsonrpc.Methods{
		"eth_chainId":              constant(hexutil.Uint64(a.rules.ChainID)),
		"net_version":              constant(strconv.FormatUint(a.rules.ChainID, 10)),
		"web3_clientVersion":       constant("keelhaul/" + a.rules.Name),
		"eth_gasPrice":             a.suggestion(a.rules.BaseFee),
		"eth_maxPriorityFeePerGas": a.suggestion(0),
		// With no EVM, every address is a plain account.
		"eth_getCode": constant(hexutil.Bytes{}),
		"eth_call":    constant(hexutil.Bytes{}),
		"eth_getLogs": constant([]types.Log{}),

		"eth_syncing":               a.syncing,
		"eth_blockNumber":           a.blockNumber,
		"eth_getBlockByNumber":      a.blockByNumber,
		"eth_getBlockByHash":        a.blockByHash,
		"eth_getBalance":            a.account(func(a accounts.Account) any { return (*hexutil.U256)(&a.Balance) }),
		"eth_getTransactionCount":   a.account(func(a accounts.Account) any { return hexutil.Uint64(a.Nonce) }),
		"eth_getTransactionByHash":  a.byHash(func(tx *landed) any { return tx.transaction(a.rules) }),
		"eth_getTransactionReceipt": a.byHash(func(tx *landed) any { return tx.receipt(a.rules) }),
		"eth_feeHistory":            a.feeHistory,
		"eth_estimateGas":           estimateGas,
	}
}

// read runs f on the event loop, unless the state may be wrong.
func (a *api) read(ctx context.Context, f func(*State)) error {
	trusted := false
	err := a.onLoop(ctx, func() {
		if s := a.chain.State(); s != nil {
			trusted = true
			f(s)
		}
	})
	if err != nil || !trusted {
		return a.errUntrusted()
	}
	return nil
}

func (a *api) errUntrusted() error {
	return refusal.Unavailable.Because("%s has not been checked against settlement yet", a.rules.Name)
}

type tips struct{ latest, final promise.BlockNumber }

func (a *api) tips() (tips, error) {
	p := a.published()
	if !p.trusted {
		return tips{}, a.errUntrusted()
	}
	return tips{p.sealed, p.final}, nil
}

// A tag names a block.
type tag struct {
	name   string // empty for a number
	number promise.BlockNumber
}

func (t *tag) UnmarshalText(text []byte) (err error) {
	switch name := string(text); name {
	case "latest", "pending", "finalized", "safe", "earliest":
		t.name = name
	default:
		var number uint64
		number, err = hexutil.DecodeUint64(name)
		t.number = promise.BlockNumber(number)
	}
	return err
}

// at resolves a tag, which is latest if nil. Legs are private until they land, so there is no pending block.
func (t *tag) at(tips tips) promise.BlockNumber {
	switch {
	case t == nil || t.name == "latest" || t.name == "pending":
		return tips.latest
	case t.name == "finalized" || t.name == "safe":
		return tips.final
	}
	return t.number
}

func (a *api) syncing(ctx context.Context, _ jsonrpc.Params) (any, error) {
	var progress any = false
	err := a.onLoop(ctx, func() {
		if c := a.chain; !c.Ready() {
			head := c.state.head().Header.Number
			progress = map[string]hexutil.Uint64{"startingBlock": 0, "currentBlock": hexutil.Uint64(head), "highestBlock": hexutil.Uint64(max(head, c.finality.accepted))}
		}
	})
	if err != nil {
		return nil, err
	}
	return progress, nil
}

func (a *api) blockNumber(_ context.Context, _ jsonrpc.Params) (any, error) {
	t, err := a.tips()
	return hexutil.Uint64(t.latest), err
}

func (a *api) blockByNumber(ctx context.Context, p jsonrpc.Params) (any, error) {
	var which tag
	var full *bool
	if err := p.Bind(&which, &full); err != nil {
		return nil, err
	}
	t, err := a.tips()
	if err == nil && which.name == "earliest" {
		which.number, err = a.history.oldest()
	}
	if err != nil || which.at(t) > t.latest {
		return nil, err
	}
	e, err := a.history.block(which.at(t))
	if err != nil {
		return nil, err
	}
	return a.block(ctx, e, full != nil && *full)
}

func (a *api) blockByHash(ctx context.Context, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	var full *bool
	if err := p.Bind(&hash, &full); err != nil {
		return nil, err
	}
	e, _, err := a.locate(hash)
	if err == nil && e == nil {
		e, err = a.history.block(0) // the one block that is in no record
	}
	if err != nil || e.hash != hash {
		return nil, err
	}
	return a.block(ctx, e, full != nil && *full)
}

// locate returns the durable block that the index names for a hash, or nil. A hash that the index has forgotten
// cannot be told from one that never landed.
func (a *api) locate(hash common.Hash) (e *entry, position promise.Position, err error) {
	t, err := a.tips()
	if err != nil {
		return nil, 0, err
	}
	p, found, err := a.history.find(hash)
	if err != nil || !found || p.block > t.latest {
		return nil, 0, err
	}
	e, err = a.history.block(p.block)
	return e, p.position, err
}

func (a *api) byHash(render func(*landed) any) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		var hash common.Hash
		if err := p.Bind(&hash); err != nil {
			return nil, err
		}
		e, position, err := a.locate(hash)
		if e == nil {
			return nil, err
		}
		for tx, err := range a.transactions(e, position, position) {
			if err != nil {
				return nil, err
			} else if tx.Hash == hash {
				return render(tx), nil
			}
		}
		return nil, nil
	}
}

func (a *api) account(render func(accounts.Account) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var address common.Address
		var which *tag
		if err := p.Bind(&address, &which); err != nil {
			return nil, err
		}
		var number, latest promise.BlockNumber
		var account func() accounts.Account
		err := a.read(ctx, func(s *State) {
			number, latest = which.at(tips{s.durable, s.final}), s.durable
			account = s.accountAt(address, number)
		})
		switch {
		case err != nil:
			return nil, err
		case number > latest:
			return nil, refusal.Malformed.Because("block %d is not sealed; the latest is %d", number, latest)
		case account == nil:
			return nil, refusal.Pruned.Because("the accounts of block %d; they are kept from the finalized block on", number)
		}
		return render(account()), nil
	}
}
