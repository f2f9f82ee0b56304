# The clients cancel and replace by the nonce, and wait for the winner

**Decision:** `cancel` and `replace` sign other transactions with the same nonces, and succeed only once final blocks have those.
Anything else is an error that says which transactions have landed, and which still can. This holds.

## The problem

A user whose request was waiting, unknown or broken had no safe way to pay anew (bugs 13, 1565 and 1589). A new payment takes the
next nonce, and the old one may land too. [replacing-by-nonce.md](replacing-by-nonce.md) says why the nonce, and no withdrawal in
the log, is the way to take a request back. This file is about what the clients report.

## When is a request canceled?

| option | time | wrong if |
| --- | --- | --- |
| When the new transaction has a receipt | milliseconds | that promise breaks. After an override, a chain may hold the original, of which the new log knows nothing. |
| The same, with a second call that waits | the same | the caller skips the second call, as most would |
| **When a final block has used the nonce** | 2 to 3 s on a local network | a successor undoes final blocks |

The wait costs a market maker nothing but a pending call, since the new request is sent at once. For the same reason a result that is
not "replaced" is an error, and not a value: `await cancel(…)` without a look at its result must not pass for success.

The chain is the judge: its nonce at `finalized`, and then the receipt of each candidate. The nonce is read first, or a transaction
that lands between the two reads would be taken for a stranger's. If no candidate has a receipt, and the chain has pruned blocks, the
answer is `pruned`, unless the call has itself seen the nonce free since then.

## Bundles

- The new legs go in one request. Single cancellations could take one leg's nonce while an unbound original lands on the other chain.
- If a leg has landed, `cancel` goes on with the others. `replace` stops, because half of a new bundle is not what was asked for.
  The caller can then replace the missed leg alone.
- The legs of other senders are only looked up.

## What else we weighed

- **Canceling by a chain and a nonce alone** cannot tell the original from a third transaction. So both calls take the signed
  transactions. The SDK's `send` never showed those before its end, so both clients got a callback, and `keelhaul send` a file.
- **A second call** would see the first call's transaction as a stranger's, and its user might pay a third time. So the result lists all
  that was signed, and a call takes several versions of a nonce.
- **The fee** outbids the original by one wei, which is all that the book asks for. Ethereum's 10% guard a mempool, which we lack.
- **After its own promise breaks,** a call sends nothing more. It reports that either side may land.

## Checks

`promise/testdata/replacements.json` has the cases of both clients. On real processes, 40 bundles were each replaced as soon as
they were signed, while the leader and a gateway were killed. The original won 31 times and the replacement 9 times, and the
payees' balances agreed each time (`TestAtMostOneOfARequestAndItsReplacementLands`).
