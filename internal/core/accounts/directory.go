package accounts

import (
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// pageRows is how many rows are allocated at a time.
const pageRows = 1 << 11

// A directory gives each address a row, which holds the address's accounts. The tables of a Set share one, so an
// address is stored once, and costs nothing on the chains that it does not use. Only reuse.go frees rows.
//
// With its part of the index, an address takes 46 bytes on one chain, and 64 more for each five further chains. So no
// account takes more than 55.
type directory struct {
	mu      sync.Mutex // also guards the tables that use the directory
	pages   rowPages
	rows    uint32
	index   index
	touched int64 // the sum of the tables' counts
	stripes [stripeCount]stripe
	reuse   *rowReuse // nil until a table is dropped

	isFrozen    bool
	overwritten []overwritten // since Set.Freeze, oldest first
}

// A holder is what a row holds: an address, its first account, and the way to its others.
type holder struct {
	address common.Address
	first   cell
	more    lineNumber
}

type rowPages []*[pageRows]holder

func (p rowPages) at(row uint32) *holder {
	return element[holder](unsafe.Pointer(p[row/pageRows]), row%pageRows)
}

// element returns element i of a page. To take its address in the usual way would read the start of the page, as a check
// for nil, and so wait for memory twice.
func element[T any](page unsafe.Pointer, i uint32) *T {
	var zero T
	return (*T)(unsafe.Add(page, uintptr(i)*unsafe.Sizeof(zero)))
}

func (d *directory) address(row uint32) *common.Address { return &d.pages.at(row).address }

// find returns the row of an address.
func (d *directory) find(address *common.Address) (row uint32, found bool) {
	return d.index.find(hashOf(address), func(row uint32) bool { return *d.address(row) == *address })
}

// likelyRow returns the first row whose tag matches an address. Unlike find, it does not compare the addresses, which
// would wait for memory.
func (d *directory) likelyRow(address *common.Address) (row uint32, found bool) {
	return d.index.find(hashOf(address), func(uint32) bool { return true })
}

// open returns the row of an address, and adds a row if the address is new.
func (d *directory) open(address *common.Address) uint32 {
	if row, found := d.find(address); found {
		return row
	}
	row := d.newRow()
	*d.address(row) = *address
	d.index.add(hashOf(address), row, d.pages)
	return row
}

// extend grows the directory to at least that many rows.
func (d *directory) extend(rows uint32) {
	for uint32(len(d.pages))*pageRows < rows {
		d.pages = append(d.pages, new([pageRows]holder))
	}
	d.rows = max(d.rows, rows)
}

func (d *directory) prefetchSlot(address *common.Address) { d.index.prefetch(hashOf(address)) }

func (p rowPages) prefetch(row uint32) {
	flatmap.Prefetch(unsafe.Pointer(p.at(row)), unsafe.Sizeof(holder{}))
}
