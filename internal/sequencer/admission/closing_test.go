package admission

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// The hash is the one that release 2 gives, which parses, decides and closes on one goroutine.
func TestABookThatSharesItsWorkDecidesAsOneGoroutineDoes(t *testing.T) {
	const want = "798845c9211f1afe9c33c1b30fc521752a8dcc35bea24956803f3d2235e74471"
	load := newTraffic(5000, 400, 125)
	load.isDisorderly = true
	// The busiest beneficiaries and recipients reach their limits.
	load.genesis.Escrow, load.genesis.AccountGasShareBps = genesis.Ether(400), 1
	load.genesis.ChainExposureBps, load.genesis.BeneficiaryExposureBps = 10_000, 1
	for i := range load.genesis.Chains {
		load.genesis.Chains[i].GasLimit = 1e10
	}
	book, outcomes := New(load.genesis), sha256.New()
	for index := range uint64(80) {
		data := load.next()
		entry, err := DecodeEntry(data)
		if err != nil {
			t.Fatal(err)
		}
		entry.Parsing = book.ParseAhead(data)
		for index%2 == 0 && entry.Parsing.result.Load() == nil {
			runtime.Gosched()
		}
		book.Decide(checkpoint.EntryID{Index: index + 1, Term: 1}, entry, func(decisions *Decisions) {
			load.note(decisions)
			for _, d := range decisions.List {
				if fmt.Fprintln(outcomes, uint8(d.Refusal), d.Number, d.WaitMs, d.Amount); d.Batch != nil {
					outcomes.Write(d.Batch.Statement(int(d.Sequence() - d.Batch.First)))
				}
			}
		})
		// The event loop does all this while other goroutines close legs.
		for chain := range load.genesis.Chains {
			book.Slot(chain, &entry.Windows[chain])
			book.Legs(chain, book.CommitCursor(chain), 1)
		}
		book.Accounts()
		book.FinishEntry()
		fmt.Fprintln(outcomes, book.Reserved(), book.Busy())
	}
	book.Fingerprint()
	for _, c := range book.chains {
		fmt.Fprintln(outcomes, c.accounts.Digest(), book.Accounts())
	}
	if got := fmt.Sprintf("%x", outcomes.Sum(nil)); got != want {
		t.Errorf("the decisions and accounts hash to %s, want %s", got, want)
	}
}

// A request that found the open legs of a busy chain unsummed would hold up every replica.
func TestEachEntrySumsItsOwnCredits(t *testing.T) {
	for _, perEntry := range []int{10, 2 * leastLegsToShare} {
		load := newTraffic(5000, perEntry, 1)
		book := New(load.genesis)
		entry, err := DecodeEntry(load.next())
		if err != nil {
			t.Fatal(err)
		}
		book.Apply(checkpoint.EntryID{Index: 1, Term: 1}, entry, load.note)
		if load.promised == 0 {
			t.Fatal("no request got a promise")
		}
		for _, c := range book.chains {
			for run := range c.takeUnsummed {
				t.Errorf("of %d requests, %d legs on %s are left for a later one to sum", perEntry, len(run.legs), c.Name)
			}
		}
	}
}
