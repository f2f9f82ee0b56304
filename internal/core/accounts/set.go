package accounts

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A Set is the tables of several chains, with one directory of addresses. It is saved as a log of increments.
//
// An increment holds the new addresses and the changed accounts. It also holds a slice of the rows in full, changed or
// not. The slices go round all rows, lap after lap, so the log is needed only as far back as one lap.
type Set struct {
	Tables []*Table

	directory *directory
	savedRows uint32 // the addresses before this row are in an increment
	position  position

	// These fields belong to whoever writes an increment.
	needed []savedIncrement // oldest first
	spare  [][]rowState     // by table: the lists of the last increment, for reuse
}

// A position is how far the slices have come.
type position struct {
	lap uint64
	row uint32
}

type savedIncrement struct {
	firstRecord uint64
	end         position // of its slice
}

// changes are what has happened to a table since the last increment.
type changes struct {
	cleared bool
	list    []rowState // in the order in which they happened
}

// An increment's slice has one row for each changesPerRow changes. At 40,000 requests a second for 3 million
// addresses, the slices then take twice the bytes of the changes, and a lap lasts two or three minutes.
const changesPerRow, leastSliceRows = 5, 16

// mostSpareChanges is the longest list of changes that is kept for reuse. An adoption makes one of millions.
const mostSpareChanges = 1 << 17

// The kinds of record. Each record starts with its kind.
const (
	addressesRecord = iota // the first row, and then addresses
	statesRecord           // a table, and then states as appendState writes them
	clearRecord            // a table
	endRecord              // the end of an increment: the position after its slice, and the number of rows
)

// recordBytes is about the size of a record.
const recordBytes = 128 << 10

// NewSet returns that many tables in which every address has that balance.
func NewSet(initial *uint256.Int, tables int) *Set {
	s := &Set{directory: new(directory), spare: make([][]rowState, tables)}
	for range tables {
		s.Tables = append(s.Tables, &Table{initial: *initial, directory: s.directory, unsaved: new(changes)})
	}
	return s
}

// An Increment is what a Set has gained since the last one.
type Increment struct {
	set           *Set
	addresses     []*[pageRows]common.Address
	newRows, rows uint32 // the rows from newRows on are new
	changes       []changes
	sliceFrom     uint32
	sliceEnd      position
	slices        []*Snapshot // by table
}

// Capture takes an increment, without copying anything large. It must be written before the next is taken.
func (s *Set) Capture() *Increment {
	d := s.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	inc := &Increment{set: s, addresses: d.pages, newRows: s.savedRows, rows: d.rows, sliceFrom: s.position.row}
	count, cleared := 0, false
	for _, t := range s.Tables {
		count += len(t.unsaved.list)
		cleared = cleared || t.unsaved.cleared
	}
	if count == 0 && !cleared {
		return inc
	}
	end := min(d.rows, s.position.row+uint32(leastSliceRows+count/changesPerRow))
	for i, t := range s.Tables {
		inc.changes = append(inc.changes, *t.unsaved)
		*t.unsaved = changes{list: s.spare[i][:0]}
		inc.slices = append(inc.slices, t.snapshotOf(inc.sliceFrom, end))
	}
	inc.sliceEnd = position{s.position.lap, end}
	s.savedRows = d.rows
	s.position = inc.sliceEnd.next(d.rows)
	return inc
}

// next returns where the slice after one that ends at p begins.
func (p position) next(rows uint32) position {
	if p.row == rows {
		return position{lap: p.lap + 1}
	}
	return p
}

// Write appends the increment to its set's stream, on any goroutine, and says which earlier records may go.
func (inc *Increment) Write(out *checkpoint.Appender) {
	if inc.changes == nil {
		return
	}
	saved := savedIncrement{firstRecord: out.Next(), end: inc.sliceEnd}
	inc.writeAddresses(out, inc.newRows, inc.rows)
	inc.writeAddresses(out, inc.sliceFrom, min(inc.sliceEnd.row, inc.newRows))
	for table, c := range inc.changes {
		if c.cleared {
			out.Append([]byte{clearRecord, byte(table)})
		}
		writeStates(out, table, latestOf(c.list))
		writeStates(out, table, inc.slices[table].all)
		inc.set.spare[table] = nil
		if cap(c.list) <= mostSpareChanges {
			inc.set.spare[table] = c.list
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

func (inc *Increment) writeAddresses(out *checkpoint.Appender, row, end uint32) {
	var record []byte
	for row < end {
		record = binary.AppendUvarint(append(record[:0], addressesRecord), uint64(row))
		for ; row < end && len(record) < recordBytes; row++ {
			record = append(record, inc.addresses[row/pageRows][row%pageRows][:]...)
		}
		out.Append(record)
	}
}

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

// appendState writes the distance from the previous row, with a bit that says whether the gain is large; then the nonce;
// then the gain, in one number or two.
func appendState(b []byte, distance uint32, s state) []byte {
	if s.smallGain() {
		b = binary.AppendUvarint(b, uint64(distance)<<1)
		return binary.AppendVarint(binary.AppendUvarint(b, s.nonce), int64(s.gainLow))
	}
	b = binary.AppendUvarint(b, uint64(distance)<<1|1)
	b = binary.AppendVarint(binary.AppendUvarint(b, s.nonce), int64(s.gainLow))
	return binary.AppendVarint(b, int64(s.gainHigh))
}
