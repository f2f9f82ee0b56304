# The cut-off against the election timeout

**Problem.** A leader can commit an entry, sign it and die before any follower knows that it is committed. Its legs can
be delivered only after an election. So a block must close before its seal by more than an election plus delivery. Every
millisecond of that is added to every user's wait, and the median time to the seal may not pass 1,750 ms, which leaves
about 570. A short timeout risks needless elections.

**Designs.**

| design | verdict |
| --- | --- |
| Raft's own timer | It draws between one and two timeouts, so the cut-off must cover two. Not used. |
| **Followers take turns after one timeout, 1/16 of it apart, and at once if the leader's connection closes** | Chosen. The same cut-off buys twice the patience, and a crash costs 25 to 95 ms. |
| The chain waits for late legs | Breaks a requirement: chains seal every 2 s. |
| Replicas stream entries before the commit, and the chain counts a majority | With the leader dead, the chain sees one copy, and cannot tell if it will be committed. Not built. |
| The leader signs only once a follower knows of the commit | Removes the election from the cut-off, but adds a round trip to every receipt, on links where one is 1 to 7 ms. Not built. |

**Numbers.** Ten pauses and isolations of the leader, spread over the slot, at 2,000 requests a second with steady.json's
offsets; a whole network on one 8-core virtual machine; one run each.

| timeout | cut-off | gaps, ms | broken | median to the seal |
| --- | --- | --- | --- | --- |
| **250** | **500** | 251 to 269 | 0 | 1,675 ms |
| 250 | 300 | 257 to 274 | 0 | 1,475 ms |
| 250 | 150 | 253 to 273 | 0, by luck: the last batch must fall in a narrow window | 1,323 ms |
| 250 | 200, on the busy 32-core machine | 265 to 347 | 10 | 1,384 ms |
| 120 | 250 | 122 to 138 | 0 | 1,417 ms |
| 60 | 150 | 64 to 72 | 0 | 1,315 ms |

With 60 and 150, a minute at 40,000 a second on separate machines had no election and broke nothing.

**Choice: 250 and 500.** The short settings work on quiet machines, and are two lines of `network.toml`. But a cut-off also
has to absorb every stall of a disk, a link or a chain, and where all the nodes share one machine we often saw 100 to 200 ms.
A needless election costs a gap; a stall beyond the cut-off costs penalties. One run of failover.json there, beside other
heavy work, had a gap of 597 ms around the pause, with nothing broken.

**What it came to** on failover.json is in [performance](../docs/performance.md).

## Weighed again, once stalls were harmless

The reason for 250 and 500 was that the cut-off had to absorb every stall of a disk. Since [late entries](late-entries.md) are placed anew, it need
cover only a commit of 50 ms, an election and delivery. A needless election now costs a gap, and no penalty.

| timeout | cut-off | gap when the leader falls silent, at 44,000 a second | median to the seal |
| --- | --- | --- | --- |
| 250 | 500 | 257 to 264 ms | 1,675 ms |
| 130 | 320 | 141 and 151 ms, in one run | 1,495 ms |
| **120** | **320** | 132 to 147 ms, in three runs | 1,495 ms |

320 is the longest cut-off that meets the aim of 1,500 ms. With 120 ms, a soak of half an hour had no election, although its host took up to
8 cores. On a machine with a load average of 49, a follower once went 104 ms without hearing its leader, so there is little to gain below that.
The limit on a chain's lag went from 400 to 300 ms, to stay below the cut-off.

What the shorter cut-off costs: in [the check on separate machines](runs/check-of-stalls.md), a leader fell silent just after a stall, while a follower was still behind.
Its successor served after 500 ms, and 367 unsigned promises broke. A cut-off of 500 ms might have saved some of them.
