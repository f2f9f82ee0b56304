package execution

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A view is a sealed block's state with layers above it. It never changes, and any goroutine may read it as a state.Reader.
type view struct {
	chain    *core.BlockChain
	database state.Database
	sealed   state.Reader
	// headers has that of the sealed block, and then one for each open block. Those lack their roots, so their hashes only
	// stand in for the true ones.
	headers []*types.Header
	layers  []layerPart
}

// A layerPart is the first steps of a layer.
type layerPart struct {
	*layer
	steps int
}

// viewOf returns the state after a sealed block.
func (e *Engine) viewOf(hash common.Hash) (*view, error) {
	header := e.chain.GetHeaderByHash(hash)
	if header == nil {
		return nil, fmt.Errorf("the engine lacks the block %s", hash)
	}
	s, err := e.stateAfter(header, e.tries)
	if err != nil {
		return nil, err
	}
	return &view{chain: e.chain, database: s.Database(), sealed: s.Reader(), headers: []*types.Header{header}}, nil
}

// orLaterHead is for a read at "pending" that has waited for no leg. While the executor has a backlog, that state stands still, and
// the last sealed block may be later.
func (e *Engine) orLaterHead(pending *view) (*view, error) {
	if head := e.chain.CurrentBlock(); head.Number.Cmp(pending.header().Number) >= 0 {
		return e.viewOf(head.Hash())
	}
	return pending, nil
}

// header returns that of the view's last block.
func (v view) header() *types.Header { return v.headers[len(v.headers)-1] }

// with returns the view after all steps that a layer has now.
func (v view) with(l *layer) *view {
	v.layers = append(slices.Clip(v.layers), layerPart{l, l.steps})
	return &v
}

// opening returns the view that the first leg of the next block has. payments are those of v's last block, if that is open.
func (v view) opening(next engineapi.Context, payments evm.Credits) (*view, error) {
	parent := v.header()
	s, err := v.newState(v)
	if err != nil {
		return nil, err
	}
	r, header := newRecorder(s), newHeader(next, parent.Hash())
	machine := newEVM(v.chain, header, r)
	defer machine.Release()
	core.ProcessWithdrawals(payments.Withdrawals(parent.Number.Uint64()), machine, 0, nil)
	core.PreExecution(context.Background(), header.ParentBeaconRoot, parent, v.chain.Config(), machine, header.Number, header.Time)
	if err := r.endStep(); err != nil {
		return nil, err
	}
	v.headers = append(slices.Clip(v.headers), header)
	return v.with(r.layer), nil
}

func newHeader(c engineapi.Context, parent common.Hash) *types.Header {
	h := evm.NewHeader()
	h.Number, h.Time, h.Coinbase, h.ParentHash = new(big.Int).SetUint64(c.Number), c.Time, c.Coinbase, parent
	return h
}

func newEVM(chain *core.BlockChain, header *types.Header, s vm.StateDB) *vm.EVM {
	machine := vm.NewEVM(core.NewEVMBlockContext(header, chain, nil), s, chain.Config(), vm.Config{})
	machine.SetJumpDestCache(chain.JumpDestCache())
	return machine
}

// newState returns a state on a reader of the view. It must never be hashed or committed.
func (v view) newState(reader state.Reader) (*state.StateDB, error) {
	return state.NewWithReader(v.headers[0].Root, v.database, reader)
}

// headerAt returns the header of one of the view's blocks, or of an ancestor.
func (v view) headerAt(number uint64) (*types.Header, error) {
	h := v.headers[0]
	if first := h.Number.Uint64(); number >= first && number-first < uint64(len(v.headers)) {
		return v.headers[number-first], nil
	}
	if v.chain.GetCanonicalHash(h.Number.Uint64()) == h.Hash() {
		h = v.chain.GetHeaderByNumber(number)
	}
	for h != nil && h.Number.Uint64() > number {
		h = v.chain.GetHeader(h.ParentHash, h.Number.Uint64()-1)
	}
	if h == nil || h.Number.Uint64() != number {
		return nil, fmt.Errorf("the header of block %d cannot be read", number)
	}
	return h, nil
}

// find returns the topmost version of something in the view's layers, or nil.
func find[T any](v *view, versions func(*layer) *version[T]) *version[T] {
	for _, part := range slices.Backward(v.layers) {
		part.mu.RLock()
		newest := versions(part.layer)
		part.mu.RUnlock()
		if found := newest.after(part.steps); found != nil {
			return found
		}
	}
	return nil
}

func (v view) account(address common.Address) (account, error) {
	if found := find(&v, func(l *layer) *version[account] { return l.accounts[address] }); found != nil {
		return found.value, nil
	}
	a, err := v.sealed.Account(address)
	if a == nil || err != nil {
		return account{}, err
	}
	return account{a.Nonce, *a.Balance, common.BytesToHash(a.CodeHash)}, nil
}

func (v view) Account(address common.Address) (*types.StateAccount, error) {
	a, err := v.account(address)
	return a.stateAccount(), err
}

func (v view) Storage(address common.Address, key common.Hash) (common.Hash, error) {
	if found := find(&v, func(l *layer) *version[common.Hash] { return l.slots[slot{address, key}] }); found != nil {
		return found.value, nil
	}
	return v.sealed.Storage(address, key)
}

// newCode returns the code with a hash if some layer has it, and otherwise nil.
func (v view) newCode(hash common.Hash) (code []byte) {
	for i := 0; code == nil && i < len(v.layers); i++ {
		v.layers[i].mu.RLock()
		code = v.layers[i].code[hash]
		v.layers[i].mu.RUnlock()
	}
	return code
}

func (v view) Has(address common.Address, hash common.Hash) bool {
	return v.newCode(hash) != nil || v.sealed.Has(address, hash)
}

func (v view) Code(address common.Address, hash common.Hash) []byte {
	if code := v.newCode(hash); code != nil {
		return code
	}
	return v.sealed.Code(address, hash)
}

func (v view) CodeSize(address common.Address, hash common.Hash) int {
	if code := v.newCode(hash); code != nil {
		return len(code)
	}
	return v.sealed.CodeSize(address, hash)
}
