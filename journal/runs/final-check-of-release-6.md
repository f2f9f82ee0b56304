# The final check of release 6

An independent check played seven schedules of [the checker](../../e2e/check/schedules/README.md) on a907a6c6, each once, at 40,000 requests a second.
All nodes shared one virtual machine with 32 cores and one disk. Its host withheld 3.5 to 11 cores in some second of every run, so no run counts toward a target for latency.
Unit tests took about three cores while the first run's network was set up, until 9 s before its load.

**Neither the audit nor the checker found a violation in 46.7 million promises. But only three of the seven runs met all their limits.**
The other four failed on refusals or on time, and the upgrade's script stopped before its end.

## The runs

| schedule | promises | broken, and paid | calm p99, ms | longest gap outside an outage | result |
| --- | --- | --- | --- | --- | --- |
| `final` | 7,169,757 | 7,731 | 14.2 | 132 ms | **Failed** G41: 99.876% of the calm requests were served, not 99.9% ([3462](../bugs/3462-a-calm-network-refuses-for-the-next-block.md)). |
| `changes`, from 3f7daad9 | 5,346,196 | 0 | 77.6, on release 5 | 1,396 ms | **Failed** G30, G18 and G41, and stopped after 37 of 77 steps. See below. |
| `single` | 4,871,240 | 0 | 14.0 | 143 ms | Held. |
| `restarts` | 5,630,032 | 0 | 13.5 | 303 ms | Held. |
| `combined` | 5,866,289 | 0 | 17.0 | under 250 ms | **Failed** G41, by its p99. |
| `outages` | 4,793,684 | 0 | 6.9 | under 250 ms | Held. |
| `changes`, with no upgrade | 13,062,008 | 51 | 7.1 | 922 ms | **Failed** G30 ([3463](../bugs/3463-a-chains-restart-refuses-requests.md)), and G18 and G23 ([3465](../bugs/3465-catching-up-on-a-shared-disk.md)). |

Every broken promise had a leg on a chain that was down for 40 s. After the death of all sequencers, service was back 2.7 s after their start in `final`, and within 1.8 s elsewhere.
In four runs, a second gap of 0.3 to 0.7 s followed at once.

**`final`** has a public network with a standby for each of seven chains, one of them an EVM chain. In 188 s, nodes of every role were killed, paused, starved, cut off by a packet filter, and restarted on old and
empty disks, in 50 faults. The operator's key was replaced during a failover. The checker's clients made 170,003 calls, replaced 1,869 waiting requests, withdrew, and had 660 payouts credited.
They read 209,345 results from the stream. Of the bench's requests, 5% waited for the delivery. Ten had no answer in 10 s, as their chain halted. The outage's gap was 3.7 s, and refusals went on for 3 s after it.

**The upgrade** restarted every node, killed the leader twice, and started the new rules, with no stop and no gap over 500 ms. Two restarts of chains refused 289 requests that G30 does not excuse (3463).
A minute later the disk stalled (3465), and `add-member` gave up ([3464](../bugs/3464-add-member-gives-up-on-a-moment.md)). So no upgraded network met the later acts at full load: no member or chain was removed, no old disk was put
back, and no payout was made. The last run played those on a new network. Release 5's command and TypeScript client ran throughout, and 139 and 292 of their promises were honored. The command got `chain_lagging` three times, for a chain that the schedule lags.

## The promises

The brief's five are G1, G2, G3 with G4, G17 with G5, and G34. Its speed is G41.

| promise | how it was checked | result |
| --- | --- | --- |
| G1, G2, G36: honored or paid, and backed | Both judges work out each verdict from the blocks, and add up the ledger. | Held. |
| G3, G4, G8, G9, G35: order, nothing twice, nothing overcommitted, finality | Each receipt against the final blocks, and each member's record against the others'. | Held. |
| G6, G7, G10, G11, G13, G48: repeats, receipts, refusals, nonces, bindings | Every receipt is verified. Clients repeat, conflict and hijack at other gateways. | Held. |
| G34: the same verdicts | The oracles' digests, and a replay. That of `combined` began at a checkpoint. | Held. |
| G17, G20, G22, G26, G28: failovers, outages, and the loss of one node | Gaps, and misses by chain and time. | Held. No outage was long enough to tell `delivered` from `committed`. |
| G18, G31: no gap over 500 ms for one loss or change | The same. | Held in `single`, `restarts` and `final`. Failed in both runs of `changes`. |
| G23, G24, G56: old, empty and damaged disks | The judges, and the logs. | No wrong answer. One sequencer took 7.5 s, not 6. |
| G30: a rolling restart | Every refusal during a restart. | No promise broke, but requests were refused. |
| G41: speed | Only the 10 s before the faults. | Held in four runs, and failed in three. |
| G12, G49: replacements and terms | A higher fee against a request that waits for its block, and named penalties and beneficiaries. | Held. Quotes and expiry were not checked. |
| G46, G50, G51: chains that come and go, payouts, withdrawals | Every reading of the ledger, to the wei. | Held. All accounts are added up only on test networks. |
| G53, G54: the stream, look-ups, statements, open promises | Against the clients' receipts. | Held. |
| G55, G60, G61: EVM legs, results, `mustSucceed` | Against the final receipts. | Held. No leg was lost, so no result was taken back. |
| G39: a replaced operator's key | The old key's order fails, the new one's works, and the fees follow. | Held. Retired signers and withdrawn collateral were not checked. |

**Not covered:** G5, since a kill keeps the page cache. G14, G15, G16, G19, G21, G25, G27, G29, G32, G33, G37, G38, G40, G42, G43, G44, G45, G47, G52 and G57. G58, but that a starved leader was replaced.
No run had an override, a successor, a surety, TLS for clients, or separate machines. The public network had 100,000 accounts, and a load test's limits on clients.

## Before the last fix

Rehearsals at 1,500 to 5,000 requests a second found [3460](../bugs/3460-a-paid-request-is-told-to-wait.md) and [3461](../bugs/3461-a-long-alloc-slows-every-start.md), which were then fixed. On busy cores, service
was still back only after 3.3 s. One gap took 647 ms, and one upgrade showed 3463. Two upgrades played the whole script.

Two rules of the checker were widened after rehearsals had failed them. A held bundle may be refused once the block of any of its legs has closed, and not only that of the restarting chain.
And a leg that lands only after its deadline explains a refusal without a nonce. No rule changed after the first run at full load.

By hand, on a public network, the cap on withdrawals stopped at the surety, paid the smallest first, and was renewed once by a repeated order. A larger surety and a successor did not renew it, and
a removal turned the rest into a refund. An account that brought code got `unsupported`, also in a successor, and a predecessor's removed chain got `unknown_chain`.
