// Package admission holds the book: the deterministic state machine that gives each request a promise or a refusal.
// The book runs on committed entries only. So every sequencer holds the same book, a refusal is as durable as a
// receipt, and a deposed leader has nothing to undo. docs/concepts.md defines the terms used here.
//
// # Invariants
//
//   - Whole requests: a request is admitted whole, or leaves no trace.
//   - Ordered legs: on each chain, (block, position) rises with the sequence number.
//   - Block limits: no block exceeds its gas or its bytes.
//   - Next nonce: each open leg has its sender's next nonce, provided that the legs before it are included.
//   - Covered debits: a sender's balance in its final account (see Book) covers the debits of all its open legs.
//   - Reserved penalties: every promise that may still be judged has its penalty reserved in the escrow.
//   - Chain budget: no chain sells a penalty beyond its budget for penalties.
//   - Minimum price: no chain sells space below its price.
//
// The book checks these invariants whenever it gives a promise, and when it is restored: see invariants.go.
//
// # Adding a rule of admission
//
//  1. Add the rule to Book.check in check.go, which must not change the book. A rule that needs only the transaction
//     goes into ethtx.Tx.Check instead, so that the gateway refuses the request before it reaches the log. The chains
//     run Tx.Check too, and void a leg that fails it, so upgrade the gateways before the chains, or promises will
//     break. Tx.Parse also runs whenever the log is read, so a change to Tx.Parse needs step 5.
//  2. The rule may read only the book, the genesis, the request and the Entry. If it needs the time or any other
//     outside fact, have the leader write that fact into the Entry. An entry that is placed anew gets only new Windows,
//     Stale, Restarting, TimeMs and ClockLeads, so a new field that ages must be copied in bookkeeper.decideEntry. A new field of BlockWindow must
//     be added to the hand-written BlockWindow.decode, and perhaps to Sequencer.isLate.
//  3. If the rule needs new state, change that state in Book.admit, and add it to the checkpoint, to Restore and to
//     Book.Fingerprint. State that ends with a promise must also be released in cleanup.go, and perhaps reset in
//     Book.override.
//  4. Return a reason from package refusal, whose comment says how to add a new one. If the refusal names its chain,
//     set Decision.Chain and add the reason to outcomeReader.refusal in internal/gateway/outcome.go. A gateway that
//     does not know a reason answers outcome_unknown, so upgrade the gateways before the sequencers.
//  5. Start the rule at an entry of the log, as rules.go describes, so that old entries keep their promises.
//  6. Add a test to book_test.go. Its helper rig.refused also checks that the refusal leaves no trace.
//
// # Files
//
//   - entry.go and windows.go define the book's only input. Start there, and go on to Book.Decide in book.go.
//   - registry.go adds, changes and drops chains.
//   - check.go has the rules, with the help of price.go, budget.go, collateral.go, ownether.go, expiry.go, broken.go and trial.go.
//   - waiting.go says when a request waits, with the help of credits.go and contractcredits.go, and waitingroom.go holds such requests.
//     rivals.go lets a later request take the nonce of one that waits.
//   - chain.go and legs.go hold each chain's open legs, and batch.go holds the promises.
//   - cleanup.go applies final legs to the accounts and releases penalties. A block of 30,000 legs becomes final at
//     once, so this work is spread over the following entries. The entries' content sets how much is done, and never
//     a clock, so that the replicas stay identical.
//   - read.go has the queries, and archive.go keeps recent promises for requests that are repeated.
//   - open.go lists a sender's promises that have no verdict.
//   - checkpoint.go saves the book, and restore.go loads it.
//   - parse.go, lookups.go and closing.go give other goroutines the work on both sides of the decisions.
//   - oldrules.go has what only the replay of old entries needs.
//   - prefetch.go and recipients.go only make the book faster.
package admission
