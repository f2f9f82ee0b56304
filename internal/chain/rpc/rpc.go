package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// api answers Ethereum's JSON-RPC. Only the reads of accounts, eth_syncing and keelhaul_hasReached run on the event
// loop. All other methods use the history and the published progress, so they cannot delay legs or seals.
type api struct {
	rules          *genesis.Chain
	history        *history.History
	chain          *machine.Chain
	onLoop         func(context.Context, func()) error // runs a function on the event loop, and waits for it
	published      func() *machine.Progress            // returns the progress that the event loop last published
	currentRules   func() *genesis.Genesis             // has the limits of now, which rules may lack
	showWait       time.Duration                       // the constant showWait, except in tests
	geth           *gethReads                          // nil on a simulated chain
	askTwin        func(context.Context) (*Twin, bool) // may be nil
	filters        apitypes.FilterTable
	addressIndexes addressIndexCache
	// patientReads counts the reads that are waiting for all of showWait.
	patientReads atomic.Int64
}

func (a *api) methods() jsonrpc.Methods {
	constant := func(result any) jsonrpc.Method {
		return func(_ context.Context, p jsonrpc.Params) (any, error) { return result, p.Bind() }
	}
	balance := func(account accounts.Account) any { return (*hexutil.U256)(&account.Balance) }
	nonce := func(account accounts.Account) any { return hexutil.Uint64(account.Nonce) }
	methods := jsonrpc.Methods{
		"eth_chainId":              constant(hexutil.Uint64(a.rules.ChainID)),
		"net_version":              constant(strconv.FormatUint(a.rules.ChainID, 10)),
		"web3_clientVersion":       constant("keelhaul/" + a.rules.Name),
		"eth_gasPrice":             a.gasPriceMethod(a.rules.BaseFee),
		"eth_maxPriorityFeePerGas": a.gasPriceMethod(a.leastTip()),
		"eth_baseFee":              constant(hexutil.Uint64(a.rules.HeaderBaseFee())),
		"net_listening":            constant(true),
		"eth_feeHistory":           a.feeHistory,
		"eth_syncing":              a.syncing,
		"eth_blockNumber":          a.blockNumber,

		"eth_getBalance":              a.accountMethod(balance),
		"eth_getTransactionCount":     a.accountMethod(nonce),
		"eth_getTransactionByHash":    a.transactionMethod(a.renderTransaction),
		"eth_getTransactionReceipt":   a.transactionMethod(a.renderReceipt),
		"eth_getRawTransactionByHash": a.transactionMethod(func(tx *includedTx) any { return hexutil.Bytes(tx.Raw) }),
		"keelhaul_getLegBlock":        a.legBlock,
		"keelhaul_getHeldNonce":       a.heldNonce,
		"keelhaul_isLatestPayment":    a.isLatestPayment,
		"keelhaul_isIndexedFrom":      a.isIndexedFrom,
		"keelhaul_hasReached":         a.hasReached,
		"keelhaul_getSupply":          a.supply,

		"eth_call":             a.trialMethod(prepareCall),
		"eth_estimateGas":      a.trialMethod(prepareEstimate),
		"eth_createAccessList": a.createAccessList,
		"eth_getCode":          a.code,
		"eth_getStorageAt":     a.storageAt,

		"eth_getLogs":                     a.logs,
		"eth_newFilter":                   a.newLogFilter,
		"eth_newBlockFilter":              a.newBlockFilter,
		"eth_newPendingTransactionFilter": a.newPendingTransactionFilter,
		"eth_getFilterChanges":            a.filterChanges,
		"eth_getFilterLogs":               a.filterLogs,
		"eth_uninstallFilter":             a.uninstallFilter,
		"keelhaul_readFilter":             a.readFilter,
		"keelhaul_mergeFilter":            a.mergeFilter,
		"eth_getBlockReceipts":            withPrunedCode(a.blockMethod(a.renderReceipts)),
	}
	for name, method := range a.blockMethods() {
		methods[fmt.Sprintf(name, "Number")] = byNumber(withPrunedCode(method))
		methods[fmt.Sprintf(name, "Hash")] = byHash(withPrunedCode(method))
	}
	return methods
}

// blockMethods returns the methods that exist for both a block's "Number" and its "Hash".
func (a *api) blockMethods() map[string]jsonrpc.Method {
	return map[string]jsonrpc.Method{
		"eth_getBlockBy%s":                    a.block,
		"eth_getHeaderBy%s":                   a.header,
		"eth_getBlockTransactionCountBy%s":    a.blockMethod(countPositions),
		"eth_getTransactionByBlock%sAndIndex": a.transactionAt,
		"eth_getUncleCountByBlock%s":          a.blockMethod(countUncles),
		"eth_getUncleByBlock%sAndIndex":       uncleAt,
	}
}

// codePrunedHistory is Ethereum's error code for a block that a node no longer holds.
const codePrunedHistory = 4444

// withPrunedCode returns a method that gives refusal.Pruned the code codePrunedHistory.
func withPrunedCode(method jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		result, err := method(ctx, p)
		if errors.Is(err, refusal.Pruned) {
			data := jsonrpc.ErrorData{Reason: refusal.Pruned.String()}
			return nil, &jsonrpc.Error{Code: codePrunedHistory, Message: err.Error(), Data: data}
		}
		return result, err
	}
}

// readState runs f on the event loop. It returns a refusal instead if the chain has not caught up since it started.
func (a *api) readState(ctx context.Context, f func(*machine.State)) error {
	caughtUp := false
	err := a.onLoop(ctx, func() {
		s := a.chain.ReadableState()
		if caughtUp = s != nil; caughtUp {
			f(s)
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

// syncing answers eth_syncing. Load balancers judge a node by it, so it is false only if the node has caught up in all that
// reads need: the blocks, the history and the engine.
func (a *api) syncing(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	var current, highest promise.BlockNumber
	var isSyncing bool
	if err := a.onLoop(ctx, func() { current, highest, isSyncing = a.chain.Syncing(time.Now()) }); err != nil {
		return nil, err
	}
	if a.geth != nil {
		shown := a.published().Shown
		executed, err := a.geth.head(ctx)
		if err != nil {
			return nil, err
		}
		if executed < shown {
			current, isSyncing = executed, true
		}
	}
	if !isSyncing && a.history.IsRepaired() {
		return false, nil
	}
	return map[string]hexutil.Uint64{
		"startingBlock": 0, "currentBlock": hexutil.Uint64(current), "highestBlock": hexutil.Uint64(highest),
	}, nil
}

func (a *api) blockNumber(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	t, err := a.currentHeads(ctx)
	return hexutil.Uint64(t.latest), err
}

// block answers eth_getBlockByNumber and eth_getBlockByHash.
func (a *api) block(ctx context.Context, p jsonrpc.Params) (any, error) {
	var which blockTag
	var full bool
	if err := p.Bind(&which, &full); err != nil {
		return nil, err
	}
	b, err := a.shownBlock(ctx, &which)
	if b == nil {
		return nil, err
	}
	return a.renderBlock(ctx, b, full)
}

// header answers eth_getHeaderByNumber and eth_getHeaderByHash. A pending block has no header.
func (a *api) header(ctx context.Context, p jsonrpc.Params) (any, error) {
	var which blockTag
	if err := p.Bind(&which); err != nil || which.isPending() {
		return nil, err
	}
	return a.blockMethod(a.renderHeader)(ctx, p)
}

// blockMethod returns an RPC method whose one parameter selects a block, and which answers with the result of render.
func (a *api) blockMethod(render func(context.Context, *history.Block) (any, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var which blockTag
		if err := p.Bind(&which); err != nil {
			return nil, err
		}
		b, err := a.shownBlock(ctx, &which)
		if b == nil {
			return nil, err
		}
		return render(ctx, b)
	}
}

// transactionAt answers with the transaction at a position of a block, or with null if the position is void or unused.
func (a *api) transactionAt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var which blockTag
	var index hexutil.Uint64
	if err := p.Bind(&which, &index); err != nil {
		return nil, err
	}
	b, err := a.shownBlock(ctx, &which)
	if b == nil || uint64(index) >= b.Positions() {
		return nil, err
	}
	for tx, err := range a.transactions(b, promise.Position(index), promise.Position(index)) {
		if err != nil {
			return nil, err
		}
		return a.renderTransaction(tx), nil
	}
	return nil, nil
}

// locate returns the shown block and the position that the index holds for a hash, or a nil block. The caller must
// confirm the match. A hash that has left the index of pruned blocks looks like one that was never included. On an EVM
// chain the position may be false.
func (a *api) locate(ctx context.Context, hash common.Hash) (b *history.Block, position promise.Position, err error) {
	if _, err := a.heads(); err != nil {
		return nil, 0, err
	}
	p, found, err := a.history.Find(hash)
	if !found && a.geth != nil {
		p.Block, found, err = a.geth.locateInEngine(ctx, hash, err)
	}
	if err != nil || !found {
		return nil, 0, err
	}
	if isShown, err := a.awaitShown(ctx, p.Block); !isShown {
		return nil, 0, err
	}
	b, err = a.sealedBlock(ctx, p.Block)
	return b, p.Position, err
}

// transactionMethod returns an RPC method that finds a transaction by its hash and answers with the result of render.
func (a *api) transactionMethod(render func(*includedTx) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var hash common.Hash
		if err := p.Bind(&hash); err != nil {
			return nil, err
		}
		b, position, err := a.locate(ctx, hash)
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

// legBlock answers keelhaul_getLegBlock, with the number of the block that holds a transaction, or null. The block need
// not be sealed. That reveals no more than the promise's statement in the record does. The parameters of
// keelhaul_hasReached may follow the hash, since the twin may have answered that.
func (a *api) legBlock(ctx context.Context, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	if err := p[:min(len(p), 1)].Bind(&hash); err != nil {
		return nil, err
	}
	if len(p) > 1 {
		if isReached, err := a.hasReached(ctx, p[1:]); isReached != true {
			return nil, cmp.Or(err, a.errCatchingUp())
		}
	}
	if _, err := a.heads(); err != nil {
		return nil, err
	}
	number, found, err := a.history.LegBlock(hash)
	if !found {
		return nil, err
	}
	return hexutil.Uint64(number), err
}

// isIndexedFrom answers keelhaul_isIndexedFrom: whether legBlock finds every transaction of a block and of all later ones.
func (a *api) isIndexedFrom(_ context.Context, p jsonrpc.Params) (any, error) {
	var first hexutil.Uint64
	if err := p.Bind(&first); err != nil {
		return nil, err
	}
	if _, err := a.heads(); err != nil {
		return nil, err
	}
	return a.history.IsIndexedFrom(promise.BlockNumber(first))
}

// hasReached answers keelhaul_hasReached: whether the chain has got to a block and position in its stream of legs. Each
// leg before that place is then either held or lost for good.
func (a *api) hasReached(ctx context.Context, p jsonrpc.Params) (any, error) {
	var block hexutil.Uint64
	var position hexutil.Uint
	if err := p.Bind(&block, &position); err != nil {
		return nil, err
	}
	place := protocol.Cursor{Block: promise.BlockNumber(block), Next: promise.Position(min(position, history.WholeBlock))}
	var cursor protocol.Cursor
	if err := a.readState(ctx, func(s *machine.State) { cursor = s.Cursor() }); err != nil {
		return nil, err
	}
	return cursor.Compare(place) >= 0, nil
}

// accountMethod returns an RPC method that reads an account as of a block and answers with the result of render.
func (a *api) accountMethod(render func(accounts.Account) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var address common.Address
		var which *blockTag
		if err := p.Bind(&address, &which); err != nil {
			return nil, err
		}
		account, err := a.account(ctx, address, which)
		return render(account), err
	}
}
