# Cryptography in lanes

**Problem.** Every leg is recovered twice, by its gateway and by its chain. At 40,000 requests a second that took about
9 of the 19 cores that the nodes used, and Keccak another 3. The budget for everything is 16.

Times are for one core of an AMD EPYC (Zen 5). The machine was never idle, so compare within a column.

| recovering a key | lightly loaded | all cores busy |
| --- | --- | --- |
| decred's pure Go, go-ethereum's path without cgo | not measured | 223 µs |
| libsecp256k1 | 52 µs | 71 µs, and up to 127 under the benchmark |
| **eight lanes of AVX-512 IFMA**, a full pass | 77 µs, 9.6 a key | 97 µs, 12.1 a key |
| the same pass with two signatures | 65 µs | 89 µs |

We found no kept Go library that recovers in lanes. Checking a batch as one random sum does not apply, because the keys
are what we want. A chain could take the gateway's word for the sender, but then it would execute what nobody signed.

| Keccak, a block | lightly loaded | all cores busy |
| --- | --- | --- |
| go-ethereum, whole hashes | about 600 ns | 970 to 1,120 ns |
| `cloudflare/circl`, four lanes, the permutation alone | 151 ns | 204 ns |
| **eight lanes of AVX-512**, the permutation alone | not measured | 56 ns |
| the same, whole hashes | not measured | 136 to 190 ns |

circl has only the permutation, so the sponge would be ours either way. Ours is 80 lines of assembly, and a whole hash with it
costs less than circl's permutation alone. Even a lone message is faster in a lane (620 ns against 1,170).

**Result,** with all cores busy. A transaction's three hashes and its recovery take 13 µs in a batch of eight or more,
and 80 to 90 without lanes. Hashing 64 promises and their tree takes 109 µs, and 589 without. The gain needs batches: a lone
signature still goes to the library. The oracle is unchanged, because it hashes only claimed and broken promises.

**The risk.** Hand-written cryptography fails on rare inputs, and an attacker picks the inputs. A wrong key would spend
another's money, or make a gateway and a chain on different processors disagree and so break a promise. What contains it:

- Only public data goes in, so timing does not matter. Signing stays with libsecp256k1.
- The field is three routines with one bound, which each takes and gives. Tracking bounds through the formulas would
  save some carries, and is where such code usually goes wrong.
- An addition of equal or opposite points makes z zero, and zero stays, so one test at the end finds them all. That
  lane goes to libsecp256k1, and so does every invalid signature: the lanes never refuse. Forcing this costs a node
  one library call more than a lane, about what every signature cost before.
- Scalars are `gnark-crypto`'s and `uint256`'s, which go-ethereum already brings.
- The tests hold the field against `math/big` at its bounds, and 200,000 recoveries against libsecp256k1. They include
  signatures solved to collide at a random addition of the ladder, and check that the lanes give up those and finish
  ordinary ones. `-effort 15`, three million recoveries, passed once. Eleven bugs planted by hand were all caught.
- `-tags purego`, or `GODEBUG=cpu.avx512f=off,cpu.avx2=off` with no rebuild, turns the lanes off.

The tests and fuzzers run every path that the processor has, so after any change run them on one with IFMA.

## Without AVX-512

**Problem.** On Zen 2, Zen 3 and most Intel desktops everything fell back to the libraries, and recovery took 8.5 cores.

**Options.** Nanoseconds for eight field operations, the least of many runs on a very busy Zen 5. The last two rows were
sketches in C, never checked for their answers.

| | multiply | square | `llvm-mca`'s cycles to multiply: Zen 2, Zen 3, Skylake |
| --- | --- | --- | --- |
| **AVX2 with FMA, five limbs of 52 bits as doubles** | 97 | 78 | 203, 186, 198 |
| AVX2 `VPMULUDQ`, nine limbs of 29 bits | 116 | 84 | 222, 165, 188 |
| `MULX` and `ADX`, four limbs of 64 bits | 171 | not written | 345, 450, 210 |

**Choice.** FMA. It is about as fast as 29-bit limbs, and it keeps the elements and the one bound of IFMA, so only the
three routines are new. The formulas, the tables and the tests are shared. Two fused operations split a product
exactly; `field_avx2_amd64.s` has the proof. Keccak got a permutation for four lanes, under the same sponge.

**Result,** taking turns on one core.

| | library | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| a key, in a batch of eight: least of 3,000 | 44.9 µs | **20.5 µs** | 8.8 µs |
| the same: median | 62.9 µs | **28.7 µs** | 12.7 µs |
| hashing 64 messages of 450 bytes: least of 20 runs | 101 µs | **33 µs** | 13 µs |
| hashing a lone short message | 471 ns | 523 ns | 347 ns |

All of this is Zen 5 running AVX2 code, not an older processor. A pass costs nearly four library calls, so
fewer than four signatures still go to the library. It is also long enough to be worth a core of its own.

With AVX2, two million recoveries agreed with libsecp256k1, and the field's test caught all of seven bugs planted by hand.

**Not kept.** Inverting the eight z together outside the lanes takes 3 to 6 µs for 14 to 16, which is about 5% of a
pass, and ties each lane's key to the others. Another form of the fused instruction changed nothing.

## Nearer to the roofline

**Problem.** Recovery was still the largest known work, and a gateway that waits for no batch fills few lanes. A pass took
57 µs whether it held two signatures or eight, and a lone signature took 41 µs in the library.

**The roofline.** Zen 5 starts two IFMA instructions a cycle, each takes four cycles, and this one runs at 3.8 GHz. The old pass had
about 2,600 products, or 136,000 such instructions: 18 µs. It took three times that because one product is a chain of
75 to 120 cycles with 21 to 31 cycles of work in it, and the next independent product lay further ahead than the processor looks.
The rest of the time was a second exponentiation (5 µs), copying table entries lane by lane (7) and scalars (9).
The new pass has 121,000 instructions, so its roofline is **16 µs, or 2 µs a key**. A lone signature has another bound, the chain of
125 doublings and 253 squarings, which is 11 µs.

| change | what it gave |
| --- | --- |
| Doubling, addition and rescaling are each one routine, which `generate/` schedules. Sums are carried once, and two products share a reduction. | a doubling takes 238 cycles (its multiplications need 174), an addition 400 (310) |
| Repeated squaring stays in registers, and its reduction has no chain of carries | 54 cycles for 72 to 75 |
| One exponentiation finds both R's y and the inverse of z | 4 µs less |
| G has a table for each digit (832 KiB, prefetched), so its multiples need no scaling and can be summed before y is known | 65 products less |
| Table entries are gathered with masked loads | 3.7 µs for 7 |
| A pass of up to four signatures gives the second half of each scalar to an idle lane | 5 to 6 µs less |
| Scalars: division steps for `math/big`'s inverse, no division in the split, no conversions to Montgomery form | about 4.5 µs for 9, and no allocation |

| signatures in a pass, least of 1,500 passes | 1 | 2 | 4 | 5 | 8 |
| --- | --- | --- | --- | --- | --- |
| µs | 24.2 | 24.7 | 25.1 | 30.3 | 31.8 |

The old figures above are means. Means of `ethtx.RecoverAll`, which includes the three hashes, old and new in turn on a busy machine:

| transactions | old | new | allocations, old and new |
| --- | --- | --- | --- |
| 1 | 44 µs | 32 µs | 4, 0 |
| 8 | 69 µs | 43 µs | 26, 0 |
| 64 | 589 µs | 344 µs | 187, 0 |

In the chains' profile at 40,000 requests a second, a key went from 9.5 to 5.7 µs. With IFMA even a lone signature now takes a lane.
AVX2 shared all but the generated routines and the gathering. Its pass took about 140 µs, and was not timed in turn with the old one.

**Tuning the generator,** in cycles for a doubling and an addition. An addition varied between 390 and 450 with no pattern.

| | doubling | addition |
| --- | --- | --- |
| the fused formulas in the order in which they are written | 288 | 400 |
| scheduled, with a chain of carries through the high columns | 256 to 286 | 395 to 447 |
| **scheduled, with every other carry replaced by a multiplication** | 238 | 404 |
| scheduled, with every carry replaced | 242 | 391 |

So fusing gave most of the gain, and scheduling a sixth of a doubling. We had expected scheduling to help the addition too.

**Not built.** A pass is at twice its roofline. These are estimates of what is left:

- Interleaving two passes would fill the idle cycles of doublings and squarings: a fifth, but only for chains, which is 0.06 cores.
- Digits of 13 bits for G would save six additions, 2%, for tables four times as large.
- Co-Z additions in the table of R would save 2%, and choosing entries with vector instructions perhaps 5%.

**Checks.** The generator carries the largest value of every register, and refuses a formula that could overflow. A test holds the committed
assembly to its output, and another holds each formula against the same one in steps, at the bounds of an element. The test of
collisions now follows every addition with `math/big`, in full and half-full passes, and demands that the lanes give up exactly the
signatures that collide. The lanes share one inverse of their r, as before; it is now checked by a multiplication.
1.6 million recoveries agreed with libsecp256k1. Of twelve bugs planted by hand ten were caught. The other two only sent more
signatures to the library, and the test of collisions now catches them too.

**Keccak.** A permutation is 24 rounds of about 90 instructions, at four a cycle: 140 ns for eight blocks, or 18 ns a block. Whole hashes
took 60 ns a block, in part because blocks were mixed in with scalar stores, which the vector loads then waited for. Mixing them in
within the registers gives 47 ns (64 messages of 450 bytes: 11.9 µs for 15.4). A lone short message still takes 390 ns. All hashing
is now under 0.8 µs a transaction, so we stopped there.

## AVX2 nearer to its roofline

**Problem.** With only AVX2 a pass took about 140 µs, nearly the same for four signatures as for eight, and fewer than four went to
the library. A gateway's turn holds three to eight. Gateways took 4.1 cores where IFMA takes 2.3, and chains 2.3 for 0.95.

All times here are from an Intel Xeon (Sapphire Rapids, 3.6 GHz) with `GODEBUG=cpu.avx512f=off`. We had no Zen 2 or Zen 3 to time.

**The roofline.** IFMA multiplies two limbs in eight lanes with two instructions. AVX2 needs five for four lanes, so five times as many.
A pass of four now has 126 doublings of 1,186 arithmetic instructions, 93 additions of 1,998, 16 rescalings of 1,172, and about
260 squarings of 154 and 40 products of 205: 400,000 in all. This Xeon starts three a cycle, so its roofline is **37 µs, or 9.3 µs a key**.
Zen 3 starts four, which would be 28 µs at the same clock. The pass takes 59 µs, 1.6 times the roofline. Even at the roofline
a key would cost more than twice what it does with IFMA.

| µs for so many signatures, least of 500 | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 36 | 72 | 107 | 107 | 133 | 134 |
| passes of four lanes, and generated formulas | 37 | 50 | 61 | 61 | 112 | 122 |
| **and columns folded with their biases** | 37 | 48 | 59 | 59 | 108 | 118 |
| and co-Z additions in the table of R; not kept | 39 | 46 | 57 | 57 | 105 | 115 |

| change | what it gave by itself |
| --- | --- |
| A pass has four lanes, one register's worth. It used to do everything twice, whether or not the upper lanes held anything. | Half of the old full pass would be 67 µs, so this is 40 of the 48 µs saved on three or four signatures. It gives a large batch nothing. |
| The generator writes AVX2 too, from the same formulas. The hand-written product and square are gone. | For four lanes a doubling takes 151 ns for 179, and an addition 252 for 303. A squaring takes 28 ns for 21, because the two halves used to hide each other's waits. |
| A column is cut in two without first taking away its bias, which saves five instructions in each reduction | 3.5%; 6 to 11% of a formula in `llvm-mca` |
| Table entries are gathered with broadcasts and blends | not timed apart |

**Scheduling,** by how many steps the scheduler looks ahead, before the change to the biases. The Xeon prefers no scheduling by 3%.
`llvm-mca` says that processors with smaller windows need it, and those are the ones that have only AVX2, so we chose 80 on its word.

| look ahead | µs for a pass on the Xeon | `llvm-mca`'s cycles for a doubling and an addition: Zen 2 | Zen 3 | Skylake |
| --- | --- | --- | --- | --- |
| the old steps, for four lanes | | 716, 1,204 | 625, 1,051 | 682, 1,137 |
| 1 | 58.5 | 729, 1,244 | 624, 1,037 | 616, 1,033 |
| 40 | 59 | 630, 1,071 | 580, 982 | 560, 920 |
| **80** | 60.8 | 582, 952 | 558, 942 | 533, 865 |
| 120 | 61.0 | 571, 934 | 569, 942 | 534, 872 |

A doubling and an addition are together 4,100 instructions and 27 KB, slightly more than Zen 2 and Zen 3 cache decoded, and `llvm-mca`
does not model that. On the Xeon, the ladder's mix of the two was 20 to 27% faster than the same in four-lane steps, quiet or busy.
But in one run while the host was at its busiest, the median doubling took twice its least time and was no faster than the old one.
Eight signatures then took 268 µs for 296, and four 138 for 229.

**The whole network,** `steady.json` cut to 20 s, in the order of the runs. The load generator did not change, so its cores show how fast the host was.

| | gateways' cores | chains' | load generator's | p50 of a gateway's decode stage, ms | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.58 | 2.85 | 4.33 | 1.19 | 6.85 | 16.45 |
| after, without the change to the biases | 4.05 | 2.46 | 4.08 | 0.78 | 5.68 | 18.05 |
| the same, with `smallTurn` 4 for 12 | 4.54 | 2.72 | 4.45 | 0.89 | 6.11 | 12.51 |
| **after** | 4.26 | 2.58 | 4.29 | 0.77 | 5.17 | 10.53 |
| before | 4.16 | 2.56 | 4.09 | 0.83 | 5.04 | 10.94 |

The two runs of the old code differ by more than old and new do, so **these runs do not show a gain**. Over the load generator's cores,
gateways went from 1.02 and 1.06 to 0.99, and chains from 0.63 and 0.66 to 0.60. The change is kept for the times of the passes.

**Not kept.**

- A lone signature in a lane takes 48 µs, and 37 in the library, where it stays.
- A smaller `smallTurn` showed no gain in its one run, so that does not follow the path.
- Co-Z additions gave 2%, for a fourth formula.

**Not built.** These are counts on paper. We had hoped that another representation would be much cheaper, and found none.

- Instructions for a product, where ours has 205: nine limbs of 29 bits with `VPMULUDQ`, about 250. Eleven limbs of 24 bits as doubles, 230.
  Six limbs of 43 bits as doubles, with the high parts summed by the multiplier, 210. Five signed limbs of 51 bits in the same way, 175,
  but with no room for a sum before a carry, and no longer the elements that IFMA uses.
- `MULX` and `ADX` need about 85 instructions for a product in one signature, where a full pass needs 64 with its moves. They could win
  only for one or two signatures.

**Checks.** The generator now also carries how far below zero each value can be, and its bias. It refuses a product that might not
split exactly, a column that could wrap, and a limb that could be negative when it is carried. Its code for IFMA is unchanged, byte for byte.
With AVX2, two million recoveries of the usual mix of ordinary, special and colliding cases agreed with libsecp256k1
(`-run 'Agrees.*/AVX2' -effort 10`). Of ten bugs planted by hand, four of them in the bounds, the generator refused one and the tests caught nine.
