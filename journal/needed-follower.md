# A follower that is needed catches up unpaced

If the leader dies while a follower is behind, nothing is committed until that follower has caught up ([bug 15](bugs/015-leader-lost-while-follower-behind.md)).
**Decided:** nothing paces that work. Most of the gap was waiting, and not copying.

## The problem

`workloads/behind.json` plays three cases at 40,000 requests a second. The nodes' logs showed where the time went.

| The follower | Where the time went |
| --- | --- |
| was away for 12 s, and gets old entries | They came at exactly 200 MB/s, which is one message in each tick. That pace spares clients, and none was being served. |
| was away for longer, and fetches a checkpoint of 500 MB | It came at 123 MB/s, which is the pace of a background writer. A log hurries once 32 MiB wait, but each segment of 16 MiB was synced before the next. |
| has just restarted | The election waited 350 ms for late witnesses, although the only silent one was the leader, whom the other follower had long missed. |

## The changes

The gaps are in seconds, from the leader's death until the next one serves. They were taken on 18 cores of a shared machine, whose nodes share one disk.
**Each is one run**, and the machine's other load varied much: restoring the same checkpoint took from 0.45 to 1.0 s.

| Change | Just restarted | Away for 12 s | Away for 22 s, after a minute |
| --- | --- | --- | --- |
| Before | 1.3 | 3.0 | |
| Old entries follow each other at once, while the voters that keep up are no majority | | 1.6 | 5.9 |
| A checkpoint is written without pauses, and nobody waits again for a lost leader | | 2.0 | 4.2 |
| Its segments are synced only at the end, so that their writeback overlaps the restoring | **0.3** | **1.2** | **1.7** |

A directory that has not been adopted is removed after a crash, so the order of its syncs does not matter. The price is that a fetch competes harder with
other nodes on the same disk.

## What failed

**A goroutine for each log of the checkpoint** changed nothing: 450 MB took 1.37 s with it and without. The statements are most of it, and waited for the device.
The commit "Store each log of a fetched checkpoint on its own goroutine" has it, and the next reverts it.

## What is left

The bytes themselves. On a link of 1 Gbit/s a checkpoint takes over 4 s. Only a follower that acknowledges before it has the state would end that, and
[intact-majority.md](intact-majority.md#a-follower-that-is-far-behind) says why we have not built it.

## A follower that is slow

A follower that is slower than a surge fell behind without bound ([bug 3340](bugs/3340-a-starved-follower-makes-a-failover-slow.md)).
**Decided:** the leader divides each follower's backlog by its pace. From half a second on, the log's rate limit falls toward that pace, and reaches it at one second.

| option | verdict |
| --- | --- |
| Lower the grants. | Not built. They follow the leader's rate anyway, and their constants have little to spare. |
| Wait for any follower that answers. | Not built. One bad disk would stop the service. |
| The follower leaves its book alone until its log is whole. | Not built. It does nothing for a slow link or disk. |
| **The log's rate limit, but never below its floor of 32 MiB/s.** | Chosen. That is about the full load, so G58 holds up to there. Nothing is slowed for a follower that has stopped, is far slower than the floor, or is not needed. |

In the unit test, 100 MiB/s are offered for 5 s beside a follower that takes 40. The failover takes 7.7 s before, and 1.5 s now.

Real processes ran on a very busy machine, once each. 4,500 large requests a second made about 63 MiB/s of log, a follower's connections were limited to 43, and the leader was killed 12 s later.

| version | served a second | gap |
| --- | --- | --- |
| before | all | 4.7 s, and the audit fails |
| now | 2,600 to 2,900 | 1.9 s |

**The rate limit alone failed** on real processes, although its unit test passed: it let go after 2 s, because the catch-up stalled ([bug 4860](bugs/4860-a-catch-up-on-a-slow-link-stalls.md)).

In the first runs the limit missed new connections, so a checkpoint came in 0.5 s. The gaps were then 1.7 s before, 1.5 and 1.9 with the rate limit alone, and 2.3 with both fixes.
That is the price: where a checkpoint comes quickly, the refusals buy nothing. Stopping a follower for 85 or 93% of the time did not make it fall far behind.

### Near the floor

On separate machines that limit let go again and again, and at 35 MiB/s one second without it takes over ten to make up for. The model showed the same, with gaps of 4.8 to 9.9 s, once its follower took entries in bursts.
[The runs](runs/a-slow-follower-on-machines.md#after-the-second-fix) have each step.

| step | what it changed | gap at 34 MiB/s |
| --- | --- | --- |
| 1 | An interval lasts from one acknowledgement to another. A backlogged follower's pace is the mean of four, and it is lost under 24 MiB/s, or after 1 s without an acknowledgement. | 11.8 s, but 1.6 at 36 |
| 2 | The mean is weighted by time, over 3 s. It is lost under 16 MiB/s, or after 3 s. | 3.6 s |
| 3 | A follower that is already held stays so through 2 s of silence. | **1.4 s** |

We had guessed that only the noisy pace let go. A trace of step 2 showed another cause: on the full link the follower counted as disconnected every few seconds, for up to 0.6 s. We did not find out why.
The leader cannot tell that from a death, so a held follower that dies slows a surge for 2 s. One that had kept up slows nothing.

After the runs, the model showed that a burst at the end of a backlog could pass for the pace, with a gap of 4.2 s in one phase of five. The mean now stands in for it. That change has run only in the model.
With stalls of 1.2 s in each 2.9, the model's gaps were 4 to 18 s before that change, probably because a catch-up repeats its entries after half a second. We left that timeout, since a failover relies on it.
