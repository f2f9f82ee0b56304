// Package accounts holds one chain's nonces and balances. A chain and the sequencers each keep a Table, and
// because both change it only through Transfer, they agree at every final block.
//
// A table holds millions of accounts beside a 15 ms budget. So it has no pointers for the collector to follow,
// it grows in small steps, and a Snapshot is written in the background while the table goes on changing.
package accounts

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/cold"
)

const (
	pageRows   = 1 << 10
	shardCount = 1 << 10 // each shard of the index doubles by itself: 3,000 slots at 3 million accounts
)

// An Account is the state of one address.
type Account struct {
	Nonce   uint64
	Balance uint256.Int
}

// A row has 128 bits of balance: initial balances are below 2^96, and rows are numbered in 32 bits.
type row struct {
	address          common.Address
	nonce, low, high uint64
}

// A Table is safe for one writer and any readers.
type Table struct {
	initial uint256.Int

	mu        sync.Mutex
	pages     []*[pageRows]row
	rows      uint32
	shards    []shard
	digest    *uint256.Int // nil until someone asks for it
	snapshots []*Snapshot
}

// A shard is an open-addressed index. A slot has 32 bits of the address's hash, then the row's number plus one.
type shard struct {
	slots []uint64
	used  int
}

// New returns a table in which every address has that balance.
func New(initial *uint256.Int) *Table {
	return &Table{initial: *initial}
}

// Rows returns how many addresses have ever sent a transaction or received value. No row is ever removed.
func (t *Table) Rows() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int(t.rows)
}

// Get returns the state of an address.
func (t *Table) Get(address common.Address) Account {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, slot, _ := t.find(address); slot != nil && *slot != 0 {
		return t.row(uint32(*slot) - 1).account()
	}
	return Account{Balance: t.initial}
}

// PrefetchSlot starts to bring an address's place in the index into the processor's cache. It takes no lock, which
// would wait for the earlier ones, so only the writer may call it.
func (t *Table) PrefetchSlot(address *common.Address) {
	if s, tag := t.locate(address); s != nil && len(s.slots) > 0 {
		cold.Prefetch(unsafe.Pointer(&s.slots[tag&uint64(len(s.slots)-1)]))
	}
}

// PrefetchRow does the same for its row. It should follow PrefetchSlot, once that has had time.
func (t *Table) PrefetchRow(address *common.Address) {
	s, tag := t.locate(address)
	for i := tag; s != nil && len(s.slots) > 0 && s.slots[i&uint64(len(s.slots)-1)] != 0; i++ {
		if slot := s.slots[i&uint64(len(s.slots)-1)]; slot>>32 == tag {
			cold.Prefetch(unsafe.Pointer(t.row(uint32(slot) - 1)))
			return
		}
	}
}

// Transfer spends from's next nonce and debit, which the caller has checked, and credits value. The rest of the
// debit is the fee, which is burned.
func (t *Table) Transfer(from, to common.Address, debit, value *uint256.Int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.open(from)
	a := r.account()
	a.Nonce++
	a.Balance.Sub(&a.Balance, debit)
	t.store(r, a)
	if !value.IsZero() {
		r = t.open(to)
		a = r.account()
		a.Balance.Add(&a.Balance, value)
		t.store(r, a)
	}
}

// Digest returns the sum of the hashes of all accounts that differ from their initial state. It shows accidents,
// not attacks: a sum is cheap to keep up, and can be forged. The first call reads the whole table.
func (t *Table) Digest() common.Hash {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.digest == nil {
		t.digest = new(uint256.Int)
		for i := range t.rows {
			hash := t.hash(t.row(i))
			t.digest.Add(t.digest, &hash)
		}
	}
	return t.digest.Bytes32()
}

func (r *row) account() Account { return Account{r.nonce, uint256.Int{r.low, r.high}} }

func (t *Table) row(number uint32) *row { return &t.pages[number/pageRows][number%pageRows] }

func (t *Table) store(r *row, a Account) {
	before := *r
	r.nonce, r.low, r.high = a.Nonce, a.Balance[0], a.Balance[1]
	if t.digest != nil {
		old, fresh := t.hash(&before), t.hash(r)
		t.digest.Add(t.digest.Sub(t.digest, &old), &fresh)
	}
}

func (t *Table) hash(r *row) (hash uint256.Int) {
	if r.account() != (Account{Balance: t.initial}) {
		b := append(make([]byte, 0, 44), r.address[:]...)
		for _, word := range [...]uint64{r.nonce, r.high, r.low} {
			b = binary.BigEndian.AppendUint64(b, word)
		}
		sum := sha256.Sum256(b)
		hash.SetBytes32(sum[:])
	}
	return hash
}

func (t *Table) locate(address *common.Address) (s *shard, tag uint64) {
	if t.shards == nil {
		return nil, 0
	}
	hash := cold.Hash(address)
	return &t.shards[hash%shardCount], hash >> 32
}

// find returns the slot of an address, or the free one where it belongs, or nil if its shard has none yet.
func (t *Table) find(address common.Address) (s *shard, slot *uint64, tag uint64) {
	s, tag = t.locate(&address)
	for i := tag; s != nil && len(s.slots) > 0; i++ {
		slot = &s.slots[i&uint64(len(s.slots)-1)]
		if *slot == 0 || *slot>>32 == tag && t.row(uint32(*slot)-1).address == address {
			break
		}
	}
	return s, slot, tag
}

// open returns the row of an address, ready to be changed.
func (t *Table) open(address common.Address) *row {
	if t.shards == nil {
		t.shards = make([]shard, shardCount)
	}
	s, slot, tag := t.find(address)
	if slot != nil && *slot != 0 {
		number := uint32(*slot) - 1
		for _, snapshot := range t.snapshots {
			snapshot.preserve(number)
		}
		return t.row(number)
	}
	if (s.used+1)*4 > len(s.slots)*3 {
		s.grow()
		return t.open(address)
	}
	if t.rows%pageRows == 0 {
		t.pages = append(t.pages, new([pageRows]row))
	}
	r := t.row(t.rows)
	*r = row{address: address, low: t.initial[0], high: t.initial[1]}
	t.rows++
	s.used++
	*slot = tag<<32 | uint64(t.rows)
	return r
}

func (s *shard) grow() {
	slots := make([]uint64, max(4, 2*len(s.slots)))
	mask := uint64(len(slots) - 1)
	for _, slot := range s.slots {
		if slot != 0 {
			i := slot >> 32
			for slots[i&mask] != 0 {
				i++
			}
			slots[i&mask] = slot
		}
	}
	s.slots = slots
}
