# Ordering digests instead of bodies

We tried having gateways send request bodies to all sequencers, so that the leader replicates only digests. The design
gained nothing at the target load and cost CPU, so we removed it, and the leader replicates whole entries.
[A second trial](scale.md#ordering-digests-again) came to the same choice. [A third design](sharing.md), which has no
mode to fall back to, is now used under heavy load.

## The problem

The leader receives every body and sends it out twice. At 200,000 requests a second the leader receives 130 MB/s and
sends 400 MB/s, including the answers and some of the chains' legs. The network tunnels of our machines carry only about
that much.

## The design that we tried

The design is in commit `bc83917`, behind `spread_bodies = true`, and has since been removed. A gateway sends each frame
to all sequencers. The leader sends its followers the entry with a SHA-256 digest in place of each frame, and each
follower reassembles the entry before it fsyncs. A follower that still lacks a frame after 20 ms drops the message, and
receives whole entries for the next 2 s. The log and its safety are unchanged.

## Measurements

Each sequencer and each gateway had its own 8-core virtual machine. The load was steady.json's traffic for 20 or 30 s,
and for 60 s at the first rate. The two runs of each pair ran back to back on the same machines, and which machine led
was left to chance. Every audit was clean. "Plain" means that the leader replicates whole entries.

| requests a second, gateways | plain: p50, and p99 of the worst 10 s | digests | sequencers' cores |
| --- | --- | --- | --- |
| 40,000, 2 | 7.4, 48 ms | 7.3, 249 (a stall of the network) | 3.5, 3.6 |
| 80,000, 8, seed 1 | 11.2, 22.0 | 7.4, **13.9** | 4.2, 5.2 |
| the same, seed 2 | 8.3, 15.3 | 8.1, **13.6** | 4.3, 5.4 |
| the same, seed 3 | 10.3, 33.7 | 10.6, 28.7 | 4.4, 5.3 |
| 120,000, 4 | 11.8, 51 | 11.3, 35 | 5.3, 5.7 |
| 120,000, 16 | 13.2, 25.1 | 11.3, 25.8 | 5.8, 6.8 |
| 200,000, 4, with checkpoints as by default | 32, 825; 92% served, and [109,915 broken](lag.md) | 29, 1,030; 91% served | |
| 200,000, 4, with rarer checkpoints, as in the next row | 84, 530; 93% served | 26, 1,851; 92% served | 6.2, 6.7 |
| 200,000, 16, 30 million accounts | 28, 236; **all served** | 33, 272; 93% served | |

The design halves what the leader sends (from 244 to 118 MB/s at 120,000 requests a second), but a gateway sends each
body three times.

## The choice: whole entries

Digests won a few milliseconds around 80,000 requests a second in all three runs, but by less than the machines vary.
They gain nothing at the target load, and they cost a quarter more CPU on the sequencers. They also make a follower's
acknowledgement wait for the slowest gateway's link. At 200,000 a second, digests move the bottleneck but do not remove
it. Each replica still receives and fsyncs every body, and the followers, which also send legs to the chains, are then
as busy as the leader. At that load a bare TCP echo between two of the machines had a p99 of 7 to 9 ms, and a receipt
needs three such round trips.

**To remove the bottleneck**, bodies would have to stay off the sequencers altogether, on stores that scale out and from
which the chains pull. Admission would then have to trust a gateway's summary of each transaction, and a promise would
need two durable writes, one after the other. We did not build that.
