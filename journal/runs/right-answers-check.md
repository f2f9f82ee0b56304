# The check of right answers

This is an independent check of [waiting in the book](../waiting-in-the-book.md),
[lower penalties](../lower-penalties.md), [limits at the call](../limits-at-the-call.md) and
[the Ethereum methods](../ethereum-specification.md), by someone who wrote none of them. **In 46,182 recorded sends, under
faults and load, nothing was lost or paid twice, no refused request landed, and every balance that was checked was right
to the wei.** It [found nine things](#what-did-not-hold), among them three wrong answers. Six were fixed, and three are
now documented.

## What was run

Each run had a network of 16 real processes on three shared cores, so latency was not judged. The bench added 300
requests a second. These clients ran in parallel, and all that they sent and got was recorded:

| client | sends |
| --- | --- |
| viem 2.58.14, ethers 6.17.0 and `cast` 1.7.1, unchanged | 944, 727 and 585 |
| the Go client, and that of `818bb0a` | 1,536 and 2,479 |
| the SDK, and that of `818bb0a` | 1,071 and 1,478 |
| the Go client, filling blocks in runs 3 and 4 | 6,450 |
| plain JSON-RPC: single calls, batches and WebSockets | 30,912 |

The plain calls spent fresh credits to the last wei, shuffled nonces, put bundles behind waiting transactions, raced
copies and rivals at two gateways, and repeated requests with `blocks` and `expiresAtMs`. A checker that shares no code with
Keelhaul then read every block of the three chains in use, and every promise and verdict, and kept its own ledger.

1. `7e39b20`, 150 s: the leader killed, paused, isolated and stalled; all sequencers stalled, and killed; a gateway killed,
   and one paused; chains lagging, killed and wiped.
2. The same network, 160 s more: three key rotations, two of them with stalled or paused oracles; chains wiped, corrupted,
   killed, stalled, paused and lagging; the leader killed, cut off and wiped; settlement paused.
3. `28d3958` on disks that `818bb0a` had written, 170 s: full blocks; most faults of run 1, some of them two at once; a
   follower wiped; all sequencers paused; settlement killed.
4. `e53fb91`, after the fixes, 170 s: full blocks, and much the same faults, with a stall of 12 s.

## What is promised

| promise | checked in runs 1, 2, 3 and 4 | result |
| --- | --- | --- |
| A receipt verifies, and is in the record; no position or number is given twice | 1,945, 2,628, 6,821 and 6,073 receipts, and a fifth of their signatures | held |
| A verdict agrees with the blocks, and a broken promise is paid in full | 141,840 verdicts in all, 145 of them `broken` | held |
| One payment lands once, and each success is one payment | every send | held |
| A refused request never lands | 664, 706, 1,155 and 975 transactions | held |
| No receipt is outside its `blocks` | 540, 769, 932 and 797 legs | held |
| `expired` is final | 68, 62, 80 and 62 requests, each sent five times | held |
| A repeat gets the same promise | 119, 153, 178 and 161 requests, each sent five times | held |
| "Next block only" means the block that was open at the call | not in run 1; 358, 404 and 378 legs | find 8 |
| The pending balance and nonce count every promise | 652, 979, 1,093 and 931 reads, none after a broken promise | held; see find 2 |
| Balances are right at `latest`, and up to 128 blocks back | 990, 1,140, 2,784 and 2,135 reads; 271 were 127 or 128 back | held |
| Ethereum's receipt names the true block and position | 365, 529, 633 and 526 receipts | held |

These were checked by themselves:

| promise | what was tried | result |
| --- | --- | --- |
| A bundle stays behind a waiting transaction; a landed payment can be spent | 120 bundles and 60 spends, with no fault | held |
| A request waits through a fault | 7 waiting requests in each of: a hand-over; the death of a follower, the leader and all sequencers; a pause of settlement; a gateway's SIGTERM | held |
| Old balances survive a chain's restart and its rebuild | 511 reads, compared with those before | held |
| A new key's receipt is never called invalid | run 2, with new and old clients | held, but for the bench (find 6) |
| Some price admits a request that fits | after a loss: single calls, batches, WebSockets, `eth_sendBundle`, wallets and both clients | held; see find 1 |
| An old client loses nothing by lower penalties | it is refused, and verifies such a receipt; its repeat of another caller's request ends in `outcome_unknown` | held |
| No option is dropped silently | 40 kinds of odd option at 9 entrances, and about 55 more at other methods, both clients and `send` | held, but an invalid timeout of `eth_sendRawTransactionSync` is read as the default |
| A client's clock may be 30 s wrong | the SDK, from 60 s slow to an hour fast; 60 s slow gives `outcome_unknown` | held |
| Filling the waiting room harms no request that need not wait | 1, 4, 16 and 24 addresses | held |
| An operator's mistake gets a clear error | 23 uses of `init`, 25 edits of `genesis.json`, `pack`, `version`, and a network from `init --alloc` | held, but an escrow of 1,000 wei, a `largePenalty` above `maxPenalty` and a missing `recipientSurcharge` start a chain |
| Comments in `network.toml` survive | `replace`, `add-gateway` and `remove-gateway` | held; the indentation is lost |

With 24 addresses the room was full, and 19 of 20 shuffled sends and 19 of 20 spends of fresh credits of others were
refused, as documented. The scripts of two earlier reviews, eight of users' cases and 38 public cases, gave the right answers.

## What did not hold

| | what happened | state |
| --- | --- | --- |
| 1 | `exposure_limit` advised a `minPenalty` of 0, which changes nothing in a batch, and so for no old client. | fixed, and checked again |
| 2 | For 0.9 s after `promise_broken`, `pending` still counted the missed leg. viem got "insufficient funds" with 1,000 ether. | fixed; right in 3 of 3 trials |
| 3 | A waiting bundle whose blocks had closed got `block_full`, though they were nearly empty: 7 of 135 in run 1. | fixed; run 4 had one `block_full` of this kind, beside a block that was full |
| 4 | One waiting request held up its client's requests for other chains, which expired after 5 to 7 s. It needed no fault. | fixed in both clients, and checked again |
| 5 | A transaction that waited in the book read as null by its hash, and then landed. A wallet that signed anew would pay twice. | fixed, and checked again |
| 6 | The bench calls a new key's receipts invalid. So its audit failed in run 2; it was clean in the others. | documented |
| 7 | A timeout of 300 ms at `eth_sendRawTransactionSync` took 2 s, because it does not cut a wait in the book short. | documented |
| 8 | "Next block only" got the block after, once in run 3, when the cut-off jumped just after the call. | fixed; not seen in run 4, which is weak evidence |
| 9 | The wait for a missing nonce runs on during a stall. Shuffled sends then get `nonce_too_high`. | documented |

## Mistakes of the check

- The first checker assumed a cut-off of 0.5 s, which is up to 3 s after a failover. From run 2 on it compared with
  `keelhaul_slots`, sampled ten times a second. Run 1 has no samples, so its 141 alarms about late blocks are not judged.
- A script for find 8 seemed to show it every time, before and after the fix. It compared with the `openBlock` of a lagging
  chain, which was already past its cut-off. Corrected scripts did not show the find, even with the SDK from before the fix.
- The checker flagged sends that ended in an error and landed. Each had got `outcome_unknown`, "already known" or a
  closed connection, and none of those is a refusal.

## What was not tried

Full load, separate machines, lost power, pruned history, and wrong clocks of nodes or of the Go client. Overrides and
successors. API keys, https, and floods at the production rate limits. Mutual TLS was in use, but no bad certificate was
tried. Nothing was compared with `geth` or with the specification's own tests. The scripts of the earlier reviews, the key
rotations and the odd options were not run again after the fixes.
