package finder

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A Key stands for a transaction's hash or an address, in keyBits bits. Two may share a key, which only costs a read.
type Key uint64

const keyBits = 48

// OfHash returns the key of a transaction.
func OfHash(hash common.Hash) Key { return Key(binary.BigEndian.Uint64(hash[24:]) >> (64 - keyBits)) }

// OfAddress returns the key of an address. It mixes all bytes, because anyone can choose many of them.
func OfAddress(address common.Address) Key {
	const goldenRatio = 0x9e3779b97f4a7c15
	var mixed uint64
	for _, offset := range [...]int{0, 8, 12} {
		mixed = (mixed ^ mixed>>32 ^ binary.BigEndian.Uint64(address[offset:])) * goldenRatio
	}
	return Key(mixed >> (64 - keyBits))
}

// A Place is a Part of a settlement block, in 48 bits. Places are in the order of the record.
type Place uint64

// A Part is a group of record.StatementsPerOffset statements, counted from 0, or else Claims or Verdicts.
type Part uint64

const (
	partBits = 16
	// Claims stands for the promises of a block's claims.
	Claims Part = 1<<partBits - 2
	// Verdicts stands for the changes of balances in a block.
	Verdicts Part = 1<<partBits - 1
)

// At returns a place.
func At(block uint64, part Part) Place { return Place(block<<partBits) | Place(part) }

// Block returns the number of the place's settlement block.
func (p Place) Block() uint64 { return uint64(p >> partBits) }

// Part returns the place's part of its block.
func (p Place) Part() Part { return Part(p & (1<<partBits - 1)) }

// An entry says that a key occurs at a place.
type entry struct {
	key   Key
	place Place
}

const entryBytes = 12

func (e entry) compare(other entry) int {
	if e.key != other.key {
		return cmp.Compare(e.key, other.key)
	}
	return cmp.Compare(e.place, other.place)
}

func (e entry) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(e.key)<<16|uint64(e.place)>>32), uint32(e.place))
}

func readEntry(b []byte) entry {
	return entry{Key(binary.BigEndian.Uint64(b) >> 16), Place(binary.BigEndian.Uint64(b[4:]) & (1<<48 - 1))}
}

// bucketBits is how many of a key's first bits choose its bucket in a table.
const bucketBits = 12

// A table holds the entries of a span of blocks in memory. A bucket's entries are in the order of their places.
type table struct {
	store.Span
	buckets [1 << bucketBits][]entry
	count   int
}

func newTable(first uint64) *table { return &table{Span: store.Span{First: first, Last: first - 1}} }

// addBlock adds the entries of the table's next block.
func (t *table) addBlock(b *record.Block, verdicts *record.BlockVerdicts) {
	for p := range b.Promises {
		t.addPromise(p, At(b.Number, Part((p.Sequence-b.First)/record.StatementsPerOffset)))
	}
	for p := range b.Claims {
		t.addPromise(p, At(b.Number, Claims))
	}
	for _, m := range verdicts.AllMovements() {
		t.add(entry{OfAddress(m.Account), At(b.Number, Verdicts)})
	}
	t.Last = b.Number
}

func (t *table) addPromise(p *promise.Promise, place Place) {
	t.add(entry{OfAddress(p.Beneficiary), place})
	for i := range p.Legs {
		t.add(entry{OfHash(p.Legs[i].TxHash), place})
	}
}

// add adds an entry. It drops most repeats, which a busy address would have many of, but not all.
func (t *table) add(e entry) {
	bucket := &t.buckets[e.key>>(keyBits-bucketBits)]
	if n := len(*bucket); n == 0 || (*bucket)[n-1] != e {
		*bucket = append(*bucket, e)
		t.count++
	}
}

// find returns the places of an entry's key, from the entry's place on.
func (t *table) find(from entry) (places []Place) {
	for _, e := range t.buckets[from.key>>(keyBits-bucketBits)] {
		if e.key == from.key && e.place >= from.place {
			places = append(places, e.place)
		}
	}
	return slices.Compact(places)
}

// sorted yields the entries in order. It leaves the table as it is, for those who read it meanwhile.
func (t *table) sorted(yield func(entry, error) bool) {
	var scratch []entry
	for _, bucket := range t.buckets {
		scratch = append(scratch[:0], bucket...)
		slices.SortFunc(scratch, entry.compare)
		for _, e := range scratch {
			if !yield(e, nil) {
				return
			}
		}
	}
}
