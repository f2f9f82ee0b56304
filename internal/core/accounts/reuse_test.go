package accounts

import (
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Chains come and go. Each has addresses of its own, some of the chain before it, and some of a chain that stays.
func TestTheAccountsOfDroppedTablesLeaveRoomForNewOnes(t *testing.T) {
	const tables, each, staying = 12, 9000, 1000
	m, set := newSetModel(t, 1, 1), newSet(tables)
	for n := range staying {
		send(set.Tables[0], n)
	}
	addressesOf := func(table int) (numbers []int) {
		for n := range each {
			if n >= staying {
				n += table * each * 3 / 4
			}
			numbers = append(numbers, n)
		}
		return numbers
	}
	fee := func(n int) *uint256.Int { return new(uint256.Int).Lsh(uint256.NewInt(1), uint(n%66)) } // Some are wide.
	for table := 1; table < tables; table++ {
		var saving sync.WaitGroup
		for i, n := range addressesOf(table) {
			set.Tables[table].Transfer(numbered(n), common.Address{}, fee(n), new(uint256.Int))
			if set.Sweep(10); i%1000 == 0 {
				saving.Wait()
				increment := set.Capture()
				saving.Go(func() { m.write(increment) })
			}
		}
		saving.Wait()
		if m.write(set.Capture()); table%3 != 0 {
			set = newSet(tables)
			for _, dropped := range set.Tables[1:table] {
				set.Drop(dropped)
			}
			if err := set.Load(m.store.Reader().Streams[0]); err != nil {
				t.Fatal(err)
			}
		}
		for _, n := range addressesOf(table) {
			if got := set.Tables[table].Get(numbered(n)); got != (Account{Nonce: 1, Balance: *new(uint256.Int).Sub(initial, fee(n))}) {
				t.Fatalf("table %d has %+v for address %d", table, got, n)
			}
			if set.Tables[0].Has(numbered(n)) != (n < staying) || table > 1 && set.Tables[table-1].Has(numbered(n)) {
				t.Fatalf("beside table %d, address %d has the wrong accounts", table, n)
			}
		}
		var lines lineNumber
		for _, s := range set.directory.stripes {
			lines += s.lines
		}
		if set.Count() != each+staying || set.directory.rows > each*5/4 || lines > 2*staying {
			t.Fatalf("with table %d, %d accounts take %d rows and %d lines", table, set.Count(), set.directory.rows, lines)
		}
		set.Drop(set.Tables[table])
		set.Sweep(set.directory.rows - 100)
	}
}

func TestALoadedIndexFindsEveryAddressAndGoesOnGrowing(t *testing.T) {
	for _, rows := range []int{0, 1, maxSegmentRows, maxSegmentRows + 1, 30_000, 100_000} {
		d := new(directory)
		for n := range rows {
			*d.address(d.newRow()) = numbered(n)
		}
		if err := d.indexAll(); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			for n := range 2 * rows {
				if row := d.open(new(numbered(n))); row != uint32(n) {
					t.Fatalf("of %d addresses, number %d has the row %d", rows, n, row)
				}
			}
		}
		if *d.address(d.newRow()) = numbered(0); rows > 0 && d.indexAll() == nil {
			t.Error("an address may have two rows")
		}
	}
}
