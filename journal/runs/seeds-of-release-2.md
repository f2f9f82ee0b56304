# An independent check of release 2 with both simulations

We played over 2,500 stories of whole nodes, on several commits: the default seeds, and fresh ones from 10,000 and
20,000 on. The cores' simulation played its default seeds twice, and 400 fresh seeds of each of its three kinds. Five
stories failed. A seed replays only on the code that it ran on.

| seed | what happened | cause | change |
| --- | --- | --- | --- |
| whole, 10395 | A resend of a promised leg got `nonce_too_low`. | [Bug 860](../bugs/860-damaged-open-leg-is-denied.md). | The chain is fixed. |
| whole, 6 | The story took minutes and 16 GB. | After a long stop, one settlement block has thousands of rollup blocks. The judge asked for each one's hashes, and each page repeats their list. | It skips the empty ones. |
| whole, 10044 | A sender got `sender_recovering`, and its leg landed. | The chain held back a seal for a failover, so the leg was unacknowledged when its block was due. G13 allows the refusal. | The judge allows it too (`wasLeftInDoubt`). |
| whole, 10685 | Four requests in flight got a sealed block, and were paid. | Four of five sequencers stalled across the seal, and then died. That is G22's limit, and bug 225. | The judge also counts a death after the seal, within such a stall (`diedInStall`). |
| cores, 20187 | A chain could not be rebuilt to its genesis. | The simulation's stand-in for the copies had no header for block 0. A real chain can do it. | The stand-in is fixed. |

The two changes to the judge make it less strict. With them, both seeds pass with the traces that they had.

We left the refusal of seed 10044 in the product. The leader could overlook a due block until the chain reports its seal,
but a sender that had seen a real miss could then buy sure penalties for a round trip.

That seed's failover took 0.7 s. It needed a follower whose links had been a second slow until just before, and ended
when the last slow packets were due. So we take it for bug 15, but did not trace it.
