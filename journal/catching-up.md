# Rebuilding a replica under load

**Problem.** [The last check](final.md) wiped the leader 20 s after a follower had restarted on an old disk. There was no receipt for 742 ms, and 18 promises broke.
The follower had fetched the leader's stored checkpoint, which was 36 s old. It then gained on the log at only twice real time, and called itself ready on reaching its
[marker](suspect-disks.md), 17 s behind. So earlier figures for "ready" were too good, by the time that the rest of the log took.

| option | verdict |
| --- | --- |
| Send the log faster | It is read on the leader's loop, and shares the disk. We estimate 15 s to apply a minute of log, at any pace. Not built, but the pace no longer loses part of each tick |
| Fetch from the replica with the newest checkpoint | Still 13 to 40 s old, by the intervals between checkpoints. Not built |
| **The peer captures its state when asked, and streams it** | Chosen. The book's captures cost nothing to take, and several may be open |

A replica is now ready only within 256 entries of the commit that the leader announces. (Settlement's members still go by the marker.) The same schedule then had a gap of 24 ms
and broke nothing. On separate machines an empty sequencer was ready after 12.6 and 18.4 s, where it had taken 22 and 29, and the loss of the leader just then cost at most 316 ms.

**The cost.** The leader encodes its whole book once more. While it did, single seconds had a p99 of 17 to 79 ms, and disks.json's rewound leader had a recovery of 5.1 s.

**Open.** If the leader loses power during the transfer, the empty replica is ready 24 s after the leader's restart. At first the restarted leader offered the state that it had not yet
replayed; now it invites nobody until it has. That gained nothing: loading, replaying and the transfer still follow each other. The third replica has the state at hand all along,
so it should lead, or at least be fetched from. A replica that is far behind, but still within the leader's log, also still takes the slow way.
