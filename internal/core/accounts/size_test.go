package accounts

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

func numbered(n int) (address common.Address) {
	binary.BigEndian.PutUint64(address[:], uint64(n))
	return address
}

// send raises the nonce of an address.
func send(t *Table, n int) {
	t.Transfer(numbered(n), common.Address{}, new(uint256.Int), new(uint256.Int))
}

func allocatedBytes() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

// The count includes garbage, and is taken at many sizes, so it would also show an index that grows all at once.
func TestAnAccountTakesAtMost64BytesHoweverManyChainsThereAre(t *testing.T) {
	const tables, step = 64, 10_000
	for _, used := range []int{1, 2, 7} {
		set := newSet(tables)
		for _, table := range set.Tables {
			table.unsaved = nil
		}
		before := allocatedBytes()
		for n := 1; n <= 25*step; n++ {
			for i := range used {
				send(set.Tables[(n+i)%tables], n)
			}
			if n%step != 0 || n < 10*step {
				continue
			}
			if each := (allocatedBytes() - before) / uint64(n*used); each > 64 {
				t.Fatalf("%d addresses on %d chains each take %d bytes an account", n, used, each)
			}
		}
	}
}

func TestAnAddressHasItsOwnAccountInEveryTableThroughAnyNumberOfClears(t *testing.T) {
	set := newSet(MaxTables)
	for i := range MaxTables {
		table := i * 7 % MaxTables
		for range table + 1 {
			send(set.Tables[table], 0)
		}
	}
	const cleared = 100
	for round := 1; round <= 3*lastGeneration; round++ {
		send(set.Tables[cleared], round)
		set.Tables[cleared].Clear()
		for n := range round + 1 {
			if set.Tables[cleared].Has(numbered(n)) {
				t.Fatalf("account %d is back after %d clears", n, round)
			}
		}
	}
	for i, table := range set.Tables {
		if nonce := table.Get(numbered(0)).Nonce; i != cleared && nonce != uint64(i+1) {
			t.Errorf("table %d has the nonce %d", i, nonce)
		}
	}
}

// BenchmarkThirtyMillionAccounts grows a set of 32 tables, with a checkpoint for each 100,000 changes, and loads it.
func BenchmarkThirtyMillionAccounts(b *testing.B) {
	const tables, accounts, perCheckpoint = 32, 30_000_000, 100_000
	for b.Loop() {
		m := newSetModel(b, 1, 1)
		set := newSet(tables)
		var slowest time.Duration
		var bytes uint64
		for first := 0; first < accounts; first += perCheckpoint {
			before, began := allocatedBytes(), time.Now()
			for n := first; n < first+perCheckpoint; n++ {
				send(set.Tables[n%tables], n)
			}
			slowest = max(slowest, time.Since(began))
			bytes += allocatedBytes() - before
			m.write(set.Capture())
		}
		began := time.Now()
		if _, err := loadSet(m.store.Reader().Streams[0], tables); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s/load")
		b.ReportMetric(float64(bytes)/accounts, "B/account")
		b.ReportMetric(float64(slowest.Milliseconds()), "ms/slowest-100,000")
	}
}
