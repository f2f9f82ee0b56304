# What a gateway's request costs, and how far that can fall

**Decided:** recovery uses digits on a hexagonal grid, a poll round waits for none of its helpers, and hex is converted 16 bytes at
a time. Clients send no hints. **The goal of 55 µs a request is missed, and is below the roofline for wallets that only sign.**

## The problem

At 40,000 requests a second the gateways took 107 µs of processor time for each. For 100,000 on one machine they may take about 55.
These are shares of a profile with AVX-512 turned off, on a busy Xeon.

| | at 40,000, before | at 60,000, with the new hex |
| --- | --- | --- |
| recovering 1.3 senders | 41% | 46% |
| hashing the transactions | 5% | 5% |
| the kernel: one read and one write for each request, and the frames | 18% | 15% |
| parsing and starting a call | 12% | 11% |
| Go's scheduler | 6% | 3% |
| all, in µs | 94 | 78 |

## The roofline

The benchmark's machine is an AMD EPYC of family 25, model 1 (Zen 3), at 3.1 GHz, with AVX2, BMI2 and ADX, and no AVX-512. A pass of four
signatures had 400,000 arithmetic instructions, and 110,000 moves. A core starts four of the former in a cycle. So a key needs **25,000
cycles, or 8 µs**, on a whole core. A virtual core is probably half of one, which makes 16 µs. These times are from a host that was very busy.

| | one thread | 32 threads |
| --- | --- | --- |
| a product in four lanes: 254 instructions | 32 ns | 49 ns |
| a doubling: 1,520 | 233 ns | 246 ns |
| an addition: 2,569 | 330 ns | 547 ns |
| a pass | 91 µs | 118 µs |
| a key in libsecp256k1 | 51 µs | 83 µs |
| confirming a key, among 32; among 128 | 11.8; 8.0 µs | 19.4; 11.5 µs |

So 1.3 keys take at least 21 µs on half a core, their hashes 4, and the kernel 14. That leaves 16 µs of 55 for all else, which takes 30.
We had guessed that the formulas overflow Zen's cache of decoded instructions. They do not: the ladder's mix of both ran as fast as each alone.

## Quicker arithmetic

| | result |
| --- | --- |
| **Digits a + b·λ in base 8.** 43 additions instead of 52, a table of 11 instead of 16, and one inversion for all passes of a batch | **kept**; see below |
| The same in base 9, with the curve's isogeny of degree 3 in place of doublings | 350,000 instructions for v·R by count, against 345,000, and a new formula |
| Nine limbs of 29 bits, sketched in C | 56 ns for a product on the EPYC, against 32 |
| Ten or eleven limbs as doubles, with no splitting of products | the same count of arithmetic, and all of it on two of the four pipes |
| Digits of 13 bits for G | 3% by count, for 4 MB more and a start of 25 ms in every process |

These are the new time over the old, as medians of several hundred alternate calls on one core of the Xeon.

| signatures | 1 | 2 | 4 | 8 | 12 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| AVX2 | 1.05 | 1.06 | 0.95 | 0.93 | 0.92 | 0.91 |
| AVX-512 | 1.05 | 1.07 | 1.10 | 0.99 | 1.00 | 0.94 |

A pass that is at most half full is 2 to 4 µs slower, because idle lanes can no longer take half of the scalar. No addition in v·R can
meet an equal point now, since no part of v wraps around. A million recoveries with each backend agreed with libsecp256k1.

## Avoiding the work

These are counts, in thousands of instructions for four signatures, where recovery has about 490. None was built.

| | count | why not |
| --- | --- | --- |
| The client sends its key, and the gateway confirms a round's 12 signatures together | 310, or 260 with R's y | Wallets send no key, and signing libraries do not give R's y. The larger gains need batches of 32 or more, which take 0.5 to 1.2 ms to gather. |
| The gateway trusts that key, and only the leader confirms it | 0 | Any client could then put a false frame into the log, which delays everybody. |
| A bundle's later legs are checked against the first leg's key | 420 | Without a table for the key, half of the doublings and a second table remain. |
| A busy sender, guessed by its connection and nonce, gets a table of 280 kB | 190 | A fifth of steady.json's signatures would use it, in passes of their own, for about 4 µs a request. It is worth building if a few senders make most of the load. |

**Confirming with affine additions lost.** The leader and the chains spend about as much on confirming keys as the gateway does on recovering
them. Commit `24855456` sums the buckets in rounds of affine additions that share an inversion, with the same digits, and `764b073c` reverts it.
We had counted a third fewer instructions. But the arithmetic fell to 35% of the profile, and sorting and gathering the pairs took what was saved.

| new over old, for so many keys | 12 | 24 | 48 | 128 | 512 |
| --- | --- | --- | --- | --- | --- |
| AVX2 | 0.92 | 0.93 | 0.98 | 1.03 | 1.06 |
| AVX-512 | 1.42 | 1.34 | 1.36 | 1.51 | 1.64 |

## The rest

- **Hex** took 2.3% of a gateway's time, and now next to none.
- **A poll round** was read by one thread, up to 32 sockets. Reading takes 15 µs a request, so at 50,000 a second that thread was busy for
  three quarters of the time. A longer round waited for each of its helpers to wake. Now a round gets a helper for every 12 sockets, each takes
  one socket at a time, and nobody waits for them.
- **Held receipts** were all scanned for each message about deliveries. They now wait in a queue for each chain. Our first version released
  them chain by chain, and two of the sequencer's tests noticed the changed order.

## The whole network

These are 8 s each of steady.json on that EPYC, with two gateways, in turn. "Before" is the same commit without the new digits, hex, poll
rounds and [load generator](load-generator.md#checking-receipts-for-less). Everything was served, and every audit was clean. A star marks a
run from which the host withheld over three cores.

| rate | | p50 / p99, ms | decoding, p50 / p99 | gateways, cores | load generator |
| --- | --- | --- | --- | --- | --- |
| 40,000 | before | 5.1 / 13.5 | 0.46 / 2.6 | 4.35 | 2.68 |
| | after | 4.5 / 9.5 | 0.41 / 2.1 | 4.30 | 2.37 |
| 80,000 | before | 44 / 157*, 11.6 / 28, 9.0 / 51 | 4.1 / 36*, 0.84 / 7.0, 0.57 / 4.5 | 7.07*, 7.19, 7.04 | 4.69*, 4.61, 4.39 |
| | after | 10.7 / 28, 10.8 / 25, 7.3 / 18 | 0.67 / 7.3, 0.64 / 6.6, 0.51 / 4.1 | 7.13, 7.30, 7.25 | 3.98, 3.96, 3.90 |
| | after, four gateways | 12.4 / 36 | 0.70 / 7.3 | 7.83 | 4.00 |
| | after, built with a profile | 6.8 / 16 | 0.49 / 4.5 | 6.92 | 3.75 |
| 100,000 | before | 30 / 133 | 3.5 / 23 | 8.17 | 5.36 |
| | after | 15.7 / 43 | 1.4 / 10.7 | 7.84 | 4.41 |

- **No run at 80,000 met 15 ms, and the gateways take no less time.** The new digits and hex should have saved 5%. Our guess is that the
  helpers' wake-ups and smaller batches spend that. The poll rounds were not timed by themselves.
- **Two gateways are enough for 100,000.** At 80,000, four took more processor time, and were no quicker. So the defaults stay.
- **A build with a profile** (`go build -pgo`) took 3 to 5% less in gateways, chains and the generator, in its one run. It is not in use, because
  one run proves little, and every dependency is then compiled a second time.
- **The tail was not traced.** At 80,000, decoding takes 4 to 7 ms at p99, the leader's check 6 to 8, and replication 9 to 13.
- **A run of 60 s at 80,000 served only 84%.** It switched nine settings at random, the collectors among them, and says nothing about those.
  From its 8th second on, latency was mostly hundreds of milliseconds. Fsyncs took 56 ms at p99, and replication 158, so the disk is the
  first suspect. Runs of 8 s do not show this.

An earlier set of eleven runs is void, because its host withheld 10 to 15 cores. It served 61 to 88% of 80,000 and 100,000, and 40,000 took 46 to 48 ms at p50.
