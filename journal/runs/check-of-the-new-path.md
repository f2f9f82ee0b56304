# The check of the new hot path

This entry records two independent checks, each by someone who wrote none of the code. **In neither was anything lost,
promised twice or left unpaid.**

The first check, of `3b1831c`, covered 40 million promises and **did not pass**. After a long stall or outage, repeated
requests could keep the network overloaded (failure 1), and the audit found one of its rules broken (failure 2).

Both were [fixed](../retries-and-lost-legs.md), and [the repeat](#the-repeat-after-the-fixes) covered 35 million
promises. **Neither failure recurred in the schedules that had shown it.** But one extra run stayed overloaded for 10 s
while its leader was short of cores, and several limits on time were missed again. The sections before the repeat
describe the first check.

Since [the check of stalls](check-of-stalls.md), [the hot path](../wait-once.md),
[the log's files](../log-has-the-disk.md) and [the handling of overload](../overload.md) have changed. In addition,
gateways can now be added and removed, and senders can be recovered with AVX2.

## The runs

Fourteen 8-core virtual machines ran steady.json's 40,000 requests a second, and the recorder `e2e/check` with up to
1,000 more. The nodes were placed as in [the earlier schedules](../../e2e/check/schedules/machines), and four machines
generated the load. A *back machine* holds two chains, a settlement member and perhaps an oracle. AVX-512 was turned off
on `gateway-2`, `sequencer-2` and the second back machine, so those nodes used AVX2 while the others did not. The clocks
were set before each run, and ended within 9 ms of each other. The hosts were busy, and withheld up to 4.4 cores from a
load generator.

A *loss* is a loss of power, which drops unsynced writes. When several sequencers were lost together, SIGSTOP fixed the
moment, and the loss followed within 2 s, or within 5 s for all nine machines. Each schedule was fixed before its run,
and ran once. R and S were added after N, to isolate failure 1. Times are seconds from the start of the load.

| run, seed | faults | promises | broken and paid |
| --- | --- | --- | --- |
| M, 7401 | One sequencer at a time. The leader is killed three times, and paused for 0.09, 0.13, 0.3, 2 and 3 s. It is cut off in both directions, then only in sending, and then only in receiving, for 5 s each. Its disk is limited to 6 MiB/s. Loss of the leader, and of a follower. A gateway is added, and one is stopped during a failover and removed. Another is killed during a pause. | 7,269,972 | 0 |
| N, 7402 | Loss of all sequencers five times: before the log first reuses a file (9.4), later (48.9, 172.8), in a stall (66.5), and on disks of 25 MiB/s (106.3). Loss of two (124.6). All are killed (140.1). Their disks stall for 2.5 s (25.2), freeze for 5 s (33.7), and take 10 operations a second for 6 s (81.6). A follower is emptied (153). | 6,254,894 | 5,297 |
| O, 7403 | Loss of each back machine, the third after 9 s at 6 MiB/s (66.8). One is cut off for 5 s. Loss of two, of all three, and of all nine machines. A chain lags by 3 s. | 6,255,101 | 17,498 |
| P, 7404 | With `retain_mib` 64 and `claimWindow` 10. Loss of a back machine, of one at 6 MiB/s, of one with the leader, of all three, and of all nine machines. A member is emptied. | 6,560,746 | 0 |
| Q, 7405 | 120,000 a second, with blocks three times as large. For 40 s each sequencer has a third of a core, and for 30 s each gateway has half of one. In each period the leader is killed, and the next one is paused for 2 s. | 4,353,804 | 0 |
| R, 7406 | All sequencers' disks freeze for 5 s (15.7), and stall for 8 s (70.3). | 4,746,840 | 0 |
| S, 7407 | All sequencers are killed 2.3 s into a stall (42.3), and stay down for 3.5 s. Their disks stall for 6 s (57). | 4,710,652 | 736 |

## What is promised

These are the guarantees of the requirements, of the README and of [the page on guarantees](../../docs/guarantees.md). *Both*
means the load's audit and the recorder.

| guarantee | test | result |
| --- | --- | --- |
| Every receipt is honored, or paid in full and once. One missed leg breaks the whole bundle | both, all runs | held |
| A receipt verifies, with the stated penalty. Invalid requests get none | both, all runs | held, also with AVX2 |
| Promise order. No position or sequence number is given twice. Epochs are fenced | both, all runs | held |
| Nothing is signed before it is durable | both; the losses in M to P | held |
| The same request gets the same promise for 60 s | both | held: 1,388 to 3,495 repeats spanned each death in N and S. But some had to ask up to eight times (failure 1) |
| Nothing is overcommitted. A refusal leaves no trace. The pending nonce counts every promise | both, all runs | held |
| A sender behind a missed leg cannot buy sure penalties | audit | **failed in O, 74 times** (failure 2) |
| Oracles and a replay reach the same verdicts | both; `keelhaul replay` on each member's disk after each run | held in 21 replays, of which 18 began at the genesis |
| What is final never changes. Collateral is conserved | both, all runs | held |
| A failover takes at most 3 s. One sequencer's loss breaks nothing, with a gap of at most 500 ms | both; M, Q | held: 285 ms, and 475 ms in overload |
| A stall of all disks breaks nothing, and receipts come within 1 s of its end | both; N, R, S | held: the first came within 0.4 s. **Full service did not always follow** (failure 1) |
| When all sequencers die, receipts that clients held are kept | recorder's `--deaths`; the audit's first receipt of each group of misses; N, S | held in eight deaths. No loss of all nine machines broke anything |
| Service is back 3 s after all sequencers start | both; N, S | held: at most 2.5 s. After the loss of all nine machines it waited for settlement (miss 5) |
| Overload brings quick refusals, bounded memory and no election. The heaviest client loses first | both; Q | held in Q, which served 18,000 to 47,000 a second. Refusals took 9 ms at the median, 372 ms at p99 and 3.4 s at most. Gateways peaked at 357 MiB. The only elections were the four of the faults. The recorder was refused as `overloaded` 57 times in 119,533. **Not quick in N and S** (failure 1) |
| A chain's fault harms no other, and a lag is paid within 5 s | both; O, P | held: only the faulty machines' chains missed, and the lag was paid within 2.7 s |
| A dead gateway, oracle or member stops nothing | both; M, O, P | held |
| A gateway is added and removed with nothing refused | audit; M | held: no valid request of M was refused or unanswered |
| A node on an empty disk catches up. A sequencer is ready in 3 s, or in 6 s on an empty disk | `/readyz`; M to Q | all caught up, and no node ended unasked. **Two limits were missed** (misses 3 and 4) |
| p99 is under 15 ms | audit | **missed in every run** (miss 6) |

The check did not exercise the following: the order of admission on one connection, clocks that are apart, corrupted and
full disks, five sequencers, overrides, rolling restarts, replaced machines, a removed gateway that comes back, a lying
operator, budgets for penalties, subscriptions, wallets, hostile clients, and bounds over a long time. The page on
guarantees names the tests for those.

## What failed

1. **Repeated requests can keep the network overloaded after a long stall or outage.** This happened three times in N
   and once in S. Each time the overload lasted until the next fault, 10 to 13 s later, so we do not know whether it
   ends by itself. It did not happen after R's two stalls or after S's last stall, whose backlogs were worked off in 3
   to 4 s. [The details](#the-details-of-failure-1) are below.
2. **In O, the audit found 74 promises that were given to senders behind a missed leg.** Block 42 of the chain Brindle
   was due at 66.7 s, and that chain's machine lost power at about 66.84 s, after 9 s on a slow disk. The audit flags
   the promises that were requested from 66.8 s on. Until the loss, the chain got promises and no sender was refused as
   recovering, so the chain had been acknowledging its legs. From 66.84 s on, the chain got no promises. After the
   restart, block 42 lacked about its last 780 legs, and block 43 lacked all 4,150. All penalties were paid. The chain
   was ready 1.1 s after it had started. So it had probably sealed those blocks at its `catchUpLimit` of 1 s, before it
   had fetched again all the legs that its disk had lost. The same fault in P broke no promise. If this explanation is
   right, the miss was decided 5 s after those requests, and nobody could have been sure of the miss when they were
   made. But the guarantee counts from the seal, by the chain's clock, and the audit checks exactly that. Neither the
   guarantee nor the audit was changed during this check.

These limits on time were missed:

3. **An emptied sequencer was ready after 7.7 s** in N, where the target is 6 s. An emptied settlement member took
   11.3 s in P. For that case [the page on performance](../../docs/performance.md) gave 8 to 10 s, and no target.
4. **A sequencer on its own disk was ready after 4.4 s** in P, when it had lost power together with a back machine. The
   target is 3 s, and all other restarts took at most 2.7 s.
5. **After the loss of all nine machines, service came back 4.9 s after the last sequencer had started** in O, and 3.5 s
   after in P. Whenever two or three settlement members lost power, they took 4.0 to 6.4 s to be ready, and the chains
   waited for them. The 3 s are promised only for the loss of the sequencers alone.
6. **The median second's p99 was 40 ms in M, 31 ms in O, 53 ms in P, 41 ms in R and 70 ms in S.** The median second's
   p50 was 11 to 33 ms. N and Q spent most of their time in a fault or in overload.

The check also had shortcomings of its own:

7. **The audit reported two gaps in N and one in R.** They are the frozen and slow disks, which
   [the audit cannot see](../../docs/bench.md). The recorder had been told of those faults beforehand, and passed.
8. **The audit's figure for the sequencers' disk writes is not credible in three runs with losses of power.** The figure
   was 615, 1,032 and 371 MB/s in M, N and P, against 97 MB/s in Q. We did not look for the cause.
9. No loss of a sequencer dropped the data that was waiting in its sockets, as schedule L does. So
   [that known way to break a promise whose receipt a client holds](check-of-stalls.md#the-repeat-after-the-last-fixes)
   was not tried again, and neither was a pause of all three sequencers.

### The details of failure 1

| from; until | receipts that reached clients, each second | forwarded requests that ended, each second | the most attempts of one request |
| --- | --- | --- | --- |
| N, the freeze's end at 38.8; 48.9 | 12,000 on average | 115,000 to 137,000 | 8 |
| N, the restart at 69.4; 81.6 | nearly all, but about 700 got no answer in 10 s | 156,000 to 175,000 | 100 |
| N, the slow disks' end at 87.6; 100.6 | 20,000 to 26,000, once the first burst had passed | 150,000 to 180,000 | 14 |
| S, the restart at 45.8; 57 | mostly 15,000 to 22,000 | not looked at | not looked at |

The load generator gave up on 243,869 requests in N, and on 102,764 in S. The leader received 80 to 120 MB/s, where the
load needs 29 MB/s.

The cause appears to be a feedback loop. A repeat of an old promise waits to be
[signed again](../budgets.md#asking-again-for-old-batches), and when more than `maxLateBatches` are waiting, the leader
answers `outcome_unknown`. On that answer, a client of the load closes its connection, and at once sends all its
unanswered requests to the next gateway. The client thereby drops the answers that were on their way, so those requests
become old repeats too, and keep the leader's queue of old repeats full. Clients that receive nothing for 2 s do the
same. The load shedder sees a new connection each time.

The evidence is as follows. In N, the recorder got `outcome_unknown` 967 times well before the gateway's own limit of
5 s, once after only 30 ms, and nearly always within these periods. Of those answers, 869 were for promises that the
recorder already held. The load's attempts followed each other at intervals of one round trip to the leader. No metric
or log line counts the repeats that the leader declines, so we inferred those declines and did not see them. An old
batch that cannot be read gives the same answer. The load's client does what [workloads.md](../../docs/workloads.md)
says. [The page on security](../../docs/security.md#not-defended) admits this answer under a hostile flood, but here the
clients were honest.

## Four changes, read

As far as reading shows, none of these changes can give a wrong answer or harm consensus.

- **`5a20a42`, `eb687f3`: heartbeats that are made outside raft.** These heartbeats carry raft's own term, are sent only
  while raft leads, and pass the same check for a restarted follower as any other heartbeat. A commit index of zero
  changes nothing. No read depends on a heartbeat. The answers to these heartbeats satisfy the leader's quorum check,
  and rightly so, because the answers are real. The price is that a leader which is short of cores now keeps the lead.
- **`e742272`: time limits count from a request's arrival.** A request that the recovery queue refuses has never been
  forwarded, so `overloaded` is true, and the request's capacity is given back exactly once. `unavailable` still comes
  only from the queue of requests that were never sent. Times of arrival can be slightly out of order, but requests
  expire only from the front of the queue, as joined frames require.
- **`01f6ddf`: a refusal validates only the id.** Both routes into `start` validate a single call before that call is
  prepared. Only a call that the load shedder has refused skips that validation. Its id is still validated, so the
  answer is valid JSON.

## The repeat after the fixes

The repeat came after both fixes, and after the code had been renamed and regrouped, with new assertions in the book and
the sequencer. It used fourteen new 8-core virtual machines, and the first check's placement, seeds, load, limits and
scripts. The recorder was the first check's own binary. The hosts were busy again, and withheld up to 4.6 cores from a
load generator. The clocks ended within 10 ms of each other.

The first check had not saved the times of its losses, partitions and limits on disks. We reconstructed those times from
its logs and reports. In N and O, every restart came within 0.4 s of its time in the first check, and Brindle lost
power at about 66.88 s instead of 66.84 s. The code was still changing, so each run names its commit.

**N ran twice, because we played it wrongly the first time.** A mistake in our timing made the losses, restarts and
limits on disks up to 7 s late. That run is called *late N* here, and its results count like any others.

| run | commit | promises | broken and paid | unanswered (first check) | recorder | audit |
| --- | --- | --- | --- | --- | --- | --- |
| S | `a49d155` | 4,967,338 | 28 | 0 (102,764) | passed | clean |
| late N | `a49d155` | 5,618,080 | 6,902 | 189,456 | passed | one gap, the frozen disks |
| O | `aff34af` | 6,294,584 | 11,948 | 37,387 (50,606) | passed | clean |
| N | `aff34af` | 6,745,181 | 5,901 | 131 (243,869) | passed | two gaps, the frozen and the slow disks |
| M | `7e6cc97` | 7,274,661 | 0 | 0 (0) | passed | clean |
| Q | `7e6cc97` | 4,472,210 | 0 | 0 (0) | passed | clean |

The audit's gaps are those of shortcoming 7: it cannot see a fault that is injected beneath the node. P and R were not
played again, for lack of time. No node's log has a panic, a failed assertion or a line at the level of an error, and no
node ended unasked.

### The two failures

**Failure 1 did not recur in N or S.** After every stall and outage, the backlog was gone within 5 s, at peaks of over
100,000 receipts a second. The metric of declined repeats was read every 2 s on every sequencer, and was always zero.

**Failure 2 did not recur in O.** Brindle was ready 1.39 s after its launch, against 1.56 s in the first check, and
missed no leg. No log line says whether its seals waited for legs. So this one run agrees with the fix, but does not
prove that the fix was needed in it.

### What is promised, and what held

The numbers are those of [the page on guarantees](../../docs/guarantees.md). The five required promises are G1, G2, G3
with G4, G5 with G17, and G34. Its target for speed is G41.

| guarantee | result |
| --- | --- |
| G1, G2: honored, or paid in full and once | held in all runs |
| G3, G4, G8: promise order, nothing twice, no gaps | held in all runs |
| G5: durable before it is signed | held through every loss of power |
| G6: the same promise for 60 s | held: 788 to 4,747 repeats spanned each death |
| G7: a receipt verifies | held, also with AVX2 |
| G9, G10, G11: no overcommitment, no trace of a refusal, the pending nonce | held in all runs |
| G13: no sure penalty behind a missed leg | held, also in O |
| G16: overload is refused quickly | held in Q, which served 22,000 to 57,000 a second. Refusals took 12 ms at the median, 396 ms at p99 and 2.9 s at most. Gateways peaked at 398 MiB. The leader changed only at the faults and the scheduled hand-over. **Not quick in late N** (miss 1) |
| G17, G18: a failover takes 3 s; one loss breaks nothing, with a gap of 500 ms | held in M: nothing broke, and the longest gap was 322 ms. Also held in Q, with 273 ms |
| G19: a disk stall breaks nothing, and receipts resume within 1 s | held: within 0.3 s in N and S. The recorder then saw further gaps of up to 1.4 s, while the backlog was worked off |
| G22: held receipts survive the death of all sequencers | held in 15 deaths and in the loss of all nine machines. Service was back within 2.8 s of the sequencers' start, except in that loss (miss 3) |
| G23: a node restarts on any disk | all caught up. On its own disk a sequencer took at most 2.7 s, or 4.2 s with a third of a core in Q. **An emptied one was late** (miss 2) |
| G26: a failing chain harms no other | held: only the cut-off and lagging chains missed, and the lag was paid within 2.6 s |
| G28, G32: a gateway, oracle or member is lost; gateways come and go | held in M and O. No valid request of M was refused or unanswered |
| G34, G35, G36: the same verdicts, finality, collateral | held: all 18 replays had the oracle's digest |
| G41: p99 under 15 ms | **missed in every run** (miss 4) |

The repeat did not exercise G12, G14, G15, G20, G21, G24, G25, G27, G29 to G31, G33, G37 to G40, or G42 to G45.

### What the repeat missed

1. **In late N, the network stayed overloaded from the restart at 54 s until the next fault, 10 s later.** Clients got
   13,000 to 28,000 receipts a second, and the median request waited 3 s. The leader declined no repeat, so this is not
   the cause of failure 1. The leader's host withheld 4.0 to 4.8 of its 8 cores throughout, and entries waited about
   0.2 s for its event loop. The followers' hosts withheld nothing, but the leader kept the lead. We do not know whether
   the overload would have ended by itself, nor how much the clients' retries added to it. The run's other outages were
   worked off within 9 s, or were cut short by the next fault or the end of the load.
2. **An emptied sequencer was ready after 7.4 s** in N, where the target is 6 s. It took 5.8 s in late N.
3. **After the loss of all nine machines, service came back 3.8 s after the last sequencer had started.** When two or
   three settlement members lost power, they took 3.7 to 5.1 s to be ready, and the chains waited for them.
4. **The median second's p99 was 29 ms in S, 28 ms in O and 32 ms in M.** The other runs spent much of their
   time in faults or overload, and had 62 ms in N, 325 ms in Q and 2.5 s in late N.
5. The audit's figure for the sequencers' disk writes is still not credible after losses of power: it was 1,196 MB/s in
   N, against 117 MB/s in S.
