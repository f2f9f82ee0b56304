package accounts

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

const setTables = 3

// These tests use the words of set.go and table.go:
//   - An account's gain is its balance less the initial balance. A gain that fits in 64 bits is stored in a shorter
//     form.
//   - An increment is what one checkpoint saves of a Set: the changes since the previous increment, and one slice.
//     Capture takes the increment, and Increment.Write stores it later.
//   - A slice is a range of rows that is saved in full, changed or not. A lap is one cycle of slices through all rows.
//   - The stream is the append-only log that holds the increments.
//
// A setModel holds a Set, its stored increments, and plain maps to check them against.
type setModel struct {
	testing.TB
	*Set
	want      [setTables]map[common.Address]Account
	addresses uint64 // how many there are to choose from
	random    *rand.Rand
	disk      memlog.Disk
	store     *checkpoint.Store
}

func newSetModel(t testing.TB, seed, addresses uint64) *setModel {
	m := &setModel{TB: t, addresses: addresses, random: rand.New(rand.NewPCG(seed, 0)), disk: memlog.NewDisk(1)}
	for i := range m.want {
		m.want[i] = map[common.Address]Account{}
	}
	noEntries := func(uint64) (uint64, []byte, error) { return 0, nil, errors.New("no such entry") }
	var err error
	if m.store, err = checkpoint.Open(m.disk.Logs(), noEntries, 0); err != nil {
		t.Fatal(err)
	}
	m.Set = m.load()
	return m
}

func (m *setModel) address() common.Address {
	return common.BytesToAddress(binary.BigEndian.AppendUint64(nil, m.random.Uint64N(m.addresses)))
}

func (m *setModel) account(table int, address common.Address) Account {
	if a, known := m.want[table][address]; known {
		return a
	}
	return Account{Balance: *initial}
}

// transfer moves values of any size up to the sender's balance, so that some gains outgrow 64 bits and later fit again.
func (m *setModel) transfer(times int) {
	for range times {
		table := m.random.IntN(setTables)
		from := m.address()
		to := m.address()
		sender := m.account(table, from)
		debit := new(uint256.Int).Rsh(&sender.Balance, m.random.UintN(80))
		value := new(uint256.Int).Rsh(debit, m.random.UintN(2))
		sender.Nonce++
		sender.Balance.Sub(&sender.Balance, debit)
		m.want[table][from] = sender
		recipient := m.account(table, to)
		recipient.Balance.Add(&recipient.Balance, value)
		m.want[table][to] = recipient
		m.Tables[table].Transfer(from, to, debit, value)
	}
}

// importAccounts replaces a table with that many accounts. Some have nonces beyond 32 bits, and some are as if
// untouched.
func (m *setModel) importAccounts(table, count int) {
	clear(m.want[table])
	m.Tables[table].Clear()
	chunk := binary.AppendUvarint(nil, uint64(count))
	for range count {
		address, loss := m.address(), m.random.Uint64N(2)
		nonce := []uint64{0, 7, wideNonce - 1, wideNonce, 1 << 40}[m.random.IntN(5)]
		chunk = binary.AppendUvarint(append(chunk, address[:]...), nonce)
		chunk = binary.AppendVarint(binary.AppendVarint(chunk, int64(loss)), 0)
		m.want[table][address] = Account{Nonce: nonce, Balance: *new(uint256.Int).SubUint64(initial, loss)}
	}
	if err := m.Tables[table].Merge(bufio.NewReader(bytes.NewReader(chunk))); err != nil {
		m.Fatal(err)
	}
}

// change does a random amount of work, which may be none.
func (m *setModel) change() {
	m.transfer(m.random.IntN(1 << m.random.IntN(11)))
	if m.random.IntN(25) == 0 {
		m.importAccounts(m.random.IntN(setTables), m.random.IntN(3)*m.random.IntN(100))
	}
}

// write saves an increment in the stream, as one checkpoint.
func (m *setModel) write(increment *Increment) {
	err := m.store.Save(checkpoint.EntryID{}, 0, func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		increment.Write(streams[0])
		return nil, nil, nil
	})
	if err != nil {
		m.Error(err)
	}
}

// load returns the set that a restart would rebuild from the stream.
func (m *setModel) load() *Set {
	set, err := loadSet(m.store.Reader().Streams[0], setTables)
	if err != nil {
		m.Fatal(err)
	}
	return set
}

func (m *setModel) expect(set *Set, want [setTables]map[common.Address]Account) {
	m.Helper()
	for i, table := range set.Tables {
		touched := 0
		for address, account := range want[i] {
			if got := table.Get(address); got != account {
				m.Fatalf("table %d has %+v for %s; want %+v", i, got, address, account)
			}
			if account != (Account{Balance: *initial}) {
				touched++
			}
		}
		if table.Rows() != touched {
			m.Fatalf("table %d has %d touched accounts; want %d", i, table.Rows(), touched)
		}
	}
}

func (m *setModel) storedBytes() (size int) {
	stream := m.disk.Logs().Streams[0]
	for number := stream.First(); number < stream.Next(); number++ {
		record, _ := stream.ReadInto(number, nil)
		size += len(record)
	}
	return size
}

// Each round captures an increment, changes the set further, and writes the increment: concurrently with the changes in
// even rounds, and after them in odd rounds. A set that is then loaded from the stream must equal the set at the
// capture, without the later changes. One round in ten continues from the loaded set, as after a restart.
func TestALoadedSetHasTheAccountsOfItsLastCapture(t *testing.T) {
	for seed, addresses := range []uint64{1, 10, 300, 1500} {
		m := newSetModel(t, uint64(seed), addresses)
		m.importAccounts(0, 0) // an increment of a set without rows
		for round := range 250 {
			increment, captured := m.Capture(), m.want
			for i := range captured {
				captured[i] = maps.Clone(captured[i])
			}
			var writer sync.WaitGroup
			if round%2 == 0 {
				writer.Go(func() { m.write(increment) })
				m.change()
				writer.Wait()
			} else {
				m.change()
				m.write(increment)
			}
			m.expect(m.Set, m.want)
			loaded := m.load()
			m.expect(loaded, captured)
			if m.random.IntN(10) == 0 {
				m.Set, m.want = loaded, captured
			}
			m.addresses += m.random.Uint64N(3)
		}
		if m.cursor.lap < 2 {
			t.Fatalf("the slices of %d addresses have made only %d laps", addresses, m.cursor.lap)
		}
	}
}

func TestAnIncrementMayFillManyLogRecords(t *testing.T) {
	m := newSetModel(t, 1, 30_000)
	for range 4 {
		m.transfer(40_000)
		m.write(m.Capture())
	}
	m.expect(m.load(), m.want)
}

func TestTheStreamDoesNotGrowWithTheNumberOfChanges(t *testing.T) {
	const addresses, transfersPerIncrement, changesPerRow = 2000, 200, 5
	// A lap holds each row in full, and at most changesPerRow changes for it. A state takes at most 24 bytes here.
	const mostBytes = addresses * (common.AddressLength + (setTables+changesPerRow)*24)
	m := newSetModel(t, 1, addresses)
	for round := range 400 {
		m.transfer(transfersPerIncrement)
		m.write(m.Capture())
		if size := m.storedBytes(); size > mostBytes {
			t.Fatalf("after %d increments the stream has %d bytes", round+1, size)
		}
		if round%7 == 0 { // Restarts must not keep a lap from ending.
			m.Set = m.load()
		}
	}
	before := m.storedBytes()
	m.write(m.Capture())
	if m.storedBytes() != before {
		t.Fatal("an increment without changes was written")
	}
}

func TestASetGivesBackTheMemoryOfAnImport(t *testing.T) {
	m := newSetModel(t, 1, 100)
	m.importAccounts(0, maxRecycledChanges+1)
	for range 2 {
		m.write(m.Capture())
		m.transfer(1)
	}
	if kept := max(cap(m.recycled[0]), cap(m.Tables[0].unsaved.list)); kept > maxRecycledChanges {
		t.Fatalf("there is still room for %d changes", kept)
	}
}

// This test can fail only under the race detector.
func TestATableMayBeReadWhileItIsCleared(t *testing.T) {
	table := New(funding)
	var reader sync.WaitGroup
	reader.Go(func() { table.Rows() })
	table.Clear()
	reader.Wait()
}

func TestLoadSetRefusesRowsThatItsStreamCannotHold(t *testing.T) {
	for _, record := range [][]byte{
		append(binary.AppendUvarint([]byte{addressesRecord}, 1<<24), make([]byte, common.AddressLength)...),
		appendState([]byte{statesRecord, 0}, math.MaxInt32, state{nonce: 1}),
		{endRecord + 1, 0},
	} {
		in := checkpoint.Records{
			Span: checkpoint.Span{Next: 1},
			Read: func(uint64, []byte) ([]byte, error) { return record, nil },
		}
		fuzztest.LimitAllocations(t, record, func() {
			if _, err := loadSet(in, 1); err == nil {
				t.Errorf("the record %x was loaded", record)
			}
		})
	}
}

func newSet(tables int) *Set {
	set := NewSet()
	for range tables {
		set.AddTable(funding)
	}
	return set
}

func loadSet(in checkpoint.Records, tables int) (*Set, error) {
	set := newSet(tables)
	return set, set.Load(in)
}
