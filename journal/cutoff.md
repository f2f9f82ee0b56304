# The cut-off against the election timeout

The cut-off is how long before a block's seal the leader stops promising positions in that block. We first chose an
election timeout of 250 ms and a cut-off of 500 ms. Once late entries could be placed anew, we shortened them to 120 ms
and 320 ms. [The cut-off is now 500 ms again](permits.md).

## The problem

A leader can commit an entry, sign its receipts and die before any follower knows that the entry is committed. The
entry's legs can then be delivered only after an election. So a block must close before its seal by more than the time
for an election plus the time for delivery. Every millisecond of the cut-off is added to every user's wait. The median
time to the seal may not exceed 1,750 ms, which leaves about 570 ms for the cut-off. A short election timeout, on the
other hand, risks needless elections.

## The designs

| design | verdict |
| --- | --- |
| Raft's own timer | Raft draws its timer between one and two timeouts, so the cut-off must cover two. Not used. |
| **Followers campaign one after another, after one timeout, 1/16 of it apart, and at once if the leader's connection closes** | Chosen. The same cut-off allows twice the timeout, and a crash costs 25 to 95 ms. |
| The chain waits for late legs | Breaks a requirement: chains seal every 2 s. |
| Replicas stream entries before the commit, and the chain counts a majority | With the leader dead, the chain sees one copy, and cannot tell if it will be committed. Not built. |
| The leader signs only once a follower knows of the commit | Removes the election from the cut-off, but adds a round trip to every receipt, on links where one is 1 to 7 ms. Not built. |

## The numbers

The leader was paused or isolated ten times, at moments spread over the slot. The load was 2,000 requests a second, and
the chains sealed at the offsets of steady.json. The whole network ran on one 8-core virtual machine. Each row is one
run, and a gap is a time without any receipt.

| timeout, ms | cut-off, ms | gaps, ms | promises broken | median to the seal |
| --- | --- | --- | --- | --- |
| **250** | **500** | 251 to 269 | 0 | 1,675 ms |
| 250 | 300 | 257 to 274 | 0 | 1,475 ms |
| 250 | 150 | 253 to 273 | 0, by luck: the last batch must fall in a narrow window | 1,323 ms |
| 250 | 200, on the busy 32-core machine | 265 to 347 | 10 | 1,384 ms |
| 120 | 250 | 122 to 138 | 0 | 1,417 ms |
| 60 | 150 | 64 to 72 | 0 | 1,315 ms |

With a timeout of 60 ms and a cut-off of 150 ms, a minute at 40,000 requests a second on separate machines had no
election and broke no promise.

## The first choice: 250 and 500 ms

The short settings work on quiet machines, and an operator can choose them with two lines of `network.toml`. But the
cut-off also had to absorb every stall of a disk, a link or a chain, and we often saw stalls of 100 to 200 ms when all
nodes shared one machine. A needless election costs only a gap, whereas a stall beyond the cut-off costs penalties. One
run of failover.json on such a machine, beside other heavy work, had a gap of 597 ms around the leader's pause, and
broke no promise.

The results on failover.json are in [the page on performance](../docs/performance.md).

## Weighed again, once stalls were harmless

The reason for 250 and 500 ms was that the cut-off had to absorb every stall of a disk. Now that
[late entries](late-entries.md) are placed anew, the cut-off needs to cover only a commit of 50 ms, an election and
delivery. A needless election now costs a gap and no penalty.

| timeout, ms | cut-off, ms | gap when the leader falls silent, at 44,000 a second | median to the seal |
| --- | --- | --- | --- |
| 250 | 500 | 257 to 264 ms | 1,675 ms |
| 130 | 320 | 141 and 151 ms, in one run | 1,495 ms |
| **120** | **320** | 132 to 147 ms, in three runs | 1,495 ms |

320 ms is the longest cut-off that meets the aim of a median of 1,500 ms. With a timeout of 120 ms, a soak of half an
hour had no election, although the virtual machine's host withheld up to 8 cores. On a machine with a load average of
49, a follower once received nothing from its leader for 104 ms, so a shorter timeout has little to gain. We lowered the
limit on a chain's lag from 400 to 300 ms, to keep that limit below the cut-off.

The shorter cut-off has a cost. In [the check on separate machines](runs/check-of-stalls.md), a leader fell silent just
after a stall, while a follower was still behind. The successor began to serve after 500 ms, and 367 promises that had
not been signed broke. A cut-off of 500 ms might have saved some of them.
