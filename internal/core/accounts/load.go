package accounts

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// loadGroup is how many log records are decoded together, and then applied together.
const loadGroup = 32

// A loadedRecord is a log record and its decoded contents.
type loadedRecord struct {
	data []byte
	// rows is the row after the last one that the record names.
	rows      uint32
	addresses []byte // those of the rows just before rows
	states    [stripeCount][]rowState
}

// A loader rebuilds a Set.
type loader struct {
	*Set
	in checkpoint.Records
	// maxRows limits the memory that a damaged log record can claim.
	maxRows        uint64
	addressedRows  uint32 // the row after the last one whose address has been read
	incrementStart uint64 // the first log record of the increment that is being read
}

// Load fills the tables of a new Set from its stream of increments.
func (s *Set) Load(in checkpoint.Records) error {
	l := &loader{Set: s, in: in, incrementStart: in.First}
	// The stream holds every address, so its length bounds the number of rows.
	l.maxRows = min((in.Next-in.First)*(recordBytes/common.AddressLength+1), math.MaxInt32)
	if err := l.load(); err != nil {
		return fmt.Errorf("load accounts: %w", err)
	}
	return nil
}

// load reads each group of log records while the one before it is applied.
func (l *loader) load() error {
	l.reserveRows()
	var groups [2][loadGroup]loadedRecord
	var applying sync.WaitGroup
	for first, turn := l.in.First, 0; first < l.in.Next; first, turn = first+loadGroup, 1-turn {
		group := groups[turn][:min(loadGroup, l.in.Next-first)]
		err := l.read(first, group)
		applying.Wait()
		if err != nil {
			return err
		}
		applying.Go(func() { l.apply(group) })
	}
	applying.Wait()
	if l.addressedRows != l.savedRows || l.directory.rows != l.savedRows {
		return fmt.Errorf("%d addresses are there for %d rows, of %d", l.addressedRows, l.directory.rows, l.savedRows)
	}
	return l.directory.indexAll()
}

// reserveRows allocates the rows that the last increment counts. It leaves any damage for the reading to report.
func (l *loader) reserveRows() {
	if l.in.First == l.in.Next {
		return
	}
	if record, err := l.in.Read(l.in.Next-1, nil); err == nil && len(record) > 0 && record[0] == endRecord {
		if _, rows, err := readEnd(record); err == nil && uint64(rows) <= l.maxRows {
			l.directory.reserve(rows)
		}
	}
}

// read fills a group with the log records from first on, and decodes them.
func (l *loader) read(first uint64, group []loadedRecord) error {
	var decoders errgroup.Group
	for i := range group {
		decoders.Go(func() (err error) {
			r := &group[i]
			if r.data, err = l.in.Read(first+uint64(i), r.data); err != nil {
				return err
			}
			return r.decode(l.maxRows, len(l.Tables))
		})
	}
	err := decoders.Wait()
	for i := 0; i < len(group) && err == nil; i++ {
		if group[i].data[0] == endRecord {
			err = l.endIncrement(first+uint64(i), group[i].data)
		}
	}
	return err
}

// readEnd reads an endRecord.
func readEnd(record []byte) (end sliceCursor, rows uint32, err error) {
	fields := wire.Reader{Rest: record[1:]}
	end = sliceCursor{fields.Uint(), uint32(fields.UpTo(math.MaxUint32))}
	if rows = uint32(fields.UpTo(math.MaxUint32)); end.row > rows {
		fields.Fail()
	}
	return end, rows, fields.Err
}

func (l *loader) endIncrement(number uint64, record []byte) error {
	end, rows, err := readEnd(record)
	if err != nil {
		return err
	}
	l.savedRows = rows
	l.cursor = end.next(l.savedRows)
	l.add(savedIncrement{l.incrementStart, end})
	l.incrementStart = number + 1
	return nil
}

// decode reads the record's addresses, or its states as appendState writes them.
func (r *loadedRecord) decode(maxRows uint64, tables int) error {
	if len(r.data) < 2 || r.data[0] > reusedRecord {
		return wire.ErrMalformed
	}
	if namesTable := r.data[0] == statesRecord || r.data[0] == clearRecord; namesTable && int(r.data[1]) >= tables {
		return wire.ErrMalformed
	}
	r.rows, r.addresses = 0, nil
	for i := range r.states {
		r.states[i] = r.states[i][:0]
	}
	in := wire.Reader{Rest: r.data[1:]}
	switch r.data[0] {
	case addressesRecord:
		first := uint32(in.UpTo(maxRows))
		count := len(in.Rest) / common.AddressLength
		r.rows, r.addresses = first+uint32(count), in.Rest[:count*common.AddressLength]
	case reusedRecord:
		for in.More() {
			if reused := in.Take(reusedRowBytes); reused != nil {
				row := binary.BigEndian.Uint32(reused)
				if uint64(row) >= maxRows {
					return wire.ErrMalformed
				}
				r.rows = max(r.rows, row+1)
			}
		}
	case statesRecord:
		in.Rest = r.data[2:]
		for row := uint32(0); in.More(); r.rows = row + 1 {
			distance := in.UpTo(math.MaxUint32)
			row += uint32(distance >> 1)
			if uint64(row) >= maxRows {
				return wire.ErrMalformed
			}
			s := stateWithSmallGain(in.Uint(), in.Int())
			if distance&1 != 0 {
				s.gainHigh = uint64(in.Int())
			}
			r.states[stripeOf(row)] = append(r.states[stripeOf(row)], rowState{row, s})
		}
	}
	return in.Err
}

// apply applies log records in order. Between those that clear a table, each stripe has a goroutine.
func (l *loader) apply(group []loadedRecord) {
	start := 0
	for i := range group {
		r := &group[i]
		l.directory.extend(r.rows)
		if len(r.addresses) > 0 {
			l.addressedRows = max(l.addressedRows, r.rows)
		}
		if r.data[0] == clearRecord {
			l.applyByStripe(group[start:i])
			l.Tables[r.data[1]].forgetAccounts()
			start = i
		}
	}
	l.applyByStripe(group[start:])
}

func (l *loader) applyByStripe(group []loadedRecord) {
	inParallel(func(stripe int) {
		for i := range group {
			l.directory.loadAddresses(&group[i], stripe)
			if states := group[i].states[stripe]; len(states) > 0 && !l.Tables[group[i].data[1]].isDropped {
				l.Tables[group[i].data[1]].loadStates(states)
			}
		}
	})
}

// loadAddresses stores the addresses that a log record has for one stripe.
func (d *directory) loadAddresses(r *loadedRecord, stripe int) {
	first := r.rows - uint32(len(r.addresses)/common.AddressLength)
	for row := first; row < r.rows; row++ {
		if stripeOf(row) == stripe {
			*d.address(row) = common.Address(r.addresses[(row-first)*common.AddressLength:])
		} else {
			row |= pageRows - 1
		}
	}
	for rest := r.data[1:]; r.data[0] == reusedRecord && len(rest) > 0; rest = rest[reusedRowBytes:] {
		if row := binary.BigEndian.Uint32(rest); stripeOf(row) == stripe {
			*d.address(row) = common.Address(rest[4:])
		}
	}
}

// loadStates stores states of one stripe.
func (t *Table) loadStates(states []rowState) {
	const near, far = 8, 16 // how many states ahead the lines and the rows are prefetched
	d, touched := t.directory, 0
	for i, s := range states {
		if i+far < len(states) {
			d.pages.prefetch(states[i+far].row)
			d.prefetchLine(states[i+near].row, t.owner)
		}
		touched += d.set(s.row, t.owner, s.state)
	}
	t.lock()
	defer t.unlock()
	t.count(touched)
}
