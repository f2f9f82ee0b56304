# Copies in the leader's queue

**Problem.** In [the last check](runs/final.md), one follower's disk was held to 16 MiB/s, about half of the load, and the other follower was paused. There was no receipt for 4.1 s.
Worse, fewer than 2,000 a second came after that, where the disk should carry 20,000.

**Cause.** A gateway that waits too long starts a new session, and sends all its unanswered requests again: after 0.2 s, 0.8 more, and then every 2. The leader kept the old sessions' frames in its queue, up to 5 MB each.
So the disk was busy with frames whose answers nobody would read, and the wanted ones came too late in their turn. We found that by reading, and the change below bears it out.
Our first suspect, the new [ration](catching-up.md#a-ration-for-each-follower), does not count entries that are yet to be committed.

| option | verdict |
| --- | --- |
| Gateways wait longer | Every frame lost in an ordinary failover would wait as long. Not built |
| Accept the answers of old sessions | The copies would still take the disk, and an old refusal could be overtaken by a copy. Not built |
| **The leader drops what it has queued of a session that has ended** | Chosen. To the gateway that is a loss on the link, which it already allows for |

The same two faults, for 6 s at 40,000 a second, with no checkpoint under way. One run each, on different sets of twelve machines:

| receipts that arrived in second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| `b18effb` | 0 | 0 | 1,227 | 1,756 | 1,737 | 1,921 |
| `5c51ec9` | 38 | 10,631 | 22,370 | 18,401 | 20,324 | 20,807 |

In schedule H itself the gap there fell from 4.2 s to 2.4, but a second one of 2.5 followed, under 8,000 a second were served, and H failed [elsewhere](runs/final.md#every-failure-seen).

## Late is not lost

That left the cause in place: a gateway could not tell a late frame from a lost one. In a reviewer's model nothing was served on a 4 MiB/s disk, and a light gateway lost its place with each new session.
Gaps of 976 and 1,018 ms in the check also looked like its waits of 0.2 and 0.8 s, though we never proved that.

Since `4b15a68` the leader's heartbeat names each gateway's oldest frame that waits for the log, and the gateway's timer does not run for that frame. A lost frame or answer is sent again as soon as before.
And a gateway keeps fewer frames in flight while answers are slow, so that requests do not expire in the leader's queue.

| when the window changes | verdict |
| --- | --- |
| Shrinks above 0.5 s, grows below (`aec1220`) | A review found a cliff. With a fixed round trip of 550 ms, which no smaller window shortens, 30,674 of 150,000 requests were answered; at 450 ms, 147,550 |
| Shrinks above 1.5 s, grows below | It overshot, and in our test of a slow disk 31% expired |
| Shrinks above 1.5 s, grows below 0.75 (`4b15a68`) | A reader found that after one hiccup the cliff was at 0.75 s: on a link of 1 s the window stayed at two frames |
| **The same, and in between it grows by one in each round trip** | Chosen. A lost heartbeat no longer opens it, either. Both are tested in the model only |

On one machine, we held a follower's writes to a rate while it saved a checkpoint, and paused the other for 8 s. One run each, with the first of those windows:

| receipts that arrived in second | 2 | 3 | 4 | 5 | 6 | 7 | longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 MiB/s, `5c51ec9` | 2,488 | 23,949 | 16,440 | 23,941 | 15,946 | 26,158 | 722 |
| 16 MiB/s, `aec1220` | 17,619 | 17,446 | 20,928 | 19,324 | 18,237 | 16,425 | 575 |
| 4 MiB/s, `5c51ec9` | 0 | 0 | 0 | 110 | 0 | 0 | 4,114 |
| 4 MiB/s, `aec1220` | 0 | 0 | 805 | 726 | 725 | 879 | 3,766 |

So there it is steadier, but no faster, and **at 4 MiB/s both fail the 3 s**, and break over a thousand promises, which are paid. In schedule H on `4b15a68`, that step's seconds had 450, 15,165, 18,980, 19,642 and 20,224 receipts,
where `5c51ec9` had 48, 0, 879, 2,696 and 3,168. Those were other machines, and [braids](braids.md) came with it.

We had meant to make checkpoints give way to a slow log too. The log already got most of that disk, so it is not built.

**Left.** Frames whose requests have all expired still go through the log. A leader that stands still sends no heartbeat, and so still gets copies.
