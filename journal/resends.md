# Resent frames in the leader's queue

When the log was slow, gateways resent their frames, and the copies used up the disk. Now the leader drops the queued
frames of sessions that have ended, and its heartbeat tells each gateway which frame is still waiting, so that a late
frame is not taken for a lost one. This decision still holds.

## The problem

In [the last check of the first version](runs/final.md), one follower's disk was limited to 16 MiB/s, which is about
half of the load, and the other follower was paused. There was no receipt for 4.1 s. Worse, fewer than 2,000 receipts a
second came after that, although the disk should carry 20,000.

## The cause

A gateway that waits too long for an answer starts a new session, and sends all its unanswered requests again. It does
so after 0.2 s, again after 0.8 s more, and then every 2 s. The leader kept the frames of the old sessions in its queue,
up to 5 MB for each session. So the disk was busy with frames whose answers no gateway would read, and the wanted frames
then came too late as well. We found that by reading the code, and the change below confirms it. Our first suspect was
the new [catch-up budget](catching-up.md#a-catch-up-budget-for-each-follower), but that budget does not count entries
that are yet to be committed.

## The options

| option | verdict |
| --- | --- |
| Gateways wait longer | Every frame lost in an ordinary failover would wait as long. Not built |
| Accept the answers of old sessions | The copies would still take the disk, and an old refusal could be overtaken by a copy. Not built |
| **The leader drops what it has queued of a session that has ended** | Chosen. To the gateway that is a loss on the link, which it already allows for |

We applied the same two faults for 6 s at 40,000 requests a second, with no checkpoint under way. Each row is one run,
on different sets of twelve machines.

| receipts that arrived in second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| `b18effb` | 0 | 0 | 1,227 | 1,756 | 1,737 | 1,921 |
| `5c51ec9` | 38 | 10,631 | 22,370 | 18,401 | 20,324 | 20,807 |

In the check's schedule H itself, the gap at that step fell from 4.2 s to 2.4 s. But a second gap of 2.5 s followed,
under 8,000 requests a second were served, and H failed [at another step](runs/final.md#every-failure-seen).

## Late is not lost

That change left the root cause in place: a gateway could not tell a late frame from a lost one. In a review's model,
nothing was served on a 4 MiB/s disk, and a lightly loaded gateway lost its place in the queue with each new session.
Gaps of 976 and 1,018 ms in the check also looked like a gateway's waits of 0.2 and 0.8 s, though we never proved that.

Since `4b15a68`, the leader's heartbeat names each gateway's oldest frame that is waiting for the log, and the gateway's
resend timer does not run for that frame. When a frame or an answer is really lost, the frame is sent again as soon as
before. A gateway also shrinks its send window, the number of frames in flight, while answers are slow, so that requests
do not expire in the leader's queue. The times in the next table are round trips from the gateway to the leader.

| when the window changes | verdict |
| --- | --- |
| Shrinks above 0.5 s, grows below (`aec1220`) | A review found a cliff. With a fixed round trip of 550 ms, which no smaller window shortens, 30,674 of 150,000 requests were answered; at 450 ms, 147,550 |
| Shrinks above 1.5 s, grows below | It overshot, and in our test of a slow disk 31% expired |
| Shrinks above 1.5 s, grows below 0.75 (`4b15a68`) | A reader found that after one short stall the cliff was at 0.75 s: on a link of 1 s the window stayed at two frames |
| **The same, and in between it grows by one in each round trip** | Chosen. A lost heartbeat no longer opens the window, either. Both are tested in the model only |

On one machine, we limited a follower's writes to a given rate while it saved a checkpoint, and paused the other
follower for 8 s. Each row is one run, and the new code had the first of those rules for the window.

| receipts that arrived in second | 2 | 3 | 4 | 5 | 6 | 7 | longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 MiB/s, `5c51ec9` | 2,488 | 23,949 | 16,440 | 23,941 | 15,946 | 26,158 | 722 |
| 16 MiB/s, `aec1220` | 17,619 | 17,446 | 20,928 | 19,324 | 18,237 | 16,425 | 575 |
| 4 MiB/s, `5c51ec9` | 0 | 0 | 0 | 110 | 0 | 0 | 4,114 |
| 4 MiB/s, `aec1220` | 0 | 0 | 805 | 726 | 725 | 879 | 3,766 |

So in that test the new code is steadier, but no faster. **At 4 MiB/s, both versions exceed the limit of 3 s on a gap**,
and break over a thousand promises, whose penalties are paid. In schedule H on `4b15a68`, the seconds of that step had
450, 15,165, 18,980, 19,642 and 20,224 receipts, where `5c51ec9` had 48, 0, 879, 2,696 and 3,168. But those runs were on
different machines, and [striped connections](braids.md) came with the same commit.

We had also meant to make checkpoints give way to a slow log. The log already got most of that disk, so we did not build
that at the time.

## What is left

Frames whose requests have all expired still go through the log. A leader that is stalled sends no heartbeat, and so
still receives copies of frames.
