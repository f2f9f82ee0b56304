package accounts

import (
	"bufio"
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

var initial = new(uint256.Int).Lsh(uint256.NewInt(1), 70)

var funding = genesis.Funding{Everyone: *initial}

func TestOnlyAllocatedAddressesStartWithEther(t *testing.T) {
	rich, poor := common.Address{1}, common.Address{2}
	funding := genesis.Funding{Alloc: map[common.Address]*uint256.Int{rich: genesis.Ether(100)}}
	table := New(funding)
	table.Transfer(rich, poor, genesis.Ether(31), genesis.Ether(30))
	for address, want := range map[common.Address]uint64{rich: 69, poor: 30, {3}: 0} {
		if got := table.Get(address).Balance; got != *genesis.Ether(want) {
			t.Errorf("%s has %s wei, want %d ether", address, &got, want)
		}
	}
}

// A model keeps a plain map beside a Table, to check the table against.
type model struct {
	*Table
	want   map[common.Address]Account
	random *rand.Rand
}

func (m *model) transfer(times int) {
	change := func(f func(*Account)) common.Address {
		address := common.BytesToAddress(uint256.NewInt(m.random.Uint64N(20_000)).Bytes())
		a, known := m.want[address]
		if !known {
			a.Balance = *initial
		}
		f(&a)
		m.want[address] = a
		return address
	}
	for range times {
		value := uint256.NewInt(m.random.Uint64() >> m.random.IntN(70))
		debit := new(uint256.Int).AddUint64(value, 21_000)
		from := change(func(a *Account) { a.Nonce++; a.Balance.Sub(&a.Balance, debit) })
		m.Transfer(from, change(func(a *Account) { a.Balance.Add(&a.Balance, value) }), debit, value)
	}
}

func expect(t *testing.T, table *Table, want map[common.Address]Account) {
	t.Helper()
	for address, a := range want {
		if got := table.Get(address); got != a {
			t.Fatalf("%s is %v; want %v", address, got, a)
		}
	}
	if got := table.Get(common.Address{0xff}); got != (Account{Balance: *initial}) {
		t.Fatalf("an untouched address is %v", got)
	}
}

// A busyWriter calls between before each write, so that a test can change the table while a snapshot is written.
type busyWriter struct {
	bytes.Buffer
	between func()
}

func (w *busyWriter) Write(p []byte) (int, error) {
	w.between()
	return w.Buffer.Write(p)
}

func TestASnapshotIsUnaffectedByLaterTransfers(t *testing.T) {
	m := &model{New(funding), map[common.Address]Account{}, rand.New(rand.NewPCG(1, 2))}
	if m.Digest() != (common.Hash{}) {
		t.Fatal("an untouched table has a digest")
	}
	m.transfer(10_000)
	then := maps.Clone(m.want)
	digest := m.Digest()
	snapshot := m.Snapshot()
	out := &busyWriter{between: func() { m.transfer(300) }}
	if err := snapshot.Write(out); err != nil {
		t.Fatal(err)
	}
	expect(t, m.Table, m.want)

	if _, err := Load(bufio.NewReader(bytes.NewReader(out.Bytes()[:out.Len()-1])), funding); err == nil {
		t.Fatal("a short snapshot was loaded")
	}
	loaded, err := Load(bufio.NewReader(out), funding)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, loaded, then)
	if loaded.Digest() != digest || m.Digest() == digest {
		t.Fatal("the digest that was kept up differs from the one computed afresh, or ignores changes")
	}
}
