# The main job, and the number

**Problem.** A sequencer can be fast by promising less, later or without durability. One figure has to rule those out.

**The job:** a signed request goes in, and a receipt that the client has verified comes out.
**The number:** receipts a second at a p99 under 15 ms with no promise broken. The floor is 40,000, for 3 million users.

How it is counted, and what each rule prevents:

| rule | what it prevents |
| --- | --- |
| Open loop: the clock starts at the scheduled time | a stalled server hiding its stall by slowing the clients |
| Every answer counts, and an unanswered request as 10 s | dropping the slow ones |
| The worst 10 s window is reported beside the p99 | averaging a checkpoint's stall away |
| Real keys, real signatures, every receipt verified | skipping the costliest step |
| The audit must be clean, with nothing broken | promising what cannot be kept |
| The median time to the promised seal is reported | buying safety with distant blocks |
| Cores, memory and disk are reported by role | buying speed with hardware unnoticed |

**Considered instead.** Transactions sealed a second: it measures the simulated chains, which are not the product.
Mean latency: users of a 15 ms promise care about the tail. Peak rate with no latency bound: batching makes that as
large as one likes.

**What the budget looked like before any code.** On the 32-core machine used for all single-machine figures, the disk
is shared by every node and does about 300 MB/s and 10,000 operations a second (`dd`, direct). Three writers that each
fsync 30 kB a millisecond saw p50/p99 of 1.0/3.2 ms in growing files, 0.9/2.6 ms in preallocated ones and 0.5/2.1 ms in
pre-written ones. At 585 bytes a request, three logs take 80 MB/s before any chain, settlement or checkpoint has written
a byte. So bytes on disk were rationed from the start, and pre-writing, which doubles them, was left out.
