package outsider

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// pollInterval is the pause after a question that has brought nothing new.
const pollInterval = 250 * time.Millisecond

// ErrMismatch is wrapped by the error for blocks that do not give the state that is final.
var ErrMismatch = errors.New("the chain's public data is wrong")

// A Follower executes one chain's final blocks, and checks the result against an oracle.
type Follower struct {
	*machine.Mirror
	// Txs counts the transactions that it has executed.
	Txs uint64
	// OnDelay, if set, is called with each failure after which the Follower tries again.
	OnDelay func(error)
	// Others are the gateways that it turns to, in a circle, after a failure.
	Others []*Gateway
	// Patience, unless it is zero, is how long it goes on after failures that bring no block.
	Patience time.Duration
	// GasUsed sums the gas of an EVM chain's blocks, but for pruned ones. MayHaveContracts says that a transaction there has tried
	// to create one, has called one of the usual ones, or has been pruned.
	GasUsed          uint64
	MayHaveContracts bool

	gateway *Gateway
	oracle  *jsonrpc.HedgedCaller
	rules   *genesis.Genesis
	index   int
}

// A finalBlock is the result of keelhaul_getFinalBlock.
type finalBlock struct {
	Number hexutil.Uint64
	Hash   common.Hash
}

// Follow returns a Follower at the genesis of the chain with a name. An oracle's URL may be the gateway's own.
func (g *Gateway) Follow(ctx context.Context, name string, oracleURLs ...string) (*Follower, error) {
	rules, err := g.Rules(ctx)
	if err != nil {
		return nil, err
	}
	f := &Follower{gateway: g, rules: rules}
	f.oracle = jsonrpc.NewHedgedCaller(time.Second, func() []string { return oracleURLs })
	if f.index = rules.ChainByName(name); f.index < 0 || rules.Chains[f.index].HasLeft() {
		_, err = rules.OpenChain(name)
		return nil, err
	}
	if rules.Chains[f.index].HasBroughtState() { // The record has only the digest of its first accounts.
		return f, f.fetchState(ctx)
	}
	f.Mirror, err = machine.NewMirror(rules, f.index, nil)
	return f, err
}

// Advance waits for a later final block, and executes all blocks up to it. The state is then the one that is final.
func (f *Follower) Advance(ctx context.Context) error { return f.explain(ctx, f.advance(ctx)) }

// explain blames no chain for blocks that differ because a successor has undone others.
func (f *Follower) explain(ctx context.Context, err error) error {
	if errors.Is(err, ErrMismatch) {
		return cmp.Or(f.gateway.checkNotReplaced(ctx, f.rules), err)
	}
	return err
}

// Rules returns those of the network that f follows.
func (f *Follower) Rules() *genesis.Genesis { return f.rules }

func (f *Follower) advance(ctx context.Context) error {
	var final finalBlock
	err := f.repeat(ctx, func() (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		err := f.oracle.Call(ctx, &final, "keelhaul_getFinalBlock", hexutil.Uint64(f.rules.Chains[f.index].ChainID))
		return err == nil && promise.BlockNumber(final.Number) > f.number(), err
	})
	if err != nil {
		return err
	}
	last := promise.BlockNumber(final.Number)
	if err := f.repeat(ctx, func() (bool, error) {
		err := f.executeUpTo(ctx, last)
		return f.number() >= last, err
	}); err != nil {
		return err
	}
	if f.number() > last { // The state that replaced the pruned blocks is a later one.
		return f.advance(ctx)
	}
	if _, hash := f.Head(); hash != final.Hash {
		return fmt.Errorf("%w: its block %d has the hash %s, and the record's has %s", ErrMismatch, last, hash, final.Hash)
	}
	return nil
}

func (f *Follower) number() promise.BlockNumber {
	header, _ := f.Head()
	return header.Number
}

var errNoFinalBlock = errors.New("no further block of the chain has become final, so its nodes may be down")

// repeat calls try until it is done, or fails for good.
func (f *Follower) repeat(ctx context.Context, try func() (isDone bool, err error)) error {
	for lastBlockAt := time.Now(); ; {
		before := f.number()
		isDone, err := try()
		if f.number() > before {
			lastBlockAt = time.Now()
		}
		if err != nil && len(f.Others) > 0 {
			f.gateway, f.Others = f.Others[0], append(f.Others[1:], f.gateway)
		}
		switch {
		case errors.Is(err, ErrMismatch) || errors.Is(err, errRefused):
			return err
		case isDone || ctx.Err() != nil:
			return ctx.Err()
		case f.Patience > 0 && time.Since(lastBlockAt) > f.Patience:
			return fmt.Errorf("gave up after %s without a block: %w", f.Patience, cmp.Or(err, errNoFinalBlock))
		case err != nil && f.OnDelay != nil:
			f.OnDelay(err)
		}
		if f.number() == before {
			rpcclient.Sleep(ctx, pollInterval)
		}
	}
}

// count adds an executed block to the Follower's figures.
func (f *Follower) count(b *machine.PublicBlock) {
	f.Txs += uint64(len(b.Txs))
	executed, err := evm.Decode(b.Header.Executed)
	if err != nil {
		return // It is of a simulated chain.
	}
	f.GasUsed += executed.GasUsed
	f.MayHaveContracts = f.MayHaveContracts || slices.ContainsFunc(b.Txs, func(raw hexutil.Bytes) bool {
		var tx ethtx.Tx
		return tx.Parse(raw) == nil && (tx.Creation || evm.IsUsualContract(tx.To))
	})
}

// executeUpTo executes the blocks of one answer, but none after last. If they are pruned, it fetches the state.
func (f *Follower) executeUpTo(ctx context.Context, last promise.BlockNumber) error {
	path := "/chain/" + f.rules.Chains[f.index].Name
	err := f.gateway.get(ctx, path+api.BlocksPath, fmt.Sprint("from=", f.number()+1), func(in *bufio.Reader) error {
		for blocks := json.NewDecoder(in); f.number() < last; {
			var b machine.PublicBlock
			if err := blocks.Decode(&b); err == io.EOF {
				break
			} else if err != nil {
				return err
			}
			if err := f.Apply(&b); err != nil {
				return fmt.Errorf("%w: %w", ErrMismatch, err)
			}
			f.count(&b)
		}
		return nil
	})
	if !errors.Is(err, errGone) {
		return err
	}
	return f.fetchState(ctx)
}

// fetchState replaces the Follower's accounts with the chain's latest checkpoint.
func (f *Follower) fetchState(ctx context.Context) error {
	return f.gateway.get(ctx, "/chain/"+f.rules.Chains[f.index].Name+api.StatePath, "", func(in *bufio.Reader) error {
		mirror, err := machine.NewMirror(f.rules, f.index, in)
		if err == nil {
			f.Mirror, f.MayHaveContracts = mirror, f.rules.Chains[f.index].IsEVM()
		}
		return err
	})
}

// MayBeContract reports whether an address may have had code. Its Account then lacks what that code has spent and created.
func (f *Follower) MayBeContract(address common.Address) bool {
	return f.rules.Chains[f.index].IsEVM() && (f.Account(address).Nonce == 0 || address == genesis.Filler)
}
