# Ordering digests instead of bodies

**Problem.** The leader takes in every body and sends it out twice. At 200,000 requests a second that is 130 MB/s in and
400 out, with the answers and some of the chains' legs, on machines whose tunnels give about that much.

**The design** (commit `bc83917`, `spread_bodies = true`; since removed). A gateway sends each frame to all sequencers. The leader
sends its followers the entry with a SHA-256 in place of each frame, and they put it together again before they fsync. A follower
that lacks a frame after 20 ms drops the message, and gets whole entries for 2 s. The log and its safety are untouched.

**Measured** on 8-core virtual machines, one for each sequencer and gateway, with steady.json's traffic for 20 or 30 s (60 at the first
rate). Each pair ran back to back on the same machines; which one led was left to chance. Every audit was clean.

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

It halves what the leader sends (244 to 118 MB/s at 120,000), and has a gateway send each body three times.

**Choice: plain.** Digests win a few milliseconds around 80,000, in all three runs, but by less than the machines vary. They gain
nothing at the target load, cost a quarter more CPU on the sequencers, and make a follower's acknowledgement wait for the slowest
gateway's link. At 200,000 they move the wall and do not remove it: each replica still takes in and fsyncs every body, and the followers, which also feed
the chains, are then as busy as the leader. A bare TCP echo between two of the machines had a p99 of 7 to 9 ms at that load, and
a receipt needs three such round trips.

**What would remove it** is to keep bodies off the sequencers altogether, on stores that scale out and from which the chains pull.
Admission would then trust a gateway's summary of each transaction, and a promise would need two durable writes in turn. We did not
build that.

[A second trial](scale.md#ordering-digests-again), on a later version, came to the same choice.
