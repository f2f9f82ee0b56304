# Where the time goes, on separate machines

**Found:** at 40,000 requests a second a receipt is as quick as the floor's. At 100,000 it takes 2.7 times as long, and most of that is a wait for the leader's links.
Beyond that, the leader stopped proposing three times a second, which [we mended](#the-fix). The ceiling is now about 150,000, which is 60% of the floor's.

The sequencers had 8 cores, five gateways 6, and members, chains and six generators 4 to 6. They are of [the same kind as before](machines.md#the-machines), with BBR, and a round trip of 2 to 3 ms.
At any time, the hosts of two to four machines withheld 1 to 5 cores. The build is `4ba3b961` with the fix. We sampled the kernel's counters, the sockets and the nodes' metrics every 4 s.
The first two columns are one run each, of 22 and 40 s, with clean audits. The third is the best of three of 12 s, with no audit.

## The table

Times are in ms, as "typical / the slowest 1%".

| | the least | 40,000 | 100,000 | 160,000 |
| --- | --- | --- | --- | --- |
| **a request** | **6.7** | **8.7 / 25** | **28 / 118** | |
| served | | all but 37 | all | 97% |
| the floor, in turn | | 9.0 / 22 | 11.8 / 38; 10.3 / 45; 6.8 / 14 | 16 / 150, at 200,000 |
| the load is sent late | | 0.1 / 0.8 | 0.1 / 5 | |
| a gateway recovers the senders | 0.1 | 0.1 / 0.9 | 0.2 / 2 | 0.7 / 868 |
| from the gateway to the leader and back, with all rows below | 4.6 | 6.2 / 16 | 22 / 96 | 146 / 409 |
| the frame waits for an entry | | 0.4 / 1.7 | 0.2 / 13 | 18 / 173 |
| **a majority fsyncs it** | 2.4 | 2.5 / 5.7 | **10 / 36** | **50 / 162** |
| (one write, within that) | 0.4 | 0.4 / 1.5 | 0.9 / 6 | 3 / 28 |
| (the leader's check, beside it) | | 0.8 / 2.8 | 2.5 / 12 | 3 / 30 |
| it waits for a permit | 0 | 0 / 0 | 0 / 25 | 36 / 113 |
| the book decides | 0.1 | 0.2 / 1.2 | 0.7 / 5 | 1.3 / 7 |
| the leader signs | 0.1 | 0.2 / 1.0 | 0.5 / 5 | 0.9 / 11 |
| the leader's MB/s out; to one follower | | 96; 29 | 235; 71 | 372; 111 |
| its event loop is busy; the book within that | | 54%; 28% | 76%; 51% | 85%; 63% |

**The least** is three round trips of 2 ms, one fsync, and 0.3 ms of cryptography and admission. The floor's best run agrees with it.
**The most a second** is 188,000 by the leader's loop, which takes 5.3 µs a request. By the 450 MB/s that bare TCP carried from one such machine, it is 195,000.

Each cell below has the percent of a machine's cores that **computed / ran the kernel / waited for the disk / were withheld / were idle**. The kernel's share is mostly sending and receiving:
the tunnels alone take 1.2 cores of the leader and of each gateway.

| | 40,000 | 100,000 | 160,000 | idle for want of |
| --- | --- | --- | --- | --- |
| the leader | 24 / 25 / 4 / 1 / 44 | 39 / 26 / 3 / 4 / 26 | 43 / 25 / 1 / 5 / 24 | acknowledgements, and its one loop |
| a follower | 6 / 10 / 4 / 1 / 76 | 11 / 12 / 3 / 6 / 68 | 14 / 17 / 3 / 5 / 60 | entries |
| the busiest gateway | 12 / 27 / 0 / 3 / 58 | 17 / 28 / 0 / 2 / 52 | 27 / 33 / 0 / 2 / 38 | answers |
| the busiest chain | 3 / 3 / 0 / 2 / 92 | 7 / 7 / 0 / 5 / 80 | 10 / 8 / 0 / 5 / 75 | legs |
| a member | 5 / 10 / 2 / 0 / 85 | 10 / 17 / 3 / 5 / 65 | 12 / 27 / 3 / 5 / 52 | blocks |

**Why the last were last.** At 40,000, a slower machine: the gateway whose host withheld 2.6 cores waited 15 / 84 ms for the leader, and the others 6 / 14. At 100,000, waiting for others:
all five gateways had the same tail, of 89 to 110 ms. Entries come in bursts that the pair's link does not take at once. The first stripe had a round trip of 4 ms, and the others, which take
the bursts, 6 to 18. The disks were 20 to 37% busy, and 0.2% of the first stripe's bytes were sent twice. At 160,000, entries queue for the link, and each question for a permit queues behind them.

## The fix

[Bug 3240](bugs/3240-the-leaders-link-sets-a-lower-ceiling.md) blamed the leader's bytes. But on these hosts the unchanged release served all of 100,000, and with the sequencers capped at 175 MB/s, two trial builds
filled that cap to 98% or more. What marked every run that fell short was `placed_anew_total`, which rose 2.3 to 3.9 times a second.

A full window makes a commit and its permit take about 140 ms, and an entry is late after 50 if any chain's cut-off has passed. Six chains have three cut-offs a second. The leader then proposes nothing until it
has placed the entries anew and decided them all, and its links fall idle. The commit margin should have risen. But it rose only if the entry that places others anew was late too, and that one found the links idle.
Release 5 has the same fault. Our guess is that it suffers less because its links have less to make up afterwards.

Now a second late entry within 2 s starts a margin that follows the slow commits, and fades over 2 s (`order/busymargin.go`). The figures are thousands of receipts a second at the gateways, of which 2% are repeats.
The builds ran in turn for 12 s each, with no audit. In the first row we paused each sequencer's process at random for 40% of the time, and up to 60 ms at once, as a busy host would.

| offered | before | after | release 5 |
| --- | --- | --- | --- |
| 100,000, with pauses | 81, 78, 92; and 98 in a run whose lead moved | 96, 99, 98, 97 | 94, 91, 97 |
| 160,000 | 143, 140, 136 | 147, 159, 149 | |
| 200,000, at ten gateways | 118 | 129 | |
| placed anew each second | 2.3 to 3.6 | 0 to 0.1 | 3.8 to 4.3 |

So it gains 8 to 12% by itself. We never saw the 56,000 of the earlier hosts again, so we have not shown that this was all of their trouble.
**It costs** an earlier cut-off while commits are slow, by up to 550 ms. While they take over 87 ms, the margin also stops the sale of large penalties, as slow disks do.

## What did not help

Each is one run, unless it says otherwise.

| trial | against | result |
| --- | --- | --- |
| A window of 35 ms, and no new margin | 117 of the 139 offered; a first version of the margin served all | 137, with 0.4 placed anew a second. As good, but slow disks and distant followers need the wide window. |
| A window of 24 MiB, with the margin | 96, with pauses | 97. The window is not the limit. |
| Proposing while the book has a backlog | 96, with pauses | 96 |
| Reno in place of BBR | 21.5 ms at the gateway, at 100,000; 63 at 139,000 | 20.6; 41. It is the operator's setting. |
| One stripe, with Reno | 133 decided at 150,000, with BBR | 128 |

## What stands in the way

- **The leader's loop and link end together.** At the ceiling the loop is 80 to 85% busy, and the link carries 345 to 372 MB/s. The floor sends about half of our bytes, has no book, and carried 250,000.
  To reach 90% of that takes both a book that is split by chain, and fewer bytes. We expect neither to gain over a fifth alone.
- **One starved machine.** A chain whose host withheld 2.3 of its 4 cores fell 360 ms behind, so its 30% of the requests were refused. A starved follower [makes a failover slow](bugs/3340-a-starved-follower-makes-a-failover-slow.md).
