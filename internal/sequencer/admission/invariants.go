package admission

import (
	"fmt"
	"math"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/promise"
)

// This file checks the invariants of the package comment.
//
// The assert functions run in Book.admit, in constant time for each leg, and panic before the promise can be signed.
// Every replica would panic at the same entry, so they assert only what Book.check has just established for the same
// request. No input can make them fail; only a bug can.
//
// The verify functions read all open promises of a restored book. They return an error, because a violation there
// cannot be told from a damaged checkpoint. They leave out whatever an input may undo after a promise was given. For
// example, the escrow may fall below the reserved penalties, and a chain's budget falls with it.

// An invariant is the name and the wording of one invariant. It is an error, so errors.Is finds it.
type invariant string

const (
	wholeRequests     invariant = "whole requests (a request is admitted whole, or leaves no trace)"
	orderedLegs       invariant = "ordered legs (block and position rise with the sequence number)"
	blockLimits       invariant = "block limits (no block exceeds its gas or its bytes)"
	nextNonce         invariant = "next nonce (each open leg has its sender's next nonce)"
	coveredDebits     invariant = "covered debits (a sender's final balance covers its open legs)"
	reservedPenalties invariant = "reserved penalties (every open promise has its penalty reserved in the escrow)"
	chainBudget       invariant = "chain budget (no chain sells a penalty beyond its budget)"
	minimumPrice      invariant = "minimum price (no chain sells space below its price)"
)

func (i invariant) Error() string { return "the book violates its invariant: " + string(i) }

// assert panics with the invariant unless it holds.
func (i invariant) assert(holds bool) {
	if !holds {
		panic(i)
	}
}

// assertLeg checks a leg that is about to be added to its sender's open legs s.
func (c *chain) assertLeg(tx *ethtx.Tx, planned *plannedLeg, s *sender) {
	if n := len(c.blocks); n > 0 {
		orderedLegs.assert(planned.block >= c.blocks[n-1].Number)
	}

	expectedNonce := planned.account.Nonce
	if s.legs > 0 {
		expectedNonce = s.nonce
	}
	nextNonce.assert(tx.Nonce == expectedNonce && !s.recovering)

	debits := s.debit.wide()
	debits.Add(debits, &planned.debit)
	coveredDebits.assert(!debits.Gt(&planned.account.Balance))

	offered := tx.GasPrice(c.HeaderBaseFee())
	minimumPrice.assert(!offered.LtUint64(max(planned.minPrice, c.BaseFee)))
}

// assertPromise checks the book after the planned promise has been added to it, as the last one of batch.
func (b *Book) assertPromise(batch *Batch) {
	oneStatementEach := batch.next() == b.NextSequence
	oneLegCountEach := batch.firstCount+uint64(batch.Count()) == b.openLegs.next()
	wholeRequests.assert(oneStatementEach && oneLegCountEach)

	p, reserved := &b.plan.promise, &b.collateral.reserved
	reservedPenalties.assert(!reserved.Lt(&p.Penalty) && !reserved.Gt(&b.Escrow))

	for i := range p.Legs {
		c := b.chains[b.plan.legs[i].chain]
		blockLimits.assert(c.holds(c.blocks[len(c.blocks)-1].used))
		c.Budget.assertWithin(&b.limits, &b.plan.exposure)
	}
}

// assertWithin checks the part of the budget from which a penalty has just been sold. The other part may be over its
// limit, if the escrow has fallen.
func (b *budget) assertWithin(limits *budgetLimits, sold *exposure) {
	if !sold.Ordinary.IsZero() {
		used := b.Open.Ordinary
		used.Add(&used, &b.Lost)
		chainBudget.assert(!used.Gt(&limits.ordinary))
	}
	if !sold.Large.IsZero() {
		chainBudget.assert(!b.Open.Large.Gt(&limits.large) && b.Cooldown == 0)
	}
}

// verify checks a restored book. The minimum price is left out, because it depended on the load at the time of sale.
func (b *Book) verify() error {
	legsFound := make([]int, len(b.openLegs.counts)) // indexed like b.openLegs.counts
	for _, c := range b.chains {
		if err := b.verifyBlocks(c, legsFound); err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
		if err := b.verifySenders(c); err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
	}
	for _, batch := range batchesFrom(b.batches, b.Fence) { // An override drops the legs of earlier promises.
		for i := range batch.Count() {
			count := b.openLegs.of(batch, i)
			if count != nil && int(*count) != legsFound[b.openLegs.index(batch, i)] {
				return fmt.Errorf("promise %d: %w", batch.First+promise.Sequence(i), wholeRequests)
			}
		}
	}
	return nil
}

// verifyBlocks checks a chain's blocks and their open legs, and counts each promise's legs in legsFound.
func (b *Book) verifyBlocks(c *chain, legsFound []int) error {
	var open exposure
	var lastSequence promise.Sequence
	for n, block := range c.blocks {
		if n > 0 && block.Number <= c.blocks[n-1].Number {
			return fmt.Errorf("block %d: %w", block.Number, orderedLegs)
		}
		if block.Closed >= block.legs.count {
			return fmt.Errorf("block %d has no open leg: %w", block.Number, wholeRequests)
		}
		// A checkpoint leaves out the legs that are closed, so only a block without any has its whole usage.
		if block.Closed == 0 && (block.used.gas > c.PeakGasLimit() || block.used.bytes > c.PeakByteLimit()) {
			return fmt.Errorf("block %d: %w", block.Number, blockLimits)
		}
		open.add(&block.Exposure)
		for position := block.Closed; position < block.legs.count; position++ {
			l := block.legs.at(position)
			if l.sequence < lastSequence || l.sequence >= b.NextSequence {
				return fmt.Errorf("promise %d: %w", l.sequence, orderedLegs)
			}
			lastSequence = l.sequence
			i, count := b.promiseOf(l)
			if count != nil {
				legsFound[b.openLegs.index(l.batch, i)]++
			} else if block.Deadline > b.Height { // Only its deadline releases a promise that has an open leg.
				return fmt.Errorf("promise %d: %w", l.sequence, reservedPenalties)
			}
		}
	}
	if open != c.Budget.Open {
		return chainBudget
	}
	return nil
}

// verifySenders checks each sender's open legs against its final account. chain.restore has already checked that the
// nonces of those legs are consecutive.
func (b *Book) verifySenders(c *chain) error {
	// If settlement calls the highest block number final, every leg is dropped without its sender being marked.
	if c.Final == math.MaxUint64 {
		return nil
	}
	// Imported accounts hold whatever the chain sent, such as a balance so high that a later credit overflows it.
	// The credits of an EVM chain are taken on trust too.
	mayHaveImported := b.OverriddenIn > 0 || c.ImportAfter > 0 || c.IsEVM()
	for address, s := range c.senders.All() {
		if s.recovering { // One of its legs may have missed, and then the later ones are expected to fail.
			continue
		}
		account := c.accounts.Get(address)
		if s.nonce != account.Nonce+uint64(s.legs) {
			return fmt.Errorf("sender %s: %w", address, nextNonce)
		}
		if s.debit.wide().Gt(&account.Balance) && !mayHaveImported {
			return fmt.Errorf("sender %s: %w", address, coveredDebits)
		}
	}
	return nil
}
