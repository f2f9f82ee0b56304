package accounts

import (
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// MaxTables is how many tables a Set can have.
const MaxTables = 1 << 8

const (
	nonceBits, generationBits = 20, 4
	// wideNonce in a cell means that the state is in stripe.wide.
	wideNonce = 1<<nonceBits - 1
	// lastGeneration is the highest generation of a table. The first is 1, so that only a free cell has the owner 0.
	lastGeneration = 1<<generationBits - 1
)

// An owner is a table's number and its generation. A table is cleared by going on to its next generation, since a walk
// through all rows would stall the other tables of its Set.
type owner uint16

func firstOwner(table int) owner { return owner(table<<generationBits | 1) }
func (o owner) table() int       { return int(o >> generationBits) }

// A cell is an owner and a state, packed into 12 bytes.
type cell struct{ ownerAndNonce, gainLow, gainHigh uint32 }

func (c *cell) owner() owner  { return owner(c.ownerAndNonce >> nonceBits) }
func (c *cell) nonce() uint32 { return c.ownerAndNonce & wideNonce }

// isFor reports whether the cell is free, or belongs to any generation of a table.
func (c *cell) isFor(o owner) bool { return c.owner() == 0 || c.owner().table() == o.table() }

// A line is one line of the processor's cache, with further accounts of one address. Free cells come last.
type line struct {
	cells [5]cell
	more  lineNumber
}

// A lineNumber counts a stripe's lines from 1. Zero stands for no line.
type lineNumber uint32

const (
	// stripeCount is how many goroutines can load a directory together.
	stripeCount = 8
	// pageLines is how many lines are allocated at a time.
	pageLines = 1 << 9
)

// A stripe holds what does not fit into the rows of every stripeCount-th page.
type stripe struct {
	pages    []*[pageLines]line
	lines    lineNumber
	freeLine lineNumber        // the first of a list of lines that no row uses
	wide     map[wideKey]state // the few states that do not fit in a cell
}

type wideKey struct{ row, table uint32 }

func stripeOf(row uint32) int { return int(row / pageRows % stripeCount) }

func (s *stripe) line(n lineNumber) *line {
	return element[line](unsafe.Pointer(s.pages[(n-1)/pageLines]), uint32(n-1)%pageLines)
}

func (s *stripe) addLine() lineNumber {
	if n := s.freeLine; n != 0 {
		s.freeLine, s.line(n).more = s.line(n).more, 0
		return n
	}
	if s.lines%pageLines == 0 {
		s.pages = append(s.pages, new([pageLines]line))
	}
	s.lines++
	return s.lines
}

// cell returns a table's cell in a row, or else a free one. If there is neither, it returns the row's last link.
func (d *directory) cell(row uint32, o owner) (*cell, *lineNumber) {
	h := d.pages.at(row)
	if h.first.isFor(o) {
		return &h.first, nil
	}
	link := &h.more
	for *link != 0 {
		l := d.stripes[stripeOf(row)].line(*link)
		for i := range l.cells {
			if l.cells[i].isFor(o) {
				return &l.cells[i], nil
			}
		}
		link = &l.more
	}
	return nil, link
}

// openCell returns a table's cell in a row, or else a free one, for which it may add a line.
func (d *directory) openCell(row uint32, o owner) *cell {
	c, link := d.cell(row, o)
	if c != nil {
		return c
	}
	stripe := &d.stripes[stripeOf(row)]
	*link = stripe.addLine()
	return &stripe.line(*link).cells[0]
}

func (d *directory) get(row uint32, o owner) state {
	switch c, _ := d.cell(row, o); {
	case c == nil || c.owner() != o:
		return state{}
	case c.nonce() == wideNonce:
		return d.stripes[stripeOf(row)].wide[wideKey{row, uint32(o.table())}]
	default:
		return stateWithSmallGain(uint64(c.nonce()), int64(c.gainHigh)<<32|int64(c.gainLow))
	}
}

// set stores a state, and returns by how much that changes the number of the table's touched accounts.
func (d *directory) set(row uint32, o owner, s state) (touched int) {
	stripe, key := &d.stripes[stripeOf(row)], wideKey{row, uint32(o.table())}
	c := d.openCell(row, o)
	untouched := cell{ownerAndNonce: uint32(o) << nonceBits}
	if c.owner() == o && *c != untouched {
		touched--
	}
	if s.isTouched() {
		touched++
	}
	if s.nonce < wideNonce && s.smallGain() {
		if c.nonce() == wideNonce {
			delete(stripe.wide, key)
		}
		*c = cell{untouched.ownerAndNonce | uint32(s.nonce), uint32(s.gainLow), uint32(s.gainLow >> 32)}
		return touched
	}
	if stripe.wide == nil {
		stripe.wide = map[wideKey]state{}
	}
	*c, stripe.wide[key] = cell{ownerAndNonce: untouched.ownerAndNonce | wideNonce}, s
	return touched
}

// nextOwner returns an owner for the same table, which has no touched account.
func (d *directory) nextOwner(o owner) owner {
	if o&lastGeneration < lastGeneration {
		return o + 1
	}
	first := firstOwner(o.table())
	for row := range d.rows {
		if c, _ := d.cell(row, o); c != nil && c.owner() != 0 {
			d.set(row, first, state{})
		}
	}
	return first
}

// prefetchLine reads a row, and starts to load its first line unless the row itself has the table's cell.
func (d *directory) prefetchLine(row uint32, o owner) {
	if h := d.pages.at(row); h.more != 0 && !h.first.isFor(o) {
		flatmap.Prefetch(unsafe.Pointer(d.stripes[stripeOf(row)].line(h.more)), 1)
	}
}
