# Cryptography in SIMD lanes

Keelhaul recovers senders and computes Keccak hashes several at a time, one in each lane of a vector register, with its
own assembly for AVX-512 and AVX2. The code is in `internal/platform/batchcrypto`, and hands every unusual or invalid
signature to libsecp256k1. This decision still holds. The sections are in the order of the work, so later figures
replace earlier ones.

A *pass* is one run of the vector code over up to eight signatures. A *backend* is the implementation for one kind of
processor: AVX-512 with IFMA, AVX2, or the library.

## The problem

The sender of every leg is recovered twice, by the leg's gateway and by its chain. At 40,000 requests a second, that
took about 9 of the 19 cores that the nodes used, and Keccak took another 3. The budget for everything is 16 cores.

The times are for one core of an AMD EPYC (Zen 5). The machine was never idle, so compare figures within a column.

| recovering a key | lightly loaded | all cores busy |
| --- | --- | --- |
| decred's pure Go, go-ethereum's path without cgo | not measured | 223 µs |
| libsecp256k1 | 52 µs | 71 µs, and up to 127 under the benchmark |
| **eight lanes of AVX-512 IFMA**, a full pass | 77 µs, 9.6 a key | 97 µs, 12.1 a key |
| the same pass with two signatures | 65 µs | 89 µs |

We found no maintained Go library that recovers keys in SIMD lanes. Batch verification, which checks many signatures as
one random sum, does not apply, because we need the keys themselves. A chain could trust the gateway for the sender, but
it could then be made to execute a transaction that nobody signed.

| Keccak, a block | lightly loaded | all cores busy |
| --- | --- | --- |
| go-ethereum, whole hashes | about 600 ns | 970 to 1,120 ns |
| `cloudflare/circl`, four lanes, the permutation alone | 151 ns | 204 ns |
| **eight lanes of AVX-512**, the permutation alone | not measured | 56 ns |
| the same, whole hashes | not measured | 136 to 190 ns |

circl offers only the permutation, so we would have to write the sponge in either case. Our own permutation is 80 lines
of assembly, and a whole hash with it costs less than circl's permutation alone. Even a lone message is faster in a lane
(620 ns against 1,170 ns).

**The result,** with all cores busy. A transaction's three hashes and its recovery take 13 µs in a batch of eight or
more transactions, against 80 to 90 µs without SIMD. Hashing 64 promises and their Merkle tree takes 109 µs, against
589 µs without SIMD. The gain needs batches, so at this stage a lone signature still went to the library. The oracle is
unchanged, because it hashes only claimed and broken promises.

**The risk.** Hand-written cryptography fails on rare inputs, and an attacker picks the inputs. A wrongly recovered key
would spend another user's money. It could also make a gateway and a chain on different processors disagree, and so
break a promise. These measures contain the risk:

- Only public data goes in, so timing leaks do not matter. Signing stays with libsecp256k1.
- The field arithmetic is three routines with a single bound on the size of an element, which each routine assumes of
  its inputs and guarantees for its output. Tracking tighter bounds through the formulas would save some carries, but
  that is where such code usually goes wrong.
- Adding equal or opposite points makes the coordinate z zero, and z then stays zero, so one test at the end finds all
  such cases. The signature in that lane goes to libsecp256k1, and so does every invalid signature, so the vector code
  never refuses a signature. An attacker who forces this case costs a node one library call on top of the lane, which is
  about what every signature cost before.
- Scalar arithmetic comes from `gnark-crypto` and `uint256`, on which go-ethereum already depends.
- The tests check the field against `math/big` at its bounds, and check 200,000 recoveries against libsecp256k1. They
  include signatures that were constructed to hit equal or opposite points at a random addition of the ladder, which we
  call a collision. The tests check that the vector code gives up on those signatures and finishes ordinary ones. A run
  with `-effort 15`, which is three million recoveries, passed once. The tests caught all eleven bugs that we planted by
  hand.
- The build tag `-tags purego` turns the vector code off, and so does `GODEBUG=cpu.avx512f=off,cpu.avx2=off`, with no
  rebuild.

The tests and fuzzers run every backend that the processor supports, so after any change, run them on a processor with
IFMA.

## Without AVX-512

**Problem.** On Zen 2, Zen 3 and most Intel desktops, everything fell back to the libraries, and recovering senders took
8.5 cores.

**Options.** The table gives nanoseconds for eight field operations, as the least of many runs on a very busy Zen 5. The
last two rows were sketches in C, whose answers we never checked.

| | multiply | square | `llvm-mca`'s cycles to multiply: Zen 2, Zen 3, Skylake |
| --- | --- | --- | --- |
| **AVX2 with FMA, five limbs of 52 bits as doubles** | 97 | 78 | 203, 186, 198 |
| AVX2 `VPMULUDQ`, nine limbs of 29 bits | 116 | 84 | 222, 165, 188 |
| `MULX` and `ADX`, four limbs of 64 bits | 171 | not written | 345, 450, 210 |

**Choice.** We chose FMA. It is about as fast as 29-bit limbs, and it keeps the representation of elements and the
single bound of the IFMA backend, so only the three routines are new. The formulas, the tables and the tests are shared.
Two fused multiply-adds split a product exactly, and we wrote the proof into `field_avx2_amd64.s`. Keccak got a
permutation for four lanes, under the same sponge.

**Result,** with the backends running alternately on one core:

| | library | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| a key, in a batch of eight: least of 3,000 | 44.9 µs | **20.5 µs** | 8.8 µs |
| the same: median | 62.9 µs | **28.7 µs** | 12.7 µs |
| hashing 64 messages of 450 bytes: least of 20 runs | 101 µs | **33 µs** | 13 µs |
| hashing a lone short message | 471 ns | 523 ns | 347 ns |

All of these figures come from a Zen 5 that runs AVX2 code, and not from an older processor. An AVX2 pass costs nearly
as much as four library calls, so groups of fewer than four signatures still go to the library. A pass is also long
enough to be worth running on a core of its own.

With AVX2, two million recoveries agreed with libsecp256k1, and the field's test caught all seven bugs that we planted
by hand.

**Not kept.** Inverting the eight values of z together, outside the lanes, takes 3 to 6 µs instead of 14 to 16 µs. That
saves about 5% of a pass, but it makes each lane's key depend on the other lanes. Another form of the fused instruction
changed nothing.

## Nearer to the roofline

**Problem.** Recovering senders was still the largest work that we could account for, and a gateway that does not wait
for a batch fills few lanes. A pass took 57 µs whether it held two signatures or eight, and a lone signature took 41 µs
in the library.

**The roofline.** Zen 5 starts two IFMA instructions a cycle, each takes four cycles, and this processor runs at 3.8
GHz. The old pass had about 2,600 field products, or 136,000 such instructions, which would take 18 µs. The pass took
three times that long, because one product is a dependency chain of 75 to 120 cycles that holds only 21 to 31 cycles of
work, and the next independent product lay beyond the processor's reorder window. The rest of the time went on a second
exponentiation (5 µs), on copying table entries lane by lane (7 µs) and on scalars (9 µs). The new pass has 121,000
instructions, so its roofline is **16 µs, or 2 µs a key**. A lone signature has another bound: the dependency chain of
125 doublings and 253 squarings, which takes 11 µs.

| change | what it gave |
| --- | --- |
| Doubling, addition and rescaling are each one routine, which `generate/` schedules. Sums are carried once, and two products share a reduction. | a doubling takes 238 cycles (its multiplications need 174), an addition 400 (310) |
| Repeated squaring stays in registers, and its reduction has no chain of carries | 54 cycles instead of 72 to 75 |
| One exponentiation finds both R's y and the inverse of z | 4 µs less |
| G has a table for each digit (832 KiB, prefetched), so its multiples need no scaling and can be summed before y is known | 65 products less |
| Table entries are gathered with masked loads | 3.7 µs instead of 7 |
| A pass of up to four signatures gives the second half of each scalar to an idle lane | 5 to 6 µs less |
| Scalars: division steps in place of `math/big`'s inverse, no division in the split, no conversions to Montgomery form | about 4.5 µs instead of 9, and no allocation |

| signatures in a pass, least of 1,500 passes | 1 | 2 | 4 | 5 | 8 |
| --- | --- | --- | --- | --- | --- |
| µs | 24.2 | 24.7 | 25.1 | 30.3 | 31.8 |

The old figures above are means, and that table has minimums. The next table compares means of `ethtx.RecoverAll`, which
includes the three hashes. The old and the new code ran alternately on a busy machine.

| transactions | old | new | allocations, old and new |
| --- | --- | --- | --- |
| 1 | 44 µs | 32 µs | 4, 0 |
| 8 | 69 µs | 43 µs | 26, 0 |
| 64 | 589 µs | 344 µs | 187, 0 |

In the chains' profile at 40,000 requests a second, the cost of a key fell from 9.5 to 5.7 µs. With IFMA, even a lone
signature now runs in a lane. The AVX2 backend shared all these changes except the generated routines and the gathering
of table entries. Its pass took about 140 µs, and we did not time it alternately with the old pass.

**Tuning the generator.** The table gives the cycles for a point doubling and a point addition. An addition varied
between 390 and 450 cycles with no pattern.

| | doubling | addition |
| --- | --- | --- |
| the fused formulas in the order in which they are written | 288 | 400 |
| scheduled, with a chain of carries through the high columns | 256 to 286 | 395 to 447 |
| **scheduled, with every other carry replaced by a multiplication** | 238 | 404 |
| scheduled, with every carry replaced | 242 | 391 |

So fusing the formulas gave most of the gain, and scheduling saved a sixth of a doubling. We had expected scheduling to
help the addition too.

**Not built.** A pass takes twice as long as its roofline. These are estimates of what could still be gained:

- Interleaving two passes would fill the idle cycles of doublings and squarings. That would save a fifth, but only for
  chains, which is 0.06 cores.
- Digits of 13 bits for the generator point G would save six additions, or 2%, and need tables four times as large.
- Co-Z additions in the table of the signature's point R would save 2%, and choosing table entries with vector
  instructions perhaps 5%.

**Checks.** The generator tracks the largest possible value of every register, and refuses a formula that could
overflow. One test checks the committed assembly against the generator's output. Another test checks each fused formula
against the same formula computed step by step, at the bounds of an element. The test of collisions now follows every
addition with `math/big`, in full and half-full passes, and demands that the vector code gives up on exactly the
signatures that collide. As before, the lanes share one inversion of their values of r, and that inverse is now checked
by a multiplication. 1.6 million recoveries agreed with libsecp256k1. The tests caught ten of twelve bugs that we
planted by hand. The other two bugs only sent more signatures to the library, and the test of collisions now catches
them too.

**Keccak.** A permutation is 24 rounds of about 90 instructions. At four instructions a cycle, that is 140 ns for eight
blocks, or 18 ns a block. Whole hashes took 60 ns a block, in part because each block was mixed into the state with
scalar stores, for which the vector loads then had to wait. Mixing blocks in within the registers gives 47 ns a block
(64 messages of 450 bytes take 11.9 µs instead of 15.4 µs). A lone short message still takes 390 ns. All hashing now
takes under 0.8 µs a transaction, so we stopped there.

## AVX2 nearer to its roofline

**Problem.** With only AVX2, a pass took about 140 µs, nearly the same for four signatures as for eight, and groups of
fewer than four went to the library. A gateway's poll round holds three to eight signatures. Gateways took 4.1 cores,
against 2.3 with IFMA, and chains took 2.3 cores, against 0.95.

All times in this section come from an Intel Xeon (Sapphire Rapids, 3.6 GHz) with `GODEBUG=cpu.avx512f=off`. We had no
Zen 2 or Zen 3 to time.

**The roofline.** IFMA multiplies two limbs in eight lanes with two instructions. AVX2 needs five instructions for four
lanes, which is five times as many. A pass of four signatures now has 126 doublings of 1,186 arithmetic instructions
each, 93 additions of 1,998, 16 rescalings of 1,172, about 260 squarings of 154, and 40 products of 205. That is 400,000
instructions in all. This Xeon starts three a cycle, so its roofline is **37 µs, or 9.3 µs a key**. Zen 3 starts four,
which would give 28 µs at the same clock. The pass takes 59 µs, which is 1.6 times the roofline. Even at the roofline, a
key would cost more than twice what it costs with IFMA.

| µs for so many signatures, least of 500 | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 36 | 72 | 107 | 107 | 133 | 134 |
| passes of four lanes, and generated formulas | 37 | 50 | 61 | 61 | 112 | 122 |
| **and columns reduced with their biases left in** | 37 | 48 | 59 | 59 | 108 | 118 |
| and co-Z additions in the table of R; not kept | 39 | 46 | 57 | 57 | 105 | 115 |

| change | what it gave by itself |
| --- | --- |
| A pass has four lanes, one register's worth. It used to do everything twice, whether or not the upper lanes held anything. | Half of the old full pass would be 67 µs, so this is 40 of the 48 µs saved on three or four signatures. It gives a large batch nothing. |
| The generator writes AVX2 too, from the same formulas. The hand-written product and square are gone. | For four lanes a doubling takes 151 ns instead of 179, and an addition 252 instead of 303. A squaring takes 28 ns instead of 21, because the two halves used to hide each other's waits. |
| A column is cut in two without first taking away its bias, which saves five instructions in each reduction | 3.5%; 6 to 11% of a formula in `llvm-mca` |
| Table entries are gathered with broadcasts and blends | not timed separately |

**Scheduling.** The next table varies how many steps the generator's scheduler looks ahead, and dates from before the
change to the biases. The Xeon is 3% faster with no scheduling. But `llvm-mca` predicts that processors with smaller
reorder windows need scheduling, and those are the processors that have only AVX2. So we chose 80 steps on the strength
of that prediction.

| look ahead | µs for a pass on the Xeon | `llvm-mca`'s cycles for a doubling and an addition: Zen 2 | Zen 3 | Skylake |
| --- | --- | --- | --- | --- |
| the old steps, for four lanes | | 716, 1,204 | 625, 1,051 | 682, 1,137 |
| 1 | 58.5 | 729, 1,244 | 624, 1,037 | 616, 1,033 |
| 40 | 59 | 630, 1,071 | 580, 982 | 560, 920 |
| **80** | 60.8 | 582, 952 | 558, 942 | 533, 865 |
| 120 | 61.0 | 571, 934 | 569, 942 | 534, 872 |

A doubling and an addition together are 4,100 instructions and 27 KB. That is slightly more than Zen 2 and Zen 3 hold in
their caches of decoded instructions, and `llvm-mca` does not model those caches. On the Xeon, the ladder's mix of the
two formulas was 20 to 27% faster than the same mix in separate four-lane steps, whether the machine was quiet or busy.
But in one run while the host was at its busiest, the median doubling took twice its least time and was no faster than
the old doubling. Eight signatures then took 268 µs against the old 296 µs, and four took 138 µs against 229 µs.

**The whole network.** These runs are `steady.json` shortened to 20 s, in the order in which they ran. The load
generator did not change, so its cores show how fast the host was. `smallTurn` was the constant for the largest poll
round whose senders the poller recovers on its own thread.

| | gateways' cores | chains' | load generator's | p50 of a gateway's decode stage, ms | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.58 | 2.85 | 4.33 | 1.19 | 6.85 | 16.45 |
| after, without the change to the biases | 4.05 | 2.46 | 4.08 | 0.78 | 5.68 | 18.05 |
| the same, with `smallTurn` at 4 instead of 12 | 4.54 | 2.72 | 4.45 | 0.89 | 6.11 | 12.51 |
| **after** | 4.26 | 2.58 | 4.29 | 0.77 | 5.17 | 10.53 |
| before | 4.16 | 2.56 | 4.09 | 0.83 | 5.04 | 10.94 |

The two runs of the old code differ from each other by more than the old code differs from the new, so **these runs do
not show a gain**. As a ratio to the load generator's cores, gateways went from 1.02 and 1.06 to 0.99, and chains from
0.63 and 0.66 to 0.60. We keep the change because the passes themselves are faster.

**Not kept.**

- A lone signature takes 48 µs in a lane and 37 µs in the library, so it stays in the library.
- A smaller `smallTurn` showed no gain in its one run, so that constant does not depend on the backend.
- Co-Z additions gained 2%, at the price of a fourth formula.

**Not built.** These are counts on paper. We had hoped that another representation of field elements would be much
cheaper, and found none.

- Our product takes 205 instructions. Nine limbs of 29 bits with `VPMULUDQ` would take about 250. Eleven limbs of 24
  bits as doubles would take 230. Six limbs of 43 bits as doubles, with the high parts summed by the multiplier, would
  take 210. Five signed limbs of 51 bits in the same way would take 175, but would leave no headroom for a sum before a
  carry, and would no longer be the representation that IFMA uses.
- `MULX` and `ADX` need about 85 instructions for a product in one signature, where a full pass needs 64 for each
  signature, including its moves. They could win only for one or two signatures.

**Checks.** The generator now also tracks how far below zero each value can be, and the value's bias. It refuses a
product that might not split exactly, a column that could wrap, and a limb that could be negative when it is carried.
The generator's code for IFMA is unchanged, byte for byte. With AVX2, two million recoveries of the usual mix of
ordinary, special and colliding cases agreed with libsecp256k1 (`-run 'Agrees.*/AVX2' -effort 10`). We planted ten bugs
by hand, four of them in the bounds. The generator refused one, and the tests caught nine.
