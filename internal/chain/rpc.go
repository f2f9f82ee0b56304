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

// api answers Ethereum's JSON-RPC. Only the reads of accounts and eth_syncing run on the event loop. All other methods
// use the history and the published progress, so they cannot delay legs or seals.
type api struct {
	rules     *genesis.Chain
	history   *history
	chain     *Chain
	onLoop    func(context.Context, func()) error // runs a function on the event loop, and waits for it
	published func() *progress                    // returns the progress that the event loop last published
}

func (a *api) methods() jsonrpc.Methods {
	constant := func(result any) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result, nil }
	}
	balance := func(account accounts.Account) any { return (*hexutil.U256)(&account.Balance) }
	nonce := func(account accounts.Account) any { return hexutil.Uint64(account.Nonce) }
	return jsonrpc.Methods{
		"eth_chainId":              constant(hexutil.Uint64(a.rules.ChainID)),
		"net_version":              constant(strconv.FormatUint(a.rules.ChainID, 10)),
		"web3_clientVersion":       constant("keelhaul/" + a.rules.Name),
		"eth_gasPrice":             a.gasPriceMethod(a.rules.BaseFee),
		"eth_maxPriorityFeePerGas": a.gasPriceMethod(0),
		// With no EVM, every address is a plain account.
		"eth_getCode": constant(hexutil.Bytes{}),
		"eth_call":    constant(hexutil.Bytes{}),
		"eth_getLogs": constant([]types.Log{}),

		"eth_syncing":               a.syncing,
		"eth_blockNumber":           a.blockNumber,
		"eth_getBlockByNumber":      a.blockByNumber,
		"eth_getBlockByHash":        a.blockByHash,
		"eth_getBalance":            a.accountMethod(balance),
		"eth_getTransactionCount":   a.accountMethod(nonce),
		"eth_getTransactionByHash":  a.transactionMethod(func(tx *includedTx) any { return tx.toRPC(a.rules) }),
		"eth_getTransactionReceipt": a.transactionMethod(func(tx *includedTx) any { return tx.ethReceipt(a.rules) }),
		"eth_feeHistory":            a.feeHistory,
		"eth_estimateGas":           estimateGas,
	}
}

// readState runs f on the event loop. It returns a refusal instead if the chain has not caught up since it started.
func (a *api) readState(ctx context.Context, f func(*State)) error {
	caughtUp := false
	err := a.onLoop(ctx, func() {
		if caughtUp = a.chain.caughtUp; caughtUp {
			f(a.chain.state)
		}
	})
	if err != nil || !caughtUp {
		return a.errCatchingUp()
	}
	return nil
}

func (a *api) errCatchingUp() error {
	return refusal.Unavailable.Because("%s is catching up with settlement and the sequencers", a.rules.Name)
}

// heads holds the numbers of the last shown block and the last final block.
type heads struct{ latest, final promise.BlockNumber }

// heads returns the published heads, or a refusal if the chain has not caught up since it started.
func (a *api) heads() (heads, error) {
	p := a.published()
	if !p.caughtUp {
		return heads{}, a.errCatchingUp()
	}
	return heads{p.shown, p.final}, nil
}

// A blockTag is an RPC parameter that selects a block, by a name such as "latest" or by number.
type blockTag struct {
	name   string // empty for a number
	number promise.BlockNumber
}

func (t *blockTag) UnmarshalText(text []byte) (err error) {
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

// resolve returns the number of the block that the tag selects. A nil tag means "latest". So does "pending", because
// legs are private until their block is sealed.
func (t *blockTag) resolve(h heads) promise.BlockNumber {
	switch {
	case t == nil || t.name == "latest" || t.name == "pending":
		return h.latest
	case t.name == "finalized" || t.name == "safe":
		return h.final
	}
	return t.number
}

func (a *api) syncing(ctx context.Context, _ jsonrpc.Params) (any, error) {
	var progress any = false
	err := a.onLoop(ctx, func() {
		if c := a.chain; !c.Ready() {
			head := c.state.head().Header.Number
			progress = map[string]hexutil.Uint64{
				"startingBlock": 0,
				"currentBlock":  hexutil.Uint64(head),
				"highestBlock":  hexutil.Uint64(max(head, c.finality.accepted)),
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return progress, nil
}

func (a *api) blockNumber(_ context.Context, _ jsonrpc.Params) (any, error) {
	t, err := a.heads()
	return hexutil.Uint64(t.latest), err
}

func (a *api) blockByNumber(ctx context.Context, p jsonrpc.Params) (any, error) {
	var which blockTag
	var full *bool
	if err := p.Bind(&which, &full); err != nil {
		return nil, err
	}
	t, err := a.heads()
	if err == nil && which.name == "earliest" {
		which.number, err = a.history.oldest()
	}
	if err != nil || which.resolve(t) > t.latest {
		return nil, err
	}
	b, err := a.history.block(which.resolve(t))
	if err != nil {
		return nil, err
	}
	return a.renderBlock(ctx, b, full != nil && *full)
}

func (a *api) blockByHash(ctx context.Context, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	var full *bool
	if err := p.Bind(&hash, &full); err != nil {
		return nil, err
	}
	b, _, err := a.locate(hash)
	if err == nil && b == nil {
		b, err = a.history.block(0) // The genesis is the only block that is in no log record.
	}
	if err != nil || b.hash != hash {
		return nil, err
	}
	return a.renderBlock(ctx, b, full != nil && *full)
}

// locate returns the shown block and the position that the index holds for a hash, or a nil block. The caller must
// confirm the match. A hash that has been pruned looks the same as a hash that was never included.
func (a *api) locate(hash common.Hash) (b *storedBlock, position promise.Position, err error) {
	t, err := a.heads()
	if err != nil {
		return nil, 0, err
	}
	p, found, err := a.history.find(hash)
	if err != nil || !found {
		return nil, 0, err
	}
	if p.block > t.latest {
		// A block that waits for settlement for a moment is simply not there yet. After a whole slot, the caller could
		// conclude from null that the transaction has missed its block.
		if a.published().sealed > t.latest+1 {
			err = refusal.Unavailable.Because("the newest blocks of %s have not reached settlement", a.rules.Name)
		}
		return nil, 0, err
	}
	b, err = a.history.block(p.block)
	return b, p.position, err
}

// transactionMethod returns an RPC method that finds a transaction by its hash and answers with the result of render.
func (a *api) transactionMethod(render func(*includedTx) any) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		var hash common.Hash
		if err := p.Bind(&hash); err != nil {
			return nil, err
		}
		b, position, err := a.locate(hash)
		if b == nil {
			return nil, err
		}
		for tx, err := range a.transactions(b, position, position) {
			if err != nil {
				return nil, err
			}
			if tx.Hash == hash {
				return render(tx), nil
			}
		}
		return nil, nil
	}
}

// accountMethod returns an RPC method that reads an account as of a block and answers with the result of render.
func (a *api) accountMethod(render func(accounts.Account) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var address common.Address
		var which *blockTag
		if err := p.Bind(&address, &which); err != nil {
			return nil, err
		}
		var number, latest promise.BlockNumber
		var account func() accounts.Account
		err := a.readState(ctx, func(s *State) {
			latest = s.shown
			number = which.resolve(heads{s.shown, s.final})
			account = s.accountAt(address, number)
		})
		switch {
		case err != nil:
			return nil, err
		case number > latest:
			return nil, refusal.Malformed.Because("block %d is not sealed; the latest is %d", number, latest)
		case account == nil:
			return nil, refusal.Pruned.Because(
				"the accounts of block %d; they are kept from the finalized block on", number)
		}
		return render(account()), nil
	}
}
