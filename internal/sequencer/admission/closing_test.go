package admission

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// The hash is the one that release 2 gives, which parses, decides and closes on one goroutine.
func TestABookThatSharesItsWorkDecidesAsOneGoroutineDoes(t *testing.T) {
	const want = "ce6dfda3a91a1284c2cf732d52c3c9728f0b5624a1d0b6e248234e6307be1ef5"
	load := newTraffic(5000, 400, 125)
	load.hasVoids = true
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
