package execution

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A block is the execution of a block's first legs.
type block struct {
	engineapi.Context
	// sealedAs is the block that a seal has made of this one's writes, or nil.
	sealedAs atomic.Pointer[types.Block]
	// outcomes has one for each leg that has run. It only grows.
	outcomes atomic.Pointer[[]outcome]

	// busy is held while legs run, and while a seal copies the block. It guards the fields below.
	busy    sync.Mutex
	below   reads
	state   *recorder
	machine *vm.EVM
	gas     *core.GasPool
	// hasFailed is set once a leg could not run. The layer may then hold some of its writes.
	hasFailed bool
	// firstGuess is the position of the first leg that may have seen the hash of an open block, or -1.
	firstGuess int
}

// An outcome is what has become of one leg.
type outcome struct {
	leg      engineapi.Leg
	tx       *types.Transaction
	receipt  *types.Receipt
	gasPrice *uint256.Int
	failure  error // why the leg has failed in the EVM, or nil
	// revertData is what it has returned then, unless revertBytes is more than a result can have.
	revertData  []byte
	revertBytes int
	// failureDigest stands for all three, and is stored with the block.
	failureDigest []byte
	mark          api.ResultMark // of the block up to this leg
	// storedIn is nil, unless the outcome has been read from the database. That block then has its receipt.
	storedIn *storedBlock
}

// reads is a block's reader of the view below it. It notes each value, since the block's outcomes and writes follow from
// those alone.
type reads struct {
	*view
	accounts map[common.Address]account
	slots    map[slot]common.Hash
	hashes   map[uint64]common.Hash
	err      error // of the first hash that could not be read
	// hasGuessed is set once a value may have been the stand-in for an open block's hash.
	hasGuessed bool
}

// Account reads an account only once. The EVM asks for a missing one at each use, for 100 gas, and a read may pass 128 layers.
func (r *reads) Account(address common.Address) (*types.StateAccount, error) {
	if a, isRead := r.accounts[address]; isRead {
		return a.stateAccount(), nil
	}
	a, err := r.view.account(address)
	r.accounts[address] = a
	return a.stateAccount(), err
}

func (r *reads) Storage(address common.Address, key common.Hash) (common.Hash, error) {
	value, err := r.view.Storage(address, key)
	r.slots[slot{address, key}] = value
	r.hasGuessed = r.hasGuessed || address == params.HistoryStorageAddress
	return value, err
}

// blockHash implements BLOCKHASH.
func (r *reads) blockHash(number uint64) common.Hash {
	if _, isKnown := r.hashes[number]; !isKnown {
		header, err := r.headerAt(number)
		if err != nil {
			r.err = cmp.Or(r.err, err)
			return common.Hash{}
		}
		r.hashes[number] = header.Hash()
		r.hasGuessed = r.hasGuessed || number > r.headers[0].Number.Uint64()
	}
	return r.hashes[number]
}

// hashesHoldIn reports whether a view has every block's hash that has been read.
func (r *reads) hashesHoldIn(v *view) bool {
	for number, hash := range r.hashes {
		if header, err := v.headerAt(number); err != nil || header.Hash() != hash {
			return false
		}
	}
	return true
}

// holdIn reports whether a state has every account and slot that has been read.
func (r *reads) holdIn(s *state.StateDB) bool {
	for address, a := range r.accounts {
		if accountIn(s, address) != a {
			return false
		}
	}
	for at, value := range r.slots {
		if s.GetState(at.address, at.key) != value {
			return false
		}
	}
	return true
}

// newBlock returns a block without legs. below is the result of view.opening.
func newBlock(c engineapi.Context, below *view) (*block, error) {
	b := &block{Context: c, gas: core.NewGasPool(evm.HeaderGasLimit), firstGuess: -1}
	b.outcomes.Store(new([]outcome))
	b.below = reads{view: below, accounts: map[common.Address]account{}, slots: map[slot]common.Hash{}, hashes: map[uint64]common.Hash{}}
	s, err := below.newState(&b.below)
	if err != nil {
		return nil, err
	}
	b.state = newRecorder(s)
	b.machine = newEVM(below.chain, below.header(), b.state)
	b.machine.Context.GetHash = b.below.blockHash
	return b, nil
}

// done returns the outcomes so far.
func (b *block) done() []outcome { return *b.outcomes.Load() }

// isAllOf reports whether the block has run exactly these legs.
func (b *block) isAllOf(wanted *engineapi.Block) bool {
	return b.Context == wanted.Context && slices.EqualFunc(b.done(), wanted.Legs, func(o outcome, l engineapi.Leg) bool { return isSameLeg(o.leg, l) })
}

func isSameLeg(a, b engineapi.Leg) bool { return a.From == b.From && bytes.Equal(a.Raw, b.Raw) }

// run executes the next leg.
func (b *block) run(leg engineapi.Leg) error {
	position := len(b.done())
	o, err := b.execute(leg, position)
	// A read that has failed explains any other error.
	if err = cmp.Or(b.state.Error(), b.below.err, err); err == nil {
		err = b.state.endStep()
	}
	if err != nil {
		b.hasFailed = true
		return fmt.Errorf("execute position %d of block %d: %w", position, b.Number, err)
	}
	if b.below.hasGuessed && b.firstGuess < 0 {
		b.firstGuess = position
	}
	o.mark = markAfter(b.done(), &o, b.Time)
	b.outcomes.Store(new(append(b.done(), o)))
	return nil
}

func (b *block) execute(leg engineapi.Leg, position int) (o outcome, err error) {
	config, context := b.machine.ChainConfig(), &b.machine.Context
	o = outcome{leg: leg, tx: new(types.Transaction)}
	if len(leg.Raw) == 0 {
		leg = engineapi.Leg{From: genesis.Filler, Raw: evm.Filler(config.ChainID.Uint64(), b.state.GetNonce(genesis.Filler))}
	}
	if err := o.tx.UnmarshalBinary(leg.Raw); err != nil {
		return o, err
	}
	message, err := core.TransactionToMessage(o.tx, knownSender{from: leg.From}, context.BaseFee)
	if err != nil {
		return o, err
	}
	o.gasPrice = message.GasPrice
	b.state.SetTxContext(o.tx.Hash(), position, uint32(position+1))
	result, err := core.ApplyMessage(b.machine, message, b.gas)
	if err != nil {
		return o, err
	}
	if o.failure, o.revertBytes = result.Err, len(result.Revert()); o.revertBytes <= api.MaxResultBytes {
		o.revertData = result.Revert()
	}
	o.failureDigest = o.digestFailure()
	b.state.Finalise(b.machine.GetRules())
	o.receipt = core.MakeReceipt(b.machine, result, b.state.StateDB, context.BlockNumber, common.Hash{}, b.Time, o.tx, b.gas.CumulativeUsed(), nil)
	return o, nil
}

// knownSender is a signer that names the sender which the node has recovered.
type knownSender struct {
	types.Signer
	from common.Address
}

func (k knownSender) Sender(*types.Transaction) (common.Address, error) { return k.from, nil }

// Equal lets a transaction keep that sender, whichever signer asks later.
func (knownSender) Equal(types.Signer) bool { return true }
