package admission

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/promise"
)

// Closing a leg changes three things that share no memory: the final accounts, the sums of the open legs, and the
// penalties (cleanup.go). Only a decision reads the first two. So when an entry closes many legs, each of those gets a
// goroutine, which works while the book's own goroutine delivers the entry's legs and replicates the next entries.
// Book.settle waits for both, so every decision sees the same state as if one goroutine had done it all.

// leastLegsToShare is the number of legs from which closing them takes far longer than waking a thread.
const leastLegsToShare = 128

// A closingRun is consecutive legs of a final block, at most prefetchGroup of them.
type closingRun struct {
	chain *chain
	block *block
	first promise.Position
	legs  []leg
}

// A tableUpdate applies the runs of one entry to one kind of table. It runs once, on the first goroutine that asks.
type tableUpdate struct {
	runs  []closingRun
	apply func(*closingRun)
	once  sync.Once
	took  time.Duration
}

// finish returns once the update has run.
func (u *tableUpdate) finish() {
	u.once.Do(func() {
		began := time.Now()
		for i := range u.runs {
			if i+1 < len(u.runs) {
				prefetchAll(u.runs[i+1].legs)
			}
			u.apply(&u.runs[i])
		}
		u.took = time.Since(began)
	})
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
				b.runs = append(b.runs, closingRun{c, block, first, run})
				first += promise.Position(len(run))
				legs += len(run)
			}
		}
	}
	return legs
}

// shareUpdates has other goroutines apply b.runs to the tables.
func (b *Book) shareUpdates() {
	for _, apply := range [...]func(*closingRun){(*closingRun).updateAccounts, (*closingRun).updateSums} {
		update := &tableUpdate{runs: b.runs, apply: apply}
		b.updates = append(b.updates, update)
		go update.finish()
	}
}

// settle ends the last entry's cleanup, on all goroutines. Outside Decide, it must precede any use of a chain's accounts
// or openSums.
func (b *Book) settle() {
	b.FinishEntry()
	if len(b.updates) == 0 {
		return
	}
	longest := b.sharedCleanupTook
	for _, update := range b.updates {
		update.finish()
		longest = max(longest, update.took)
	}
	b.work.Busy += longest
	b.updates = b.updates[:0]
	b.accountCount = b.accounts.Count()
}

// updateAccounts applies the legs that were included to the final accounts.
func (r *closingRun) updateAccounts() {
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
func (r *closingRun) updateSums() {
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

// Work measures the book, for the metrics. No decision depends on it.
type Work struct {
	// Busy sums the time of each entry's decisions, and of the longest part of its cleanup. The next entry needs both, so
	// together they are one serial stage.
	Busy time.Duration
	// LateParsings counts the entries whose Parsing had not finished when it was needed.
	LateParsings uint64
}

// Work returns what the book has done since it was made or restored.
func (b *Book) Work() Work { return b.work }
