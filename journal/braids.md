# One connection is too thin

**Problem.** On one set of machines, [the check](runs/final.md) of `5c51ec9` had no receipt for 4.5 s when the quorum needed a follower that was behind, and sequencers took up to 35 s to catch up.
We blamed slow cores. But three of its figures came to the same rate, 40 to 50 MB/s: a checkpoint's transfer, the log after it, and that follower's backlog. The log itself grows by 27.

So we probed other machines of that kind, with no node on them:

| round trip | one TCP connection | several, to the same machine | the disk, in writes of 1 MiB with fsync |
| --- | --- | --- | --- |
| 3 ms | 49 and 51 MB/s | 104, with four | 162 MB/s |
| 1 ms | 133 to 148 | 232 to 256, with a braid | |

That fits a window of about 150 KB for each of a few paths. Real networks have such limits too, for each flow or by TCP's own buffers, which [we had suspected](catching-up.md#a-window-too-small) at 65 ms.

| option | verdict |
| --- | --- |
| Compress the log | Signatures and hashes do not compress, nor does the workloads' calldata. Not built |
| Fetch the state from the other follower while the leader sends the log | Raft's log would have to start before its state is durable, and it does nothing for a follower that is merely behind. Not built |
| Send pieces over all connections in turn | The slowest sets the pace: the probe's four had 15, 56, 17 and 16 MB/s. And every receipt would depend on all eight. Not built |
| **Stay on the first connection, and spill over while it has 128 KiB unsent** | Chosen |

A *braid* is eight TLS connections that carry one ordered stream. Each piece names the connection that has the next, so the reader needs no buffer to put them in order, and nothing above the mesh knows.
Only replicas of one role have them, for messages and for transfers.

**The test.** One 32-core machine at 40,000 a second, with each peer connection held to 48 MB/s by `SO_MAX_PACING_RATE`, in a build made for that. It is steady.json for 130 s with these faults:

    {"at": 20, "do": "pause", "target": "follower", "for": 8}, {"at": 29, "do": "kill", "target": "leader", "for": 3},
    {"at": 55, "do": "kill", "target": "follower", "for": 6}, {"at": 95, "do": "wipe", "target": "follower", "for": 1}

| seeds 1, 2, 3 | gap at the leader's death, ms | promises broken | the killed follower, from loaded to trusted, s | the emptied one's transfer, s |
| --- | --- | --- | --- | --- |
| `5c51ec9` | **4,277, 4,210, 4,197** | 96, 64, 80 | 4.4, 4.8, 4.3 | 10.6, 10.5, 10.6 |
| `4b15a68` (seed 1: `aec1220`) | 419, 442, 548 | none here, but [some on separate machines](#whether-to-keep-them) | 1.9, 1.7, 2.2 | 5.6, 5.5, 5.8 |

The order was old, new, new, old, new, old. The new code also has [fewer copies](resends.md#late-is-not-lost). This test flatters braids, since each connection has a limit of its own; the probes gained only about twofold.
On separate machines schedule E's gap fell from 4.5 s to 0.8, but on another set, whose single connection carried 159 MB/s. So that alone proves little.

**The cost.** A new link takes two handshakes, one after the other: 15 to 19 ms, where one connection took 12 to 21. The wire's version changed, so this upgrade needs a full stop.
With no fault we saw no cost, but could not have seen a small one. Run alternately for 20 s, old had 87, 89 and 114 ms in its worst 10 s, and new 42, 37 and 18; the host took far more from the old, so that is no gain.

**What a review found.** A reader of under 2.5 MB/s failed its transfer, since the writer waited on one connection while the reader emptied the others; the writer now waits eight times as long.
And one lost SYN of eight cost half a second; the spares are now tried again sooner.

**Left.** A replica that reads under about 2 MB/s has its link dialled again, and loses what was in flight. A spare that a firewall has dropped in silence is noticed only at the next burst.

## Whether to keep them

Braids were a candidate for removal, as something that might only cope with one set of machines. So we compared eight connections with one, at `a3509db`,
on sixteen 8-core virtual machines. The load was 40,000 a second with faults, and each had three runs.

| | eight connections | one connection |
| --- | --- | --- |
| gap in receipts when the leader dies 1 s after a paused follower resumes, ms | 1,435, 2,058, 1,655 | 2,889, 2,405, 2,369 |
| a killed follower is ready after, s | 3.4, 3.2, 2.6 | 5.5, over 11, 9.4 |
| a wiped follower is ready after, s | 4.1, 4.5, 4.7 | 6.3, 9.1, 9.7 |
| requests refused in a run | 7,000 to 16,000 | 22,000 to 59,000 |
| promises broken, all of them paid | 66, 110, 227 | 477, 141, 144 |

**Braids stay.** In the first four rows every run with eight connections beat every run with one. The counts of broken promises overlap.

This corrects the first table, whose "none" holds for one machine only: **on separate machines that schedule breaks promises, with braids too.**

At a steady 100,000 a second braids gained nothing. Two of the four runs with braids had refusals, and one of those had an election.
[Later runs](scale.md#remedies-at-40000) compare the two at a steady 40,000.
