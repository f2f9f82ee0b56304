# Later nodes confirm a sender, and do not recover it

A gateway sends 96 bytes with each transaction: the sender's key, and the y of the signature's point R. The leader and
the chain check many such *hints* with one sum, which at full load took the chains from 39 to 13 µs a request, and the
leader from 37 to 23. This still holds.

## The problem

Each sender was recovered three times, which took 116 of a request's 328 µs without AVX-512. None of the three can go.
The gateway needs the sender, the leader must not trust the gateway ([bug 37](bugs/README.md)), and a chain must not
execute what nobody signed.

## The options

| option | result |
| --- | --- |
| The chain trusts the leader | Rejected. A faulty leader could then spend any account's money. |
| Followers share the leader's check | It moves the work, and saves none. |
| Send the key, and verify each signature by itself | Not built. It needs the same 126 doublings as recovery. |
| One sum by Straus's method, with a signature in each lane | Not built. On paper it takes 850 to 1,200 field products for a signature, at any size of batch, against recovery's 2,300. |
| **One sum by Pippenger's method, with a window in each lane** | See below. It reuses the formulas of [lanes.md](lanes.md), and adds only transpositions to the assembly. |
| Leave out R's y, and save 32 bytes | Not built. The square root would add 260 products. |
| Keep hints in the log | Not built. Every follower would receive and store 18% more. A cache of 3 MB in the leader carries them to the delivery instead, and a leg that misses it is recovered. |

These are microseconds for a key, on one core of a busy AMD EPYC (Zen 5), from one run of `BenchmarkConfirmAll` and
`BenchmarkRecoverAll`. All keys differ.

| | recovery | 8 | 16 | 32 | 64 | 256 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| AVX2 | 14.3 | 15.6 | 12.5 | 8.3 | 6.8 | 5.2 | 4.5 |
| AVX-512 | 5.6 | 6.8 | 5.2 | 4.7 | 4.5 | 3.0 | 1.9 |

Signatures of one key share their costliest term. By count, each further one takes a fifth of the additions. That
applies to the later legs of most bundles, and to nearly all of a market maker's requests.

**The gain is smallest where it is needed most.** A chain confirms a hundred legs at once. The leader has only 10 to 50,
because a receipt waits for it. The gateway gains nothing, and the leader sends 5% more bytes.

## Why it is safe

A hint is never trusted. Both points are checked to be on the curve, and each signature's equation gets a secret weight
of 64 bits, which is drawn after the input is fixed. So a forger has one guess in 2^64 for each attempt, and cannot try
offline. Weights of 128 bits would cost a fifth more. Any failure, special case or missing hint leads to recovery, so
the result is the same on every node. A gateway that sends false hints can make the leader do both, at up to twice the cost.

The formulas cannot add equal points, and senders repeat. So each bucket starts at a different known multiple of G,
which the scalar of G makes up for. The tests forge a hint in 14 ways, among them two errors that cancel in a plain sum.

## Not built

Digits in the ring of the endomorphism would give the gateway's recovery six bits for an addition instead of five, with
half the table. By count that saves a tenth of a pass, or under 2% of all processor time.

We counted again for release 6, in additions of four lanes. A pass of recovery is 200 of those.

| | now | by count |
| --- | --- | --- |
| Those digits, for a pass. They need 12 entries, not 8, because a lane cannot skip a digit of zero. | 200 | 185 |
| Straus's method for the leader's 21 signatures of an entry, with one chain of doublings | 780 | 640 |
| The same for 8 signatures | 400 | 370 |

Each would save about 1% of the nodes' processor time, for another formula that must never be wrong, so neither was built then.
The digits [now are](cost-of-a-gateway.md).
[Filling the passes](recovery-overlaps.md) saved more.
