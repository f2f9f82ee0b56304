package rules

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// The cashbook is the part of the State that says whose the ether is. This file writes it as rows, and reads it back. A row is
// a key and a value, each with its length before it. It replaces any earlier row with that key, and an empty value deletes that.
// Members must agree on the pages' hashes, so only a new release may change what this file writes.

// The first byte of a key says what the row holds.
const (
	headKey    = "h" // the bookHead
	finalsKey  = "f" // the header of each chain's last final block
	balanceKey = "b" // with an address: its balance
	accountKey = "a" // with an address: its transit.Account
	slashedKey = "c" // with the pairID of a conflict that has counted

	// Each of these is followed by a chain's index, or 0, and by the number of a row of that list.
	debtsKey             = "d"
	operatorTxsKey       = "t"
	paidKey              = "p"
	oldPaymentsKey       = "o"
	presumedKey          = "r"
	logKey               = "l"
	stagedKey            = "s"
	firstWithdrawalsKey  = "w"
	secondWithdrawalsKey = "x"
	adjustmentsKey       = "j"
)

// itemsPerRow is how many items of a list share a row.
const itemsPerRow = 32

// A bookHead has the small parts of the cashbook. None of them changes unless a block moves ether, or changes who is owed it.
type bookHead struct {
	Totals      ledger.Totals // without the open promises
	Withdrawals []ledger.Withdrawal
	Reporters   []common.Address // of the pending slashes
	Signers     []signer
	Funds       []uint256.Int
	Registry    *genesis.Registry `rlp:"nil"`
	Skips       []skip
	PaidFrom    uint64
	SinceMs     uint64
	Chains      []*transit.Chain // without their lists
}

func (s *State) bookHead() *bookHead {
	h := &bookHead{
		Totals: s.Ledger.Totals, Withdrawals: s.Ledger.Withdrawals, Signers: s.Signers, Funds: s.Funds, Registry: s.Registry,
		Skips: s.openSkips(), PaidFrom: s.PaidFrom, SinceMs: s.Transit.SinceMs,
	}
	h.Totals.Reserved.Clear()
	h.Totals.Unbacked.Clear()
	for _, pending := range s.Slashes {
		h.Reporters = append(h.Reporters, pending.Reporter)
	}
	for _, c := range s.Transit.Chains {
		chain, book := *c, *c.Book
		chain.Book, book.Log, book.Staged, book.Adjustments = &book, nil, nil, nil
		book.Withdrawals.Logs = [2][]transit.Withdrawal{}
		h.Chains = append(h.Chains, &chain)
	}
	return h
}

// setBookHead reverses bookHead. The ledger and the transit then lack their lists and accounts.
func (s *State) setBookHead(h *bookHead) {
	s.Ledger = &ledger.Ledger{Totals: h.Totals, Withdrawals: h.Withdrawals}
	s.Transit = &transit.Transit{SinceMs: h.SinceMs, Chains: h.Chains}
	s.Signers, s.Funds, s.Skips, s.PaidFrom, s.Slashes = h.Signers, h.Funds, &skipState{Open: h.Skips}, h.PaidFrom, nil
	for _, reporter := range h.Reporters {
		s.Slashes = append(s.Slashes, slash{Reporter: reporter})
	}
	s.SetRules(s.genesis.Founding().With(h.Registry))
}

// A bookList is one of the cashbook's long lists.
type bookList struct {
	key    string
	length int
	// slice returns some of its items.
	slice func(from, to int) any
	// read replaces its items by those of the rows.
	read func(rows map[string][]byte) error
}

func listOf[T any](kind string, chain int, items *[]T) bookList {
	l := bookList{key: string(binary.BigEndian.AppendUint32([]byte(kind), uint32(chain))), length: len(*items)}
	l.slice = func(from, to int) any { return (*items)[from:to] }
	l.read = func(rows map[string][]byte) error {
		*items = nil
		for row := 0; rows[l.keyOf(row)] != nil; row++ {
			var part []T
			if err := rlp.DecodeBytes(rows[l.keyOf(row)], &part); err != nil {
				return err
			}
			*items = append(*items, part...)
		}
		return nil
	}
	return l
}

func (l *bookList) keyOf(row int) string {
	return string(binary.BigEndian.AppendUint32([]byte(l.key), uint32(row)))
}

// bookLists returns the long lists. Within a block each only grows or is emptied, apart from the debts.
func (s *State) bookLists() []bookList {
	lists := []bookList{
		listOf(debtsKey, 0, &s.Ledger.Debts), listOf(operatorTxsKey, 0, &s.OperatorTxs), listOf(paidKey, 0, &s.paid.verdicts),
		listOf(oldPaymentsKey, 0, &s.OldPayments), listOf(presumedKey, 0, &s.Presumed),
	}
	for chain, c := range s.Transit.Chains {
		lists = append(lists, listOf(logKey, chain, &c.Book.Log), listOf(stagedKey, chain, &c.Book.Staged))
		logs := &c.Book.Withdrawals.Logs
		lists = append(lists, listOf(firstWithdrawalsKey, chain, &logs[0]), listOf(secondWithdrawalsKey, chain, &logs[1]))
		lists = append(lists, listOf(adjustmentsKey, chain, &c.Book.Adjustments))
	}
	return lists
}

// openCashbook begins the cashbook once release 6 is in force, and extends it to the chains that have joined.
func (s *State) openCashbook() {
	if s.Release() < genesis.Release6 {
		return
	}
	s.Transit.OpenBooks()
	if s.Release() >= genesis.Release7 {
		s.Transit.RedeemByAddress(s.genesis)
	}
	if s.PaidFrom == 0 {
		s.startPaidList()
		s.Transit.WriteOffPrepaid() // No disk says which penalty such an advance stands for, so the operator bears it.
	}
}

// bookChanges say how the cashbook differs from that of the last page.
type bookChanges struct {
	head    []byte         // as it was
	lengths map[string]int // of the lists, as they were
	debtors []common.Address

	balances       []ledger.Account // as they are now, in order
	accounts       []common.Address
	slashed        []common.Hash
	hasRepaidDebts bool
}

// beginPage notes the cashbook as it is before a block.
func (s *State) beginPage() bookChanges {
	s.page = nil
	if s.LastPage == (page.ID{}) {
		return bookChanges{}
	}
	c := bookChanges{head: record.Encode(s.bookHead()), lengths: map[string]int{}, debtors: s.Transit.Debtors()}
	for _, l := range s.bookLists() {
		c.lengths[l.key] = l.length
	}
	return c
}

// noteEntries notes the rows that a block's movements have changed.
func (c *bookChanges) noteEntries(l *ledger.Ledger, entries []ledger.Entry) {
	for _, e := range entries {
		if m := (record.Movement{Entry: e}); m.ChangesBalance() {
			c.balances = append(c.balances, ledger.Account{Address: e.Account, Balance: l.Balance(e.Account)})
		}
		if e.Cause == ledger.PaidOut || e.Cause == ledger.Returned {
			c.accounts = append(c.accounts, e.Account)
		}
		c.hasRepaidDebts = c.hasRepaidDebts || e.Cause == ledger.Repayment
	}
	ledger.SortAccounts(c.balances)
	c.balances = slices.Compact(c.balances)
}

// everything returns the changes from an empty cashbook to the present one.
func (s *State) everything() bookChanges {
	c := bookChanges{balances: s.Ledger.Accounts(), slashed: slices.Collect(maps.Keys(s.slashed))}
	for _, a := range s.Transit.Accounts {
		c.accounts = append(c.accounts, a.Address)
	}
	return c
}

// endPage ends step 7. It makes the block's page, unless the cashbook is unchanged.
func (a *blockApplier) endPage(entries []ledger.Entry) {
	if a.PaidFrom == 0 {
		return
	}
	header := page.Header{Height: a.Height, Parent: a.LastPage, IsSnapshot: a.LastPage == page.ID{} || a.block.AsksForSnapshot()}
	if a.changes.noteEntries(a.Ledger, entries); header.IsSnapshot {
		a.changes = a.everything()
	}
	rows := a.changedRows(&a.changes)
	if len(rows) == 0 {
		return
	}
	var finals []protocol.Header
	for chain, c := range a.Transit.Chains {
		finals = append(finals, a.Chains[chain].Final.Header)
		header.Chains = append(header.Chains, page.Chain{Final: finals[chain].Number, Payouts: c.Ordered()})
	}
	rows.put(finalsKey, finals)
	a.LastPage, a.page = (&page.Page{Header: header, Rows: rows}).Encode()
}

// Page returns the encoded page that the last call of ApplyBlock has yielded, or nil.
func (s *State) Page() []byte { return s.page }

type rowWriter []byte

// put adds a row. The value nil deletes it.
func (w *rowWriter) put(key string, value any) {
	var encoded []byte
	if value != nil {
		encoded = record.Encode(value)
	}
	*w = wire.AppendBytes(wire.AppendBytes(*w, []byte(key)), encoded)
}

// putBalances is put for each balance, without its allocations. A snapshot has millions, and the next block waits for it.
func (w *rowWriter) putBalances(balances []ledger.Account) {
	const usualRowBytes = 32
	*w = slices.Grow(*w, usualRowBytes*len(balances))
	key, value := []byte(balanceKey), []byte(nil)
	for i := range balances {
		a := &balances[i]
		switch key, value = append(key[:1], a.Address[:]...), value[:0]; {
		case !a.Balance.IsUint64():
			value = record.Encode(&a.Balance)
		case !a.Balance.IsZero():
			value = rlp.AppendUint64(value, a.Balance.Uint64())
		}
		*w = wire.AppendBytes(wire.AppendBytes(*w, key), value)
	}
}

func (s *State) changedRows(c *bookChanges) (rows rowWriter) {
	if head := record.Encode(s.bookHead()); !bytes.Equal(head, c.head) {
		rows.put(headKey, rlp.RawValue(head))
	}
	for _, l := range s.bookLists() {
		before := c.lengths[l.key]
		unchanged := min(before, l.length)
		if c.hasRepaidDebts && l.key[:1] == debtsKey {
			unchanged = 0
		} else if before == l.length {
			continue
		}
		for row := unchanged / itemsPerRow; row*itemsPerRow < max(before, l.length); row++ {
			var items any
			if first := row * itemsPerRow; first < l.length {
				items = l.slice(first, min(first+itemsPerRow, l.length))
			}
			rows.put(l.keyOf(row), items)
		}
	}
	rows.putBalances(c.balances)
	for _, pair := range distinct(c.slashed, common.Hash.Cmp) {
		rows.put(slashedKey+string(pair[:]), true)
	}
	if len(rows) == 0 { // An account never changes alone.
		return nil
	}
	for _, address := range distinct(append(c.accounts, c.debtors...), common.Address.Cmp) {
		if s.Transit.HasAccount(address) {
			rows.put(accountKey+string(address[:]), s.Transit.Account(address))
		}
	}
	return rows
}

func distinct[T comparable](items []T, compare func(a, b T) int) []T {
	slices.SortFunc(items, compare)
	return slices.Compact(items)
}

// AdoptCashbook replaces the state's cashbook by a later one, which a snapshot and the pages after it give. It returns the
// header of each chain's last final block as of the last page. Afterwards the state serves only for Bequeath.
func (s *State) AdoptCashbook(pages []*page.Page) (finals []protocol.Header, err error) {
	rows, err := rowsOf(pages...)
	if err = errors.Join(err, rlp.DecodeBytes(rows[finalsKey], &finals), s.readRows(rows)); err == nil && len(finals) != len(s.Chains) {
		err = errors.New("it lacks a chain")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the cashbook: %w", record.ErrDamaged, err)
	}
	return finals, nil
}

// HasCashbookOf reports whether the state's cashbook is the one that a snapshot and the pages after it give.
func (s *State) HasCashbookOf(pages []*page.Page) bool {
	if s.PaidFrom == 0 {
		return false
	}
	own, _ := rowsOf(&page.Page{Rows: s.changedRows(new(s.everything()))})
	given, err := rowsOf(pages...)
	delete(given, finalsKey)
	return err == nil && maps.EqualFunc(own, given, bytes.Equal)
}

// rowsOf returns the rows that are left after some pages, by key.
func rowsOf(pages ...*page.Page) (rows map[string][]byte, err error) {
	rows = map[string][]byte{}
	for _, p := range pages {
		if p.IsSnapshot {
			clear(rows)
		}
		in := wire.Reader{Rest: p.Rows}
		for in.More() {
			if key, value := string(in.Bytes()), in.Bytes(); len(value) > 0 {
				rows[key] = value
			} else {
				delete(rows, key)
			}
		}
		err = errors.Join(err, in.Err)
	}
	return rows, err
}

func (s *State) readRows(rows map[string][]byte) error {
	var head bookHead
	if err := rlp.DecodeBytes(rows[headKey], &head); err != nil {
		return err
	}
	s.setBookHead(&head)
	s.Transit.OpenBooks()
	var errs []error
	for _, l := range s.bookLists() {
		errs = append(errs, l.read(rows))
	}
	var balances []ledger.Account
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		switch id := []byte(key[min(1, len(key)):]); key[:min(1, len(key))] {
		case balanceKey:
			balances = append(balances, ledger.Account{Address: common.BytesToAddress(id)})
			errs = append(errs, rlp.DecodeBytes(rows[key], &balances[len(balances)-1].Balance))
		case accountKey:
			a := new(transit.Account)
			s.Transit.Accounts, errs = append(s.Transit.Accounts, a), append(errs, rlp.DecodeBytes(rows[key], a))
		case slashedKey:
			s.slashed[common.BytesToHash(id)] = struct{}{}
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	s.Ledger.Restore(balances)
	s.Transit.Index(len(s.Chains))
	s.paid = newPaidList(s.paid.verdicts)
	for _, v := range s.OldPayments {
		s.oldVerdicts[v.PromiseHash] = v
	}
	return nil
}
