package execution

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// An account is what the EVM can see of one, but for its storage. The zero account does not exist.
type account struct {
	nonce    uint64
	balance  uint256.Int
	codeHash common.Hash
}

func accountIn(s *state.StateDB, address common.Address) account {
	return account{s.GetNonce(address), *s.GetBalance(address), s.GetCodeHash(address)}
}

// stateAccount returns the account as a state.Reader does. Its storage root is false, and the EVM never looks at that.
func (a account) stateAccount() *types.StateAccount {
	if a == (account{}) {
		return nil
	}
	return &types.StateAccount{Nonce: a.nonce, Balance: &a.balance, Root: types.EmptyRootHash, CodeHash: a.codeHash[:]}
}

type slot struct {
	address common.Address
	key     common.Hash
}

// A version is the value that one step has written, and leads to those of the earlier steps.
type version[T any] struct {
	step   int
	value  T
	before *version[T]
}

// after returns the newest version of the first steps, or nil.
func (v *version[T]) after(steps int) *version[T] {
	for v != nil && v.step >= steps {
		v = v.before
	}
	return v
}

// A layer holds the writes of some steps, each of which is a transaction. It keeps every version, so a view of it costs
// nothing to make, and stays as it is while further steps are added.
type layer struct {
	mu       sync.RWMutex
	steps    int
	accounts map[common.Address]*version[account]
	slots    map[slot]*version[common.Hash]
	code     map[common.Hash][]byte
}

// A recorder is a state that notes what the EVM writes, and adds that to a layer after each step.
type recorder struct {
	*state.StateDB
	layer *layer
	// accounts and slots have what the present step may have changed. It may also have undone that.
	accounts map[common.Address]struct{}
	slots    map[slot]struct{}
	created  []common.Address // those of accounts that have been given code
}

func newRecorder(s *state.StateDB) *recorder {
	l := &layer{accounts: map[common.Address]*version[account]{}, slots: map[slot]*version[common.Hash]{}, code: map[common.Hash][]byte{}}
	return &recorder{StateDB: s, layer: l, accounts: map[common.Address]struct{}{}, slots: map[slot]struct{}{}}
}

// endStep adds a finalised step to the layer, unless one of its reads has failed.
func (r *recorder) endStep() error {
	l := r.layer
	l.mu.Lock()
	defer l.mu.Unlock()
	for address := range r.accounts {
		l.accounts[address] = &version[account]{l.steps, accountIn(r.StateDB, address), l.accounts[address]}
	}
	for _, address := range r.created {
		if code := r.GetCode(address); len(code) > 0 {
			l.code[r.GetCodeHash(address)] = code
		}
	}
	for s := range r.slots {
		l.slots[s] = &version[common.Hash]{l.steps, r.GetState(s.address, s.key), l.slots[s]}
	}
	clear(r.accounts)
	clear(r.slots)
	r.created = r.created[:0]
	if err := r.Error(); err != nil {
		return err
	}
	l.steps++
	return nil
}

// These are all the methods by which the EVM changes an account.

func (r *recorder) CreateAccount(address common.Address) {
	r.accounts[address] = struct{}{}
	r.StateDB.CreateAccount(address)
}

func (r *recorder) AddBalance(address common.Address, amount *uint256.Int, reason tracing.BalanceChangeReason) uint256.Int {
	r.accounts[address] = struct{}{} // Even an amount of 0 deletes an empty account.
	return r.StateDB.AddBalance(address, amount, reason)
}

func (r *recorder) SubBalance(address common.Address, amount *uint256.Int, reason tracing.BalanceChangeReason) uint256.Int {
	r.accounts[address] = struct{}{}
	return r.StateDB.SubBalance(address, amount, reason)
}

func (r *recorder) SetNonce(address common.Address, nonce uint64, reason tracing.NonceChangeReason) {
	r.accounts[address] = struct{}{}
	r.StateDB.SetNonce(address, nonce, reason)
}

func (r *recorder) SetCode(address common.Address, code []byte, reason tracing.CodeChangeReason) []byte {
	r.accounts[address], r.created = struct{}{}, append(r.created, address)
	return r.StateDB.SetCode(address, code, reason)
}

func (r *recorder) SetState(address common.Address, key, value common.Hash) common.Hash {
	r.slots[slot{address, key}] = struct{}{}
	return r.StateDB.SetState(address, key, value)
}

// SelfDestruct deletes only an account that the same step has created, so all its storage is among the step's slots.
func (r *recorder) SelfDestruct(address common.Address) {
	r.accounts[address] = struct{}{}
	r.StateDB.SelfDestruct(address)
}

// writeTo gives a state the newest version of all that differs from it, and returns by how much that changes each balance.
// No step may be added meanwhile.
func (l *layer) writeTo(s *state.StateDB) (gains map[common.Address]uint256.Int) {
	gains = make(map[common.Address]uint256.Int, len(l.accounts))
	for address, v := range l.accounts {
		was, now := accountIn(s, address), v.value
		if was == now {
			continue
		}
		if gain := new(uint256.Int).Sub(&now.balance, &was.balance); !gain.IsZero() {
			gains[address] = *gain
		}
		s.SetBalance(address, &now.balance, tracing.BalanceChangeUnspecified) // An account that ends empty is deleted.
		s.SetNonce(address, now.nonce, tracing.NonceChangeUnspecified)
		if code, isNew := l.code[now.codeHash]; isNew && was.codeHash != now.codeHash {
			s.SetCode(address, code, tracing.CodeChangeUnspecified)
		}
	}
	for at, v := range l.slots {
		if s.GetState(at.address, at.key) != v.value {
			s.SetState(at.address, at.key, v.value)
		}
	}
	return gains
}
