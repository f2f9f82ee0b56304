# Copies in the leader's queue

**Problem.** In [the last check](final.md), one follower's disk was held to 16 MiB/s, about half of the load, and the other follower was paused. There was no receipt for 4.1 s.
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

In schedule H itself the gap there fell from 4.2 s to 2.4, but a second one of 2.5 followed, under 8,000 a second were served, and H failed [elsewhere](final.md#every-failure-seen).

**Left.** A reviewer ran the real forwarder and queue against a model of a slow log. At 8 MiB/s the change took the answers from none to 85,000; **at 4 MiB/s there were none either way**.
Once the queue is over 2 s long, a light gateway loses its place with each new session, and gets nothing into the log. It got no answers before, either.
A window that shrinks with the round trip should mend both. It is not built.
