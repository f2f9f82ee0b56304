package accounts

import "slices"

// When a chain has left, its table is dropped. A sweep then walks through all rows, a few at a time. It frees the cells
// that hold no account any more, and the lines and rows that are left empty. New accounts take those before any new
// memory, so a Set stays within the size of the most accounts that it has held at one time.

// A rowReuse is the state of a directory that reuses rows.
type rowReuse struct {
	set   *Set
	swept uint32 // the rows before this one have been swept since the last drop
	// lastFree is the row that was freed last plus one, or 0. Each free row names the next in the same way, in its first
	// cell's gainLow.
	lastFree uint32
	unsaved  []uint32 // the rows that have got another address since the last increment
}

// Drop clears a table for good, so that Sweep can give its memory to the others. The table must not change again. After a
// restart, it must be dropped again before Load. Release 2 cannot read the increments that follow a Drop.
func (s *Set) Drop(t *Table) {
	t.Clear()
	t.isDropped = true
	if s.directory.reuse == nil {
		s.directory.reuse = &rowReuse{set: s}
	}
	s.directory.reuse.swept = 0
}

// Sweep frees what dropped tables have left in up to that many rows. It changes no account. Only the writer may call it.
func (s *Set) Sweep(rows uint32) {
	d := s.directory
	if d.reuse == nil || d.reuse.swept == d.rows {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(s.Tables, func(t *Table) bool { return len(t.snapshots) > 0 }) {
		return // A snapshot may still need the address of a row that has become empty.
	}
	for end := min(d.reuse.swept+rows, d.rows); d.reuse.swept < end; d.reuse.swept++ {
		row := d.reuse.swept
		if d.compact(row); d.pages.at(row).first.owner() == 0 && d.index.remove(hashOf(d.address(row)), row) {
			d.freeRow(row)
		}
	}
}

// holdsAccount reports whether a cell is a touched account of a table's present generation.
func (d *directory) holdsAccount(c *cell) bool {
	o := c.owner()
	return o != 0 && o == d.reuse.set.Tables[o.table()].owner && *c != cell{ownerAndNonce: uint32(o) << nonceBits}
}

// usedCells yields the cells of a row that are not free.
func (d *directory) usedCells(row uint32) func(func(*cell) bool) {
	return func(yield func(*cell) bool) {
		h, stripe := d.pages.at(row), &d.stripes[stripeOf(row)]
		if h.first.owner() == 0 || !yield(&h.first) {
			return
		}
		for n := h.more; n != 0; n = stripe.line(n).more {
			cells := &stripe.line(n).cells
			for i := range cells {
				if cells[i].owner() == 0 || !yield(&cells[i]) {
					return
				}
			}
		}
	}
}

// isUsed reports whether a row holds an account.
func (d *directory) isUsed(row uint32) bool {
	for c := range d.usedCells(row) {
		if d.holdsAccount(c) {
			return true
		}
	}
	return false
}

// compact frees the cells of a row that hold no account, and the lines that are then empty.
func (d *directory) compact(row uint32) {
	h, stripe := d.pages.at(row), &d.stripes[stripeOf(row)]
	kept, hasWaste := make([]cell, 0, 16), false
	for c := range d.usedCells(row) {
		if d.holdsAccount(c) {
			kept = append(kept, *c)
		} else {
			hasWaste = true
			delete(stripe.wide, wideKey{row, uint32(c.owner().table())})
		}
	}
	if !hasWaste {
		return
	}
	for h.first = (cell{}); h.more != 0; {
		n, l := h.more, stripe.line(h.more)
		h.more, *l, stripe.freeLine = l.more, line{more: stripe.freeLine}, n
	}
	for _, c := range kept {
		*d.openCell(row, c.owner()) = c
	}
}

// freeRow offers a row that has no account, and is not in the index, to new addresses.
func (d *directory) freeRow(row uint32) {
	d.compact(row)
	d.pages.at(row).first, d.reuse.lastFree = cell{gainLow: d.reuse.lastFree}, row+1
}

// newRow returns a row without accounts: a free one, or else one more.
func (d *directory) newRow() uint32 {
	if d.reuse == nil || d.reuse.lastFree == 0 {
		d.extend(d.rows + 1)
		return d.rows - 1
	}
	row := d.reuse.lastFree - 1
	first := &d.pages.at(row).first
	d.reuse.lastFree, *first = first.gainLow, cell{}
	d.reuse.unsaved = append(d.reuse.unsaved, row)
	return row
}
