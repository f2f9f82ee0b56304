# The last check

Someone who wrote none of the system listed the promises afresh, and fixed [three new schedules](../e2e/check/schedules), with
their seeds and limits, before the first run. Each plays steady.json's traffic at 40,000 requests a second on one 32-core machine,
with the recorder `e2e/check` beside it. A promise holds only if the load's audit and the recorder both find nothing.

    go build -o bin/ ./cmd/keelhaul ./e2e/check
    e2e/check/schedules/run.py bin run/final && e2e/check/schedules/verdict.py run/final

| schedule | faults |
| --- | --- |
| single, 124 s | One sequencer at a time killed, isolated, corrupted, rewound, wiped and paused, most with a gateway or an oracle. Settlement's leader wiped during a failover. |
| combined, 156 s | A lagging chain, a dead leader and a dead gateway at once. A paused leader and a cut follower. Chains, oracles and settlement's leader corrupted, rewound or wiped. `retain_mib` is 64 and `claimWindow` 10, so chains and settlement write over old files. |
| outages, 126 s | A failover while settlement is paused. All sequencers killed while a checkpoint is written over an old one. The leader corrupted while a follower is paused. All sequencers, settlement, a chain and a gateway killed, with one disk corrupted. `checkpoint_mib` is 768. |

## One machine, commit 71e02e2

The audit judged 4,870,528 + 5,890,560 + 4,486,803 promises, and the recorder 23,080 + 28,300 + 20,544. Combined ran twice; see failure 3.

| | promise | test | result |
| --- | --- | --- | --- |
| 1 | A receipt verifies, with the stated penalty | both judges | held |
| 2, 3 | Honored, or paid whole and once | both | held; 18 + 5,369 + 215 broke and were paid |
| 4, 5 | Promise order; no position or number twice; fenced epochs | both | held |
| 6 | The same request gets the same promise | both | held |
| 7, 8 | Nothing is overcommitted; a refusal leaves no trace | both | held, but blocks were seldom full |
| 9, 10 | Pending nonces; no sure penalties | recorder; audit | held |
| 11 | Oracles and a replay agree | both, and `keelhaul replay` | held |
| 12, 13 | Finality; collateral is conserved | both | held |
| 14 | A failover takes at most 3 s | both | held |
| 15 | One sequencer's loss breaks nothing, with a gap of at most 500 ms | single | **failed: 742 ms, 18 broken**; the other five losses of a leader took at most 370 ms |
| 16 | A chain's fault harms no other; a lag is paid within 5 s | combined | held; 1.8 and 2.7 s |
| 17 | A bad disk catches up, a sequencer's within 20 s | the nodes' logs | 17.4 s to "trusted", but see failures 1 and 2 |
| 18 | Service is back within 16 s of an outage | outages | held; gaps of 4.3, 4.6 and 8.0 s |
| 19 | p99 under 15 ms | the 10 s before each schedule's faults | held; 9.2, 7.4 and 5.5 ms |

These runs do not exercise the rest. [The guarantees](../docs/guarantees.md) name more tests for each; none of those below was run here.

| | promise | test |
| --- | --- | --- |
| 20, 24 | Nothing is signed before it is durable; clocks apart | `TestSeeds`; separate machines |
| 21 | Admission in the order sent | `TestPipelinedRequestsKeepTheirOrderThroughAFailover` |
| 22 | Overload; exhausted collateral | `TestBacklogIsBounded`, `TestPenaltiesStayWithinTheCollateral`; no test overloads a whole network |
| 23 | A leader without settlement; five sequencers; a full disk | `TestALeaderThatCannotReachSettlementServesOn`, `TestFiveSequencersSurviveTheLossOfTwo`, `TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging` |
| 25 | Rolling restart, replacement, override | `TestARollingRestartRefusesAndBreaksNothing`, `TestAnOperatorsOrders`, `TestLostPromisesKeepTheSequencersDownUntilAnOverride` |
| 26 | A lying operator pays | `TestALyingOperatorPaysForEveryLie` |
| 27 | Pruned history; subscriptions | `TestPrunedHistoryIsNeverUnknown`, `TestEventsHoldEachPromiseAndVerdictOnce` |
| 28 | Bounded for ever | `workloads/soak.json` only |
| 29 | Wallets; strangers; the runbook | `TestUsers`, `TestAProductionNetworkIsClosedToStrangers`; no test runs the systemd units or the Docker image |

The judges can fail: `TestPlantedViolationsAreCaught`, `TestAnHonestRecordPassesAndADoctoredOneDoesNot` and `TestPlantedBugsAreCaught` passed on this commit.

## Every failure seen

1. **The leader was wiped 21 s after a follower had been rewound: 742 ms without a receipt, and 18 promises broke.** The follower
   had logged "caught up, and trusted" 2.7 s before. The election took under 30 ms, but the winner served only 705 ms later.
   The follower was trusted at its marker, index 65,248, which was then 17 s old. So it was probably still far behind, and nothing
   could commit until it had the rest. Then its real catch-up took over 20 s, and row 17 measures too early a moment. **Open.**
2. **A rewound oracle took about 114 s to answer again**, most of them without load, in the second run of combined. In the first it had not
   answered after 22 s, when the network stopped. With the default `retain_mib` a wiped one took 9 s, at block 60. No time is promised. It may be
   that small segments make each block wait for the log's spread write-back. The oracles never pruned, so their reuse of files is untested. **Open.**
3. **The check's own fault: the bench stopped the network under the recorder**, in combined and outages. The recorder failed both for missing
   evidence: no accounts or payments read, and in combined 323 verdicts not fetched by hash and no digest to hold the replay against.
   Now `run.py` holds the bench until the recorder is done, and replays to the recorder's last block. No fault, seed or limit moved.
   Combined was run again for that, and held. Outages has not been, and the change still needs a second person's review.
