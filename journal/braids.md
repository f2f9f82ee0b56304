# Striped connections between replicas

One TCP connection was too slow for a replica to catch up under load. Replicas are now linked by a *striped connection*:
eight TLS connections that carry one ordered stream (old commits call it a braid). We later compared it with a single
connection on separate machines and kept it, so this decision still holds.

## The problem

On one set of machines, [the check](runs/final.md) of `5c51ec9` had no receipt for 4.5 s when the quorum needed a
follower that was behind, and sequencers took up to 35 s to catch up. We blamed slow cores. But three of the check's
figures implied the same rate, 40 to 50 MB/s: the transfer of a checkpoint, the transfer of the log after that
checkpoint, and that follower's backlog. The log itself grows by 27 MB/s.

So we probed other machines of that kind, with no node running on them:

| round trip | one TCP connection | several, to the same machine | the disk, in writes of 1 MiB with fsync |
| --- | --- | --- | --- |
| 3 ms | 49 and 51 MB/s | 104, with four | 162 MB/s |
| 1 ms | 133 to 148 | 232 to 256, with a striped connection | |

Those figures fit a window of about 150 KB on each of a few network paths. Real networks have such limits too, either
for each flow or because of TCP's own buffers. [We had suspected those buffers](catching-up.md#a-window-too-small) at a
delay of 65 ms.

## The options

| option | verdict |
| --- | --- |
| Compress the log | Signatures and hashes do not compress, nor does the workloads' calldata. Not built |
| Fetch the state from the other follower while the leader sends the log | Raft's log would have to start before its state is durable, and it does nothing for a follower that is merely behind. Not built |
| Send pieces over all connections in turn | The slowest connection sets the rate: the probe's four connections had 15, 56, 17 and 16 MB/s. And every receipt would depend on all eight. Not built |
| **Stay on the first connection, and spill over to the others while it has 128 KiB unsent** | Chosen |

Each chunk of the stream names the connection, or *stripe*, that carries the next chunk. So the reader needs no buffer
to put chunks in order, and no code above the transport knows about stripes. Only replicas of the same role use striped
connections, both for messages and for transfers of checkpoints.

## The test

One 32-core machine ran 40,000 requests a second. A build made for this test limited each peer connection to 48 MB/s
with `SO_MAX_PACING_RATE`. The workload was steady.json for 130 s, with these faults:

    {"at": 20, "do": "pause", "target": "follower", "for": 8}, {"at": 29, "do": "kill", "target": "leader", "for": 3},
    {"at": 55, "do": "kill", "target": "follower", "for": 6}, {"at": 95, "do": "wipe", "target": "follower", "for": 1}

| seeds 1, 2, 3 | gap at the leader's death, ms | promises broken | the killed follower, from loaded to trusted, s | the wiped follower's transfer, s |
| --- | --- | --- | --- | --- |
| `5c51ec9` | **4,277, 4,210, 4,197** | 96, 64, 80 | 4.4, 4.8, 4.3 | 10.6, 10.5, 10.6 |
| `4b15a68` (seed 1: `aec1220`) | 419, 442, 548 | none here, but [some on separate machines](#whether-to-keep-them) | 1.9, 1.7, 2.2 | 5.6, 5.5, 5.8 |

The runs came in the order old, new, new, old, new, old. The new code also
[resends fewer frames](resends.md#late-is-not-lost). This test favours striped connections, because each connection has
a limit of its own, whereas the probes gained only about twofold. On separate machines, the gap in schedule E fell from
4.5 s to 0.8 s. But that was on another set of machines, whose single connection carried 159 MB/s, so that result alone
proves little.

## The cost

A new link needs two handshakes, one after the other. It takes 15 to 19 ms, where one connection took 12 to 21 ms. The
version of the wire format changed, so this upgrade needs a full stop of the network.

With no fault we saw no cost, but we could not have seen a small one. In alternating runs of 20 s, the old code had a
p99 of 87, 89 and 114 ms in its worst 10 s, and the new code had 42, 37 and 18 ms. The host withheld far more CPU from
the old code's runs, so that difference is not a gain.

## What a review found

- A transfer failed if its reader took under 2.5 MB/s, because the writer timed out on one connection while the reader
  was emptying the others. The writer now waits eight times as long.
- The loss of one SYN out of eight cost half a second. The additional connections are now dialled again sooner.

## What is left

If a replica reads under about 2 MB/s, its link is dialled again, and it loses the data that was in flight. If a
firewall silently drops one of the additional connections, that is noticed only at the next burst.

## Whether to keep them

Striped connections were a candidate for removal, because they might only have been a workaround for one set of
machines. So we compared eight connections with one, at `a3509db`, on sixteen 8-core virtual machines. The load was
40,000 requests a second with faults, and each variant had three runs.

| | eight connections | one connection |
| --- | --- | --- |
| gap in receipts when the leader dies 1 s after a paused follower resumes, ms | 1,435, 2,058, 1,655 | 2,889, 2,405, 2,369 |
| a killed follower is ready after, s | 3.4, 3.2, 2.6 | 5.5, over 11, 9.4 |
| a wiped follower is ready after, s | 4.1, 4.5, 4.7 | 6.3, 9.1, 9.7 |
| requests refused in a run | 7,000 to 16,000 | 22,000 to 59,000 |
| promises broken, all of them paid | 66, 110, 227 | 477, 141, 144 |

**Striped connections stay.** In the first four rows, every run with eight connections beat every run with one. The
counts of broken promises overlap.

This result corrects the table of the test above, whose "none" holds for one machine only. **On separate machines that
schedule of faults breaks promises, even with striped connections.**

At a steady 100,000 requests a second, striped connections gained nothing. Two of the four runs with striped connections
had refusals, and one of those had an election. [Later runs](scale.md#remedies-at-40000) compare the two variants at a
steady 40,000.
