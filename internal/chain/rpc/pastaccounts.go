package rpc

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

// This file reads an account as it was after an earlier block, by undoing what the later blocks did to it. The State
// undoes the few blocks that it has in memory. The blocks before those are undone from the log, with an index of each
// block's addresses. The first read that needs an index builds it, so a chain that nobody asks spends nothing on them,
// and a restart loses nothing.

const (
	// accountDepth is how many blocks before the final one the accounts can be read. Ethereum's tools expect 128, and
	// the rest allows for the blocks that become final while a client chooses one.
	accountDepth = 128 + 8
	// maxPositionsOfAddress is how many of a block's transactions a read may have to fetch from the log. For an address
	// that has more, the index holds their sum instead.
	maxPositionsOfAddress = 7
)

// account returns an account as it was after a block.
func (a *api) account(ctx context.Context, address common.Address, which *blockTag) (accounts.Account, error) {
	number, err := a.resolveShown(ctx, which)
	if err != nil {
		return accounts.Account{}, err
	}
	var inMemory, oldest promise.BlockNumber
	var compute func() accounts.Account
	err = a.readState(ctx, func(s *machine.State) {
		// The heads may have moved on since they were published.
		if head, isHead := which.among(heads{s.LastShown(), s.LastFinal()}); isHead {
			number = head
		}
		oldest = s.LastFinal() - min(s.LastFinal(), accountDepth)
		inMemory = max(number, s.FirstInMemory())
		compute = s.AccountAt(address, inMemory)
	})
	if err != nil || compute == nil {
		return accounts.Account{}, a.errCatchingUp()
	}
	if number < oldest {
		return accounts.Account{}, refusal.Pruned.Because(
			"the accounts of block %d; they are kept from block %d on", number, oldest)
	}
	account := compute()
	for later := inMemory; later > number; later-- {
		change, err := a.changeInBlock(ctx, address, later)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return accounts.Account{}, err
		}
		account = change.Undo(account)
	}
	return account, nil
}

// changeInBlock returns what a final block did to an account.
func (a *api) changeInBlock(
	ctx context.Context, address common.Address, number promise.BlockNumber,
) (machine.AccountChange, error) {
	change := machine.AccountChange{Address: address}
	b, err := a.history.Block(number)
	if err != nil {
		return change, err
	}
	index, err := a.addressIndexes.of(ctx, number, func() (*addressIndex, error) { return a.indexAddresses(b) })
	if err != nil {
		return change, err
	}
	if sum, found := index.sum(address); found { // The address then has no positions.
		change = sum
	}
	for to, amount := range b.Header.Credits(a.history.Genesis).All {
		change.Add(new(machine.CreditOf(a.rules, to, amount)))
	}
	for _, position := range index.positions(address) {
		for tx, err := range a.legs(b, position, position) {
			if err != nil {
				return change, err
			}
			change.Add(new(machine.TransferOf(&tx.Tx, a.rules)))
		}
		fairqueue.Of(ctx).Yield()
	}
	return change, nil
}

// An addressIndex finds a block's transactions by their senders and recipients. It takes at most 8 bytes for each of
// the two.
type addressIndex struct {
	// seed is secret, so that nobody can craft addresses whose keys collide.
	seed maphash.Seed
	// entries is sorted. An entry has the key of an address in its upper half, and a position in its lower half.
	entries []uint64
	// sums is sorted by address. It replaces the entries of each key that has more than maxPositionsOfAddress.
	sums []machine.AccountChange
}

const positionBits = 32

func (x *addressIndex) entry(address common.Address, position promise.Position) uint64 {
	return maphash.Comparable(x.seed, address)<<positionBits | uint64(position)
}

func haveSameKey(a, b uint64) bool { return a>>positionBits == b>>positionBits }

// positions returns where an address that has no sum may occur.
func (x *addressIndex) positions(address common.Address) (positions []promise.Position) {
	first := x.entry(address, 0)
	for i, _ := slices.BinarySearch(x.entries, first); i < len(x.entries) && haveSameKey(x.entries[i], first); i++ {
		positions = append(positions, promise.Position(x.entries[i]))
	}
	return positions
}

func compareAddresses(a, b machine.AccountChange) int { return a.Address.Cmp(b.Address) }

func (x *addressIndex) sum(address common.Address) (sum machine.AccountChange, found bool) {
	i, found := slices.BinarySearchFunc(x.sums, machine.AccountChange{Address: address}, compareAddresses)
	if found {
		sum = x.sums[i]
	}
	return sum, found
}

// indexAddresses reads a block from the log, and returns its index.
func (a *api) indexAddresses(b *history.Block) (*addressIndex, error) {
	x := &addressIndex{seed: maphash.MakeSeed()}
	transfers := make([]machine.Transfer, b.Positions())
	entries := make([]uint64, 0, 2*len(transfers))
	for tx, err := range a.legs(b, 0, history.WholeBlock) {
		if err != nil {
			return nil, err
		}
		transfers[tx.position] = machine.TransferOf(&tx.Tx, a.rules)
		entries = append(entries, x.entry(tx.From, tx.position), x.entry(tx.To, tx.position))
	}
	slices.Sort(entries)
	for entries = slices.Compact(entries); len(entries) > 0; {
		count := 1
		for count < len(entries) && haveSameKey(entries[0], entries[count]) {
			count++
		}
		if count <= maxPositionsOfAddress {
			x.entries = append(x.entries, entries[:count]...)
		} else {
			x.sums = append(x.sums, x.sumsOfKey(entries[:count], transfers)...)
		}
		entries = entries[count:]
	}
	slices.SortFunc(x.sums, compareAddresses)
	x.entries, x.sums = slices.Clone(x.entries), slices.Clone(x.sums) // This frees their spare capacity.
	return x, nil
}

// sumsOfKey returns the sum of each address that has the key of these entries. There is seldom more than one.
func (x *addressIndex) sumsOfKey(entries []uint64, transfers []machine.Transfer) (sums []machine.AccountChange) {
	for _, entry := range entries {
		t := &transfers[promise.Position(entry)]
		for _, address := range [...]common.Address{t.From, t.To} {
			isListed := slices.ContainsFunc(sums, func(sum machine.AccountChange) bool { return sum.Address == address })
			if !isListed && haveSameKey(x.entry(address, 0), entry) {
				sums = append(sums, machine.AccountChange{Address: address})
			}
		}
		for i := range sums {
			sums[i].Add(t)
		}
	}
	return sums
}

// An addressIndexCache holds the indexes of at most accountDepth+1 blocks. They are final, so an index never goes stale.
type addressIndexCache struct {
	mu      sync.Mutex
	indexes map[promise.BlockNumber]func() (*addressIndex, error)
}

// of returns a block's index. The callers that need it at the same time share one call of build.
func (c *addressIndexCache) of(
	ctx context.Context, number promise.BlockNumber, build func() (*addressIndex, error),
) (index *addressIndex, err error) {
	c.mu.Lock()
	if c.indexes == nil {
		c.indexes = map[promise.BlockNumber]func() (*addressIndex, error){}
	}
	if c.indexes[number] == nil {
		c.indexes[number] = sync.OnceValues(build)
		newest := slices.Max(slices.Collect(maps.Keys(c.indexes)))
		for old := range c.indexes {
			if old+accountDepth <= newest && old != number {
				delete(c.indexes, old)
			}
		}
	}
	get := c.indexes[number]
	c.mu.Unlock()

	fairqueue.Wait(ctx, func() { index, err = get() })
	if err != nil {
		c.mu.Lock()
		delete(c.indexes, number)
		c.mu.Unlock()
	}
	return index, err
}
