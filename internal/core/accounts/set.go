package accounts

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A Set holds the tables of several chains, which share one directory of addresses. It is saved as a stream of
// increments.
//
// An increment holds the new addresses and the changed accounts. It also holds a slice: a range of rows in full,
// changed or not. Successive slices cycle through all rows, and one such cycle is a lap. So a restart needs only the
// increments of the last lap.
type Set struct {
	Tables []*Table

	directory *directory
	savedRows uint32      // the addresses before this row are in an increment
	cursor    sliceCursor // where the next slice begins

	// Only the goroutine that writes an increment changes these fields.
	needed   []savedIncrement      // the increments that a restart needs, oldest first
	recycled [MaxTables][]rowState // by table: the lists of the last increment, for reuse
}

// A sliceCursor is a place in the cycle of slices.
type sliceCursor struct {
	lap uint64
	row uint32
}

// A savedIncrement describes an increment in the stream.
type savedIncrement struct {
	firstRecord uint64
	end         sliceCursor // the end of the increment's slice
}

// changes are what has happened to a table since the last increment.
type changes struct {
	cleared bool
	list    []rowState // in the order in which they happened
}

// sliceRows returns the length of the slice that goes with that many changes. The slices take about twice the bytes of the
// changes, so a restart reads one and a half times the set. An address takes about the bytes of two accounts.
func (d *directory) sliceRows(changes int) uint32 {
	const least = 16
	accountsPerRow := 2 + float64(d.touched)/float64(max(d.rows, 1))
	return least + uint32(1.6*float64(changes)/accountsPerRow)
}

// maxRecycledChanges is the longest list of changes that is kept for reuse. An import of accounts
// makes a list of millions.
const maxRecycledChanges = 1 << 19

// These are the kinds of log record, with their contents. Each log record starts with its kind.
const (
	addressesRecord = iota // the first row, and then addresses
	statesRecord           // a table, and then states as appendState writes them
	clearRecord            // a table
	endRecord              // the end of an increment: the cursor after its slice, and the number of rows
	reusedRecord           // rows that have got another address, each with that address
)

// recordBytes is the approximate size of a full log record.
const recordBytes = 128 << 10

// NewSet returns a set without tables.
func NewSet() *Set { return &Set{directory: new(directory)} }

// AddTable adds a table in which every address has its initial balance. The set must have fewer than MaxTables.
func (s *Set) AddTable(initial genesis.Funding) *Table {
	t := &Table{initial: initial, directory: s.directory, owner: firstOwner(len(s.Tables)), unsaved: new(changes)}
	s.Tables = append(s.Tables, t)
	return t
}

// Count returns the sum of the tables' Rows. It takes no lock, so only the writer may call it.
func (s *Set) Count() int64 { return s.directory.touched }

// An Increment holds what has changed in a Set since the previous Increment, and the next slice of rows.
type Increment struct {
	set           *Set
	addresses     rowPages
	newRows, rows uint32 // the rows from newRows on are new
	reused        []uint32
	changes       []changes
	sliceFrom     uint32
	sliceEnd      sliceCursor
	slices        []*Snapshot // by table
}

// Capture takes an increment, without copying anything large. The increment must be written before the next Capture.
func (s *Set) Capture() *Increment {
	d := s.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	inc := &Increment{set: s, addresses: d.pages, newRows: s.savedRows, rows: d.rows, sliceFrom: s.cursor.row}
	count, cleared := 0, false
	for _, t := range s.Tables {
		count += len(t.unsaved.list)
		cleared = cleared || t.unsaved.cleared
	}
	if count == 0 && !cleared {
		return inc
	}
	end := min(d.rows, s.cursor.row+d.sliceRows(count))
	for i, t := range s.Tables {
		inc.changes = append(inc.changes, *t.unsaved)
		*t.unsaved = changes{list: s.recycled[i][:0]}
		inc.slices = append(inc.slices, t.snapshotOf(inc.sliceFrom, end))
	}
	if d.reuse != nil {
		inc.reused, d.reuse.unsaved = d.reuse.unsaved, nil
	}
	inc.sliceEnd = sliceCursor{s.cursor.lap, end}
	s.savedRows = d.rows
	s.cursor = inc.sliceEnd.next(d.rows)
	return inc
}

// next returns where the slice after one that ends at p begins.
func (p sliceCursor) next(rows uint32) sliceCursor {
	if p.row == rows {
		return sliceCursor{lap: p.lap + 1}
	}
	return p
}

// Write appends the increment to its set's stream, and releases the log records that a restart no longer needs. It may
// run on any goroutine.
func (inc *Increment) Write(out *checkpoint.Appender) {
	if inc.changes == nil {
		return
	}
	saved := savedIncrement{firstRecord: out.Next(), end: inc.sliceEnd}
	inc.writeAddresses(out, inc.newRows, inc.rows)
	inc.writeAddresses(out, inc.sliceFrom, min(inc.sliceEnd.row, inc.newRows))
	inc.writeReused(out)
	for table, c := range inc.changes {
		if c.cleared {
			out.Append([]byte{clearRecord, byte(table)})
		}
		writeStates(out, table, latestOf(c.list))
		writeStates(out, table, inc.slices[table].all)
		inc.set.recycled[table] = nil
		if cap(c.list) <= maxRecycledChanges {
			inc.set.recycled[table] = c.list
		}
	}
	end := binary.AppendUvarint([]byte{endRecord}, inc.sliceEnd.lap)
	out.Append(binary.AppendUvarint(binary.AppendUvarint(end, uint64(inc.sliceEnd.row)), uint64(inc.rows)))
	inc.set.add(saved)
	out.KeepFrom(inc.set.needed[0].firstRecord)
}

// add notes a saved increment, and forgets those whose slices have all been saved again.
func (s *Set) add(latest savedIncrement) {
	s.needed = append(s.needed, latest)
	for {
		oldest := s.needed[0].end
		lapped := oldest.lap+1 == latest.end.lap && oldest.row <= latest.end.row
		if !lapped && oldest.lap+1 >= latest.end.lap {
			return
		}
		s.needed = s.needed[1:]
	}
}

// writeAddresses writes the addresses of the rows from row up to end. A free row may have got another address since the
// capture. That does no harm, because a row without accounts is loaded as a free one.
func (inc *Increment) writeAddresses(out *checkpoint.Appender, row, end uint32) {
	var record []byte
	for row < end {
		record = binary.AppendUvarint(append(record[:0], addressesRecord), uint64(row))
		for row < end && len(record) < recordBytes {
			count := min(end-row, snapshotStep, uint32(recordBytes-len(record)-1)/common.AddressLength+1)
			record = slices.Grow(record, int(count)*common.AddressLength)
			inc.set.directory.mu.Lock()
			for stop := row + count; row < stop; row++ {
				record = append(record, inc.addresses.at(row).address[:]...)
			}
			inc.set.directory.mu.Unlock()
		}
		out.Append(record)
	}
}

// writeReused writes the new addresses of reused rows. No row is freed before the increment's slices have been read.
func (inc *Increment) writeReused(out *checkpoint.Appender) {
	var record []byte
	for rows := range slices.Chunk(inc.reused, recordBytes/reusedRowBytes) {
		record = append(record[:0], reusedRecord)
		for _, row := range rows {
			record = append(binary.BigEndian.AppendUint32(record, row), inc.addresses.at(row).address[:]...)
		}
		out.Append(record)
	}
}

const reusedRowBytes = 4 + common.AddressLength

// latestOf yields the last change of each row, in the order of the rows.
func latestOf(list []rowState) func(func(rowState) bool) {
	keys := make([]uint64, len(list))
	for i := range list {
		keys[i] = uint64(list[i].row)<<32 | uint64(i)
	}
	slices.Sort(keys)
	return func(yield func(rowState) bool) {
		for i, key := range keys {
			superseded := i+1 < len(keys) && keys[i+1]>>32 == key>>32
			if !superseded && !yield(list[uint32(key)]) {
				return
			}
		}
	}
}

// writeStates writes states that come in the order of their rows.
func writeStates(out *checkpoint.Appender, table int, states func(func(rowState) bool)) {
	const header = 2
	record := []byte{statesRecord, byte(table)}
	var previous uint32
	for r := range states {
		record = appendState(record, r.row-previous, r.state)
		previous = r.row
		if len(record) >= recordBytes {
			out.Append(record)
			record, previous = record[:header], 0
		}
	}
	if len(record) > header {
		out.Append(record)
	}
}

// appendState appends a state as varints. The first is the distance from the previous row, with a low bit that is set
// for a gain beyond 64 bits. The nonce follows, and then the gain in one varint or two.
func appendState(b []byte, distance uint32, s state) []byte {
	if s.smallGain() {
		b = binary.AppendUvarint(b, uint64(distance)<<1)
		return binary.AppendVarint(binary.AppendUvarint(b, s.nonce), int64(s.gainLow))
	}
	b = binary.AppendUvarint(b, uint64(distance)<<1|1)
	b = binary.AppendVarint(binary.AppendUvarint(b, s.nonce), int64(s.gainLow))
	return binary.AppendVarint(b, int64(s.gainHigh))
}
