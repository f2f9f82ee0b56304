package admission

import (
	"bufio"
	"bytes"
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// isTooFarAhead reports whether the next sequence number is one with which an override may start the next log.
func (b *Book) isTooFarAhead() bool {
	return b.Rules >= Rules6 && b.NextSequence >= max(b.Recorded+1, b.Fence)+protocol.MaxUnrecorded
}

// mayHaveLost reports whether a log before an override may have promised a request. Only a first acceptable block beyond
// that log's reach rules it out, since nothing else in a request says when it was first sent.
func (b *Book) mayHaveLost(r *protocol.Request) bool {
	return b.OverriddenIn != 0 && !slices.ContainsFunc(r.Blocks, func(blocks protocol.BlockRange) bool {
		index := b.indexOf(blocks.ChainID)
		return index >= 0 && blocks.Min > b.lastLostBlock(b.chains[index])
	})
}

// lastLostBlock returns the last block of a chain that a log before an override may have promised, or 0.
func (b *Book) lastLostBlock(c *chain) promise.BlockNumber {
	if b.OverriddenIn == 0 {
		return 0
	}
	return cmp.Or(c.Skipped, c.ImportAfter) // An override under Rules5 has set only the second.
}

// A StatementRun is the statements with the sequence numbers from First up to, but not including, Next.
type StatementRun struct {
	First, Next promise.Sequence
	Data        []byte
}

// StatementRuns are in the order of their sequence numbers.
type StatementRuns []StatementRun

// Unrecorded returns the batches that have a statement which the record lacks, as far as the book knows.
func (b *Book) Unrecorded() (runs StatementRuns) {
	for _, batch := range batchesFrom(b.batches, b.Recorded+1) {
		runs = append(runs, StatementRun{First: batch.First, Next: batch.next(), Data: batch.statements})
	}
	return runs
}

// From returns about maxBytes of consecutive statements that include the given number, or nil if the runs lack it.
func (runs StatementRuns) From(from promise.Sequence, maxBytes int) *protocol.Statements {
	first := slices.IndexFunc(runs, func(run StatementRun) bool { return run.First <= from && from < run.Next })
	if first < 0 {
		return nil
	}
	m := &protocol.Statements{First: runs[first].First}
	next := m.First
	for _, run := range runs[first:] {
		if run.First != next || maxBytes <= 0 {
			break
		}
		m.Runs, next = append(m.Runs, run.Data), run.Next
		maxBytes -= len(run.Data)
	}
	return m
}

// HasPassedSkippedBlocks reports whether the book has had an override, whose skipped blocks are final on some chain.
func (b *Book) HasPassedSkippedBlocks() bool {
	return b.Fence > 0 && slices.ContainsFunc(b.chains, func(c *chain) bool { return c.Final >= c.Skipped })
}

// AccountsWanted reports whether the book is ready to import a chain's accounts, and which it needs next.
func (b *Book) AccountsWanted(chain int) (next protocol.WantAccounts, isWanted bool) {
	c := b.chains[chain]
	return protocol.WantAccounts{Block: c.ImportAfter, Row: c.ImportRow}, c.readyToImport()
}

// AccountsOn returns how many accounts the book has of one chain.
func (b *Book) AccountsOn(chain int) uint64 { return uint64(b.chains[chain].accounts.Rows()) }

// skipThrough closes the chain until a block is final, and the book has the accounts as of that block.
//
// The skipped blocks are nearly always empty, so the import does not wait for them. If one of them does hold a leg,
// applyFinality starts the import again.
func (c *chain) skipThrough(block promise.BlockNumber, rules Rules) {
	if rules < Rules6 {
		c.importAfter(block)
		return
	}
	c.Skipped = block
	c.importAfter(c.Final)
}

// hasTrueAccounts reports whether the book's accounts are the chain's, and no leg of an earlier log can change them.
func (c *chain) hasTrueAccounts() bool { return !c.Importing && !c.Dropped && c.Final >= c.Skipped }

// importAfter closes the chain until the book has imported all its accounts, as of that block or a later one.
func (c *chain) importAfter(block promise.BlockNumber) {
	c.Importing = true
	c.ImportAfter = max(c.ImportAfter, block)
	c.ImportRow = 0
}

// readyToImport reports whether the chain awaits an import, and no promised leg can change its accounts any more.
func (c *chain) readyToImport() bool {
	return c.Importing && !c.Dropped && c.Final >= c.ImportAfter && len(c.blocks) == 0
}

// importAccounts merges one chunk of a chain's own accounts. The last chunk ends the import, if it is complete.
//
// The accounts do not change during an import, but a chain that restarts may number its rows anew. Every account that
// arrives is right all the same, so their count shows whether any were missed. The import then starts again.
func (b *Book) importAccounts(a *AccountsChunk) {
	c := b.chains[a.Chain]
	isUnnumbered := b.Rules < Rules6
	isNext := isUnnumbered || (a.Block == c.ImportAfter && a.Row == c.ImportRow)
	if !c.readyToImport() || !isNext {
		return
	}
	if a.First {
		c.accounts.Clear()
	}
	c.ImportRow = 0
	switch err := c.accounts.Merge(bufio.NewReader(bytes.NewReader(a.Accounts))); {
	case err != nil:
	case !a.Last:
		c.ImportRow = a.NextRow
	case isUnnumbered || uint64(c.accounts.Rows()) == a.Total:
		c.Importing = false
	}
}
