# The last check

Two people who wrote none of the system listed its promises afresh, and fixed new schedules, seeds and limits before each run. All play steady.json's
traffic at 40,000 requests a second, with the recorder `e2e/check` beside it. A promise holds only if the load's audit and the recorder both find nothing.
All seven schedules were repeated unchanged, once each, after the last fixes, and a third person judged them. The tables are of that repeat.

**Commit 596e817: nothing was lost, given twice or left unpaid, but two timing promises failed, and are open**: an empty sequencer whose leader dies
during the transfer takes over 20 s (failure 5), and p99 was over 15 ms (failure 8).

The first [three schedules](../e2e/check/schedules) ran on one 32-core virtual machine:

    go build -o bin/ ./cmd/keelhaul ./e2e/check
    e2e/check/schedules/run.py bin run/final && e2e/check/schedules/verdict.py run/final

A to D ran once each on twelve 8-core virtual machines: one for each sequencer and each of three gateways, three for the chains, settlement and the oracles,
two for the load and one for the recorder. Their network goes through tunnels, and their speed varies. A *loss* is a loss of power, which drops unsynced writes.

| schedule | faults | promises judged by the audit; broken and paid, of all clients |
| --- | --- | --- |
| single, 124 s | One sequencer at a time killed, isolated, corrupted, rewound, wiped and paused, most with a gateway or an oracle. Settlement's leader wiped during a failover. | 4,871,240; 0 |
| combined, 156 s | A lagging chain, a dead leader and a dead gateway at once. A paused leader and a cut follower. Chains, oracles and settlement's leader corrupted, rewound or wiped. `retain_mib` 64, `claimWindow` 10. | 5,884,810; 5,193 |
| outages, 126 s | A failover while settlement is paused. All sequencers killed while a checkpoint is written over an old one. The leader corrupted while a follower is paused. All sequencers, settlement, a chain and a gateway killed. `checkpoint_mib` 768. | 4,417,202; 362 |
| A, 230 s, seed 7201 | Nobody hears the leader. Its disk at 6 MiB/s. Clocks at +5, -4 and -3 s, then loss of the leader as it writes over a checkpoint. Loss of a follower and a gateway. A follower emptied after 150 s, and loss of the leader 0.6 s after it is ready. In the load's last 6 s, loss of the leader during a transfer. | 8,906,240; 305, none of them the load's |
| B, 190 s, seed 7202 | Loss of two sequencers that are reusing segments. Loss of all three, one with a slow disk. Loss of all nine machines at once, as the leader writes over a checkpoint. `checkpoint_mib` 768. | 6,362,660; 20,742 |
| C, 230 s, seed 7203 | The chains' machines: one cut off, one that hears nobody, one's clock stepped +2 s and back. Loss of each, one with a slow disk and with the leader, and then of all three, while chains, members and oracles reuse segments. `retain_mib` 64, `claimWindow` 10. | 8,360,660; 13,779 |
| D, 190 s, seed 7204 | The leader hears nobody. A silent loss of the leader as it reuses segments. A follower emptied after 129 s, and loss of the leader 3 s into the transfer. | 6,983,370; 241, none of them the load's |

| | promise | test | result |
| --- | --- | --- | --- |
| 1 | A receipt verifies, with the stated penalty | both judges, all runs | held |
| 2, 3 | Honored, or paid whole and once | the same | held |
| 4, 5 | Promise order; no position or number twice; fenced epochs | the same | held |
| 6 | The same request gets the same promise | the same | held |
| 7, 8 | Nothing is overcommitted; a refusal leaves no trace | the same | held, but blocks were seldom full |
| 9 | The pending nonce counts every promise | recorder | held |
| 10 | No sure penalties | audit | no violation, but **no case was counted** |
| 11 | Oracles and a replay agree | both; `keelhaul replay`, in A to D from each member's disk | held |
| 12, 13 | Finality; collateral is conserved | both | held |
| 14 | A failover takes at most 3 s | both | held; see failure 4 |
| 15 | One sequencer's loss breaks nothing, with a gap of at most 500 ms | single; A, C and D | held: at most 293; 316 ms |
| 16 | A chain's fault harms no other; a lag is paid within 5 s | combined; C | held, for both judges' misses; 1.8 s. Chains cut off from settlement for 5 s were paid for within 5.5 s |
| 17 | A bad disk catches up, a sequencer's within 20 s; no node dies unasked | one machine: until "trusted"; A to D: until `/readyz` | 10.5 s; empty in A 18.4 s, any other restart at most 17.7 s; **empty with the leader lost, 24.4 s in D and 24.0 in A, from the leader's restart** (failure 5) |
| 18 | Service is back within 16 s of an outage | outages; A to D | held: a gap of at most 6.8 s; back at most 13.3 s after the restart, in A, which is 16.5 with the time down |
| 19 | p99 under 15 ms | one machine: the 10 s before the faults; C whole, faults included; A's median second | **failed: 19.5, 30.1** and 8.1; **22.4; 24.4 ms** (failure 8) |
| 20 | Nothing is signed before it is durable | both, A to D | held |
| 24 | Clocks that are apart give no wrong answer | both, A and C | held |

The simulation passed all 60,000 seeds from 1000000, on the twelve machines.

These runs do not exercise the rest. [The guarantees](../docs/guarantees.md) name more tests for each; none of those below was run in this check.

| | promise | test |
| --- | --- | --- |
| 21 | Admission in the order sent | `TestPipelinedRequestsKeepTheirOrderThroughAFailover` |
| 22 | Overload; exhausted collateral | `TestBacklogIsBounded`, `TestPenaltiesStayWithinTheCollateral`; no test overloads a whole network |
| 23 | A leader without settlement; five sequencers; a full disk | `TestALeaderThatCannotReachSettlementServesOn`, `TestFiveSequencersSurviveTheLossOfTwo`, `TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging` |
| 25 | Rolling restart, replacement, override | `TestARollingRestartRefusesAndBreaksNothing`, `TestAnOperatorsOrders`, `TestLostPromisesKeepTheSequencersDownUntilAnOverride` |
| 26 | A lying operator pays | `TestALyingOperatorPaysForEveryLie` |
| 27 | Pruned history; subscriptions | `TestPrunedHistoryIsNeverUnknown`, `TestEventsHoldEachPromiseAndVerdictOnce` |
| 28 | Bounded for ever | `workloads/soak.json` only |
| 29 | Wallets; strangers; the runbook | `TestUsers`, `TestAProductionNetworkIsClosedToStrangers`; no test runs the systemd units or the Docker image |

The judges can fail: `TestPlantedViolationsAreCaught`, `TestAnHonestRecordPassesAndADoctoredOneDoesNot` and `TestPlantedBugsAreCaught` passed on 71e02e2.

## The shared workloads

All at `596e817`, run by the author. `make demo` and `make test` passed on it too, from a clean copy with empty Go and npm caches. [Performance](../docs/performance.md) describes the machines.
The series on B lost 4 to 21 cores to its host, so it shows what holds on a starved machine. At `1d26c9f` each had a clean audit on a quieter machine: lag, disks, overload and double on B, and the other two on A.

| workload | machine | audit | result |
| --- | --- | --- | --- |
| smoke | B | clean | 63 broken by its lag, and paid |
| steady | A, three seeds | clean | worst 10 s at most 8.8 ms |
| soak | A | clean | none broken; worst 10 s 12.9 ms, [with the page cache held down](soak.md) | |
| hot-blocks | A; starved B | clean | worst 10 s 8.9; **179 ms** |
| failover | A; starved B | clean | none broken or unanswered; gaps at most 266; **867 ms** (failure 9) |
| lag | starved B | clean | only the lagging and the halted chain missed; the lag was paid within 0.9 s |
| disks | starved B | clean | one node's fault: gaps at most 186 ms; all three sequencers: 13.1 s, and 3,626 broken and paid |
| overload | starved B | clean | 58% refused; none broken or unanswered, and no election |
| double | A, three seeds; starved B | clean; **not clean** | all served, worst 10 s **20 to 36 ms**; failure 10 |

## Every failure seen

1. **Single, on 71e02e2: the leader was wiped 21 s after a follower had been rewound. There was no receipt for 742 ms, and 18 promises broke.**
   The follower had been trusted at a marker that was 17 s old, and was still far behind. Mended in fe49e04: a rebuilt replica gets the state as of now,
   and is ready only when it is near the leader.
2. **Combined, on 71e02e2: a rewound oracle took about 114 s to answer again.** Mended in fe49e04: its backlog is spread once, not once a segment.
3. **The check's own fault, on 71e02e2: the bench stopped the network under the recorder**, which failed combined and outages for missing evidence.
   Now `run.py` holds the bench until the recorder is done. No fault, seed or limit moved, and [a second person reviewed it](checks.md).
4. **The audit's own fault, in D on 1d26c9f: it reported 7.7 s without a receipt "while a majority is up".** One sequencer was empty and the leader had lost power, so only one
   had the log, and the guarantees exclude that. The recorder had been told of this one outage beforehand, and passed. The audit must see an outage
   for itself, and forgot that a node was ready only when a poll failed. The emptied node was away for 1 s and a poll waits for 2, so probably none did.
   Mended in 596e817: it also forgets when the node's pid changes. [A second person reviewed that](checks.md), and D's audit is now clean.
5. **D, on 1d26c9f: the emptied sequencer was ready 28.2 s after its start, and 22.0 s after the leader's restart, where the limit was 20. Open.** The broken transfer
   took 5 s to time out, which here was no longer than the leader's return. The leader then gave its state as it was just after its restart: index 94,333, of 111,088 in its log.
   So the follower had to fetch and apply the rest, under load. It installed that state at 16.2 s, and was trusted at 20.7.
   In 596e817 a leader invites nobody while it replays. **D failed again: 31.4 s, and 24.4 after the leader's restart. So did A's last fault: 27.9 and 24.0 s.**
   The state given is now fresh (index 103,544 of 103,678), but the steps come one after another. In D the leader took 4.0 s to load and 6.7 to replay,
   the transfer 9.3, and the log since then 4.4. The restarted sequencer won the election, though the third had the state at hand. These machines were slower (failure 8).
6. **Combined, on fe49e04: no receipt for 865 ms (1,062 for the recorder), 3 s after the last fault had ended, and one of the recorder's promises broke on brindle**,
   which no fault had touched for 38 s. It was paid. There was no election, and no node logged a stall. `verdict.py` held only the load's misses against promise 16.
   Since d4e0842 it holds the recorder's too, and **that run fails promise 16**. Compilers and disk tests were running on the same machine and disk at the time,
   which is a likely cause, but **not a proven one**. It did not recur on 596e817, whose nodes log a disk that stands still.
7. **The check's own fault: A's last fault came after its load**, since steps that waited delayed the rest. It was the loss of the leader during a transfer,
   so D has that under load. Without load, the emptied sequencer was ready after 19.0 s. In the repeat that fault came 6 s before the load's end.
8. **On 596e817, p99 was over 15 ms without any fault: in single, in combined and on the separate machines. Open.** Before, it was 6.1, 7.0 and 5.7 ms on one machine,
   and 13.9 and 12.5 over all of A and C. The commit adds next to nothing to a request's path, and both hosts were worse, but no run compared the two commits side by side.
   The one machine's memory was [about three times slower](soak.md) for some seconds in every 14, as a bare probe showed when it was idle, and p99 rose and fell with about that period.
   Once that had stopped, steady.json on the same commit had 4.3 to 7.6 ms; the schedules were not run again.
   The twelve machines were new ones. One gateway's lost 257 to 365 s of CPU to its host in each run, and in A to D the median second had a p99 of 18 to 24 ms.
9. **failover.json on the starved B: a gap of 867 ms at the pause**, against 500. Nothing broke. The median request took 34 ms in that run. Not traced.
10. **double.json on B, with up to 20 cores stolen: the audit was not clean**, 74% went unanswered, and there was no receipt for 13.6 s. Nothing broke. **We did not keep the violation's text.**
    Two runs confined to ten and six cores collapsed likewise, and their only violation was that of 3 s without a receipt: the generator itself sent 15 and 61 s late at the median,
    past its own timeout. That fits, but is not proof that the first was the same.
