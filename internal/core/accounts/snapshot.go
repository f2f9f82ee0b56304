package accounts

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// snapshotStep is how many rows a snapshot copies each time it takes the lock, which takes a microsecond or two. With
// longer steps the table's writer would go to sleep on the lock, for far longer than the lock is held.
const snapshotStep = 128

// A Snapshot is a copy-on-write image of a table at one moment. Taking a snapshot copies no accounts. Until the
// snapshot has been written out, the table saves the old state of each row that it changes and the snapshot has not yet
// read.
type Snapshot struct {
	table            *Table
	directory        *directory
	addresses        rowPages
	first, next, end uint32 // the snapshot covers the rows from first up to end, and has read those before next
	touched          int
	old              [][]rowState // the saved states, by page, counted from first
	kept             []uint64     // a bit for each row in old, counted from first
}

type rowState struct {
	row uint32
	state
}

// Snapshot captures the table. The caller must then call Write or Release.
func (t *Table) Snapshot() *Snapshot {
	t.lock()
	defer t.unlock()
	return t.snapshotOf(0, t.directory.rows)
}

// snapshotOf captures the rows from first up to end. The caller holds the lock.
func (t *Table) snapshotOf(first, end uint32) *Snapshot {
	s := &Snapshot{
		table: t, directory: t.directory, addresses: t.directory.pages, first: first, next: first, end: end,
		touched: t.touched,
		old:     make([][]rowState, (end-first)/pageRows+1), kept: make([]uint64, (end-first)/64+1),
	}
	t.snapshots = append(t.snapshots, s)
	return s
}

// preserve saves a row's state before its first change, if the snapshot has yet to read the row.
func (s *Snapshot) preserve(row uint32) {
	if row < s.next || row >= s.end {
		return
	}
	offset := row - s.first
	if bit := uint64(1) << (offset % 64); s.kept[offset/64]&bit == 0 {
		s.kept[offset/64] |= bit
		s.old[offset/pageRows] = append(s.old[offset/pageRows], rowState{row, s.table.get(row)})
	}
}

// Release abandons the snapshot. It may be called more than once.
func (s *Snapshot) Release() {
	s.directory.mu.Lock()
	defer s.directory.mu.Unlock()
	s.table.snapshots = slices.DeleteFunc(s.table.snapshots, func(other *Snapshot) bool { return other == s })
}

// all yields the accounts that had been touched, in the order of their rows, and releases the snapshot.
func (s *Snapshot) all(yield func(rowState) bool) {
	defer s.Release()
	var buffer [snapshotStep]state
	for s.next < s.end {
		first := s.next
		for i, state := range s.take(buffer[:min(s.end-first, snapshotStep)]) {
			if state.isTouched() && !yield(rowState{first + uint32(i), state}) {
				return
			}
		}
	}
}

// take fills states with the next rows, as they were at the capture. The rows lie in one page, since snapshotStep
// divides pageRows.
func (s *Snapshot) take(states []state) []state {
	first := s.next
	page := (first - s.first) / pageRows
	for i := 0; i < len(states); i += 2 { // The writer must not wait while the rows come from memory.
		s.addresses.prefetch(first + uint32(i))
	}
	s.directory.mu.Lock()
	for i := range states {
		s.directory.prefetchLine(first+uint32(i), s.table.owner)
	}
	for i := range states {
		states[i] = s.table.get(first + uint32(i))
	}
	old := s.old[page]
	s.next += uint32(len(states))
	if (s.next-s.first)%pageRows == 0 {
		s.old[page] = nil
	}
	s.directory.mu.Unlock()
	for _, o := range old {
		if i := o.row - first; i < uint32(len(states)) {
			states[i] = o.state
		}
	}
	return states
}

// appendAccount encodes an address, its nonce, and how much its balance has fallen, which is usually short.
func appendAccount(b []byte, address *common.Address, s state) []byte {
	b = binary.AppendUvarint(append(b, address[:]...), s.nonce)
	lossLow, lossHigh := negate(s.gainLow, s.gainHigh)
	return binary.AppendVarint(binary.AppendVarint(b, int64(lossLow)), int64(lossHigh))
}

// negate returns the negative of a 128-bit number.
func negate(low, high uint64) (uint64, uint64) {
	low, borrow := bits.Sub64(0, low, 0)
	return low, -high - borrow
}

// Write writes the snapshot, on any goroutine, and releases it.
func (s *Snapshot) Write(w io.Writer) error { return s.WriteRows(w, func(uint32) {}) }

// WriteRows is Write, and calls visit with the row of each account. Load numbers those rows from 0, in that order.
func (s *Snapshot) WriteRows(w io.Writer, visit func(row uint32)) error {
	const writeBytes = 4096
	b := binary.AppendUvarint(nil, uint64(s.touched))
	for r := range s.all {
		visit(r.row)
		b = appendAccount(b, &s.addresses.at(r.row).address, r.state)
		if len(b) >= writeBytes {
			if _, err := w.Write(b); err != nil {
				return err
			}
			b = b[:0]
		}
	}
	_, err := w.Write(b)
	return err
}

// Chunk encodes the accounts in at most that many rows from first on, for Merge. It also returns the row after them, or
// 0 if there is none. Chunks that are taken while the table does not change are together a copy of it.
func (t *Table) Chunk(first, rows uint32) (chunk []byte, next uint32) {
	t.lock()
	defer t.unlock()
	first = min(first, t.directory.rows)
	end := first + min(rows, t.directory.rows-first)
	const typicalAccountBytes = 32
	encoded := make([]byte, 0, (end-first)*typicalAccountBytes)
	var count uint64
	for row := first; row < end; row++ {
		if s := t.get(row); s.isTouched() {
			encoded = appendAccount(encoded, t.directory.address(row), s)
			count++
		}
	}
	if end < t.directory.rows {
		next = end
	}
	return append(binary.AppendUvarint(nil, count), encoded...), next
}

// Load reads what Snapshot.Write wrote, and no further.
func Load(in *bufio.Reader, initial genesis.Funding) (*Table, error) {
	t := New(initial)
	d := t.directory
	err := readAccounts(in, func(group []storedAccount) {
		for i := range group {
			row := d.newRow()
			*d.address(row) = group[i].address
			t.count(d.set(row, t.owner, group[i].state))
		}
	})
	if err != nil {
		return nil, err
	}
	if err := d.indexAll(); err != nil {
		return nil, fmt.Errorf("load accounts: %w", err)
	}
	return t, nil
}

// Merge reads a snapshot or a chunk, and overwrites those accounts in the table.
func (t *Table) Merge(in *bufio.Reader) error {
	t.lock()
	defer t.unlock()
	return readAccounts(in, func(group []storedAccount) {
		var ahead Prefetcher
		for i := range group {
			ahead.Add(t, &group[i].address)
		}
		ahead.Finish()
		for i := range group {
			t.change(t.directory.open(&group[i].address), group[i].state)
		}
	})
}

// readAccounts reads a snapshot or a chunk, and passes on its accounts in groups. The last account that it passes on
// before an error may be incomplete.
func readAccounts(in *bufio.Reader, use func([]storedAccount)) error {
	count, err := binary.ReadUvarint(in)
	var buffer [mergeGroup]storedAccount
	for err == nil && count > 0 {
		group := buffer[:0]
		for ; err == nil && count > 0 && len(group) < mergeGroup; count-- {
			group = group[:len(group)+1]
			err = group[len(group)-1].read(in)
		}
		use(group)
	}
	if err != nil {
		return fmt.Errorf("load accounts: %w", err)
	}
	return nil
}

// mergeGroup is how many accounts Merge reads before it looks the first one up, so that their cache misses overlap.
const mergeGroup = 32

type storedAccount struct {
	address common.Address
	state
}

// read reads what appendAccount wrote.
func (a *storedAccount) read(in *bufio.Reader) error {
	buffered, _ := in.Peek(in.Buffered())
	fields := wire.Reader{Rest: buffered}
	a.address, a.nonce = fields.Address(), fields.Uint()
	if a.gainLow, a.gainHigh = negate(uint64(fields.Int()), uint64(fields.Int())); fields.Err == nil {
		_, err := in.Discard(len(buffered) - len(fields.Rest))
		return err
	}
	// The account goes on beyond the buffer, so it is read in the slow way.
	a.address = common.Address{}
	_, addressErr := io.ReadFull(in, a.address[:])
	nonce, nonceErr := binary.ReadUvarint(in)
	lossLow, lowErr := binary.ReadVarint(in)
	lossHigh, highErr := binary.ReadVarint(in)
	a.nonce = nonce
	a.gainLow, a.gainHigh = negate(uint64(lossLow), uint64(lossHigh))
	return errors.Join(addressErr, nonceErr, lowErr, highErr)
}
