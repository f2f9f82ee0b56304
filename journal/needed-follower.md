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
