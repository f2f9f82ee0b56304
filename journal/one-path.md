# One way to carry frames, at every load

**Decided:** The leader sends every frame to its followers, and checks every sender. The second path of [sharing.md](sharing.md),
which began near 95,000 requests a second, is deleted. The commit "Send frames one way at every load" removes it, so its parent has
the design that lost.

## The comparison

One network switched between the two every 0.5 s at random, for about 12 slots in each run, on a 32-core virtual machine without
AVX-512. Receipts already left at the commit. The figures are what copies and shared checks change, in percent. The latency is
the gateway's wait for the leader.

| offered a second | cores withheld | p50 | p99 | processor time: leader | each follower | gateways |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 0.1 | +15 | +11 | +1 | +31 | +10 |
| 40,000 | 2.9 | +20 | +49 | −4 | +27 | +6 |
| 40,000 | 11.6 | −19 | −14 | −2 | +29 | +12 |
| 100,000 | 0.1 | +5 | 0 | −4 | +26 | +3 |
| 100,000 | 5.0 | +79 | +92 | 0 | +68 | +10 |
| 100,000 | 7.9 | +24 | +34 | −9 | +41 | +12 |

Only the runs with under three cores withheld count for latency. At 100,000, 54 to 77% were served, since the gateways were
short of cores. The leader then took 36 to 40 µs a request. So sharing took next to nothing off the leader, and added to all others.

## What it costs

The leader sends about 600 bytes a request to each follower, and as much to the chains. At 300,000 a second that is 180 MB/s on
each of two links, and 4.5 Gbit/s in all. A data centre's network carries that. The virtual machines of [sharing.md](sharing.md)
did not: a pair carried 45 to 140 MB/s, the direct path ended at 77,000 a second, and copies reached 123,000 to 158,000.
**On such links this decision lowers the ceiling.** We did not run separate machines again.

If that ceiling matters, copies that nobody waits for would need no switch: the leader omits whatever a follower has reported by the
time that the link takes the append. But the gateways would always pay for them, so we did not build it.

The leader's checks take about 3 cores at 300,000 a second with AVX-512, by its profile, and they run in parallel.
