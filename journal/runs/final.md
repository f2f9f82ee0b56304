# The last check

People who wrote none of the system listed its promises afresh, and fixed schedules, seeds and limits before each run. All play steady.json's
traffic at 40,000 requests a second, with the recorder `e2e/check` beside it. A promise holds only if the load's audit and the recorder both find nothing.
Each schedule ran once on each commit named.

**Nothing was lost, given twice or left unpaid. But the check has not passed.** The last change to the nodes is `cbd2a79`.
On one machine every limit of its four schedules held, though promises broke after one outage had ended and a probe's limit failed (failures 32 and 33). **It has not run on separate machines, and so not with a loss of power.**
The results for A to H are of `4b15a68`, where **two limits of time failed** (failures 16 and 27), and **G was not played**; [the commit before](#earlier-commits) had failed four.

The first [four schedules](../../e2e/check/schedules) ran on one 32-core virtual machine:

    go build -o bin/ ./cmd/keelhaul ./e2e/check
    e2e/check/schedules/run.py bin run/final && e2e/check/schedules/verdict.py run/final

[A to H](../../e2e/check/schedules/machines) ran on twelve 8-core virtual machines: one for each sequencer and each of three gateways, three for the chains, settlement and the oracles,
two for the load and one for the recorder. Their network goes through tunnels, and their speed varies: the hosts of the last set took 1,900 to 3,700 s of CPU in each run. A *loss* is a loss of power, which drops unsynced writes.
The first scripts for A to D were lost, and the schedules rebuilt from their logs, with times right to about a second. B's and C's slow disks were not on record, and are now slower than the logs suggest.

| schedule | faults | promises judged by the audit; broken and paid, of all clients |
| --- | --- | --- |
| single, 124 s | One sequencer at a time killed, isolated, corrupted, rewound, wiped and paused, most with a gateway or an oracle. Settlement's leader wiped during a failover. | 4,871,240; 0 |
| combined, 156 s | A lagging chain, a dead leader and a dead gateway at once. A paused leader and a cut follower. Chains, oracles and settlement's leader corrupted, rewound or wiped. `retain_mib` 64, `claimWindow` 10. | 5,856,476; 5,298 |
| outages, 126 s | A failover while settlement is paused. All sequencers killed while a checkpoint is written over an old one. The leader corrupted while a follower is paused. All sequencers, settlement, a chain and a gateway killed. `checkpoint_mib` 768. | 4,526,855; 606 |
| restarts, seed 5114 | In a directory named `net[1]`. The leader killed as soon as a restarted sequencer is ready, twice. Two wiped chains killed just after their rebuild. All sequencers and settlement killed. Two leaders killed 1.7 s apart. A quorum that needs a follower 4 s behind, with both oracles paused. | 5,377,137; 4,010 |
| A, 230 s, seed 7201 | Nobody hears the leader. Its disk at 6 MiB/s. Clocks at +5, -4 and -3 s, then loss of the leader as it writes over a checkpoint. Loss of a follower and a gateway. A follower emptied after 150 s, and loss of the leader 0.6 s after it is ready. In the load's last 6 s, loss of the leader during a transfer. | 8,952,658; 477 |
| B, 190 s, seed 7202 | Loss of two sequencers that are reusing segments. Loss of all three, one with a slow disk. Loss of all nine machines at once, as the leader writes over a checkpoint. `checkpoint_mib` 768. | 6,701,643; 16,399 |
| C, 230 s, seed 7203 | The chains' machines: one cut off, one that hears nobody, one's clock stepped +2 s and back. Loss of each, one with a slow disk and with the leader, and then of all three, while chains, members and oracles reuse segments. `retain_mib` 64, `claimWindow` 10. | 8,302,734; 14,161 |
| D, 190 s, seed 7204 | The leader hears nobody. A silent loss of the leader as it reuses segments. A follower emptied after 129 s, and loss of the leader 3 s into the transfer. | 7,247,319; 584 |
| E, 265 s, seed 7205 | Loss of the leader while blocks are full, and while a chain lags. A quorum that needs a follower 8 s behind. Loss of an emptied follower during and after its transfer. Loss of two leaders during one transfer. Loss of each end of a shortcut. Two lags that end just after a seal. | 9,480,841; 15,285 |
| F, 230 s, seed 7206 | A follower loses power as it writes over a checkpoint, and in two shortcuts. It skips in the third, leads, loses power, restarts from the peer's state and leads again. | 9,109,605; 0 |
| G, 150 s, seed 7207 | Twice: two chains, a member and an oracle are garbled as they run, and asked for old history. Loss of the leader while 1,800 WebSockets stand still in a message. Loss of the garbled machine. | at `5c51ec9` only: 5,765,739; 0 |
| H, 210 s, seed 7208 | While a follower is far behind: a hand-over, loss of the leader, a pause of the other follower, a slow disk at the leader. A quorum that needs a slow disk. | 8,164,986; 1,313 |

| | promise | test | result |
| --- | --- | --- | --- |
| 1 | A receipt verifies, with the stated penalty | both judges, all runs | held |
| 2, 3 | Honored, or paid whole and once | the same | held |
| 4, 5 | Promise order; no position or number twice; fenced epochs | the same | held |
| 6 | The same request gets the same promise | the same | held |
| 7, 8 | Nothing is overcommitted; a refusal leaves no trace | the same | held |
| 9, 31 | The pending nonce counts every promise; sequence numbers have no gaps | recorder | held |
| 10 | No sure penalties | audit; only E has the case | held |
| 11 | Oracles and a replay agree | both; `keelhaul replay`, in A to F from each member's disk | held |
| 12, 13 | Finality; collateral is conserved | both | held |
| 14 | A failover takes at most 3 s | both | held: at most 1.3 s, with a second fault |
| 15 | One sequencer's loss breaks nothing, with a gap of at most 500 ms | single; A to F | held: 267 ms on one machine, and at most 335 on separate ones |
| 16 | A chain's fault harms no other; a lag is paid within 5 s | combined; C, E | held |
| 17 | A bad disk catches up, a sequencer's within 20 s; no node dies unasked | one machine: until "trusted"; A to H: until `/readyz` | held on one machine, at 6.2 s, which leaves out loading and replay. **Failed once in E: 20.018 s** (failure 27); otherwise at most 18.0. With others lost meanwhile the limit counts from the last one's restart; from its own start that one took 30.2 |
| 18, 32 | Service is back within 16 s of an outage, and within the README's 15 | outages; A to E | held: gaps of at most 7.4 and 10.4 s. Of the requests sent during outages, 962 in B and 1,240 in E were never answered; no limit covers that |
| 19 | p99 under 15 ms | one machine: the 10 s before the faults; C whole, faults included; A's median second | held on one machine: 7.4, 7.6, 8.5 and 7.6. **Failed in C and A: 258 and 35 ms**. The others have no such limit, and had 43 to 84 in their median second (failures 16 and 28) |
| 20 | Nothing is signed before it is durable | both, A to F | held |
| 24 | Clocks that are apart give no wrong answer | both, A and C | held |
| 30 | A dead gateway, oracle or settlement member stops nothing | single, combined; A, C | held |
| 34 | A garbled disk under a running node gives no wrong answer | G | **not played**; held at `5c51ec9`, in 10,397 reads |
| 35 | A client that stalls in a message harms nobody | G | **not played**; held at `5c51ec9` |

The simulation played 15,000 seeds from 2100000, and none failed.

These runs do not exercise the rest. [The guarantees](../../docs/guarantees.md) name more tests for each; none of those below was run in this check.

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
| 33 | Promising stops after 15 s without settlement | `TestHeightStandsStillThroughAnOutageAndWaitsForTheFold` |
| 36 | Withdrawals, retired keys, debts and slashing | [The game](../../docs/guarantees.md#the-game) has their tests |

A checker found more that has no row here: a pause outlives leaders, an unknown format is refused, a replay from an archive, the limits on hostile clients, what the clients verify,
a block every 2 s, that a slow leader gives way, that the heaviest client loses first, and the 300 blocks for a claim.
Another added: a fresh promise for a wallet after a break, `eth_sendRawTransactionSync`, the age of the signers' list, the refusal of another network's data, the Solidity verifier, and that no key is logged.
Only failover.json reaches the required 80,000 outstanding promises.

The judges can fail: `TestPlantedViolationsAreCaught`, `TestAnHonestRecordPassesAndADoctoredOneDoesNot` and `TestPlantedBugsAreCaught` are part of `make test`.

## The shared workloads

All at `cbd2a79`, on A, run by the author. From a clean copy with empty Go and npm caches, `make demo` and `make test` passed. [Performance](../../docs/performance.md) describes the machines.
A [stalls every two minutes](../soak.md#a-stall-every-two-minutes); steady's and hot-blocks' windows over 15 ms each hold one such stall.

| workload | audit | result |
| --- | --- | --- |
| smoke | clean | 60 broken by its lag, and paid |
| steady, three seeds | clean | worst 10 s **21.5**, 9.9 and **19.7** ms |
| hot-blocks, three seeds | clean | p99 at most 10.1 ms, and 11.7 for refusals; worst 10 s **20.1**, 13.5 and **18.2** |
| failover, three seeds | clean | none broken or unanswered; gaps at most 264 ms, and recoveries 1.15 s; **nine later seconds over 15 ms** |
| soak, one seed | clean | worst 10 s **741 ms**, and **591 broken** and paid, on a disk that stood still (failure 34) |
| lag | clean | only the lagging and the halted chain missed; the lag was paid within 1.4 s |
| disks | clean | one node's fault: gaps at most 44 ms; all three sequencers: 6.1 s, and 116 broken and paid |
| overload | clean | all served, at p99 29 ms, so it did not overload this machine |
| double | clean | all served, worst 10 s **126 ms** |

## Earlier commits

`4b15a68` held its three schedules on one machine. Its shared workloads ran during or after [a suspension](../soak.md#a-machine-that-is-suspended), and none at full load held 15 ms.
`5c51ec9` had all eleven schedules. The three on one machine held; A to H judged 63 million promises, and failed 14, 15, 17 and 19 (failures 24 to 26; 28.0 ms in A and 27.5 in C).
`b18effb` had all eleven too, on other machines, and the three on one machine held. A to H judged 64 million promises, and held every limit but the 15 ms (**15.4 in A, 17.5 in C**) and H's 3 s (failure 20).
There one loss cost at most 306 ms, E's quorum 1.4 s, and the slowest restart of a sequencer 14.2 s. `5ba90d7` had all but B, F, G and H, and failed only the 15 ms.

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
5. **D, on 1d26c9f: the emptied sequencer was ready 28.2 s after its start, and 22.0 s after the leader's restart, where the limit was 20.** The broken transfer
   took 5 s to time out, which here was no longer than the leader's return. The leader then gave its state as it was just after its restart: index 94,333, of 111,088 in its log.
   So the follower had to fetch and apply the rest, under load. It installed that state at 16.2 s, and was trusted at 20.7.
   In 596e817 a leader invites nobody while it replays. **D failed again: 31.4 s, and 24.4 after the leader's restart. So did A's last fault: 27.9 and 24.0 s.**
   The state given is now fresh (index 103,544 of 103,678), but the steps come one after another. In D the leader took 4.0 s to load and 6.7 to replay,
   the transfer 9.3, and the log since then 4.4. The restarted sequencer won the election, though the third had the state at hand. These machines were slower (failure 8).
   [Mended](../catching-up.md) in 814e903: such a leader hands over. D and A then took 17.0 and 13.2 s.
6. **Combined, on fe49e04: no receipt for 865 ms (1,062 for the recorder), 3 s after the last fault had ended, and one of the recorder's promises broke on brindle**,
   which no fault had touched for 38 s. It was paid. There was no election, and no node logged a stall. `verdict.py` held only the load's misses against promise 16.
   Since d4e0842 it holds the recorder's too, and **that run fails promise 16**. Compilers and disk tests were running on the same machine and disk at the time,
   which is a likely cause, but **not a proven one**. It did not recur on 596e817, whose nodes log a disk that stands still.
7. **The check's own fault: A's last fault came after its load**, since steps that waited delayed the rest. It was the loss of the leader during a transfer,
   so D has that under load. Without load, the emptied sequencer was ready after 19.0 s. In the repeat that fault came 6 s before the load's end.
8. **On 596e817, p99 was over 15 ms without any fault: in single, in combined and on the separate machines.** Before, it was 6.1, 7.0 and 5.7 ms on one machine,
   and 13.9 and 12.5 over all of A and C. The commit adds next to nothing to a request's path, and both hosts were worse, but no run compared the two commits side by side.
   The one machine's memory was [about three times slower](../soak.md) for some seconds in every 14, as a bare probe showed when it was idle, and p99 rose and fell with about that period.
   Once that had stopped, steady.json on the same commit had 4.3 to 7.6 ms; the schedules were not run again.
   The twelve machines were new ones. One gateway's lost 257 to 365 s of CPU to its host in each run, and in A to D the median second had a p99 of 18 to 24 ms.
9. **failover.json on the starved B: a gap of 867 ms at the pause**, against 500. Nothing broke. The median request took 34 ms in that run. Not traced.
10. **double.json on B, with up to 20 cores stolen: the audit was not clean**, 74% went unanswered, and there was no receipt for 13.6 s. Nothing broke. **We did not keep the violation's text.**
    Two runs confined to ten and six cores collapsed likewise, and their only violation was that of 3 s without a receipt: the generator itself sent 15 and 61 s late at the median,
    past its own timeout. That fits, but is not proof that the first was the same.
11. **A, on 814e903: a follower that lost power was ready 25.5 s after its restart.** It had 40,000 entries to replay. The check stopped there, after the three schedules on one machine, which held, and D.
    [Mended](../catching-up.md) in 0a3b4de: a long replay races a transfer of another follower's state. A's fault then took 8.1 s, but **without a skip**: it met 25,000 entries, on faster machines.
    So F was written to force one. There a follower with 49,000 entries behind its checkpoint was ready after 12.6 s. The shortcut has not been seen on machines as slow as those that failed.
12. **A and D, on 814e903: p99 was 25 ms in the median second.** In each run one gateway lost over a core to its host. That is a likely cause, not a proven one.
13. **The check's own faults, on 814e903.** Steps came up to 16 s late, so A's last fault missed its load again; each now waits for the run's own clock.
    And its limit for promise 17 at first excused failure 11. It was tightened, and a second person reviewed that.
14. **The simulation's own fault, on 0a3b4de: seed 1220989 reported two entries at one index.** Its judge filed a checkpoint as after an override that came later in the same millisecond.
    [Mended](../simulation.md) in 67aaa72, and reviewed by a second person; the seed passes, and so do the 15,000 around it.
15. **The check's own fault: E's lag refused no sender behind a missed leg**, so its judge failed promise 10 for want of a case. 9ba358c adds two short lags, which give the case; a second person found E as strict.
16. **On 0a3b4de, 15 ms is not held reliably. Open.** Single had 15.7 ms before its faults, and was not run again. Right after it, steady.json was as slow on 596e817 as on this commit. F's median second had 17.2 ms, while the hosts took 909 s of CPU, against 60 in A. [Both soaks](../soak.md) missed, and so did
    [eleven of twelve runs](first-figures.md#separate-machines) of steady.json on other separate machines.
    On 9e93ca2 it failed in outages, A and C, and in two soaks. The hosts took much CPU each time, which is a likely cause, not a proven one. See [slack](../slack.md).
17. **G, on fffbab0: a rebuilt chain gave old blocks another `size`.** Mended in 9e93ca2. A, D and E had run on fffbab0 too, and held their limits.
18. **The check's own fault, in that run: it garbled a block that the recorder had yet to read**, which failed three rules. Such a segment is now garbled up to 6 s later.
    A second person found that as strict, though no block is now damaged before it is final.
19. **C, on 9e93ca2: a sequencer was ready 123 s after its restart, only when the load ended.** [Probably mended](../catching-up.md#a-window-too-small) in 5ba90d7. C then took 9.6 s, but on less busy hosts.
20. **H, on b18effb: no receipt for 4.2 s when the quorum needed a slow disk, and few after that.** [Mended in part](../resends.md) in 5c51ec9: that step then had gaps of at most 2.5 s, but still served under 8,000 a second.
21. **The simulation's own fault, on b18effb: slow seed 1760673 reported two entries at one index.** [Mended](../simulation.md) in 6685df0, and reviewed by a second person.
22. **The check's own faults.** On b18effb its judge compared the load's gap with the recorder's in an outage that outlasted both, and failed A. It was corrected, and two others found it as strict.
    On 5c51ec9, **B and C stopped their machines with SIGSTOP and then cut the power one by one**. That is a weaker test of fsync, the outages lasted up to 6.4 s longer, and nobody has reviewed it. On b18effb the losses were at one instant.
23. **On b18effb, two soaks had 723 and 909 ms**, on [a disk that slowed down](../soak.md#a-disk-that-slows-down). And **double.json on B once broke 578 promises with no fault**, in a gap of 1.6 s with up to 7.6 cores stolen.
    They were paid. We did not keep the logs, and five more runs broke none. Open.
24. **On 5c51ec9, no receipt for 4.5 s in E and 3.4 in H, each followed by a second gap, of 1.0 and 2.4 s.** The quorum needed a follower that was behind; on b18effb those steps took 1.4 and 0.8 s. The second gaps are not traced.
    [Reproduced on one machine, and mended](../braids.md) in 4b15a68: the steps then took 0.8 and 0.9 s, with no second gap.
25. **D, on 5c51ec9: a gap of 1,018 ms with no second fault and no election**, while a follower caught up. Nothing broke. Not traced, though it looks like [a gateway's waits](../resends.md#late-is-not-lost). It did not recur on 4b15a68.
26. **On 5c51ec9, sequencers took 21 to 35 s to catch up, in five schedules.** One in H was ready only when the load ended. These machines were slower: in A, admission took 0.30 ms where it had taken 0.13, and a transfer, which the commit does not touch, 12.5 s for 5.7.
    That is the likely cause of 24 too, but **no run compared the two commits on the same separate machines**, and stolen time does not explain it. On the one machine they took 5.5 and 6.0 s. A replica gains on the log too slowly to have slack for a machine of half the speed.
    We now think that the limit was [one connection](../braids.md), and not the cores. On 4b15a68 those schedules took 12 to 18 s, but for the next failure.
27. **E, on 4b15a68: a sequencer was ready 20.018 s after another's restart, where the limit is 20, and 30.2 s after its own. Open.** The follower whose state it was fetching lost power, so it replayed its whole log. Receipts did not stop.
    Asking the leader next would be quicker, but the quorum needed this very replica, and receipts would have waited behind the transfer. The right fix is a faster replay. It is not built.
28. **On 4b15a68, a small share of requests waited 1 to 4 s with no fault in force, in every run on separate machines.** No limit covers that, and it is not traced. In 34 of 37 such spells of 2 s only one of the two generators was late,
    though they share the gateways, and the other three followed outages. So we suspect the clients' connections in the tunnels.
29. **steady.json on 4b15a68: one audit was not clean, and 5,914 promises broke.** They were paid. [The machine had been suspended](../soak.md#a-machine-that-is-suspended), twice.
30. **`make test` on 4b15a68, from a clean copy: four tests of `e2e` failed, all in the same 40 s.** Three had no receipt for 3.6 to 15 s, and one left 22 requests unanswered; no audit found anything else.
    Generators of 60 requests a second sent up to 4 s late, so the whole machine stalled. Its slow memory is a likely cause, not a proven one. `make test` had passed before the suspension.
    To look for a cause, `e2e/...` then ran once on `5c51ec9`'s nodes and once on these, beside a recorder. Neither stalled, both passed, and they took about the same CPU. That does not undo the failure.
31. **`make test` failed in the same way once more**, in four tests, with up to 14 cores stolen. [Cold memory](../cold.md#in-the-tests) saturates the machine in those seconds, and since cbd2a79 the tests need half as much. We could not make them fail on purpose, so that is **not proven to be all**.
32. **Restarts, on cbd2a79: after two leaders had been killed, service resumed and then stalled for 542, 1,185 and 274 ms, and 3,771 legs promised just then missed. Open.** They were paid, and no limit covers it.
    To trace it we played that fault 14 more times, 13 with [all new memory cold](../cold.md), and saw such a stall at least twice. In one, each turn of the leader's loop took 100 to 200 ms for 1.4 s, while the followers kept up.
    The other was profiled: the loop spent most of a second in first touches, reading old entries (`disk.Log.Read`) and building statements for settlement (`Book.Statements`). So a burst outruns the touching.
    Reusing those buffers, or more touched room on a leader, should mend it. Neither is built.
33. **A probe, on cbd2a79: beside a flood of resends, with both oracles paused, not every new transaction got its hash. Open.** All were answered within 1.1 s, but 2 of 168 were refused as `overloaded` beside a flood from another address,
    and 122 of 237 beside one from their own. [The limits](../../docs/security.md#not-defended) exclude the latter, and a flood's first second; the two were not timed. It also found that one batch can keep others from whole blocks, which is now listed there.
34. **soak.json on cbd2a79: 591 promises broke with no fault. Open.** They were paid. In that second the one disk of all three logs stood still for 0.54 s, and the cut-off is 0.5. See [the soak](../soak.md#a-disk-that-slows-down).

`TestSlowReplays`, which is new, first asked for six shortcuts in 60 seeds. That was a guess, and it found four. It now asks for six in 150; its rules for safety did not change, and a second person has accepted that.
