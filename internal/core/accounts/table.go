// Package accounts holds a chain's nonces and balances. The chain and the sequencers each keep a Table. They apply the
// same transactions through Transfer, so their tables agree at every final block.
//
// A table holds millions of accounts in a process that must answer within 15 ms. So its rows have no pointers for the
// garbage collector to follow, it grows in small steps, and a Snapshot is written in the background while the table
// goes on changing.
//
// table.go has the Table. directory.go gives each address a row, which index.go finds, and cells.go packs the row's
// accounts. snapshot.go copies a whole table. A sequencer keeps the tables of all chains in a Set, which set.go saves in
// increments, load.go loads, and reuse.go rids of the chains that have left.
package accounts

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// An Account is the state of one address.
type Account struct {
	Nonce   uint64
	Balance uint256.Int
	// BroughtCode is set if the account had code when its chain joined. Ethereum takes no transaction from it, though its key may be
	// known. Its Nonce is 0, like that of any contract in a table.
	BroughtCode bool
}

// A state is an account's difference from an untouched account, whose state is zero. The gain is the balance less the
// initial balance, as a signed number of 128 bits. That is enough, because initial balances are below 2^96 and there
// are fewer than 2^32 rows.
type state struct{ nonce, gainLow, gainHigh uint64 }

func (s state) isTouched() bool { return s != state{} }

// smallGain reports whether the gain fits in 64 bits, which is 9 ether either way.
func (s state) smallGain() bool { return s.gainHigh == uint64(int64(s.gainLow)>>63) }

func stateWithSmallGain(nonce uint64, gain int64) state {
	return state{nonce, uint64(gain), uint64(gain >> 63)}
}

// A Table holds the accounts of one chain. Only one goroutine, its writer, may change it. Other goroutines may call
// Rows, and write out the table's snapshots.
type Table struct {
	initial   genesis.Funding
	directory *directory
	owner     owner        // of the table's cells in the directory
	touched   int          // how many states are not zero
	digest    *uint256.Int // nil until the first call of Digest
	snapshots []*Snapshot  // the snapshots that have not been released
	isDropped bool
	unsaved   *changes // nil unless the table belongs to a Set
}

// New returns a table in which every address has its initial balance.
func New(initial genesis.Funding) *Table {
	return &Table{initial: initial, directory: new(directory), owner: firstOwner(0)}
}

func (t *Table) lock()   { t.directory.mu.Lock() }
func (t *Table) unlock() { t.directory.mu.Unlock() }

// Rows returns how many addresses have ever sent a transaction or received value. No row is ever removed.
func (t *Table) Rows() int {
	t.lock()
	defer t.unlock()
	return t.touched
}

// Get returns the state of an address. It takes no lock, so only the writer may call it.
func (t *Table) Get(address common.Address) Account {
	return t.account(&address, t.shownState(&address))
}

// Has reports whether an address counts among Rows. It takes no lock, so only the writer may call it.
func (t *Table) Has(address common.Address) bool { return t.shownState(&address).isTouched() }

// Row returns the row of an address, which never changes. It takes no lock, so only the writer may call it.
func (t *Table) Row(address *common.Address) (row uint32, found bool) {
	return t.directory.find(address)
}

func (t *Table) stateOf(address *common.Address) state {
	if row, found := t.directory.find(address); found {
		return t.get(row)
	}
	return state{}
}

// open returns the row and the state of an address that is about to change.
func (t *Table) open(address *common.Address) (row uint32, s state) {
	d := t.directory
	row = d.open(address)
	if s = t.get(row); d.isFrozen {
		d.overwritten = append(d.overwritten, overwritten{t.owner, row, s})
	}
	return row, s
}

// PrefetchSlot starts to load an address's slot of the index into the processor's cache. Only the writer may call it,
// because it takes no lock. A lock would wait for the earlier prefetches.
func (t *Table) PrefetchSlot(address *common.Address) { t.directory.prefetchSlot(address) }

// PrefetchRow starts to load an address's row into the processor's cache. Only the writer may call it. It reads the
// index, so it should come some time after PrefetchSlot.
func (t *Table) PrefetchRow(address *common.Address) {
	if row, found := t.directory.likelyRow(address); found {
		t.directory.pages.prefetch(row)
	}
}

// Transfer raises the sender's nonce, takes debit from the sender, and credits value to the recipient. The rest of the
// debit is the fee, which is burned. The caller must have checked the nonce and the balance.
func (t *Table) Transfer(from, to common.Address, debit, value *uint256.Int) {
	t.lock()
	defer t.unlock()
	t.pay(&Payment{&from, &to, [2]uint64(debit[:]), [2]uint64(value[:])})
}

// Clear puts every account back to its initial state.
func (t *Table) Clear() {
	t.lock()
	defer t.unlock()
	for _, snapshot := range t.snapshots {
		for row := snapshot.next; row < snapshot.end; row++ {
			if t.get(row).isTouched() {
				snapshot.preserve(row)
			}
		}
	}
	t.forgetAccounts()
	if t.unsaved != nil {
		t.unsaved.cleared = true
		t.unsaved.list = t.unsaved.list[:0]
	}
}

func (t *Table) forgetAccounts() {
	if t.touched > 0 {
		t.owner = t.directory.nextOwner(t.owner)
	}
	t.count(-t.touched)
	t.digest = nil
}

// Digest returns the sum of the hashes of all accounts that differ from their initial state. A sum is cheap to update
// but can be forged, so the digest detects accidents and not attacks. The first call reads the whole table.
func (t *Table) Digest() common.Hash {
	t.lock()
	defer t.unlock()
	if t.digest == nil {
		var sums [stripeCount]uint256.Int
		inParallel(func(worker int) {
			var sum uint256.Int
			for row, end := shareOf(worker, 0, t.directory.rows); row < end; row++ {
				sum.Add(&sum, new(t.hash(row, t.get(row))))
			}
			sums[worker] = sum
		})
		t.digest = new(uint256.Int)
		for i := range sums {
			t.digest.Add(t.digest, &sums[i])
		}
	}
	return t.digest.Bytes32()
}

// hash returns one account's term of the digest, which is zero for an untouched account.
func (t *Table) hash(row uint32, s state) (hash uint256.Int) {
	if !s.isTouched() {
		return hash
	}
	balance := t.account(t.directory.address(row), s).Balance
	b := append(make([]byte, 0, 44), t.directory.address(row)[:]...)
	for _, word := range [...]uint64{s.nonce, balance[1], balance[0]} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	sum := sha256.Sum256(b)
	hash.SetBytes32(sum[:])
	return hash
}

func (t *Table) account(address *common.Address, s state) Account {
	initial := t.initial.Of(address)
	low, carry := bits.Add64(initial[0], s.gainLow, 0)
	balance := uint256.Int{low, initial[1] + s.gainHigh + carry}
	if s.nonce == nonceOfBroughtCode {
		return Account{Balance: balance, BroughtCode: true}
	}
	return Account{Nonce: s.nonce, Balance: balance}
}

func (t *Table) get(row uint32) state { return t.directory.get(row, t.owner) }

// change sets a row's state, and updates the snapshots, the digest and the list of unsaved changes.
func (t *Table) change(row uint32, s state) {
	for _, snapshot := range t.snapshots {
		snapshot.preserve(row)
	}
	if t.digest != nil {
		t.digest.Sub(t.digest, new(t.hash(row, t.get(row))))
		t.digest.Add(t.digest, new(t.hash(row, s)))
	}
	if t.unsaved != nil {
		t.unsaved.list = append(t.unsaved.list, rowState{row, s})
	}
	t.count(t.directory.set(row, t.owner, s))
}

func (t *Table) count(touched int) {
	t.touched += touched
	t.directory.touched += int64(touched)
}
