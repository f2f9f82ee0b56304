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
// address is stored once, and costs nothing on the chains that it does not use. Rows are only ever added.
//
// With its part of the index, an address takes 50 bytes on one chain, and 64 more for each five further chains. So no
// account takes more than 57.
type directory struct {
	mu      sync.Mutex // also guards the tables that use the directory
	pages   rowPages
	rows    uint32
	index   index
	touched int64 // the sum of the tables' counts
	stripes [stripeCount]stripe
}

// A holder is what a row holds: an address, its first account, and the way to its others.
type holder struct {
	address common.Address
	first   cell
	more    lineNumber
}

type rowPages []*[pageRows]holder

func (p rowPages) at(row uint32) *holder { return &p[row/pageRows][row%pageRows] }

func (d *directory) address(row uint32) *common.Address { return &d.pages.at(row).address }

// find returns the row of an address.
func (d *directory) find(address *common.Address) (row uint32, found bool) {
	return d.index.find(tagOf(address), func(row uint32) bool { return *d.address(row) == *address })
}

// likelyRow returns the first row whose tag matches an address. Unlike find, it does not compare the addresses, which
// would wait for memory.
func (d *directory) likelyRow(address *common.Address) (row uint32, found bool) {
	return d.index.find(tagOf(address), func(uint32) bool { return true })
}

// open returns the row of an address, and adds a row if the address is new.
func (d *directory) open(address *common.Address) uint32 {
	if row, found := d.find(address); found {
		return row
	}
	row := d.rows
	d.extend(row + 1)
	*d.address(row) = *address
	d.index.add(tagOf(address), row)
	return row
}

// extend grows the directory to at least that many rows.
func (d *directory) extend(rows uint32) {
	for uint32(len(d.pages))*pageRows < rows {
		d.pages = append(d.pages, new([pageRows]holder))
	}
	d.rows = max(d.rows, rows)
}

// indexAll builds the index of a directory whose addresses have just been loaded.
func (d *directory) indexAll() {
	d.index.reserve(d.rows)
	const prefetchAhead = 16
	for row := range d.rows {
		if row+prefetchAhead < d.rows {
			d.prefetchSlot(d.address(row + prefetchAhead))
		}
		d.index.add(tagOf(d.address(row)), row)
	}
}

func (d *directory) prefetchSlot(address *common.Address) { d.index.prefetch(tagOf(address)) }

func (d *directory) prefetchRow(row uint32) {
	const size = unsafe.Sizeof(holder{})
	flatmap.Prefetch(unsafe.Add(unsafe.Pointer(d.pages[row/pageRows]), uintptr(row%pageRows)*size), size)
}
