# The last check of the first version

This check ran twelve schedules of faults against successive commits of the first version, and lists all 34 failures
that it saw. **Nothing was lost, promised twice or left unpaid, but the check did not pass.** The file describes the
first version only. Later work addressed several of the failures that are marked open here, and
[check-of-stalls.md](check-of-stalls.md) checks that work.

People who wrote none of the system listed its guarantees afresh, and fixed the schedules, seeds and limits before each
run. All schedules run steady.json's traffic at 40,000 requests a second, with the recorder `e2e/check` beside it. The
audit of the load and the recorder are the two *judges*, and a guarantee holds only if both find nothing. Each schedule
ran once on each commit named.

The last change to the nodes is `cbd2a79`. On one machine, every limit of that commit's four schedules held, though
promises broke after one outage had ended and a probe's limit failed (failures 32 and 33). **That commit has not run on
separate machines, and so not with a loss of power.** The results for schedules A to H are from `4b15a68`, where **two
limits on time failed** (failures 16 and 27), and **G was not run**. [The commit before it](#earlier-commits) had failed
four limits.

The first [four schedules](../../e2e/check/schedules) ran on one 32-core virtual machine:

    go build -o bin/ ./cmd/keelhaul ./e2e/check
    e2e/check/schedules/run.py bin run/final && e2e/check/schedules/verdict.py run/final

The two scripts have since [become subcommands of the checker](../schedules-in-go.md).

[Schedules A to H](../../e2e/check/schedules/machines) ran on twelve 8-core virtual machines. There was one machine for
each sequencer and for each of three gateways, three for the chains, settlement and the oracles, two for the load and
one for the recorder. The machines' network goes through tunnels, and their speed varies: the hosts of the last set
withheld 1,900 to 3,700 s of CPU in each run. A *loss* is a loss of power, which drops unsynced writes. A *shortcut* is
a follower's copy of a peer's state in place of a long replay ([catching-up.md](../catching-up.md#a-long-replay)).

The first scripts for A to D were lost, and we rebuilt those schedules from their logs, with times that are right to
about a second. The rates of the slow disks in B and C had not been recorded, and those disks are now slower than the
logs suggest.

| schedule | faults | promises judged by the audit; broken and paid, of all clients |
| --- | --- | --- |
| single, 124 s | One sequencer at a time killed, isolated, corrupted, rewound, wiped and paused, most with a gateway or an oracle. Settlement's leader wiped during a failover. | 4,871,240; 0 |
| combined, 156 s | A lagging chain, a dead leader and a dead gateway at once. A paused leader and a follower that is cut off. Chains, oracles and settlement's leader corrupted, rewound or wiped. `retain_mib` 64, `claimWindow` 10. | 5,856,476; 5,298 |
| outages, 126 s | A failover while settlement is paused. All sequencers killed while a checkpoint is written over an old one. The leader corrupted while a follower is paused. All sequencers, settlement, a chain and a gateway killed. `checkpoint_mib` 768. | 4,526,855; 606 |
| restarts, seed 5114 | In a directory named `net[1]`. The leader killed as soon as a restarted sequencer is ready, twice. Two wiped chains killed just after their rebuild. All sequencers and settlement killed. Two leaders killed 1.7 s apart. A quorum that needs a follower 4 s behind, with both oracles paused. | 5,377,137; 4,010 |
| A, 230 s, seed 7201 | No node receives from the leader. Its disk at 6 MiB/s. Clocks at +5, -4 and -3 s, then loss of the leader as it writes over a checkpoint. Loss of a follower and a gateway. A follower emptied after 150 s, and loss of the leader 0.6 s after it is ready. In the load's last 6 s, loss of the leader during a transfer. | 8,952,658; 477 |
| B, 190 s, seed 7202 | Loss of two sequencers that are reusing segments. Loss of all three, one with a slow disk. Loss of all nine machines at once, as the leader writes over a checkpoint. `checkpoint_mib` 768. | 6,701,643; 16,399 |
| C, 230 s, seed 7203 | The chains' machines: one cut off, one that receives nothing, one's clock stepped +2 s and back. Loss of each, one with a slow disk and with the leader, and then of all three, while chains, members and oracles reuse segments. `retain_mib` 64, `claimWindow` 10. | 8,302,734; 14,161 |
| D, 190 s, seed 7204 | The leader receives nothing. A silent loss of the leader as it reuses segments. A follower emptied after 129 s, and loss of the leader 3 s into the transfer. | 7,247,319; 584 |
| E, 265 s, seed 7205 | Loss of the leader while blocks are full, and while a chain lags. A quorum that needs a follower 8 s behind. Loss of an emptied follower during and after its transfer. Loss of two leaders during one transfer. Loss of each end of a shortcut. Two lags that end just after a seal. | 9,480,841; 15,285 |
| F, 230 s, seed 7206 | A follower loses power as it writes over a checkpoint, and in two shortcuts. It completes the third shortcut, leads, loses power, restarts from the peer's state and leads again. | 9,109,605; 0 |
| G, 150 s, seed 7207 | Twice: two chains, a member and an oracle have their disks corrupted as they run, and asked for old history. Loss of the leader while 1,800 WebSockets stall in the middle of a message. Loss of the corrupted machine. | at `5c51ec9` only: 5,765,739; 0 |
| H, 210 s, seed 7208 | While a follower is far behind: a hand-over, loss of the leader, a pause of the other follower, a slow disk at the leader. A quorum that needs a slow disk. | 8,164,986; 1,313 |

The guarantees are numbered as in the checkers' list.

| | guarantee | test | result |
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
| 34 | A corrupted disk under a running node gives no wrong answer | G | **not run**; held at `5c51ec9`, in 10,397 reads |
| 35 | A client that stalls in a message harms nobody | G | **not run**; held at `5c51ec9` |

The simulation ran 15,000 seeds from 2100000, and none failed.

These runs do not exercise the remaining guarantees. [The page on guarantees](../../docs/guarantees.md) names more tests
for each. None of the tests below was run in this check, and they have the names that they had at the time.

| | guarantee | test |
| --- | --- | --- |
| 21 | Admission in the order sent | `TestPipelinedRequestsKeepTheirOrderThroughAFailover` |
| 22 | Overload; exhausted collateral | `TestBacklogIsBounded`, `TestPenaltiesStayWithinTheCollateral`; no test overloads a whole network |
| 23 | A leader without settlement; five sequencers; a full disk | `TestALeaderThatCannotReachSettlementServesOn`, `TestFiveSequencersSurviveTheLossOfTwo`, `TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging` |
| 25 | Rolling restart, replacement, override | `TestARollingRestartRefusesAndBreaksNothing`, `TestAnOperatorsOrders`, `TestLostPromisesKeepTheSequencersDownUntilAnOverride` |
| 26 | A lying operator pays | `TestALyingOperatorPaysForEveryLie` |
| 27 | Pruned history; subscriptions | `TestPrunedHistoryIsNeverUnknown`, `TestEventsHoldEachPromiseAndVerdictOnce` |
| 28 | Bounded for ever | `workloads/soak.json` only |
| 29 | Wallets; unauthenticated clients; the runbook | `TestUsers`, `TestAProductionNetworkIsClosedToStrangers`; no test runs the systemd units or the Docker image |
| 33 | Promising stops after 15 s without settlement | `TestHeightStandsStillThroughAnOutageAndWaitsForTheFold` |
| 36 | Withdrawals, retired keys, debts and slashing | [The guarantees](../../docs/guarantees.md) name their tests |

One checker found more guarantees that have no row here. A chain's pause outlives leaders, an unknown format is refused,
and the record can be replayed from an archive. The list goes on with the limits on hostile clients, what the clients
verify, a block every 2 s, that a slow leader hands over, that the heaviest client is refused first, and the 300 blocks
for a claim. Another checker added a fresh promise for a wallet after a break, `eth_sendRawTransactionSync`, the age of
the list of signers, the refusal of another network's data, the Solidity verifier, and that no key is logged. Only
failover.json reaches the required 80,000 open promises.

The judges are able to fail. `TestPlantedViolationsAreCaught`, `TestAnHonestRecordPassesAndADoctoredOneDoesNot` and
`TestPlantedBugsAreCaught` show that, and are part of `make test`.

## The shared workloads

The author ran all of these at `cbd2a79`, on machine A, which [first-figures.md](first-figures.md) describes. From a
clean copy with empty Go and npm caches, `make demo` and `make test` passed. Machine A
[stalls every two minutes](../soak.md#a-stall-every-two-minutes), and each window over 15 ms in steady and hot-blocks
contains one such stall.

| workload | audit | result |
| --- | --- | --- |
| smoke | clean | 60 broken by its lag, and paid |
| steady, three seeds | clean | worst 10 s **21.5**, 9.9 and **19.7** ms |
| hot-blocks, three seeds | clean | p99 at most 10.1 ms, and 11.7 for refusals; worst 10 s **20.1**, 13.5 and **18.2** |
| failover, three seeds | clean | none broken or unanswered; gaps at most 264 ms, and recoveries 1.15 s; **nine later seconds over 15 ms** |
| soak, one seed | clean | worst 10 s **741 ms**, and **591 broken** and paid, on a disk that stalled (failure 34) |
| lag | clean | only the lagging and the halted chain missed; the lag was paid within 1.4 s |
| disks | clean | one node's fault: gaps at most 44 ms; all three sequencers: 6.1 s, and 116 broken and paid |
| overload | clean | all served, at p99 29 ms, so it did not overload this machine |
| double | clean | all served, worst 10 s **126 ms** |

## Earlier commits

- `4b15a68` passed its three schedules on one machine. Its shared workloads ran during or after
  [a suspension](../soak.md#a-machine-that-is-suspended), and none of them stayed under 15 ms at full load.
- `5c51ec9` ran all eleven schedules that existed then. The three on one machine passed. A to H judged 63 million
  promises, and failed guarantees 14, 15, 17 and 19 (failures 24 to 26; the p99 was 28.0 ms in A and 27.5 ms in C).
- `b18effb` ran all eleven too, on other machines, and the three on one machine passed. A to H judged 64 million
  promises, and met every limit except the 15 ms (**15.4 ms in A and 17.5 ms in C**) and H's 3 s (failure 20). In those
  runs, the loss of one sequencer cost a gap of at most 306 ms, E's quorum with a follower behind cost 1.4 s, and the
  slowest restart of a sequencer took 14.2 s.
- `5ba90d7` ran all schedules except B, F, G and H, and failed only the 15 ms.

## Every failure seen

1. **In single, on 71e02e2, the leader was wiped 21 s after a follower's disk had been rewound. There was no receipt for
   742 ms, and 18 promises broke.** The follower had become trusted at a recovery barrier that was 17 s old, and was
   still far behind. This was fixed in fe49e04: a rebuilt replica gets the current state, and is ready only when it is
   near the leader.
2. **In combined, on 71e02e2, a rewound oracle took about 114 s to answer again.** This was fixed in fe49e04: the
   writeback of the oracle's backlog is spread over time once, and not once for each segment.
3. **The check's own mistake, on 71e02e2: the bench stopped the network while the recorder was still running.** The
   recorder therefore failed combined and outages for missing evidence. Now `run.py` keeps the bench waiting until the
   recorder is done. No fault, seed or limit changed, and [a second person reviewed the change](checks.md).
4. **The audit's own mistake, in D on 1d26c9f: it reported 7.7 s without a receipt "while a majority is up".** One
   sequencer was empty and the leader had lost power, so only one sequencer had the log, and the guarantees exclude that
   case. The recorder had been told of this one outage beforehand, and passed. The audit must detect an outage by
   itself, and it stopped counting a node as ready only when a poll of that node failed. The emptied node was away for
   1 s and a poll waits for 2 s, so probably no poll failed. This was fixed in 596e817: the audit also stops counting a
   node as ready when the node's pid changes. [A second person reviewed that](checks.md), and D's audit is now clean.
5. **In D, on 1d26c9f, the emptied sequencer was ready 28.2 s after its start, and 22.0 s after the leader's restart,
   where the limit was 20 s.** The broken transfer took 5 s to time out, which here was no longer than the leader took
   to return. The leader then sent its state as it was just after its restart, at index 94,333, while its log reached
   111,088. So the follower had to fetch and apply the rest of the log under load. The follower installed that state at
   16.2 s, and was trusted at 20.7 s. Since 596e817, a leader invites no replica to fetch while it replays. **D failed
   again, with 31.4 s, or 24.4 s after the leader's restart. So did A's last fault, with 27.9 and 24.0 s.** The state
   that was sent was now fresh (index 103,544 of 103,678), but the steps came one after another. In D the leader took
   4.0 s to load and 6.7 s to replay, the transfer took 9.3 s, and the log since then 4.4 s. The restarted sequencer won
   the election, although the third sequencer had the state at hand. These machines were also slower (failure 8). This
   was [fixed](../catching-up.md) in 814e903: such a leader hands over. D and A then took 17.0 and 13.2 s.
6. **In combined, on fe49e04, there was no receipt for 865 ms (1,062 ms for the recorder), 3 s after the last fault had
   ended, and one of the recorder's promises broke on the chain brindle.** No fault had touched that chain for 38 s. The
   penalty was paid. There was no election, and no node logged a stall. `verdict.py` checked only the load's misses
   against guarantee 16. Since d4e0842 it checks the recorder's misses too, and **that run fails guarantee 16**.
   Compilers and disk tests were running on the same machine and disk at the time, which is a likely cause, but **not a
   proven one**. The failure did not recur on 596e817, whose nodes log it when a disk stalls.
7. **The check's own mistake: A's last fault came after its load had ended**, because steps that waited delayed the
   later steps. That fault was the loss of the leader during a transfer, so D covers it under load. Without load, the
   emptied sequencer was ready after 19.0 s. In the repeat of A, that fault came 6 s before the end of the load.
8. **On 596e817, the p99 was over 15 ms without any fault, in single, in combined and on the separate machines.**
   Before, it had been 6.1, 7.0 and 5.7 ms on one machine, and 13.9 and 12.5 ms over all of A and C. The commit adds
   almost nothing to the hot path, and both hosts were worse, but no run compared the two commits side by side. The one
   machine's memory was [about three times slower](../soak.md) for some seconds in every 14 s, as a bare probe showed
   when the machine was idle, and the p99 rose and fell with about that period. Once that had stopped, steady.json on
   the same commit had 4.3 to 7.6 ms, but the schedules were not run again. The twelve machines were new ones. One
   gateway's machine lost 257 to 365 s of CPU to its host in each run, and in A to D the median second had a p99 of 18
   to 24 ms.
9. **failover.json had a gap of 867 ms at the pause, on machine B while it was starved of cores**, against a limit of
   500 ms. No promise broke. The median request took 34 ms in that run. We did not trace the gap.
10. **In double.json on machine B, with up to 20 cores stolen, the audit was not clean.** 74% of the requests went
    unanswered, and there was no receipt for 13.6 s. No promise broke. **We did not keep the text of the violation.**
    Two runs that were confined to ten and six cores collapsed in the same way, and their only violation was that of 3 s
    without a receipt. In those runs the load generator itself sent 15 and 61 s late at the median, which is past its
    own timeout. That fits, but it does not prove that the first violation was the same.
11. **In A, on 814e903, a follower that had lost power was ready 25.5 s after its restart.** It had 40,000 entries to
    replay. The check stopped there, after the three schedules on one machine, which passed, and D. This was
    [fixed](../catching-up.md) in 0a3b4de: a long replay races against a transfer of another follower's state. A's fault
    then took 8.1 s, but **without the shortcut**, because the follower had only 25,000 entries to replay, on faster
    machines. So F was written to force a shortcut. In F, a follower with 49,000 entries after its checkpoint was ready
    after 12.6 s. We have not seen the shortcut on machines as slow as those that failed.
12. **In A and D, on 814e903, the median second had a p99 of 25 ms.** In each run, one gateway lost over a core to its
    host. That is a likely cause, but not a proven one.
13. **The check's own mistakes, on 814e903.** Steps came up to 16 s late, so A's last fault again came after its load.
    Each step now waits for its time on the run's own clock. Also, the check's limit for guarantee 17 at first excused
    failure 11. The limit was tightened, and a second person reviewed that.
14. **The simulation's own mistake, on 0a3b4de: seed 1220989 reported two entries at one index.** The simulation's judge
    dated a checkpoint after an override that came later in the same millisecond. This was [fixed](../simulation.md) in
    67aaa72, and a second person reviewed the fix. The seed passes, and so do the 15,000 seeds around it.
15. **The check's own mistake: in E, the lag caused no refusal of a sender behind a missed leg**, so the judge failed
    guarantee 10 because it had no case to judge. 9ba358c adds two short lags, which produce the case. A second person
    found E as strict as before.
16. **On 0a3b4de, the 15 ms is not met reliably. Open.** Single had 15.7 ms before its faults, and was not run again.
    Right after that run, steady.json was as slow on 596e817 as on this commit. F's median second had 17.2 ms, while the
    hosts withheld 909 s of CPU, against 60 s in A. [Both soaks](../soak.md) missed the target, and so did
    [eleven of twelve runs](first-figures.md#separate-machines) of steady.json on other separate machines. On 9e93ca2,
    the target was missed in outages, A and C, and in two soaks. The hosts withheld much CPU each time, which is a
    likely cause, but not a proven one. See [slack.md](../slack.md).
17. **In G, on fffbab0, a rebuilt chain gave old blocks a different `size`.** This was fixed in 9e93ca2. A, D and E had
    run on fffbab0 too, and met their limits.
18. **The check's own mistake, in that run: it corrupted a block that the recorder had not read yet**, which failed
    three rules. Such a segment is now corrupted up to 6 s later. A second person found that as strict, though no block
    is now damaged before it is final.
19. **In C, on 9e93ca2, a sequencer was ready 123 s after its restart, only when the load had ended.** This was
    [probably fixed](../catching-up.md#a-window-too-small) in 5ba90d7. C then took 9.6 s, but on less busy hosts.
20. **In H, on b18effb, there was no receipt for 4.2 s when the quorum needed a slow disk, and there were few receipts
    after that.** This was [fixed in part](../resends.md) in 5c51ec9. That step then had gaps of at most 2.5 s, but
    still served under 8,000 requests a second.
21. **The simulation's own mistake, on b18effb: seed 1760673 with slow replays reported two entries at one index.** This
    was [fixed](../simulation.md) in 6685df0, and a second person reviewed the fix.
22. **The check's own mistakes.** On b18effb, the check's judge compared the load's gap with the recorder's gap in an
    outage that outlasted both programs, and so failed A. The judge was corrected, and two other people found it as
    strict. On 5c51ec9, **B and C stopped their machines with SIGSTOP and then cut the power of the machines one by
    one**. That is a weaker test of fsync, it made the outages up to 6.4 s longer, and nobody has reviewed it. On
    b18effb, the losses came at one instant.
23. **On b18effb, two soaks had 723 and 909 ms in their worst 10 s**, on
    [a disk that slowed down](../soak.md#a-disk-that-slows-down). Also, **double.json on machine B once broke 578
    promises with no injected fault**, in a gap of 1.6 s with up to 7.6 cores stolen. Their penalties were paid. We did
    not keep the logs, and five more runs broke no promise. Open.
24. **On 5c51ec9, there was no receipt for 4.5 s in E and for 3.4 s in H, and each gap was followed by a second gap, of
    1.0 and 2.4 s.** The quorum needed a follower that was behind. On b18effb, those steps had taken 1.4 and 0.8 s. We
    did not trace the second gaps. The failure was [reproduced on one machine, and fixed](../braids.md) in 4b15a68. The
    steps then took 0.8 and 0.9 s, with no second gap.
25. **In D, on 5c51ec9, there was a gap of 1,018 ms with no second fault and no election**, while a follower was
    catching up. No promise broke. We did not trace the gap, though it looks like
    [a gateway's waits before it resends](../resends.md#late-is-not-lost). It did not recur on 4b15a68.
26. **On 5c51ec9, sequencers took 21 to 35 s to catch up, in five schedules.** One sequencer in H was ready only when
    the load had ended. These machines were slower. In A, admission took 0.30 ms where it had taken 0.13 ms, and a
    transfer, which that commit does not change, took 12.5 s instead of 5.7 s. The slower machines are the likely cause
    of failure 24 too. But **no run compared the two commits on the same separate machines**, and stolen time does not
    explain the slowness. On the one machine, the two commits took 5.5 and 6.0 s. A replica gains on the log too slowly
    to have slack for a machine of half the speed. We now think that the limit was
    [the single connection](../braids.md), and not the cores. On 4b15a68 those schedules took 12 to 18 s, except in the
    next failure.
27. **In E, on 4b15a68, a sequencer was ready 20.018 s after another sequencer's restart, where the limit is 20 s, and
    30.2 s after its own restart. Open.** The follower whose state it was fetching lost power, so the sequencer replayed
    its whole log. Receipts did not stop. Asking the leader for its state next would be quicker. But the quorum needed
    this very replica, and receipts would have waited behind the transfer. The right fix is a faster replay, which was
    not built.
28. **On 4b15a68, a small share of requests waited 1 to 4 s with no fault in force, in every run on separate machines.**
    No limit covers that, and we did not trace it. In 34 of 37 such windows of 2 s, only one of the two load generators
    was late, although the generators share the gateways. The other three windows followed outages. So we suspect the
    clients' connections in the tunnels.
29. **In steady.json on 4b15a68, one audit was not clean, and 5,914 promises broke.** Their penalties were paid.
    [The machine had been suspended](../soak.md#a-machine-that-is-suspended), twice.
30. **In `make test` on 4b15a68, from a clean copy, four tests of `e2e` failed, all in the same 40 s.** Three tests had
    no receipt for 3.6 to 15 s, and one left 22 requests unanswered. No audit found anything else. Load generators of
    only 60 requests a second sent up to 4 s late, so the whole machine had stalled. The machine's slow memory is a
    likely cause, but not a proven one. `make test` had passed before the suspension. To look for a cause, we then ran
    `e2e/...` once on `5c51ec9`'s nodes and once on this commit's nodes, beside a recorder. Neither run stalled, both
    passed, and they took about the same CPU. That does not undo the failure.
31. **`make test` failed in the same way once more**, in four tests, with up to 14 cores stolen.
    [Cold memory](../cold.md#in-the-tests) saturates the machine in those seconds, and since cbd2a79 the tests need half
    as much memory. We could not make the tests fail on purpose, so it is **not proven that cold memory is the whole
    cause**.
32. **In restarts, on cbd2a79, after two leaders had been killed, service resumed and then stalled for 542, 1,185 and
    274 ms, and 3,771 legs that were promised just then missed their blocks. Open.** The penalties were paid, and no
    limit covers this case. To trace it, we ran that fault 14 more times, 13 of them with
    [all new memory cold](../cold.md), and saw such a stall at least twice. In one of those stalls, each iteration of
    the leader's event loop took 100 to 200 ms for 1.4 s, while the followers kept up. We profiled the other stall.
    There the event loop spent most of a second on first touches of memory, while it read old entries (`disk.Log.Read`)
    and built statements for settlement (`Book.Statements`). So a burst outruns the touching of memory. Reusing those
    buffers, or touching more memory ahead on a leader, should fix it. Neither was built.
33. **In a probe on cbd2a79, beside a flood of resent transactions and with both oracles paused, not every new
    transaction got its hash. Open.** All new transactions were answered within 1.1 s. But 2 of 168 were refused as
    `overloaded` beside a flood from another address, and 122 of 237 beside a flood from their own address.
    [The documented limits](../../docs/security.md#not-defended) exclude the second case, and also a flood's first
    second, but we did not record when the two refusals came. The probe also found that one JSON-RPC batch can keep
    other clients from reading whole blocks, and we added that to the documented limits.
34. **In soak.json on cbd2a79, 591 promises broke with no injected fault. Open.** Their penalties were paid. In that
    second, the one disk that holds all three logs stalled for 0.54 s, and the cut-off was 0.5 s. See
    [the soak](../soak.md#a-disk-that-slows-down).

The new test `TestSlowReplays` at first demanded six shortcuts in 60 seeds. That number was a guess, and the test found
four. It now demands six shortcuts in 150 seeds. Its rules for safety did not change, and a second person has accepted
the change.
