# The main job, and the number

Keelhaul is judged by one number: verified receipts a second, at a p99 under 15 ms, with no promise broken. This file
sets the rules for counting that number. They still hold.

## The problem

A sequencer can look fast by promising less, by promising later blocks, or by promising without durability. We needed
one figure that rules all of those out.

## The choice

**The job** is that a signed request goes in, and a receipt that the client has verified comes out. **The number** is
receipts a second at a p99 under 15 ms with no promise broken. The required minimum is 40,000 a second, for 3 million
users.

The table gives the rules for counting, and what each rule prevents.

| rule | what it prevents |
| --- | --- |
| Open loop: the clock starts at the scheduled time | a stalled server hiding its stall by slowing the clients |
| Every answer counts, and an unanswered request as 10 s | dropping the slow ones |
| The worst 10 s window is reported beside the p99 | averaging a checkpoint's stall away |
| Real keys, real signatures, every receipt verified | skipping the costliest step |
| The audit must be clean, with nothing broken | promising what cannot be kept |
| The median time to the promised seal is reported | buying safety with distant blocks |
| Cores, memory and disk are reported by role | buying speed with hardware unnoticed |

## What we considered instead

- Transactions sealed each second would measure the simulated chains, which are not the product.
- Mean latency hides the tail, which is what users of a 15 ms promise care about.
- A peak rate with no bound on latency can be made as large as one likes by batching.

## The budget before any code was written

All single-machine figures come from a 32-core machine. Every node there shares one disk, which does about 300 MB/s and
10,000 operations a second (measured with `dd` and direct I/O). We ran three writers that each fsynced 30 kB every
millisecond. Their p50/p99 was 1.0/3.2 ms in growing files, 0.9/2.6 ms in preallocated files and 0.5/2.1 ms in files
that had been written beforehand. At 585 bytes a request, the three logs take 80 MB/s before any chain, settlement
member or checkpoint has written a byte. So we kept the bytes written to disk low from the start, and we did not write
files beforehand, which would double those bytes.
