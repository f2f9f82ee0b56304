package machine

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
)

// A payment names a transaction, and the row of its sender in the table of accounts.
type payment struct {
	row    uint32
	prefix uint64
}

// latestPageRows is how many rows of latestPayments are allocated at a time.
const latestPageRows = 1 << 10

// latestPayments remembers each sender's latest final transaction for ever, in 8 bytes for each account. A wallet that
// sends it again is then never told that another transaction has spent the nonce. No block hash depends on it.
type latestPayments struct {
	pages [][]uint64 // by row, a prunedindex.HashPrefix or 0
	// waiting has the payments of the blocks that became final while a checkpoint was reading the pages. The history
	// still has those blocks.
	waiting [][]payment
	readers atomic.Int32 // the checkpoints that have been captured, and not written yet
}

// note takes the payments of the next final block.
func (l *latestPayments) note(payments []payment) {
	if len(payments) > 0 {
		l.waiting = append(l.waiting, payments)
	}
	if l.readers.Load() > 0 {
		return
	}
	for _, payments := range l.waiting {
		for _, p := range payments {
			l.set(p)
		}
	}
	l.waiting = nil
}

func (l *latestPayments) set(p payment) {
	for len(l.pages) <= int(p.row/latestPageRows) {
		l.pages = append(l.pages, make([]uint64, latestPageRows))
	}
	l.pages[p.row/latestPageRows][p.row%latestPageRows] = p.prefix
}

func (l *latestPayments) get(row uint32) uint64 {
	if int(row/latestPageRows) >= len(l.pages) {
		return 0
	}
	return l.pages[row/latestPageRows][row%latestPageRows]
}

// freeze keeps the pages as they are until thaw is called. Meanwhile any goroutine may call write.
func (l *latestPayments) freeze() {
	l.note(nil)
	l.readers.Add(1)
}

func (l *latestPayments) thaw() { l.readers.Add(-1) }

// write encodes the given rows, for readPages.
func (l *latestPayments) write(w io.Writer, rows []uint32) error {
	var b []byte
	for page := range slices.Chunk(rows, latestPageRows) {
		b = b[:0]
		for _, row := range page {
			b = binary.BigEndian.AppendUint64(b, l.get(row))
		}
		if err := rlp.Encode(w, b); err != nil {
			return err
		}
	}
	return rlp.Encode(w, b[:0])
}

// read decodes what write wrote. Like accounts.Load, it numbers the rows from 0.
func (l *latestPayments) read(in *bufio.Reader) error {
	var row uint32
	return readPages(in, func(page *wire.Reader) {
		if prefix := page.Take(8); prefix != nil {
			l.set(payment{row, binary.BigEndian.Uint64(prefix)})
			row++
		}
	})
}

// notePayment adds a transaction that the accounts reflect to the payments of its block.
func (s *State) notePayment(b *Block, tx *ethtx.Tx) {
	if row, found := s.accounts.Row(&tx.From); found {
		b.payments = append(b.payments, payment{row, prunedindex.HashPrefix(tx.Hash)})
	}
}

// IsLatestPayment reports whether a transaction is its sender's latest final one.
func (s *State) IsLatestPayment(sender common.Address, hash common.Hash) bool {
	row, found := s.accounts.Row(&sender)
	return found && prunedindex.HashPrefix(hash) != 0 && s.latest.get(row) == prunedindex.HashPrefix(hash)
}
