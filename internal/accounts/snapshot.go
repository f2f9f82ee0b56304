package accounts

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/holiman/uint256"
)

// snapshotStep rows are copied under one hold of the lock: a microsecond or two.
const snapshotStep = 128

// A Snapshot is a table as it was at one moment. Taking it costs nothing; until it has been written, the table
// sets aside the old value of each row that it changes ahead of the writer.
type Snapshot struct {
	table      *Table
	next, rows uint32
	old        [][]oldRow // by page
	kept       []uint64   // a bit for each row in old
}

type oldRow struct {
	number uint32
	row
}

// Snapshot captures the table. The caller must then call Write or Release.
func (t *Table) Snapshot() *Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &Snapshot{table: t, rows: t.rows, old: make([][]oldRow, len(t.pages)), kept: make([]uint64, t.rows/64+1)}
	t.snapshots = append(t.snapshots, s)
	return s
}

func (s *Snapshot) preserve(number uint32) {
	if bit := uint64(1) << (number % 64); s.next <= number && number < s.rows && s.kept[number/64]&bit == 0 {
		s.kept[number/64] |= bit
		s.old[number/pageRows] = append(s.old[number/pageRows], oldRow{number, *s.table.row(number)})
	}
}

// Release abandons the snapshot. It may be called more than once.
func (s *Snapshot) Release() {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	s.table.snapshots = slices.DeleteFunc(s.table.snapshots, func(other *Snapshot) bool { return other == s })
}

// Write writes the snapshot, on any goroutine, and releases it. A balance is written as its distance from the
// initial one, which is usually short.
func (s *Snapshot) Write(w io.Writer) error {
	defer s.Release()
	for b := binary.AppendUvarint(nil, uint64(s.rows)); len(b) > 0; b = s.step(b[:0], snapshotStep) {
		if _, err := w.Write(b); err != nil {
			return err
		}
	}
	return nil
}

// Pieces is Write into one or more parts of at most that many rows, each of which Merge can read.
func (s *Snapshot) Pieces(rows uint32) (pieces [][]byte) {
	defer s.Release()
	for len(pieces) == 0 || s.next < s.rows {
		pieces = append(pieces, s.step(binary.AppendUvarint(nil, uint64(min(rows, s.rows-s.next))), rows))
	}
	return pieces
}

// step encodes up to that many rows.
func (s *Snapshot) step(b []byte, rows uint32) []byte {
	var room [snapshotStep]row
	for end := min(s.rows, s.next+rows); s.next < end; {
		for _, r := range s.take(room[:min(end-s.next, snapshotStep, pageRows-s.next%pageRows)]) {
			a := r.account()
			a.Balance.Sub(&s.table.initial, &a.Balance)
			b = binary.AppendUvarint(append(b, r.address[:]...), r.nonce)
			b = binary.AppendVarint(binary.AppendVarint(b, int64(a.Balance[0])), int64(a.Balance[1]))
		}
	}
	return b
}

// take fills rows with the next ones, all of one page, as they were. It holds the lock only to copy them: the table's
// writer would otherwise go to sleep on it, for far longer than it is held.
func (s *Snapshot) take(rows []row) []row {
	first, page := s.next, s.next/pageRows
	s.table.mu.Lock()
	copy(rows, s.table.pages[page][first%pageRows:])
	old := s.old[page]
	if s.next += uint32(len(rows)); s.next%pageRows == 0 {
		s.old[page] = nil
	}
	s.table.mu.Unlock()
	for _, o := range old {
		if i := o.number - first; i < uint32(len(rows)) {
			rows[i] = o.row
		}
	}
	return rows
}

// Load reads what Snapshot.Write wrote, and no further.
func Load(in *bufio.Reader, initial *uint256.Int) (*Table, error) {
	t := New(initial)
	if err := t.Merge(in); err != nil {
		return nil, err
	}
	return t, nil
}

// Merge sets the accounts of a snapshot, or of one of its pieces.
func (t *Table) Merge(in *bufio.Reader) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	rows, err := binary.ReadUvarint(in)
	var r row
	for ; err == nil && rows > 0; rows-- {
		_, addressErr := io.ReadFull(in, r.address[:])
		nonce, nonceErr := binary.ReadUvarint(in)
		low, lowErr := binary.ReadVarint(in)
		high, highErr := binary.ReadVarint(in)
		a := Account{nonce, uint256.Int{uint64(low), uint64(high)}}
		a.Balance.Sub(&t.initial, &a.Balance)
		t.store(t.open(r.address), a)
		err = errors.Join(addressErr, nonceErr, lowErr, highErr)
	}
	if err != nil {
		return fmt.Errorf("load accounts: %w", err)
	}
	return nil
}
