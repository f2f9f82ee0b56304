# A load generator that measures the network, and not itself

**Decided:** requests are signed ahead and side by side, and the pacers share one timetable. A needless refusal counts as a timeout.

## The problem

At 40,000 requests a second the generator took 3.3 cores, and sent 1.5 ms late at p99. That lateness counts against the network, whose
goal is 7.4 ms in all. Its cores are missing at 100,000 a second. And a quick refusal lowered the reported latency.

A profile gave: Keccak, one message at a time, 15%; the rest of signing 16%; writing to sockets 16%; sleeping 8%; reading 9%; parsing and
checking receipts 15%; recovering each batch's signer 7%; collecting and writing the history 6%.

**The roofline** is about one core. The kernel takes that for two system calls a request, since a write on the loopback also runs the receiver's TCP.

## What we tried

On 32-core virtual machines without AVX-512, for 10 s each, in turn. Runs whose host withheld over three cores are in brackets.

| Generator | Cores | Late at p50, ms | Late at p99, ms |
| --- | --- | --- | --- |
| Before: eight pacers, each of which signs its own connections' requests when they are due | 3.1 to 3.3 in six runs (3.3 in three) | 0.11 to 0.12 (0.14) | 1.4 to 1.6 (2.2 to 3.3) |
| Signed ahead, signers recovered side by side; six pacers | 3.0, 2.8, 2.8 | 0.10 | 1.7, 1.4, 1.5 |
| The same, with three pacers | 2.7, 2.5 (2.7) | 0.09 | 1.5, 1.5 (1.7) |
| The same, and a pacer keeps its Go processor while it sleeps | 2.6, 2.5 (2.7) | 0.09 | 1.5, 1.6 (1.8) |

**Wrong guesses.** We took the lateness for the time of signing, and then for Go's scheduler. Neither change moved the p99. It is the 1.5 ms
for which [the kernel queues a woken thread](tail.md) behind a busy one, and a request could be sent by only one thread.

Signing the whole run beforehand would take 3.7 GB for a minute, and cannot follow a refusal. A draft instead foresees its nonces, and
is signed again if a refusal has changed them.

So the pacers now share one timetable, and wake in turn. That [cut the p99 to 0.2 ms](runs/cost-of-the-new-path.md), on a quicker network. The
cores fell by a fifth, and so miss the goal of a half.

## Checking receipts for less

These are shares of the generator's profile on a Xeon without AVX-512. The second profile was taken at 60,000 a second, and the first at 40,000.

| change | before | after |
| --- | --- | --- |
| A receipt in the gateway's exact form is read without a parser, and its hex 16 bytes at a time | 8.6% | 4.5% |
| Receipts gather for 10 ms once their time is taken, at half as many checkers, so the batches' signatures fill their passes | 8.4% | 4.0% |
| The proofs of a batch share their hashes | 3.1% | 2.2% |
| Request IDs are hashed side by side | 2.4% | under 1.5% |
| A signature takes two products of 64-bit limbs | 2.3% | under 1.5% |

Together [they save](cost-of-a-gateway.md#the-whole-network) 12% at 40,000 a second, 14% at 80,000 and 18% at 100,000, where the generator
takes 4.4 cores. **That misses the goal of a half again.** The kernel now takes a third, and hashing an eighth. Nothing else is over 5%.

On a starved machine, a run then got a false "no receipt for 5 s" from the audit, with its history out of order by seconds. A checker that was behind
ended all refusals of its backlog before the receipts. Receipts now gather by the time of their arrival, so a checker's order holds to 10 ms.
