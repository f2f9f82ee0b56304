package execution

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// Seal implements engineapi.MethodSeal.
func (e *Engine) Seal(order *engineapi.Order, sealed *engineapi.Sealed) error {
	e.sealing.Lock()
	defer e.sealing.Unlock()
	if number := order.Number - 1; number < e.pruner.Kept().States || e.chain.GetCanonicalHash(number) != order.Parent {
		return errors.New("the engine keeps no state of the block's parent")
	}
	err := e.seal(order, sealed)
	if _, lacksNode := errors.AsType[*trie.MissingNodeError](err); lacksNode || errors.Is(err, errOldValue) {
		return e.damaged(err)
	}
	return err
}

func (e *Engine) seal(order *engineapi.Order, sealed *engineapi.Sealed) error {
	onParent, err := e.viewOf(order.Parent)
	if err != nil {
		return err
	}
	parent, header, config := onParent.header(), newHeader(order.Context, order.Parent), e.chain.Config()
	s, err := e.stateAfter(parent, triedb.NewDatabase(requiredNodes{e.tries.Disk(), e}, triedb.HashDefaults))
	if err != nil {
		return err
	}
	s.StartPrefetcher("seal", nil)
	defer s.StopPrefetcher()
	machine := newEVM(e.chain, header, s)
	defer machine.Release()
	core.PreExecution(context.Background(), header.ParentBeaconRoot, parent, config, machine, header.Number, header.Time)

	b, err := e.lockExecution(&order.Block, onParent, s)
	if err != nil {
		return err
	}
	outcomes := b.done()
	sealed.Gains, header.GasUsed, header.Extra = b.state.layer.writeTo(s), b.gas.Used(), order.Extra
	b.busy.Unlock()

	body := &types.Body{Withdrawals: order.Payments.Withdrawals(order.Number)}
	receipts := make(types.Receipts, len(outcomes))
	for i, o := range outcomes {
		body.Transactions, receipts[i] = append(body.Transactions, o.tx), o.receipt
	}
	// The chain has no deposit contract, so no log makes a request.
	requests, _, err := core.PostExecution(context.Background(), config, header.Number, header.Time, nil, body.Withdrawals, machine, 0)
	if err := cmp.Or(s.Error(), err); err != nil {
		return err
	}
	header.RequestsHash = new(types.CalcRequestsHash(requests))
	whole, err := e.store(header, body, receipts, outcomes, s)
	if err != nil {
		return err
	}
	if err := e.pruner.Advance(whole, order.Keep); err != nil {
		return err
	}
	b.sealedAs.Store(whole)
	e.keep(sealedBlock{whole.Header(), outcomes})
	sealed.Header = []byte(evm.Encode(whole.Header()))
	if i := slices.IndexFunc(outcomes, func(o outcome) bool { return len(o.leg.Raw) == 0 }); i >= 0 {
		sealed.FillerNonce = outcomes[i].tx.Nonce()
	}
	return nil
}

// lockExecution returns the execution of a block on its sealed parent, with its lock held. That is the executor's, if all its
// reads hold in s, which is the state before the block's first leg.
func (e *Engine) lockExecution(wanted *engineapi.Block, onParent *view, s *state.StateDB) (*block, error) {
	if b := e.awaitExecutor(wanted); b != nil {
		if b.busy.Lock(); b.isAllOf(wanted) && !b.hasFailed && b.below.hashesHoldIn(onParent) && b.below.holdIn(s) {
			return b, nil
		}
		b.busy.Unlock()
	}
	below, err := onParent.opening(wanted.Context, nil)
	if err != nil {
		return nil, err
	}
	b, err := newBlock(wanted.Context, below)
	for i := 0; err == nil && i < len(wanted.Legs); i++ {
		err = b.run(wanted.Legs[i])
		e.executed.Add(1)
	}
	if err != nil {
		return nil, err
	}
	b.busy.Lock()
	return b, nil
}

// awaitExecutor returns the executor's attempt at a block once it has run as many legs, or nil if it was not fed those.
func (e *Engine) awaitExecutor(wanted *engineapi.Block) (b *block) {
	p := e.plan.Load()
	planned := p.block(wanted.Number)
	if planned == nil || planned.Context != wanted.Context || !slices.EqualFunc(planned.Legs, wanted.Legs, isSameLeg) {
		return nil
	}
	_ = e.await(context.Background(), func() bool { // Only the end of a context is an error.
		b = e.blocks[wanted.Number]
		return e.followed >= p.version || e.hasStopped || (b != nil && len(b.done()) == len(wanted.Legs))
	})
	return b
}

// store completes a header with the roots, writes the block and its state, and only then makes it the head. The library has
// no such function for a block that it has not executed itself, so stock geth judges the result in the tests.
func (e *Engine) store(header *types.Header, body *types.Body, receipts types.Receipts, outcomes []outcome, s *state.StateDB) (*types.Block, error) {
	var whole *types.Block
	var hashing errgroup.Group
	hashing.Go(func() error {
		whole = types.NewBlock(header, body, receipts, trie.NewStackTrie(nil))
		return nil
	})
	root, err := s.Commit(e.chain.Config().Rules(header.Number, true, header.Time), header.Number.Uint64())
	if err := cmp.Or(s.Error(), err, hashing.Wait()); err != nil { // Commit passes on only the text of the state's error.
		return nil, err
	}
	complete := whole.Header()
	complete.Root = root
	whole = whole.WithSeal(complete)

	batch := e.db.NewBatch()
	defer batch.Close()
	rawdb.WriteBlock(batch, whole)
	rawdb.WriteReceipts(batch, whole.Hash(), whole.NumberU64(), receipts)
	if err := writeFailures(batch, whole, outcomes); err != nil {
		return nil, err
	}
	if err := batch.Write(); err != nil {
		return nil, err
	}
	_, err = e.chain.SetCanonical(whole)
	return whole, err
}
