# A retired key could sign a receipt that nobody could claim

## The problem

An independent reader compared the clients' checks with the oracle's rules. A retired key stayed registered for 90
blocks beyond its listing, which covers every *honest* deadline. But clients accept more: a seal that is
`maxBlocksAhead` slots plus 30 s ahead, and a deadline two grace periods after that seal. They did not cap
`maxBlocksAhead` at 8 either, as a gateway does. The old comments also counted the second grace period twice: once for
the client's tolerance, and once for an old list of signers.

`TestEveryDeadlineThatAClientAcceptsFromARetiredKeyCanBeClaimed` reproduced this. It searches for the latest deadline
that the Go client accepts with a list that is 30 s old and a clock that is 30 s fast, and then claims the receipt.

| Default genesis, key listed until block 390 | Latest accepted deadline | Registered until |
| --- | --- | --- |
| Before | 200,510, where the search ends | 481 |
| With `maxBlocksAhead` capped at 8 | 556 | 481 |
| With the longer registration too | 556 | 601 |

Without the cap, a huge `maxBlocksAhead` also overflowed a duration with 60 s slots, and the client rejected an honest
promise.

## The options

- **Cap `maxBlocksAhead` only.** That leaves 75 blocks uncovered, and 1,786 with 50 ms settlement blocks.
- **End the listing earlier.** Honest receipts would stop verifying while they can still be claimed.
- **Raise `maxDeadlineLead`.** That also lengthens the look-back, the listing and the delay of a withdrawal.
- **Register a retired key for 120 s longer.** This was chosen. The allowance is in time and not in blocks, so it holds
  for every genesis. A stolen key can now do harm for 15 minutes after it is retired, instead of 13.

This changes the rules, so `record.Version` and `checkpointVersion` went from 1 to 2, and a network of version 1 cannot
be upgraded. The golden record was written again for this reason alone. Its digests changed because every block's hash
covers the version: with the version left at 1, the new rules gave the old digests.

## What is left

While settlement is down, a client's estimate of the height grows without bound, so no fixed allowance covers it. G39
states this limit.

An independent check confirmed that the golden record changed only for its version. With the old record, the old digests
and `record.Version` at 1, the new rules pass `TestTheGoldenRecordIsJudgedAsEver`.

## The terms of the two leads

The 15 slots in `maxDeadlineLead` are the 8 blocks that a request may go ahead, plus a safety margin of 7, which more than
covers the cut-off. One grace period follows the seal, and the second allows for a sequencer whose settlement status is
stale. The 120 s in `retiredKeyLead` are 30 s each for an old list of signers, a client's fast clock, the client's
tolerance, and slack.
