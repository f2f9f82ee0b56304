package admission

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// The list of chains lives in the record, and reaches the book through Entry.Registry. A new chain starts with no legs
// and a closed block window. A new gas limit holds at once, so a block that is already above it is full. A closed chain
// gets no new promises, but its legs are delivered and closed as ever. Once it has left, the rest of them are dropped,
// and then its accounts.

// Genesis returns the network's rules, with the chains that the book has. Methods that take a chain's index accept only
// those.
func (b *Book) Genesis() *genesis.Genesis { return b.genesis }

// BytesPerSecond returns how many bytes of transactions the blocks of all chains hold in a second.
func (b *Book) BytesPerSecond() uint64 { return b.bytesPerSecond }

// adopt gives the book the chains of g, which are its own or later ones.
func (b *Book) adopt(g *genesis.Genesis) {
	b.genesis, b.bytesPerSecond = g, 0
	for i, c := range g.Running {
		b.bytesPerSecond += c.ByteLimit() * 1000 / uint64(g.Slot(i))
	}
	for i := range g.Chains {
		if i == len(b.chains) {
			b.chains = append(b.chains, &chain{
				accounts:     b.accounts.AddTable(g.FundingOf(i)),
				openSums:     newOpenSums(),
				recipientGas: new(recipientGas),
			})
			if g.Chains[i].HasBroughtState() { // Only the chain's nodes have its accounts.
				b.chains[i].importAfter(g.Chains[i].BroughtNumber)
			}
			b.indexes.add(g.Chains[i].ChainID, i)
		}
		b.chains[i].Chain = &g.Chains[i]
		b.chains[i].maxBlocksAhead = g.MaxBlocksAheadOn(i)
		b.chains[i].defaultBlocksAhead = max(genesis.DefaultBlocksAhead, g.BlocksIn(i, genesis.DefaultBlocksAhead))
	}
}

// releaseIfLeft abandons a chain that has left by the book's height, and drops its accounts after the retry window. In that, a wallet
// that resends a leg must not be refused as if it had not paid.
//
// A chain that had left before a successor began is dropped at once. The book has never had its accounts, and its RemovedAt is a
// height of the predecessor.
func (b *Book) releaseIfLeft(index int) {
	c, founding := b.chains[index], b.genesis.Founding().Chains
	leftEarlier := b.Rules >= Rules11 && index < len(founding) && founding[index].HasLeft()
	if !leftEarlier && (!c.HasLeft() || b.Height < c.RemovedAt) {
		return
	}
	c.abandon()
	if leftEarlier || (b.Height-c.RemovedAt)*uint64(b.genesis.SettlementBlockMs) >= retryWindowMs {
		b.dropAccounts(c)
	}
}

// abandon drops the open legs of a chain that has left, whose blocks can no longer become final.
func (c *chain) abandon() {
	c.Abandoned = true
	for _, b := range c.blocks {
		if b.Number > c.Final {
			c.markRecoveringFrom(b, 0)
		}
	}
}

// rowsSweptPerEntry gives a dropped chain's memory to the others within a few minutes at full load.
const rowsSweptPerEntry = 256

// dropAccounts forgets the accounts of an abandoned chain, once its last leg is closed.
func (b *Book) dropAccounts(c *chain) {
	if b.Rules >= Rules8 && len(c.blocks) == 0 {
		c.Dropped, c.Importing = true, false
		c.openSums, c.recipientGas = newOpenSums(), new(recipientGas)
		b.accounts.Drop(c.accounts)
	}
}

func newOpenSums() *openSums { return &openSums{recovering: map[common.Address]struct{}{}} }

// lastSettled returns the last block whose legs may be closed.
func (c *chain) lastSettled() promise.BlockNumber {
	if c.Abandoned {
		return math.MaxUint64
	}
	return c.Final
}

// chainIndexes finds a chain's index by its ID, which the book does several times for each leg. It is a hash table with
// open addressing. No ID is 0.
type chainIndexes [1 << chainIndexBits]struct {
	id    uint64
	index int
}

// chainIndexBits leaves at least half of the slots empty.
const chainIndexBits = 9

// slot returns where an ID is, or else where it belongs.
func (x *chainIndexes) slot(id uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	slot := id * goldenRatio >> (64 - chainIndexBits)
	for x[slot].id != id && x[slot].id != 0 {
		slot = (slot + 1) % uint64(len(x))
	}
	return slot
}

func (x *chainIndexes) add(id uint64, index int) {
	slot := &x[x.slot(id)]
	slot.id, slot.index = id, index
}

// indexOf returns the index of the chain with that ID, or -1.
func (b *Book) indexOf(id uint64) int {
	if slot := &b.indexes[b.indexes.slot(id)]; slot.id != 0 {
		return slot.index
	}
	return -1
}
