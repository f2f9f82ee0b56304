package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/promise"
)

// Closing a leg changes three things that share no memory: the final accounts, the sums of the open legs, and the
// penalties (cleanup.go). For a large entry, the first two get a goroutine each:
//
//	the book's goroutine:  | decisions            | penalties | delivery, replication | next entry
//	the accounts':         | lookups | transfers               |
//	the sums':                                    | sums    |
//
// The transfers can overlap the decisions, because those see the accounts frozen. Book.settle waits for both goroutines,
// so every decision sees the same state as if one goroutine had done it all.

// leastLegsToShare is the number of new and closing legs from which an entry takes far longer than waking a thread.
const leastLegsToShare = 384

// IsAlwaysShared reports whether an entry's work goes to other goroutines however small it is. That holds for a few, so
// that every test and every quiet network runs the code on which a surge depends.
func IsAlwaysShared(index uint64) bool { return index%32 == 0 }

// A legRun is consecutive legs of a block, at most prefetchGroup of them.
type legRun struct {
	chain *chain
	block *block
	first promise.Position
	legs  []leg
}

// A task runs once, on the first goroutine that calls finish.
type task struct {
	run  func()
	once sync.Once
	took time.Duration
}

// start offers the task to another goroutine.
func (t *task) start(watch Stopwatch) {
	go t.finish(watch)
	// Go keeps the newest goroutine for the thread that started it, and idle threads sleep before they take it. This
	// thread stays busy, so an empty goroutine takes that place.
	go func() {}()
}

// finish returns once the task has run.
func (t *task) finish(watch Stopwatch) {
	t.once.Do(func() {
		began := watch.read()
		t.run()
		t.took = watch.read() - began
	})
}

// A sharedClosing is the work that one entry has given to other goroutines.
type sharedClosing struct {
	accounts, sums task
	// legs is how many legs the first task covers. The waits that the entry ends add some more.
	legs int
}

func applyRuns(runs []legRun, apply func(*legRun)) {
	for i := range runs {
		if i+1 < len(runs) {
			prefetchAll(runs[i+1].legs)
		}
		apply(&runs[i])
	}
}

// chooseRuns lists the next legs to close, up to that many, and returns their number.
func (b *Book) chooseRuns(most int) (legs int) {
	clear(b.runs)
	b.runs = b.runs[:0]
	for index := range b.closing.All {
		c := b.chains[index]
		for _, block := range c.blocks {
			for first := block.Closed; block.Number <= c.lastSettled() && first < block.legs.count && legs < most; {
				run := block.legs.run(first, min(most-legs, prefetchGroup))
				b.runs = append(b.runs, legRun{c, block, first, run})
				first += promise.Position(len(run))
				legs += len(run)
			}
		}
	}
	return legs
}

// shareAccounts starts the accounts' goroutine if the entry is large. The cleanup will have at least that many steps.
func (b *Book) shareAccounts(lookups *senderLookups, steps int) {
	for index := range b.closing.All {
		if c := b.chains[index]; c.lastSettled() >= c.First { // The entry's own legs might be among the next to close.
			return
		}
	}
	legs := b.chooseRuns(steps)
	if len(lookups.txs)+legs < leastLegsToShare && !IsAlwaysShared(b.nextTx.entry) {
		return
	}
	runs := slices.Clone(b.runs)
	b.shared = &sharedClosing{legs: legs}
	b.shared.accounts.run = func() {
		lookups.workAhead()
		applyRuns(runs, (*legRun).updateAccounts)
	}
	b.accounts.Freeze()
	b.shared.accounts.start(b.Stopwatch)
}

// shareSums starts the sums' goroutine.
func (b *Book) shareSums() {
	runs, unsummed := b.runs, b.takeUnsummed()
	b.shared.sums.run = func() {
		applyRuns(unsummed, (*legRun).addCredits)
		applyRuns(runs, (*legRun).updateSums)
	}
	if len(runs)+len(unsummed) > 0 {
		b.shared.sums.start(b.Stopwatch)
	}
}

// settle ends the last entry's cleanup, on all goroutines. Outside Decide, it must precede any use of a chain's accounts
// or openSums.
func (b *Book) settle() {
	b.FinishEntry()
	shared := b.shared
	if shared == nil {
		return
	}
	b.shared = nil
	shared.sums.finish(b.Stopwatch)
	shared.accounts.finish(b.Stopwatch)
	b.accounts.Thaw()
	for _, run := range b.runs {
		done := min(shared.legs, len(run.legs))
		shared.legs -= done
		if run.first, run.legs = run.first+promise.Position(done), run.legs[done:]; len(run.legs) > 0 {
			run.updateAccounts()
		}
	}
	b.work.Busy += max(b.passTook+max(b.cleanupTook, shared.sums.took), shared.accounts.took)
	b.accountCount = b.accounts.Count()
}

// updateAccounts applies the legs that were included to the final accounts.
func (r *legRun) updateAccounts() {
	var buffer [prefetchGroup]accounts.Payment
	payments := buffer[:0]
	for i := range r.legs {
		if !r.block.included(r.first + promise.Position(i)) {
			continue
		}
		l := &r.legs[i]
		payment := accounts.Payment{From: &l.from, To: &l.to, Debit: l.debit}
		if !r.chain.IsEVM() { // There the block's credits have paid whoever got the value.
			payment.Value = l.value
		}
		payments = append(payments, payment)
	}
	r.chain.accounts.TransferAll(payments)
}

// updateSums takes the legs out of their chain's openSums.
func (r *legRun) updateSums() {
	c := r.chain
	r.prefetchSums()
	for i := range r.legs {
		l := &r.legs[i]
		value := l.value.wide()
		if r.first+promise.Position(i) < r.block.summed {
			c.closeCredit(&l.to, value)
		}
		if c.doubtfulCredits != nil && !value.IsZero() && c.isRecovering(l.from) {
			c.doubtfulCredits[l.to]--
		}
		if s := c.senders.Open(&l.from); s.legs == 1 {
			if s.recovering {
				c.endRecovery(l.from)
			}
			c.senders.Delete(&l.from)
		} else {
			s.legs--
			s.debit.subtract(l.debit)
		}
	}
}

// A Stopwatch returns the time since some fixed moment, on any goroutine. The book itself reads no clock.
type Stopwatch func() time.Duration

func (watch Stopwatch) read() time.Duration {
	if watch == nil {
		return 0
	}
	return watch()
}

// Work measures the book, for the metrics. No decision depends on it.
type Work struct {
	// Busy sums the longest path through each entry's decisions and cleanup. The next entry needs all of that work, so it
	// is one serial stage, on however many goroutines it runs.
	Busy time.Duration
	// LateParsings counts the entries whose Parsing had not finished when it was needed.
	LateParsings uint64
}

// Work returns what the book has done since it was made or restored.
func (b *Book) Work() Work { return b.work }
