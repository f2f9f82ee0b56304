# An independent check of faults during changes

The schedule [`changes`](../../e2e/check/schedules/README.md) was written by a tester who wrote none of the nodes. It
upgrades a network under load, adds and removes chains and replicas, and strikes nodes of every role. Two records are
kept. The bench's *audit* judges the whole load. The *checker* judges 200 requests a second of its own, with repeats,
rivals, queries and payouts.

## How the record judges each promise

Keelhaul's five main promises are G1; G2; G3 and G4; G5 and G17; and G34. Its three failures at scale are G18, G9 and G26, and
its speed is G41.

| guarantee | how it is judged |
| --- | --- |
| G1, G2 | Both work out each verdict from the receipt and the final blocks, and compare the oracles' verdict and payment. |
| G3, G4, G8 | No position or number repeats, positions and epochs rise, and each leg is where it was promised or nowhere. |
| G5 | Only in part. A receipt that was lost with a wiped leader would fail G1, but no fault here drops unsynced writes. |
| G6 | Requests are repeated and looked up at the other gateway, for a minute. |
| G7, G39 | Every receipt is verified. The checker holds a retired key to its last deadline. Nothing is withdrawn. |
| G9 | Gas, bytes, recipients' shares, nonces and final balances are added up. Rival and overspending requests must fail. |
| G10 | A request that was only ever refused is in no block. None expires. |
| G11 | Each reported nonce lies between the receipts held and the requests sent. Pending balances are not read. |
| G13 | The audit looks for a promise after its sender's missed leg. |
| G17, G18, G20 | Before the outage, no gap exceeds 500 ms, and no fault of a sequencer excuses a miss. |
| G22 | All sequencers and members die. Service is back within 3 s, and only requests of the seconds around that may break. |
| G23, G24 | Every node gets ready again on an old or empty disk, and a sequencer on a damaged one. None dies unasked. |
| G26, G28 | A miss needs a fault on its own chain, and that chain must lack a standby. |
| G27 | Only in part. Ledger nonces and look-ups must be current, but `unknown` and `pending` are not judged. |
| G30 | A restart excuses no miss, and none of the checker's requests is refused during one. No node goes back. |
| G31 | A sequencer and a member join, and the leader and that member leave, under the limits of G18. No node moves. |
| G34, G35 | Oracles, members and chains agree on every block. A replay from the genesis has the oracles' digest. |
| G36 | Collateral and payments keep their sum, and the escrow covers what is reserved. |
| G40 | Only in part: both records must be complete while nodes prune. |
| G41 | The p99 of the 10 s before the faults. |
| G42 | The report has the peaks, but no limit applies. |
| G46 | Two chains join and are used. One leaves amid a failover, and one while it is down. `unknown_chain` must be true. |
| G48, G49 | A hijacked request must get `bundle_required`, and any other its penalty and beneficiary. Quotes are not judged. |
| G50 | Each payout has a new payee. An acknowledged one is in one final block or returned, and forged, replayed, rival and overdrawn ones move nothing. The payee spends its whole balance, after being refused one wei more. |
| G51 | Each reading of a balance in the ledger is its penalties less its payouts. Each first chain's accounts gain exactly its payouts, from release 3 on. |
| G53 | One subscriber follows one chain through all faults. It must get each of the checker's promises there, in order. |
| G54 | Legs are looked up by hash, and each sender's statement must have its promises and its balance. |

The record cannot judge these, which keep the tests that the guarantees name:

- G12 needs pipelined requests that are known to be valid. G19, G21, G25, G29 and G32 need a stalled disk, five sequencers,
  a full disk, wrong clocks, and gateways that come and go.
- G14, G15, G16, G44, G52 and G57 need hostile clients or overload. G33, G37 and G38 need an override or a lying operator.
- G43, G45 and G47 are about Ethereum's tools, the runbook on real hosts, and outsiders. G55 and G56 need an EVM chain.

## The final code, at full load

Another independent tester played the schedules at `bdc85cd9`, at 40,000 requests a second, on 32 cores and a real disk. At most
one core had other work. Each was played once. A run of `changes` at `30c039cd` was ended after 140 s, unjudged, because the fix of
[bug 1240](../bugs/1240-first-call-already-known.md) had changed the code.

**`changes` held all its 30 rules**, from release 3, in 76 steps and 306 s.

- The bench held 11,834,141 promises, and the checker 56,026. All 9,468 that broke were paid. Each broke in a fault of a
  chain without a standby, or was in flight when all sequencers died, as 66 missed legs were.
- Of the payouts, 1,653 were credited and 11 returned.
- The p99 before the faults was 9.9 ms, on nodes that were still those of release 3. The longest gap before the outage was 136 ms.
  The slowest sequencer was trusted after 3.7 s, and service was back 2.7 s after the outage.
- No rule counts the bench's refusals during the upgrade, so we read them. The only ones were 2 to 13 `nonce_too_high` a second. They
  began with the first lag, and did not rise with any restart. We take them for senders who come back after a missed leg.

These schedules held all their rules too:

| schedule | promises | broken and paid | p99 before the faults | slowest sequencer trusted | its own limits |
| --- | --- | --- | --- | --- | --- |
| `outages` | 4,776,990 | 145 | 8.6 ms | 3.3 s | Service was back 2.2 s after the replicas. |
| `combined` | 5,869,376 | 4,096 | 8.9 ms | 0.4 s | The lag was paid within 2.1 s. |
| `single` | 4,871,240 | 0 | 9.1 ms | 2.5 s | The longest gap was 142 ms. |
| `restarts` | 5,558,072 | 133 | 11.7 ms | 1.9 s | Service was back after 1.8 s. A loss left a gap of 74 ms, or 431 ms beside a follower that was behind. |

## Earlier runs

The machine was shared, with a load of 30 to 250, so every run missed G41. None lost a promise or a wei, or gave a wrong
answer. A *step* is one fault, restart or order.

| requests a second | from release | steps | promises | broken and paid | payouts credited, returned | other rules that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 2 | 96 | 977,060 | 584 | 1,801, 9 | G30, by [bug 1180](../bugs/1180-restarted-gateway-refuses.md); the first three mistakes below |
| 3,000 | 3 | 76 | 968,359 | 905 | 912, 8 | Gaps of up to 11 s, while the starved bench sent 10 s late. The checker was served throughout those. |
| 2,000 | 3 | 76 | 514,851 | 579 | 975, 13 | None. The longest gap before the outage was 189 ms. |
| 20,000, on 16 cores | 3 | 76 | 6,052,827 | 5,188 | 1,037, 5 | G22 took 3.3 s ([bug 30](../bugs/030-limits-on-restarts.md)); the last mistake below |
| 2,000 | 2 | 96 | 674,731 | 541 | 932, 8 | G30, only on the way to release 3, which has bug 1180 |
| 3,000 | 3 | 76 | 780,206 | 828 | 1,269, 7 | None. The longest gap before the outage was 137 ms. |

Two parts of the script, of 115 s and 70 s, also ran at 40,000 a second. The bench stayed at 2.5 GiB and wrote 7 MB of
history a second. The checker grew by under 3 MB a second.

## The checker's own mistakes

- It held its own clients' gaps to 500 ms. They had all moved to one gateway, and waited while that was paused. The limit
  now applies to the bench's gaps, which it reports for each second.
- It counted against G30 the `unavailable` of a request that spends a payout which is not final yet. The manual allows that.
- It took `unknown_chain`, for the last blocks of a chain that had left, as missing evidence. It now reads them from the record.
- The replay of the pruned record began at a checkpoint after the recording's end. It now begins at the genesis, from an archive.
