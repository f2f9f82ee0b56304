# Rebuilding a replica under load

**Problem.** [The last check](runs/final.md) wiped the leader 20 s after a follower had restarted on an old disk. There was no receipt for 742 ms, and 18 promises broke.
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

## A restarted leader

If the leader lost power during the transfer, the empty replica was ready 24 s after the leader's restart. At first the restarted leader offered the state that it had not yet
replayed, so we made it invite nobody until it had. That alone gained nothing: loading, replaying and the transfer still followed each other, while the third replica had the state at hand.

Now a leader that must replay hands over to a replica that need not, and the fetched file is written while its next piece is decoded. The same faults took **17.0 and 13.2 s** at `814e903`,
with the hand-over within 30 ms of the election, and 12.0 and 11.9 on faster machines at `0a3b4de`. If the heir falls silent just then, the leader serves 500 ms later than it could have.

## A long replay

The next check found a follower that needed 25.5 s on its own disk. Its checkpoint was 53 s old, and it applied the log at 3.6 times real time.

| option | verdict |
| --- | --- |
| Write no checkpoint during a replay | Our first guess, and wrong: it applied about 2,600 entries a second before that checkpoint began, and 2,800 after |
| Checkpoint more often | We estimate that 20 s needs one under 30 s old, and each takes 12 s to write. Not built |
| Fetch from the leader | A rebuild shows what that costs its receipts. Not built |
| **Race the replay against a transfer from the other follower** | Chosen. The log stays, so the replica goes on acknowledging; only the applying is skipped |

It starts when three eighths of `checkpoint_mib` are left to apply. Old and new ran alternately on one 32-core machine at 40,000 a second, with a follower killed for 6 s at 92 s and again at 126 s:

| seconds until ready | first restart | second restart | worst 10 s p99, ms |
| --- | --- | --- | --- |
| `814e903` | 14.9, 11.8, 15.6 | 19.1, 16.5, **21.7** | 15.2, 11.0, 26.8 (7 cores stolen) |
| `0a3b4de` | 10.9, 11.3, 10.8, each by a skip | 11.7, 13.2, 12.2, by replay from that newer checkpoint | 10.6, 24.0 (6 stolen), 10.9 |

A review found that our first version stored the peer's state before looking at its age, so an old one and a crash would have cost the replica its log.
It also found that the simulation applied any backlog at once, and so never came here. `TestSlowReplays` does: 20,000 seeds took about 1,600 shortcuts and broke no rule, and it catches a skip that installs nothing.

## A window too small

[The check](runs/final.md) then found a follower that stayed some 5,000 entries behind for two minutes, until the load ended. It was mostly idle, and the leader's host took two cores.
A follower got at most 2 MiB in each round trip, its fsync and every queue included, so at 75 ms it could never gain. We paused one for 8 s at 40,000 a second, on separate machines, one run each:

| window | delay added to what it sends | behind |
| --- | --- | --- |
| 2 MiB | 40 ms | nothing after 15 s. The rate was the window's, and TCP reported the sender as the limit |
| 2 MiB | 65 ms | **still 7.6 s after 30 s** |
| **8 MiB** | 65 ms | nothing after 20 s |

That reproduces the symptom, but the check's logs do not prove that it was the cause. The gain is less than the window allows; we suspect TCP's own buffers. At the rate that we saw, a follower would again stop gaining at about 100 ms. [Braids](braids.md) came later.

## A ration for each follower

With that window, the leader read and sent 8 MiB in one turn whenever a follower that was behind came back or got a new leader. Only acknowledgements were paced, and only reads from the disk were counted.
A new test failed on that, and we left the step out, which a reviewer found less strict. In failover.json the second of the isolated leader's return had a p99 of 13, 17 and 22 ms, against 16, 17 and 12 with 2 MiB.

| option | verdict |
| --- | --- |
| Pass on held acknowledgements one by one (`5ba90d7`) | Misses the first fill of the window, and what each proposal sends: 8.5 MiB in one tick |
| One ration for all followers, in the store (`06d457e`) | A review starved a second follower with it, among five replicas: 8,144 entries behind, and growing |
| **A ration for each follower** (`839abcb`) | Chosen. Once it is spent, the store gives raft nothing to send, from memory or disk, until the next tick |

The step is back in the test, which a reviewer found stricter than each earlier version. Another new test had to acknowledge and tick in the other order for the last design; a second reviewer accepted that.
On A that second has since been under 15 ms in five runs of six, and 18 in the other. But no run on A compared the two commits, and on B, run alternately, [the host's noise was larger than any gain](runs/first-figures.md#faults).

**The cost.** The ration is lifted only after 50 ms in which nothing was applied, so a quorum that suddenly needs that follower waits so much longer.

**Left.** With no other follower ready, as after a total outage, the replay is as long as before. A replica that is far behind, but still within the leader's log, first takes that log the slow way.
The second book costs its memory until the race is over.
