package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// An Account is an address with its balance.
type Account struct {
	Address common.Address
	Balance uint256.Int
}

// SortAccounts sorts accounts by their addresses.
func SortAccounts(accounts []Account) {
	slices.SortFunc(accounts, func(a, b Account) int { return compare(&a.Address, &b.Address) })
}

// compare is Address.Cmp, in half the time.
func compare(a, b *common.Address) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return a.Cmp(*b)
}

// mergeDivisor says when changed balances join the sorted ones: once there is one for every so many of those.
const mergeDivisor = 32

// balances holds most of the ledger's balances in the order of their addresses. Checkpoints and the cashbook need that order,
// and a sort of a million balances would hold up the next block for most of a second.
type balances struct {
	sorted  []Account                      // is replaced and never changed, so that a snapshot can share it
	changed map[common.Address]uint256.Int // replaces entries of sorted; a zero deletes one
}

// search returns where an address is among sorted accounts, or where it belongs.
func search(sorted []Account, address *common.Address) (i int, found bool) {
	i = sort.Search(len(sorted), func(i int) bool { return compare(&sorted[i].Address, address) >= 0 })
	return i, i < len(sorted) && sorted[i].Address == *address
}

func (b *balances) get(address common.Address) uint256.Int {
	balance, isChanged := b.changed[address]
	if !isChanged {
		if i, found := search(b.sorted, &address); found {
			return b.sorted[i].Balance
		}
	}
	return balance
}

func (b *balances) set(address common.Address, balance uint256.Int) {
	if b.changed == nil {
		b.changed = map[common.Address]uint256.Int{}
	}
	b.changed[address] = balance
}

// sum adds up the balances anew, so that it can check the code that moves them.
func (b *balances) sum() (sum uint256.Int) {
	for i := range b.sorted {
		sum.Add(&sum, &b.sorted[i].Balance)
	}
	for address, balance := range b.changed {
		if i, found := search(b.sorted, &address); found {
			sum.Sub(&sum, &b.sorted[i].Balance)
		}
		add(&sum, balance)
	}
	return sum
}

// merged returns all balances in order.
func (b *balances) merged() []Account {
	if len(b.changed) == 0 {
		return slices.Clip(b.sorted)
	}
	changed := make([]Account, 0, len(b.changed))
	for address, balance := range b.changed {
		changed = append(changed, Account{address, balance})
	}
	SortAccounts(changed)
	all, rest := make([]Account, 0, len(b.sorted)+len(changed)), b.sorted
	for _, a := range changed {
		for ; len(rest) > 0 && compare(&rest[0].Address, &a.Address) <= 0; rest = rest[1:] {
			if rest[0].Address != a.Address {
				all = append(all, rest[0])
			}
		}
		if !a.Balance.IsZero() {
			all = append(all, a)
		}
	}
	return append(all, rest...)
}

func (b *balances) mergeIfDue() {
	if len(b.changed) > len(b.sorted)/mergeDivisor {
		*b = balances{sorted: b.merged()}
	}
}

// Accounts returns every balance above zero, in the order of the addresses. The caller must not change the result.
func (l *Ledger) Accounts() []Account { return l.balances.merged() }

// AccountsLater is Accounts in two steps. The first is quick, and the ledger may change after it.
func (l *Ledger) AccountsLater() (accounts func() []Account) {
	return (&balances{l.balances.sorted, maps.Clone(l.balances.changed)}).merged
}

// Restore gives a ledger that was decoded from a checkpoint its balances. The caller must not change them afterwards.
func (l *Ledger) Restore(accounts []Account) {
	inOrder := min(1, len(accounts))
	for inOrder < len(accounts) && compare(&accounts[inOrder-1].Address, &accounts[inOrder].Address) < 0 {
		inOrder++
	}
	l.balances = balances{sorted: accounts[:inOrder]}
	for _, a := range accounts[inOrder:] {
		l.balances.set(a.Address, a.Balance)
	}
}
