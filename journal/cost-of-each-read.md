# What each read costs at a gateway, an oracle and a member

We measured each read at two loads, a factor of ten apart. We fixed what grew faster than its answer, ran on after its client
had left, or made other clients wait (bugs [4920](bugs/4920-one-address-makes-other-look-ups-fail.md),
[4927](bugs/4927-queries-outlive-their-clients.md) and [4928](bugs/4928-each-page-decodes-a-whole-block.md)). That still holds.

## The measurement

A local network took 2,000 or 20,000 requests a second for 20 s, which made settlement blocks of up to 2,000 or 20,000 promises. One
sender made a hundredth of the requests. Each method was then called 30 times in a row, for data that had left the memory of recent
blocks. The table has the median time, and what all gateways, sequencers, oracles and members together allocated for one call. The
machine was shared and busy, and each figure is from one run. Figures in brackets are from before the fixes, with blocks of 15,000.

| method, without `keelhaul_` | input | ms at 2,000 | at 20,000 | MB at 2,000 | at 20,000 | what bounds it |
| --- | --- | --- | --- | --- | --- | --- |
| `getVerdict` | an old number, and another hash | 5.6 | 5.7 | 0.1 | 0.1 | one group of statements |
| `getVerdicts` | the busiest block, with no break | 0.5 | 0.7 | 0.1 | 0.1 | the answer |
| `getEvents` | a full page | 2.1 | 2.3 | 0.8 | 0.8 | 128 KiB |
| `getEvents` | a filter that passes nothing | 6.5 | 9.2 | 5.4 | 7.6 | 65,536 events |
| `getEvents` | 20,000 beneficiaries | 42 | 48 | 26 | 29 | 1 MiB of parameters |
| `getFullPages` | 16 pages | 27 | 26 | 18 | 19 | 16 pages |
| `getSettlementBlock` | the busiest, `none` | 0.5 | 0.6 (6.1) | 0.2 | 0.3 (5.4) | one decoding of the block |
| `getSettlementBlock` | its last 1,000 statements | 8.2 | 8.2 (15) | 2.7 | 2.3 (8.4) | the same, and the page |
| `getSettlementBlock` | 735 or 7,093 hashes | 1.2 | 5.5 (10) | 0.8 | 3.5 (7.0) | the same, and the page |
| `getExcerpt` | any position | 2.1 | 22 | 1.0 | 8.8 | the tree of one block |
| `findPromise` | an old hash | 0.7 | 1.0 | 0.1 | 0.1 | the promises of that hash |
| `getPromiseLog` | 1,000 statements | 1.9 | 2.6 | 1.0 | 1.1 | the answer |
| `getStatement` | the busy sender: 188 or 512 KiB | 12 | 19 | 5.0 | 7.5 | 512 KiB, 1,024 places, 8 blocks |
| `getTransactionStatus` | an old, a new or an unknown hash | 40 | 40 | 1.0 | 0.6 | the promises that the record lacks |
| `getOpenPromises` | a stranger, under load | 32 | 37 | | | a bit for each open batch |
| `getReceipt` | an old request | 1.5 | 1.6 | 0.1 | 0.1 | one batch |
| `claim`, `reportConflict` | recorded receipts | 0.7, 5.5 | 0.7, 5.4 | 0.2 | 0.2 | the receipts |
| `getBalance`, `getPayouts`, `getWithdrawals`, `getTransit`, `collateral`, `getChains`, `getKeyChanges`, `getFinalBlock` | | 5.6 to 6.0 | 5.5 to 5.7 | under 0.6 | under 0.4 | lists that do not grow with the load |
| `getSigners`, `getRetiredSigners` | | 0.6 | 0.6 | 0.1 | 0.1 | the keys |
| `slots`, `network`, `quote`, `rpc.discover` | | 1.3 to 2.2 | 1.4 to 2.3 | 0.2 | 0.2 | the chains |

Then 256 callers of each long method hung up after 50 ms. Calls go on for 500 ms after that, in case their client has closed only its
sending side. In the next 2 s the nodes took at most 0.14 s more processor time than when idle, which is within the noise. The
largest growth of resident memory was 159 MB, for `getFullPages`.

## Two times that are waits, and no work

- **About 6 ms, as for `getPayouts`,** is the 5 ms between two proofs that a node is current. Calls at once share a proof.
- **40 ms for a look-up** is the pace of a gateway's rounds, once calls follow each other closely. Each round costs a sequencer a
  handshake ([bug 3441](bugs/3441-look-ups-cost-a-sequencer-too-much-again.md)). A lasting connection would end that wait. It is a change of the protocol, and was not tried.

## What is left

- A caller that goes round three or more old blocks still has one decoded for each call, in its own turns. So has `getExcerpt`.
- Not measured: blocks with many broken promises, full lists of payouts and withdrawals, late claims, subscriptions, the downloads of
  the record, and the methods that a gateway relays to a chain.
