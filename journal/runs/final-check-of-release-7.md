# The final check of release 7

An independent check asked two questions of one virtual machine with 32 cores, 62 GiB of memory and 24 GB of free disk. Does 8d3b8cfe keep its promises at 40,000 requests a second while nodes of
every role fail? Does a network of f030f396 upgrade to it under that load with no stop? The scripts of old bugs then ran on another machine, on 90a8f7b8, which adds only the mending of blocks in `recover` and a note in its plan. The runs at full load were not repeated on that commit.

**No judge found a loss or a wrong answer in 37.4 million promises. But only one of the four runs at full load met all its limits**, and that one had its data in memory.
The only run on a disk that was played to a verdict filled that disk. So no result here shows that the limits on time hold where fsyncs cost something.

## The runs at full load

| run | data | promises | broken, and paid | calm p99, ms | longest gap outside an outage | result |
| --- | --- | --- | --- | --- | --- | --- |
| A record with a checker of its own | in memory | 10,595,702 | 12,418 | 26.9 | 175 ms | **Failed** G41 by its p99, and G26 by one answer. |
| `changes`, from f030f396 | on disk | 6,943,660 | 0 | 13.4, on release 6 | 54 s | **Failed** 9 of 30 rules, and stopped after 37 of 77 steps, because the disk was full. |
| `changes`, from f030f396 | in memory | 11,478,521 | 56, of the recorder's | 7.5, on release 6 | 134 ms | Held all 30 rules. |
| `final` | in memory | 8,418,752 | 2,686 | 78.3 | 394 ms | **Failed** G41 by its p99, and G22 by 0.1 s. |

On average the host withheld 0.3%, 5.7%, 0.4% and 7.8% of the cores, and 13 to 20% in the calm phase of `final`. Two more runs were stopped, and not judged. In one of `changes`, our ports lay in the
machine's range for outgoing connections, so the first added chain could not listen. One of `final` was writing 260 MB a second to the small disk, and we ended it after 42 s.

**The record** had a public network with a standby for each of seven chains, one of them an EVM chain. In 124 faults, nodes of every role were killed, paused, slowed, cut off by a packet filter, and restarted on old, empty
and full disks. One chain halted for 36 s, and an override followed the rollback of all sequencers. The checker imports none of Keelhaul's packages. It verified 10,698,031 receipts of its bulk clients, and judged 179,408 calls
and 50,498 notifications of its detailed ones. No promise broke where the schedule forbids it, which is outside the halt and the override. The override lost 5,179 receipts, and none of them broke.

- In the calm after the halt, one of 182,784 requests got `outcome_unknown`. It was probably on its way when the next fault killed all sequencers, since the checker counts a request by its start. We did not prove that.
- All 32 of the detailed clients' broken promises were paid and executed too ([1565](../bugs/1565-broken-promise-may-still-land.md)). After the override, 110 calls took over 5 s ([5090](../bugs/5090-late-answers-after-an-override.md)).
- 14.5 s after all members were rolled back, receipts stopped for 432 ms, and for 714 ms on one chain. That episode had 24,773 answers of `unavailable` and 1,186 of `chain_lagging`. This fits the rule that a chain closes once its blocks have not reached
  settlement for 15 s, but no log names the cause, and the members had had a leader again for 1.6 s. The schedule sets no limit there.

**The upgrade** restarted every node, killed the leader twice, and started the new rules, with no stop and no broken promise, in both runs. On the disk, the restarts of two chains refused four requests
([3463](../bugs/3463-a-chains-restart-refuses-requests.md)), and one later gap took 578 ms ([3465](../bugs/3465-catching-up-on-a-shared-disk.md), probably). At 145 s, while a fourth member joined, the disk was full. The chains closed and said why,
for 54 s and again for 30 s, and the new member ended. The other failed rules follow from that. **This schedule needs 30 GB**, as the second run showed.

In that run the upgraded network also removed a member and two chains, got old disks back, made payouts, and was back 1.6 s after the death of all replicas.
Release 6's command and TypeScript client each sent a bundle a second throughout, and 287 and 288 were honored. The other 11 and 10 got `chain_lagging`, while the schedule lagged or killed one of their chains.

**`final`** played all 51 steps in 220 s. Only the halted chain's legs missed. After the death of all replicas, service was back in 3.1 s, not 3 ([30](../bugs/030-limits-on-restarts.md)): the members took over 2 s to start.

### Three rules that the record's author had widened

We also counted the answers by the narrow rules.

| rule | review | narrow rule |
| --- | --- | --- |
| `finalBlock` in `keelhaul_slots` may be stale. | No promise forbids that, a low value is safe, and one that is too high still fails. But the excuse covers every fault, and not only outages, so the rule tests little. | 12 of 3,017 were stale. The two that were printed came during the override. |
| Pending logs from a block that does not exist yet may be refused. | Right. It takes any reason for that refusal. | None was refused. |
| A claim may be confirmed before its statement is in the record. | Right, since the claim puts the promise there (G37). It also excuses a claim beside a payout, whose block the checker cannot read. | None was. |

## The promises

| promise | how it was checked | result |
| --- | --- | --- |
| G1 to G4, G6 to G11, G13, G34 to G36, G48: honored or paid, order, repeats, refusals, verdicts, bindings | The record's checker, the schedules' checker, the bench's audit and a replay. | Held. In the record, no block was full. |
| G17 to G20, G25, G28, G58: failovers, pauses, full disks, slow nodes | Gaps and refusals in each fault, on the simulated chains. | Held in memory. |
| G22, G23, G27, G56: outages, and old and empty disks | The judges, and the logs. | No wrong answer. One outage took 3.1 s. |
| G26: a halted chain | Misses and refusals by chain. | No other chain's leg missed. One answer is unexplained. |
| G30, G31, G46: upgrades and changes | `changes`. | Held in memory. Four refusals on the disk. |
| G33: the override | Each lost receipt against the new log. | Held. |
| G12, G40, G49 to G51, G53 to G55, G60, G61: terms, money, streams, EVM results | The detailed clients, against a model of every account. | Held. No EVM leg was lost in `final`. |
| G41: speed | Only 10 s before the faults. | Failed in both public networks. In `changes`, that time is still release 6's. |

**Not covered:** G5, since no power was cut. G14, G15, G21, G29, G32, G37, G38, G42 to G45, G47, G52 and G57. G16, but for the time of a call. G19 for stalled disks. G24, but for one corrupted follower. G39, but for a replaced operator's key.
No run at full load had a successor, `recover`, a surety, TLS for clients, or separate machines. The upgraded network had no EVM chain. The record had 30,000 users, and a load test's limits on clients.

## The scripts of old bugs

All 267 scripts of the earlier reviews ran on 90a8f7b8, up to 30 at once on 29 cores. Simulations took about half of those cores meanwhile, and the load average reached 350.

| scripts | outcome |
| --- | --- |
| 262 | They held in their first run. |
| `api/next-block-too-early-on-slow-chain` | It shows [1372](../bugs/1372-the-advice-of-tooearly-was-wrong-on-slow.md), as on release 6. |
| `record/known-broken-promise-is-paid-and-lands-too` | It exits 0 only because the stage is now called `paid`. Its output shows [1565](../bugs/1565-broken-promise-may-still-land.md), as on release 6. |
| `record/chain-reads-stay-down-after-a-restart` | **It showed its bug:** 25 to 45 s after a restart, all 3 reads failed or took over 2 s, and 4,253 polls still waited. On quieter cores, releases 6 and 7 then ran it twice each, and all four runs held with at most 4 polls waiting. So a starved gateway or chain can still fail to work off such a backlog ([5222](../bugs/5222-a-starved-backlog-of-reads.md)). We did not starve release 6 in the same way. |
| `api/statement-calls-an-honored-promise-unknown` | It gave no verdict: a request of its set-up got `unavailable`. It held in a second run. |
| `storage/restart-after-failed-fsync-loses-final-blocks` | It gave no verdict: a member stopped on its failed fsync just after the script had restarted the others, and the script waited for it. It held in a second run. |

Earlier that day, a signal of unknown origin had twice ended a chain's node about 5 s after its start. No script reported that here. These ran in a namespace of their own with 4 million process ids, so the guess of a reused id is neither shown nor ruled out.

**The copies.** 34 files of the scripts and their libraries had been changed for this release. We read every change, and found none less strict than its original.

- Most add a flag that is now needed (`--no-backup`, `--accept-fork`, `--lose-chain-blocks`, `--timestamp`), or follow a new name or wording. No log shows a script that passed merely because it lacked such a flag.
- Others lag a chain by 60 s so that a promise still breaks, ask nodes over TLS, or keep a gateway from claiming a lost receipt first. Their checks are unchanged.
- Two are stricter: a refused import no longer passes, and a full disk is judged also above 10,000 transactions.
- The two scripts on look-ups of a renewed promise do not check that they meet their window, and `debt-stays-unpaid-beside-a-free-escrow` does not check that a debt arose. So their passes prove less.

## The disks of earlier releases

| release | the test of `make test` that opens its disks |
| --- | --- |
| 818bb0a | `TestANetworkOfTheFirstFormatsOpensWithNothingMissing`, after a crash under load. |
| 1 to 3: 333cd4d, 99dacbb5, 862be762 | **None.** Unit tests cover single formats and rules. |
| 4: 16cebb7f | `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`, after an orderly stop of an idle network. |
| 5: 3f7daad9 | **None.** `TestSuccessorsOfRelease5AreJudgedAsEver` and `TestEntriesOfRules5GiveThePromisesThatTheyGave` read recorded data. |
| 6: f030f396 | `TestTheReleaseBeforeIsUpgradedWithNoStop`, and with an EVM chain `TestTheRecoveriesOfTheReleaseBeforeStayGood`. |

So we killed a small network of each of releases 1 to 6 with promises open, and started 90a8f7b8 on its disks. In all six, the five old promises were honored, `finish-upgrade` and a new bundle worked,
and the recipient's balance was right. Those networks had no load and no EVM chain, and this is not a test in the repository.

## A changed test

The change of [bug 5220](../bugs/5220-a-test-depended-on-the-phase-of-settlement.md) only lengthens its test's slots. The assertions are the same, and a refusal that waits for finality still fails every try. So it is as strict.

## Seeds, the clean clone and speed

The code's authors ran these, and not the independent check.

- **Of 2,000 fresh seeds of whole nodes on 90a8f7b8, one failed**, for [bug 5223](../bugs/5223-a-leader-waits-for-a-dead-follower.md): a restart took 4.3 s. They began at 230750381769928. The known bug 1599 showed in 45 of them, and bug 13 in 8.
- `make demo` passed in a clean clone of 90a8f7b8. In one of 8d3b8cfe, `make test` failed in one test, for [bug 5220](../bugs/5220-a-test-depended-on-the-phase-of-settlement.md).
- [steady.json ran in turn with release 6](cost-of-release-7.md#the-final-build), on 8d3b8cfe.
