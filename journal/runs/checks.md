# The first four independent checks

Four people who wrote none of the system checked the first version, one after the other, on separate machines under load
and faults. No check found a receipt that was lost, a position that was promised twice or a penalty that was not paid.
They did find long gaps, slow recoveries and broken promises, which this file lists, together with their reviews of
changed tests.

## The first check

The first checker listed [the system's guarantees](../../docs/guarantees.md), and wrote [`e2e/check`](../../e2e/check)
from the public documents. That program's clients send about 350 requests a second. They repeat requests at the other
gateway, send rival transactions for one nonce, and query receipts, nonces and verdicts. The program's own test
falsifies a real recording in 22 ways, and the program catches each. Below, "the check" is that program, and the two
*judges* are the check and the audit of the load.

**Commit 759ca0e** had one run of each schedule, beside `keelhaul bench` with steady.json's traffic at 40,000 requests a
second. Ten virtual machines ran the nodes: one for each sequencer, gateway and settlement member, and two for the
chains. Two more machines generated the load, and one ran the check. The machines' network goes through tunnels, and
their speed varies. A power loss drops unsynced writes.

## Guarantees

Schedule A applies faults to one sequencer at a time, and to the clocks. Schedule B has the outages and the combined
faults.

| guarantee | times tested by the check, A + B | violations |
| --- | --- | --- |
| A receipt verifies, and has the right legs and penalty | 208,716 + 205,614 | 0 |
| Honored or paid: judged once, rightly, in the block in which it is due | 67,486 + 67,305 promises | 0 |
| A broken promise is paid in full, once | 0 + 31 promises, and every sender's balance at both oracles | 0 |
| No position or sequence number twice | 179,251 + 178,500 | 0 |
| Promise order, and rising epochs | 246,737 + 245,805 | 0 |
| The same request gets the same promise | 36,867 + 36,870 | 0 |
| A refusal leaves no trace | 29,044 + 32,368 | 0 |
| The pending nonce counts every promise | 32,015 + 31,170 | 0 |
| A transaction is included only at its position, and is charged once | 223,982 + 222,752 | 0 |
| No block is overbooked | 738 + 842 blocks | 0 |
| Chains and settlement members show one history | 2,459 + 2,735 | 0 |
| Oracles agree; collateral is conserved | 492 + 526 each | 0 |
| Receipts resume within 3 s | every gap | 0, except for the two losses of all sequencers |
| `keelhaul audit`, on the load's own history | 9,504,919 + 9,622,106 promises | clean |

## Faults

A gap is a time without a new promise, as the check saw it. The check lists gaps over 250 ms. The last column counts the
broken promises of all clients.

| | fault | gap, ms | broken |
| --- | --- | --- | --- |
| A | Power loss of the leader | 284 | 0 |
| A | The leader cut off from all nodes for 6 s | 283 | 0 |
| A | One way: no node receives from the leader | 288 | 0 |
| A | One way: the leader receives nothing from its followers | 324 | 0 |
| A | 5% of the leader's packets lost for 10 s; p99 rose to 51 ms | none | 0 |
| A | The leader's disk at 3 MiB/s for 10 s; it handed over | none | 0 |
| A | Sequencers' clocks at -4, +1 and +6 s, a gateway's at +5 s, and then power loss of the leader | 276 | 0 |
| A | Three chains' clock stepped +3 s and back, then the others' -3 s and back; 45,448 refusals | none | 0 |
| B | Power loss of all sequencers, restarted after 3 s | 6,154, then 478 | 759 |
| B | Power loss of three chains' machine for 5 s; they were refused for about 6 s | none | 0 |
| B | Power loss of all of settlement for 5 s | none | 0 |
| B | The leader cut off from the chains, and power loss of a follower | none | 0 |
| B | Power loss of the leader, three chains and a gateway, within 2 s | 279 | 0 |
| B | Power loss of every node within 3 s, each restarted 6 to 7 s later | 22,104 | 2,065 |
| B | The leader's machine destroyed, and replaced at another address; trusted 19.6 s after its start | 273 | 0 |
| B | Then power loss of the leader, so that the majority needs the new machine | 272, **then 537** | 0 |

## What fell short

- **A second gap of 537 ms**, over the 500 ms that we aim at, came 1.5 s after the last failover, while two replicas
  were up. No fsync took over 40 ms. We then left one replica down for 96 s at full load, with a probe on the leader.
  That run had 3,748,778 promises, none broke, and the check and the audit were clean. There was no such gap under load.
  But just before the load began, the idle leader's `/status` took 521 ms while its `/healthz` answered at once. So the
  leader's event loop had stalled, and not the network. **The cause is open.** It was the same machine both times, so
  the machine may be at fault. A stall of this length uses up the whole cut-off.
- **After the loss of every node, service came back 15 s after the sequencers started.** Loading a checkpoint took 5 s,
  the election 1 s, and applying 35,000 entries 9 s. The operator's guide names no time for this. In all of B, 35,694
  requests went unanswered.
- **The replacement sequencer took 19.6 s of the 20 s that it is allowed**, after three minutes of load.
- **The p99 was 44 ms over all of A**, and 8 to 20 ms in most 2 s windows without a fault. Three windows with no
  failover had 210 to 400 ms. In B and in the last run, one window each had a p99 of 1.3 s while other receipts flowed,
  as happens when a load machine's tunnel drops packets.

The destroyed machine was replaced with `keelhaul admin replace` on each host's copy of the configuration. The guide's
`ship` step, with ssh and systemd, was not run. Overload, the override, damaged disks and a lying operator were not part
of this check.

## The check again, after the last fixes

**Commit d345f66** was checked by another person who wrote none of it. Each schedule ran once, with the same load, seeds
and virtual machines, except for the machine that B had destroyed. **No guarantee was violated.** The check judged
67,570 + 68,135 promises, and the audit 9,488,235 + 9,781,682. The later change to the rate limit of checkpoints
(85d3d2b) was not in that commit.

| | fault | gap, ms | broken |
| --- | --- | --- | --- |
| A | Power loss of the leader; the same with the clocks apart | 294; 284 | 0 |
| A | The leader cut off for 6 s | 305 | 0 |
| A | A hand-over back to it, 13 s after the healing | **378, with refusals** | 0 |
| A | One way: no node receives from the leader; the leader receives nothing from its followers | 276; 303 | 0 |
| A | Lost packets; a slow disk; the chains' clocks stepped (some 45,000 refusals) | none | 0 |
| B | Power loss of all sequencers | 7,174, then 373 | 218 |
| B | Power loss of three chains; of settlement; of a follower while the leader is cut off from the chains | none | 0 |
| B | Power loss of the leader, three chains and a gateway | 277 | 0 |
| B | Power loss of every node | 17,153 | 7,184 |
| B | The leader's machine destroyed; its replacement was trusted 17.3 s after its start | 278 | 0 |
| B | Then power loss of the leader | 267 | 0 |

| CPU stolen from each sequencer's machine, s | before | during A | during B |
| --- | --- | --- | --- |
| sequencer-1 | 10.7 | 0.7 | 0.6 |
| sequencer-2, which had the 537 ms stall | 259.4 | 4.2 | 0.7 |
| sequencer-3, and its replacement | 0.2, 1.5 | 16.9 | 1.3, 0.2 |

These points fell short:

- **A planned hand-over refused 16,343 of the load's requests as `unavailable`, for 0.4 s.** The book gives that reason
  only when the leader's settlement status is over 15 s old. So this replica seems to have received no new settlement
  status in the 13 s after its partition healed, and took the lead anyway. **The cause is open.** In one repeat on an
  idle network, the replica's links to settlement were back within a second. The other hand-overs refused nothing.
- The stall of 537 ms did not recur, though the same machine led at the same point. That machine lost little CPU this
  time, which fits stolen time as the cause, but does not prove it.
- The p99 was 40 ms over all of A. Three 2 s windows with no fault had 190 to 320 ms, and one window after the combined
  fault had 684 ms.
- The loss of every node broke 7,184 promises, against 2,065 in the first check. Their penalties were paid up to 13 s
  after the missed seal, because settlement was down too. In all of B, 44,448 requests went unanswered.
- After that outage, about 0.5% of the load was refused until the end of the run, 95 s later. The cause may be that the
  load's own nonces were out of step after unanswered requests, since neither judge found a wrong nonce. We
  [traced this later](../outage.md).
- Neither schedule has an override or makes a settlement member fetch a checkpoint, so the last two fixes were only read
  and not run.

## Tests that were changed after they failed

| change | judgement |
| --- | --- |
| The book's override test imports from position 0 | Right: the book now drops what is not final. It asserts more than before. |
| The full-disk test accepts payment for the request in flight | Right, since two of three replicas are gone. But it no longer looked at the chain. Now a leg that was included must be honored, and one that missed paid. |
| The override test awaits only the sequencers | Too loose: only gateways cannot be ready. It awaits all others again. |
| It excuses refused duplicates, and unjudged promises | Right in kind, but it excused any number, at any time. Now a duplicate must span an override, and no more may be unjudged than were made between the last recorded promise and an override. |
| The forwarder's tests pin the window at 2 frames | Right for the scripted ones. But no forwarder test ran the shipped 16, so the randomized one now runs its seeds with both. |
| The gateway's test expects 3 decode samples | Right, and as strict: a malformed request never reaches the timed step, and is still counted. |
| The simulation's slow disk ends with its last delayed write | Right: that script allows one fault at a time. No limit changed, and storms still overlap faults. |
| It compares logs by the era in which an entry is applied | Right, and the same without an override. Across one, books are still compared at each index and term. |
| Each seed of the forwarder's test ends with a long outage | Right, and stricter: it only adds steps, so that `unavailable` is reached by design. |
| The three narrowings above (4262ba7) | Right, and each is stricter. Unjudged promises are bounded in number, not matched one by one. |
| Nodes run without the race detector on fewer than 8 cores | **Less strict there**, and the same on larger machines. The reason holds, and no limit, load or seed changed. But it was measured on two cores only, and a small machine now finds no race between a node's goroutines that the unit tests miss. Run `make test` on a large one too. |
| The full-copy test lets two promises be kept or paid (also 59bf086) | Right for the second, which all three sequencers may stop before delivering. Too loose for the first: the loss of one sequencer may break nothing, so the test should await it as kept. |
| The book's override tests import accounts | Right. They assert what they did, and that an early or partial import opens nothing. |
| The simulation's host imports accounts | Right: it now asks the real chain, and the judge still executes every final block itself and compares. **One guard is weaker:** any override reaches "accounts adopted", while "lost legs adopted" needed a lost leg to have been included. Not restored. |
| The simulation's host lets a checkpoint fetch fail until the blocks are there | Right, and no rule changed. The real block writer waits instead, for up to a minute without a block, and that wait is not simulated. |
| The gateway test's leader promises block 1, not 1000 | Right, and as strict: the client now rejects a distant block, which the client's own test checks, and no assertion here reads the number. |

## The check a third time

**Commit c157005** was checked by a third person who wrote none of it. Each schedule ran once, with the same load and
seeds, on the same virtual machines except for two fresh ones. **Neither judge found a violation.** The check judged
67,655 + 66,690 promises, and the audit 9,470,975 + 9,640,724. **But A broke 3,636 promises, where both earlier runs
broke none.** The judges accept a broken promise if its penalty is paid. The later change to overrides (0e79d43) was not
in that commit, and neither schedule has an override.

| | fault | gap, ms | broken |
| --- | --- | --- | --- |
| A | Power loss of the leader; the same with the clocks apart | 284; 276 | 0 |
| A | The leader cut off; no node receives from it; it receives nothing from its followers | 279; 265; 297 | 0 |
| A | No fault in force, 3 s after that last partition healed | none | **3,636** |
| A | Hand-overs; lost packets; a slow disk; the chains' clocks stepped | none | 0 |
| B | Power loss of all sequencers | 6,194, then 448 | 270 |
| B | Power loss of three chains; of settlement; of a follower while the leader is cut off from the chains | none | 0 |
| B | Power loss of the leader, three chains and a gateway | 278 | 0 |
| B | Power loss of every node | 21,734 | 14,610 |
| B | The leader's machine destroyed; its replacement was trusted 18.9 s after its start | 283 | 0 |
| B | Then power loss of sequencer-1, which this time did not lead | none | 0 |

These points fell short:

- **The 3,636 broken promises are unexplained.** All were made within about a second, missed on the chains ferrow or
  brindle, and were paid within 2.8 s. Then 23,245 requests were refused as `chain_lagging`. Both chains share a virtual
  machine, whose three chains asked for a leg source 15, 12 and 8 times during the run, against 4 times each on the
  other machine. Receipts flowed with a p99 under 12 ms, and no sequencer, chain or settlement member logged a warning
  at that time. That fits a stall of that machine or of its tunnel, and eight unrelated machines had left the network in
  the 25 s before. But a bug in delivery after the partition healed is not ruled out. So this run does not confirm that
  the loss of one sequencer breaks no promise.
- **The hand-over's refusals did not recur**, since A refused nothing as `unavailable`. Sequencer-1 served 2 ms after
  its election, and settlement kept one leader and logged no warning at that time. That problem stays open, because
  nothing was changed for it. The code still lets a replica accept a hand-over however old its settlement status is. A
  link also warns only after 40 failed dials, which takes up to 20 s in a partition.
- The loss of every node caused a gap of 21.7 s, against 17.2 s before, and broke twice as many promises. Their
  penalties were paid up to 16.4 s after the missed seal. After each of the two outages, one of the check's promises
  broke that was made as service resumed. In all of B, 35,886 requests went unanswered.
- After that outage, about 0.25% of the load was again refused until the end of the run, and four 2 s windows with no
  failover had a p99 of 100 to 260 ms. The p99 was 26 ms over all of A.

## An independent review of 0724474 to ca2fb22

Someone who wrote none of the code read these changes, except for the trial of
[digests instead of bodies](../bodies.md), and ran single unit tests, with no network. The review found nothing that
loses data, changes a decision of the book or lets replicas diverge.

| changed test | judgement |
| --- | --- |
| `TestTheHeaviestClientLosesFirst` allowed 100 honest refusals as a flood begins | **Too loose.** The model has no clock or chance. Three cases lose none, and the market maker 32, and those are now the limits. Those 32 are [a shortfall of the shedder](../limits.md#shedding), and stay. |
| `TestOverloadIsRefusedBeforeDecoding` goes through the server | Stricter: it also shows that the server asks. Its call would be malformed if it were decoded. |
| `TestPromisesQueriesAndMetrics` has a settlement member | Right: a gateway no longer falls back on the genesis, which a test of its own checks. |
| The SDK's browser test ends Chromium's whole group | The same assertion, and a stricter clean-up, with no retries. Read, and not run. |
| The clients' tests start with fresh signers; the book's, the reader's and the SIMD code's follow new interfaces | As strict. The SIMD tests run on every backend, and the fuzz targets also bound allocation. |
| `TestOldSignersAreNotServed`, new | It needed answers within 750 ms, which a loaded machine may not give. The test's lister now waits a minute. |

These points were left open:

- The messages `Raft` and `Report` (now `ChainStatusReport`) gained fields without a new version, so sequencers from
  before and after the change cannot replicate together.
- `ChainView.After` (the type is now `ChainFinality`) is optional, so that older logs can be read. An explicit zero is
  therefore a second encoding of the same settlement status. That harms nothing, but `FuzzFrames` will fail if it finds
  such an input.
- On a machine with 8 cores or more, a gateway touches 768 MiB as it starts and a sequencer 512 MiB, however little
  memory the machine has.
- The raft message inside a message envelope is not fuzzed. It comes from a peer, and raft panics by design at messages
  that no correct peer sends.

## The check a fourth time, with new schedules

**Commit 2e09dcf** was checked by a fourth person who wrote none of it, on seventeen 8-core virtual machines. There was
one machine for each sequencer and for each of four gateways, five or six for the chains, settlement and the oracles,
three for the load, and one for replacements. Everything ran once. In A, B and C, one gateway and two chains ran without
AVX-512. **Neither judge found a violation, and the loss of one sequencer broke no promise.**

The check began with steady.json and no fault. Every audit was clean, no request was refused, no promise broke, and
there was no election. **No seed had a p99 under 15 ms.** Times are in ms. The echo is bare TCP, from a load machine to
a gateway's machine. After seed 1, a sequencer and two chains were moved off machines that had lost CPU to their hosts.

| seed | p50 | p99 | worst 10 s | median to the seal | echo p50, p99 | fsync p50 | CPU stolen, s: sequencers; gateways |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 10.2 | 18.6 | 23.4 | 1,675 | 1.7, 5.2 | 0.55 | 1, 26, 104; 15, 1, 2, 13 |
| 2 | 14.8 | 29.7 | 32.5 | 1,671 | 2.8, 9.9 | 0.65 | 74, 50, 2; 115, 4, 4, 140 |
| 3 | 14.6 | 27.6 | 29.5 | 1,671 | 2.4, 7.6 | 0.61 | 1, 93, 7; 81, 2, 6, 106 |

Then came three schedules of about four minutes each, at 40,000 requests a second. C was added after B, to examine B's
slow replacement of a machine. In each schedule, the host withheld up to 2 cores from a sequencer in its worst second.

| guarantee | test | result |
| --- | --- | --- |
| Receipts verify; honored, or paid in full and once; promise order; no position twice; the same promise for a minute; a refusal leaves no trace; no overbooking; oracles agree; collateral is conserved | check, on 51,483 + 40,777 + 41,851 promises; audit, on 11,142,174 + 9,154,039 + 9,150,917 | held |
| One sequencer's loss breaks nothing, with a gap of at most 500 ms and no second gap | A and C | held: at most 377 ms, and none unanswered |
| A hand-over refuses nothing | eight under load, four of them to a leader that had been partitioned | held |
| Every receipt outlives the loss of all sequencers | B, four times | held |
| Clocks that are apart give no wrong answer | A | held |
| An empty sequencer catches up within 20 s | B and C | **29.1 and 22.4 s** |
| Overload brings bounded memory and no election | overload.json, disks at 24 MiB/s, audited | held: at most 1,222 MiB, and none broken |
| Overload brings quick refusals | the same | **only after 3 s**; p50 3 ms, p99 3,015 ms |
| The cores keep every guarantee | simulation, 100,300 seeds from 600000 | all passed |

In the next table, gaps are as the check saw them. In A and C, the last column counts the broken promises of all
clients. In B it counts only the check's own promises; 56,059 promises broke there in all, and were paid.

| | fault | gap, ms | broken |
| --- | --- | --- | --- |
| A | Power loss of the leader | 303 | 0 |
| A | The leader cut off for 17 s; no node receives from it; it receives nothing from its followers. A hand-over to it 12 to 13 s after each healing | 352; 283; 335 | 0 |
| A | Each follower's link capped for 10 s, both ways, at 150 and at 80 Mbit/s | none | 0 |
| A | The leader cut off from settlement for 24 s; it went on serving | none | 0 |
| A | 8% of the leader's packets lost; its disk at 8 MiB/s, so that it handed over | none | 0 |
| A | Clocks of the leader at +7 s, a follower at -3 s and a gateway at -4 s, then power loss of the leader | 272 | 0 |
| A | Two chains' clock stepped -2 s and back; 8,902 refusals, the only ones in A | none | 0 |
| B | Power loss of all sequencers | 4,729, then 2,741 and 2,013 | 1 |
| B | The same while one wrote a checkpoint | 4,643, then 1,126 and 496 | 22 |
| B | The same, with one frozen 50 ms after its checkpoint replaced the last, and another writing its own | 12,436 | 8 |
| B | Power loss of every node at once, restarted after 4 s | 15,709 | 259 |
| B | Power loss of a settlement member, the leader, two chains and a gateway, within 2 s | 307 | 0 |
| B | The leader's machine destroyed, and replaced at another address | 285 | 0 |
| C | Power loss of the leader, while a follower loses 3% of its packets | 274 | 0 |
| C | The leader receives nothing for 18 s; a hand-over to it was declined until it was ready, 10 s after the healing | 377 | 0 |
| C | A follower replaced by an empty one while the leader writes a checkpoint | none | 0 |

These points fell short:

- **An empty sequencer fetches two checkpoints if the leader saves one in the meantime.** Both times, the sequencer
  installed the older checkpoint, the leader pruned the log behind the newer one, and the sequencer began again. Pruning
  does not wait for a follower that is catching up. In B, there was no load during the last 14 s of the 29 s, and the
  new machine lost no CPU. In C the load went on.
- **Overload is recognised slowly.** The requests of the first three seconds waited for up to 3.9 s, where the
  guarantees say 2.6 s, and 29,218 were refused as `unavailable`. Almost none of the requests of the next three seconds
  was served. After that, 40,000 a second were served, with a p99 of about 450 ms.
- **Service is poor for some seconds after an outage.** Twice, the check's light clients met further gaps while the load
  was getting receipts. After each of the four outages, promises broke that seemed to have been made in the first two
  seconds of service, 13 of them the check's. It [turned out](../outage.md) that they were made before the outage, and
  only their receipts came after it.
- The loss of every node at once broke most of the promises of the last two seconds before the loss, far more than the
  staggered losses above did. Payment took up to 13.6 s.
- From B's first outage to its end, about 0.8% of the load was refused for its nonce. As before, neither judge found a
  wrong nonce. We [traced this later](../outage.md).
- B's last fault came after its load had ended, so C has that fault instead. The check did not try the override, damaged
  disks, five sequencers, a lagging chain or a lying operator.

Neither the 3,636 broken promises nor the hand-over's refusals recurred, and no node logged a stall.

| changed test, read and not run | judgement |
| --- | --- |
| `TestTheHeaviestClientLosesFirst` (d40593c) | Stricter: the same four sets of clients, with limits of 0, 0, 0 and 32 instead of 100. |
| `TestOldSignersAreNotServed` (d40593c) | The same assertions. It no longer needs an answer within 750 ms, which was not its subject; the gateway keeps that limit. |
| `TestCoresSurviveARestart` (9f65c3c) | Stricter: it keeps both assertions, and adds one on stolen CPU. |

## Three later reviews

An independent review read the changes from 25cfd4f to 71e02e2. Every changed test is as strict as before, and so are
the `corrupt` and `rewind` faults. The code of the audit and the history was only moved, and the load is the same. In
the reuse of files, the review found no way for old bytes to be mistaken for a log record. It did find two bugs. A crash
while `Prune` overlaps a `Reset` or another `Prune` can leave a hole, at which the log is truncated. And a read-only
recycled file makes `WriteFile` fail. Both were fixed in fe49e04.

A second review planted 13 bugs in `internal/platform/disk` and `internal/testing/devnet`, and the tests of those
packages caught 11. One of the other bugs shows only to a user who is not root, and these runs were made as root. The
last one, a reader that skips `stillNamed`, has no test. The review also read fe49e04, and found no hole in safety. In
its notes below, an *offer* is a snapshot of a replica's live state that it gives to a peer that is catching up.

- The test of `Current` fails without its fix. No test failed when the leader proposed no new recovery barrier after an
  offer, even with 140 simulated seeds. `TestALeaderMarksASuspectPeerAgainAfterAnOffer` was added for that case, and
  does fail. Those seeds also pass without the guard `borrowed`, which stays untested.
- The simulation keeps every rule, and now judges offers too. It writes an offer at once, and it fails the fetch in the
  case where settlement's block writer would wait.
- Only the replica that made an offer knows of that offer. If that replica was deposed, and the offer contains its
  successor's recovery barrier, the peer stays suspect until the next checkpoint.
- A settlement member's readiness still rests on its recovery barrier alone, and so does the last check's measure of
  catching up.
- The schedules now keep the bench waiting for the recorder, and replay the record up to the recorder's last block.
  Neither change loosens a limit, because waits are measured in block time, and a replay that falls short fails.
  `verdict.py` used to exit with 0 even when a guarantee failed, and now exits with 1. Its guarantee 10 would also hold
  if the case never arose.

A third review read 596e817, and ran none of that commit's unit tests. The audit is as strict as before: a node's new
pid has the effect that a failed poll had, and excuses only the time until that node is first ready. The guard
`replaying` cannot hold back an invitation to fetch a checkpoint for ever. A leader has at most 16 proposals in flight,
so its backlog either drains or stalls, and a stall ends the guard after an election timeout. Both new tests would fail
without their fixes. But the second test sets `electedAt` by hand, and does not show that an invitation is repeated. The
guard did not fix [failure 5](final.md#every-failure-seen).
