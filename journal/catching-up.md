# Rebuilding a replica under load

This file records a series of fixes for replicas that caught up too slowly. A replica counts as ready only when it is
near the leader's commit index, and a follower may have 8 MiB in flight; both rules still hold.
[state-by-lifetime.md](state-by-lifetime.md) replaced the snapshots of live state, the shortcut past a long replay, and
the catch-up budget in raft's storage.

## The problem

[The last check of the first version](runs/final.md) wiped the leader 20 s after a follower had restarted on an old
disk. There was no receipt for 742 ms, and 18 promises broke. The follower had fetched the leader's stored checkpoint,
which was 36 s old. It then applied the log at only twice real time. It reported itself ready on reaching its
[recovery barrier](suspect-disks.md), when it was still 17 s behind. So our earlier figures for "ready" were too good,
by the time that the rest of the log took to apply.

## The options

| option | verdict |
| --- | --- |
| Send the log faster | The log is read on the leader's event loop, and shares the disk. We estimate 15 s to apply a minute of log, at any rate of sending. Not built, but the rate limit no longer loses part of each tick |
| Fetch from the replica with the newest checkpoint | Still 13 to 40 s old, by the intervals between checkpoints. Not built |
| **The peer takes a snapshot of its state when asked, and streams it** | Chosen. The book's snapshots cost nothing to take, and several may be open |

A replica is now ready only when it is within 256 entries of the commit index that the leader announces. (Settlement's
members still go by the recovery barrier.) The same schedule of faults then had a gap of 24 ms and broke no promise. On
separate machines, an empty sequencer was ready after 12.6 and 18.4 s, where it had taken 22 and 29 s. Losing the leader
at that moment cost a gap of at most 316 ms.

**The cost.** The leader encodes its whole book one more time. While it did so, single seconds had a p99 of 17 to 79 ms,
and the leader whose disk disks.json rolls back took 5.1 s to recover.

## A restarted leader

If the leader lost power during the transfer, the empty replica was ready 24 s after the leader's restart. At first the
restarted leader offered its state before it had replayed its log, so we made it invite no replica to fetch until the
replay was done. That alone gained nothing. Loading, replaying and the transfer still ran one after the other, although
the third replica had the current state at hand.

Now a leader that must replay hands its leadership to a replica that need not. The fetching replica also writes one
piece of the file while it decodes the next. The same faults then took **17.0 and 13.2 s** at `814e903`, with the
hand-over within 30 ms of the election, and 12.0 and 11.9 s on faster machines at `0a3b4de`. If the chosen successor
falls silent just then, the leader begins to serve 500 ms later than it could have.

## A long replay

The next check found a follower that needed 25.5 s to be ready on its own disk. Its checkpoint was 53 s old, and it
applied the log at 3.6 times real time.

| option | verdict |
| --- | --- |
| Write no checkpoint during a replay | Our first guess, and wrong: the follower applied about 2,600 entries a second before that checkpoint began, and 2,800 after |
| Checkpoint more often | We estimate that 20 s needs a checkpoint under 30 s old, and each takes 12 s to write. Not built |
| Fetch from the leader | A rebuild shows how that delays the leader's receipts. Not built |
| **Race the replay against a transfer from the other follower** | Chosen. The log stays, so the replica goes on acknowledging; only the applying is skipped |

We called that transfer the *shortcut*. It starts when three eighths of `checkpoint_mib` are left to apply. The old and
the new code ran alternately on one 32-core machine at 40,000 requests a second. A follower was killed for 6 s at 92 s,
and again at 126 s.

| seconds until ready | first restart | second restart | worst 10 s p99, ms |
| --- | --- | --- | --- |
| `814e903` | 14.9, 11.8, 15.6 | 19.1, 16.5, **21.7** | 15.2, 11.0, 26.8 (7 cores stolen) |
| `0a3b4de` | 10.9, 11.3, 10.8, each by the shortcut | 11.7, 13.2, 12.2, by replay from that newer checkpoint | 10.6, 24.0 (6 stolen), 10.9 |

A review found that our first version stored the peer's state before it checked the age of that state. An old state
followed by a crash would have cost the replica its log. The review also found that the simulation applied any backlog
at once, and so never reached this code. `TestSlowReplays` does reach it: 20,000 seeds took about 1,600 shortcuts and
broke no rule, and the test catches a shortcut that installs nothing.

## A window too small

[The check](runs/final.md) then found a follower that stayed some 5,000 entries behind for two minutes, until the load
ended. The follower was mostly idle, and the host of the leader's machine withheld two cores. A follower received at
most 2 MiB in each round trip, and a round trip includes the follower's fsync and every queue. With a round trip of
75 ms, the follower could therefore never gain on the log. To reproduce this, we paused a follower for 8 s at 40,000
requests a second, on separate machines. Each row is one run.

| window | delay added to what the follower sends | how far it was behind |
| --- | --- | --- |
| 2 MiB | 40 ms | nothing after 15 s. The rate was the window's, and TCP reported the sender as the limit |
| 2 MiB | 65 ms | **still 7.6 s after 30 s** |
| **8 MiB** | 65 ms | nothing after 20 s |

That reproduces the symptom, but the check's logs do not prove that the window was the cause. The follower gains less
than the new window allows, and we suspect TCP's own buffers. At the rate that we saw, a follower would again stop
gaining at a delay of about 100 ms. [Striped connections](braids.md) came later.

## A catch-up budget for each follower

With the larger window, the leader read and sent 8 MiB in one iteration of its event loop whenever a follower that was
behind came back or got a new leader. Only acknowledgements were rate-limited, and only reads from the disk were
counted. A new test failed for that reason, and we left the failing step out of the test, which a review found less
strict. In failover.json, the second in which the isolated leader returned had a p99 of 13, 17 and 22 ms, against 16, 17
and 12 ms with a window of 2 MiB.

| option | verdict |
| --- | --- |
| Pass on held acknowledgements one by one (`5ba90d7`) | Misses the first fill of the window, and what each proposal sends: 8.5 MiB in one tick |
| One budget for all followers, in the store (`06d457e`) | A review starved a second follower with it, among five replicas: 8,144 entries behind, and growing |
| **A catch-up budget for each follower** (`839abcb`) | Chosen. Once the budget is spent, the store gives raft nothing to send, from memory or disk, until the next tick |

The step is back in the test, and a review found the test stricter than each earlier version. For the last design,
another new test had to acknowledge and tick in the opposite order; a second review accepted that. On machine A, the
second of the leader's return has since been under 15 ms in five runs out of six, and 18 ms in the other. But no run on
A compared the two commits. On machine B they ran alternately, and
[the host's noise was larger than any gain](runs/first-figures.md#faults).

**The cost.** The budget is lifted only after 50 ms in which no entry was applied. A quorum that suddenly needs that
follower therefore waits that much longer.

## What was left

When no other follower is ready, as after a total outage, the replay takes as long as before. A replica that is far
behind, but whose missing entries are still in the leader's log, first receives that log the slow way. The second copy
of the book takes up memory until the replay or the shortcut has won.
